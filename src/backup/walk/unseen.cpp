#include "backup/walk/unseen.h"

#include "backup/walk/plan.h"
#include "backup/walk/postpone.h"
#include "backup/walk/scans.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr uint64_t kRowsPerTask = 4096;

Partitioning finding(size_t width) { return {BackupTask::kFindUnlisted, kRowsPerTask, kIdBytes, shareOf(width, 8)}; }

Partitioning takingPassed(size_t width) { return {BackupTask::kTakePassed, kRowsPerTask, kIdBytes, shareOf(width, 8)}; }
Partitioning marking(size_t width) { return {BackupTask::kMarkAll, 65536, 0, shareOf(width, 8)}; }

void markUnseen(const Walk& walk, const Node& directory, Step& step) {
  step.put(kUnseenTable, idKey(directory.handle.id), {});
  const NamesTask all{directory, prefixRange(idKey(directory.handle.id))};
  step.spawn(makeTask(BackupTask::kBelowUnlisted, all, walk.weighRequests(2)));
}

void markForRescan(Walk& walk, ObjectId directory, Step& step) {
  const bool is_covered = walk.state.wind_down.scan && !walk.hasUncoveredEntries(directory);
  step.put(kUnseenTable, idKey(directory), is_covered ? kCoveredMark : ByteView());
}

bool isMarkedElsewhere(Walk& walk, ObjectId directory) {
  // With a second name the walk has met it. So the way down has no cycle.
  return walk.catalog.places(directory, 2).size() > 1 || walk.table(kWalkedTable).get(idKey(directory)) ||
         walk.table(kUnlistedTable).get(idKey(directory));
}

// Whether a note of this night, on the directory or on its name, says why its entries are unseen.
bool isExplained(Walk& walk, ObjectId directory) {
  std::vector<Bytes> prefixes{idKey(directory)};
  for (const Place& place : walk.catalog.places(directory, 2))
    prefixes.push_back(idKey({}) + nameKey(place.parent, place.name) + '\0');
  for (const Bytes& prefix : prefixes) {
    for (Cursor rows = walk.table(kNotesTable).scan(prefixRange(prefix)); rows.row(); rows.next()) {
      if (isTonights(walk, *rows.row()) && lackOf(decode<Note>(rows.row()->value)).leaves_tree_stale) return true;
    }
  }
  return false;
}

// The path of an unseen directory that nothing else leads to, and that nothing lists.
std::optional<Bytes> pathIfPassed(Walk& walk, ObjectId id) {
  if (isStandIn(id) || walk.mayBeUnseen(id) || walk.table(kUnlistedTable).get(idKey(id))) return std::nullopt;
  // One that is hidden or cannot be read is listed as such.
  const std::optional<ObjectRecord> record = walk.catalog.record(id);
  return record && !record->old && !isExplained(walk, id) ? walk.catalog.path(id) : std::nullopt;
}

}  // namespace

void forgetUnseenObject(Walk& walk, ObjectId id, Step& step) {
  if (hasRows(walk.tables, kUnseenTable) && walk.table(kUnseenTable).get(unseenObjectKey(id)))
    step.erase(kUnseenTable, unseenObjectKey(id));
}

void forgetUnseen(Walk& walk, ObjectId directory, const Policy& policy, Step& step) {
  if (policy.visit_known && policy.enter_known && walk.hasUnseenEntries(directory))
    step.erase(kUnseenTable, idKey(directory));
}

bool isUnscanned(Walk& walk, ObjectId id) {
  return walk.state.wind_down.rescan_progress.marked && (walk.hasUnseenEntries(id) || walk.mayBeUnseen(id));
}

bool marksAllUnseen(Planner& run) { return run.state.wind_down.marks_all; }

void planMarkingAll(Planner& run) {
  run.partition(kNamesTable, marking(run.width));
  run.stage.tasks.push_back(makeTask(BackupTask::kMarkRoot, true));
}

void runMarkRoot(Walk& walk, bool /*nothing*/, Step& step) {
  const ObjectId root = walk.catalog.root;
  markForRescan(walk, root, step);
  // As putUnlisted(), but this leaves no name pending unless the night ends before the listing.
  step.put(kObjectsTable, listedKey(root, UINT64_MAX, UINT64_MAX), {});
  putNote(step, {.reason = Note::kUnlisted, .id = root, .error = kPostponed.error});
  leaveOutstandingListing(root, std::nullopt, step);
}

void runMarkAll(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.catalog.names, range, marking(walk.source.info().width), step)) return;
  for (Cursor rows = walk.catalog.names.scan(range); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    if (row.type == FileType::kDirectory && !row.excluded) markForRescan(walk, row.id, step);
  }
}

void planTakingPassed(Planner& run) { run.partition(kUnseenTable, takingPassed(run.width)); }

void runTakePassed(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.table(kUnseenTable), range, takingPassed(walk.source.info().width), step)) return;
  for (Cursor rows = walk.table(kUnseenTable).scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    const std::optional<Bytes> path = rows.row()->key == idKey(id) ? pathIfPassed(walk, id) : std::nullopt;
    if (path && walk.state.during(kSealPhase)) {
      putUnlisted(step, id, kPostponed.error);
    } else if (path) {
      spawnFile(walk, {{{id}, kAddUnknown, walk.filter.stateAt(*path)}, FileType::kDirectory}, step);
    }
  }
}

bool leftSubtreesUnseen(Planner& run) {
  if (!run.state.walksOverRows() || run.state.mode == BackupMode::kLog || !run.has(kUnlistedTable)) return false;
  return run.state.mode == BackupMode::kList || !rescansById(run);
}

void planBelowUnlisted(Planner& run) { run.partition(kUnlistedTable, finding(run.width)); }

void runFindUnlisted(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.table(kUnlistedTable), range, finding(walk.source.info().width), step)) return;
  for (Cursor rows = walk.table(kUnlistedTable).scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    // One without a path is judged once it has one.
    const std::optional<Bytes> path = walk.catalog.path(id);
    markUnseen(walk, path ? Node{{id}, kRescan, walk.filter.stateAt(*path)} : Node{{id}}, step);
  }
}

void runBelowUnlisted(Walk& walk, const NamesTask& task, Step& step) {
  if (spawnNameRanges(walk, walk.catalog.names, BackupTask::kBelowUnlisted, task, kRowsPerTask, step)) return;
  for (Cursor rows = walk.catalog.names.scan(task.range); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    if (row.excluded) continue;
    const Place place = parseNameKey(rows.row()->key);
    const std::optional<size_t> rule = walk.filter.match(task.directory, place.name, row.type, row.id);
    if (rule && task.directory.policy == kRescan) {
      if (*rule < kCountedRules) step.count(ruleCounter(*rule));
      removeName(kRescan, place, row, step);
      putName(step, place, {row.id, row.type, true});
    } else if (row.type == FileType::kDirectory && !isMarkedElsewhere(walk, row.id)) {
      markUnseen(walk, {{row.id}, kRescan, walk.filter.rules().descend(task.directory.rules, place.name)}, step);
    }
  }
}

}  // namespace sheaf
