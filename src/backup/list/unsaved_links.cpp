#include "backup/list/unsaved_links.h"

#include <ranges>

#include "backup/list/following.h"
#include "backup/walk/deferred.h"

namespace sheaf {
namespace {

constexpr std::string_view kExcludedCounter = "list_excluded_paths";
constexpr std::string_view kUnknownCounter = "list_unknown_links";

Partitioning partitioning() { return {BackupTask::kAskForUnsaved, 256, 0, 2}; }

// A way down the live tree, whatever the catalog has of it. Beyond a name that fails, it follows only the rules.
struct Way {
  Node node;
  FileType type = FileType::kDirectory;
  Outcome outcome;
  ObjectId saved;         // what has this path in the last snapshot
  bool left_out = false;  // now, or then
  std::unique_ptr<Directory> opened;
};

void open(Walk& walk, Way& way) {
  if (way.outcome.ok() && way.type != FileType::kDirectory) way.outcome = {Outcome::kAbsent};
  if (way.outcome.ok()) way.outcome = walk.source.openDirectory(way.node.handle, way.opened);
  if (way.outcome.ok() && !way.left_out)
    way.node.cache = walk.filter.isCache(walk.source, way.node.handle, *way.opened).value_or(false);
}

Way descend(Walk& walk, const Way& above, ByteView name, FileType expected) {
  Way way{.outcome = above.outcome};
  if (way.outcome.ok()) way.outcome = above.opened->lookUp(name, way.node.handle, way.type);
  // A list may give a name that no file can have.
  if (way.outcome.error == ENAMETOOLONG) way.outcome = {Outcome::kAbsent};
  way.node.rules = walk.filter.rules().descend(above.node.rules, name);
  const NameRow row = above.saved ? walk.base().name({above.saved, Bytes(name)}).value_or(NameRow{}) : NameRow{};
  if (!row.excluded) way.saved = row.id;
  way.left_out = above.left_out || row.excluded || walk.filter.match(above.node, name, expected, {});
  return way;
}

Way openPath(Walk& walk, ByteView path) {
  Way way{.node = {.handle = walk.source.info().root, .rules = walk.filter.rules().rootState()},
          .saved = walk.catalog.root};
  open(walk, way);
  for (const auto name : std::views::split(path, '/')) {
    way = descend(walk, way, ByteView(name.begin(), name.end()), FileType::kDirectory);
    open(walk, way);
  }
  return way;
}

void runAsk(Walk& walk, const KeyRange& range, Step& step) {
  if (!walk.source.allows(WindDownSource::Calls::kAll)) return leaveTreePending(walk.catalog.root, step);
  TableReader& paths = walk.table(inputOf(kUnsavedPathsTable));
  if (spawnPartitions(paths, range, partitioning(), step)) return;
  std::optional<Bytes> opened;
  Way directory;
  for (Cursor rows = paths.scan(range); rows.row(); rows.next()) {
    const ByteView above = rows.row()->key.substr(0, rows.row()->key.find('\0'));
    const ByteView name = rows.row()->key.substr(above.size() + 1);
    if (opened != above) directory = openPath(walk, opened.emplace(above));
    Way way = descend(walk, directory, name, FileType::kRegular);
    if (isPostponed(way.outcome)) return leaveTreePending(walk.catalog.root, step);
    if (way.left_out) step.count(kExcludedCounter);
    const ByteView listed = rows.row()->value;
    const bool hides_below = listed.starts_with(static_cast<char>(Hint::kBelow)) && way.outcome.ok() &&
                             walk.table(kFailedListingsTable).get(idKey(way.node.handle.id));
    if (hides_below || ((way.left_out || !listed.empty()) && way.outcome.code == Outcome::kFailed)) {
      step.count(kUnknownCounter);
      hintEverything(walk, step);
    }
    if (way.outcome.ok() && way.type != FileType::kDirectory && walk.catalog.record(way.node.handle.id))
      deferFile({{std::move(way.node.handle), kAddUnknown}, way.type}, step);
  }
}

Partitioning doubting() { return {BackupTask::kDoubtHints, 1024, 0, 2}; }

void runDoubt(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& hints = walk.table(inputOf(kCarriedHintsTable));
  if (spawnPartitions(hints, range, doubting(), step)) return;
  for (Cursor rows = hints.scan(range); rows.row(); rows.next()) {
    const ByteView key = rows.row()->key;
    const auto [above, name] = splitOffName(key.substr(0, key.size() - 2));
    if (!name.empty()) step.put(kUnsavedPathsTable, Bytes(above) + '\0' + Bytes(name), key.substr(key.size() - 1));
  }
}

}  // namespace

bool mayHaveFailedHints(Planner& run) {
  const ListState& list = run.state.list;
  if (list.doubted || run.context.source.info().trust.ids == Trust::Ids::kByPath) return false;
  return run.has(kFailedListingsTable) || counter(run.stage.counters, kFailedNamesCounter) > 0;
}

void planDoubtingHints(Planner& run) {
  run.state.list.doubted = true;
  Table& hints = run.stage.tables[inputOf(kCarriedHintsTable)] = adoptHints(run);
  if (run.state.list.of_view) append(hints, run.handover().tables.late_hints);
  run.partition(inputOf(kCarriedHintsTable), doubting());
}

void askForPathLater(const Walk& walk, ByteView path, Step& step) {
  // In a new directory, it may have gone before a later night gets there.
  const bool may_stay_unsaved = walk.filter.hasRules() || walk.state.wind_down.has_deadline;
  if (!may_stay_unsaved || walk.source.info().trust.ids == Trust::Ids::kByPath) return;
  const auto [above, name] = splitOffName(path);
  step.put(kUnsavedPathsTable, Bytes(above) + '\0' + Bytes(name), {});
}

void planUnsavedPaths(Planner& run) { run.partition(inputOf(kUnsavedPathsTable), partitioning()); }

void endUnsavedPaths(Planner& run) {
  if (run.added(kUnknownCounter) > 0)
    distrustList(run, "the list of changes names a path that cannot be looked up, and may be a link");
}

bool mayHaveLostUnsavedLinks(Planner& run) {
  // The night after a rescan makes up for all of its nights.
  if (run.state.list.in_rescan || run.context.source.info().trust.ids == Trust::Ids::kByPath) return false;
  return run.context.parameters.changes->omits_links || counter(run.stage.counters, kExcludedCounter) > 0 ||
         run.state.base->pending > 0 || run.state.base->newest_time;
}

void addUnsavedLinkTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kAskForUnsaved, walk, runAsk);
  kinds.add(BackupTask::kDoubtHints, walk, runDoubt);
}

}  // namespace sheaf
