#include "backup/seal/covers.h"

#include <absl/strings/str_split.h>
#include <xxhash.h>

#include <algorithm>

#include "backup/night/closing.h"
#include "backup/run/mount_kinds.h"
#include "backup/run/orphans.h"
#include "backup/walk/observe.h"
#include "catalog/lineage.h"
#include "format/lost.h"
#include "source/versions/server_clock.h"

namespace sheaf {
namespace {

constexpr size_t kMountsInTask = 16;
constexpr size_t kLookupsAtOnce = 16;
constexpr size_t kMostAwaited = 64;
constexpr Duration kLongestLook = 2s;
constexpr uint32_t kNightsInUse = 30;

struct CoversTask {
  std::map<Bytes, std::optional<Cover>> mounts;  // by their paths, as the last night has found them
  bool has_dropped = false;
  bool ids_recur = false;  // so a file may be dropped uncounted
};

// A row of kCoversTable.
struct Checked {
  std::optional<Cover> cover;
  std::vector<ObjectId> awaited;
  ObjectId blind_place;  // instead, the doubt lasts for as long as this is one
};

uint64_t hashOf(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// Its `~lost` has all that it drops, and the next night looks for that too.
bool leavesItToLater(const Planner& run) { return isClosing(run) && leftNamesPending(run.stage.counters, run.state); }

std::vector<Cover> lastCovers(Planner& run) {
  const Snapshot& last = run.context.last(run.state);
  return last.info.id.empty() ? std::vector<Cover>() : readHandover(last).covers;
}

// How far a path leads in a catalog.
struct Reached {
  Place place;
  std::optional<NameRow> row;
  bool is_end = false;
};

Reached follow(CatalogView& catalog, ByteView path) {
  const std::vector<Bytes> names = absl::StrSplit(Bytes(path), '/');
  Reached at{.row = NameRow{catalog.root, FileType::kDirectory}};
  for (const Bytes& name : names) {
    if (!at.row || at.row->excluded || at.row->type != FileType::kDirectory) return at;
    at.place = {at.row->id, name};
    at.row = catalog.name(at.place);
  }
  at.is_end = true;
  return at;
}

bool showsMount(const Place& place, const std::optional<NameRow>& row) {
  return row && !row->excluded &&
         (isTopOfMount(row->id, place.parent) || row->id == mountPointId(place.parent, place.name));
}

// Whether the last snapshot had no mount at that path, nor in that directory under another.
bool isNew(Walk& walk, ByteView path, const Reached& tonight) {
  const Reached last = follow(walk.last(), path);
  return !(last.is_end && showsMount(last.place, last.row)) &&
         !(walk.state.base && tonight.is_end && showsMount(tonight.place, walk.last().name(tonight.place)));
}

// Its doubt ends when the mount goes (backup/seal/blind_places.h).
bool isBlindPlace(const Walk& walk, const Reached& at) {
  return !walk.crosses_mounts && !walk.source.info().trust.opensById() && at.is_end && showsMount(at.place, at.row) &&
         at.row->type == FileType::kDirectory;
}

// It has come over what was saved under its name. That is listed already, and has a doubt of its own.
bool coversSavedName(Walk& walk, const Reached& at) {
  const std::optional<NameRow> was = walk.state.base && at.is_end ? walk.last().name(at.place) : std::nullopt;
  return was && !was->excluded && !showsMount(at.place, was) && hasEntriesOrBytes(walk.last(), was->id);
}

// Those that the last snapshot has, and tonight's lacks; ascending.
std::vector<ObjectId> droppedAmong(Walk& walk, const std::vector<ObjectId>& ids) {
  TableReader lost(walk.cache, tableOf(walk.lastSnapshot().tables, kLostObjectsTable));
  std::set<ObjectId> dropped;
  parallelFor(ids.size(), kLookupsAtOnce, [&](size_t i) {
    if ((hasEntriesOrBytes(walk.last(), ids[i]) || findRecord(lost, ids[i])) && !walk.catalog.record(ids[i]))
      dropped.insert(ids[i]);
  });
  return {dropped.begin(), dropped.end()};
}

// Where ids tell, they answer for all that was listed. A look that ends early may end elsewhere each night.
bool hasChanged(Walk& walk, const Beneath& beneath, const Cover& last, bool ids_tell) {
  const Beneath::Trace& trace = ids_tell ? beneath.unlisted : beneath.met;
  if (trace.hash == (ids_tell ? last.unlisted : last.contents)) return false;
  if (beneath.seen == Beneath::kAll && last.contents != 0 && last.unlisted == 0) return true;
  const SnapshotInfo& info = walk.lastSnapshot().info;
  const Time saved = std::min(info.started, info.contents_time.value_or(info.started));
  return beneath.met.hash != last.contents &&
         posix::ageOf(trace.changed, saved) <= walk.state.closing.source.clock_lag_ms * 1ms;
}

Checked check(Walk& walk, const CoversTask& task, const Bytes& path, const Reached& at, const Beneath& beneath) {
  const std::optional<Cover>& known = task.mounts.at(path);
  const Cover last = known.value_or(Cover{});
  Cover cover{hashOf(path), beneath.met.hash, beneath.mounting, beneath.root_mounting};
  cover.unlisted = beneath.unlisted.hash;
  if (beneath.seen == Beneath::kAll && !beneath.has_files) return {beneath.by_path ? cover : std::optional<Cover>()};
  if (beneath.seen == Beneath::kNothing && beneath.came_by_itself) return {};
  if (walk.lastSnapshot().info.id.empty()) return {cover};

  const auto lasts = [&](ObjectId id) { return isLasting(walk.baseSnapshot(), id); };
  const bool ids_tell = walk.state.base && !beneath.by_path && std::ranges::all_of(beneath.ids, lasts);
  std::vector<ObjectId> awaited = ids_tell ? droppedAmong(walk, beneath.ids) : std::vector<ObjectId>();
  cover.saved = awaited.empty() ? 0 : hashOf(encode(awaited));
  if (cover.saved == last.saved) awaited.clear();
  if (awaited.size() > kMostAwaited) awaited = {kLostId};
  if (coversSavedName(walk, at)) return {cover};
  if (ids_tell && beneath.seen == Beneath::kAll) return {cover, awaited};

  const bool is_stirred = beneath.seen != Beneath::kNothing && hasChanged(walk, beneath, last, ids_tell);
  const bool has_changed = is_stirred && last.in_use == 0;
  if (last.in_use > 0) cover.in_use = is_stirred ? kNightsInUse : last.in_use - 1;
  // A reboot or a new container makes all mounts again, and some are made again every day.
  cover.was_remade = last.mounting != 0 && cover.mounting != 0 && last.mounting != cover.mounting &&
                     last.root_mounting == cover.root_mounting;
  const bool is_another = !beneath.contents_tell_all && (known ? cover.was_remade && !last.was_remade
                                                               : isNew(walk, path, at) && !isBlindPlace(walk, at));
  cover.is_suspect = last.is_suspect || has_changed || is_another;
  if (cover.is_suspect && (task.has_dropped || (task.ids_recur && has_changed))) {
    cover.is_suspect = false;
    if (is_stirred) cover.in_use = kNightsInUse;
    if (isBlindPlace(walk, at)) return {cover, awaited, at.row->id};
    awaited = {kLostId};
  }
  return {cover, awaited};
}

void checkCovers(Walk& walk, const CoversTask& task, Step& step) {
  for (const auto& [path, last] : task.mounts) {
    const Reached at = follow(walk.catalog, path);
    if (at.row ? at.row->excluded : walk.filter.rules().excludesDirectory(path)) continue;
    Beneath beneath;
    const Outcome outcome = walk.source.lookBeneath(path, kLongestLook, beneath);
    if (outcome.gone()) continue;
    // The way to it has an error, which is listed.
    const Checked checked = outcome.ok() ? check(walk, task, path, at, beneath) : Checked{last};
    if (checked.cover) step.put(kCoversTable, path, encode(checked));
    if (!checked.awaited.empty() || checked.blind_place)
      putNote(step, {.reason = Note::kHidden, .place = at.place, .error = Note::kNewMountErrno});
  }
}

// In the last snapshot, if a directory above it has been renamed since.
Bytes lastPathOf(CatalogView& last, CatalogView& tonight, const Bytes& path) {
  const Reached at = follow(tonight, path);
  const std::optional<Bytes> above = at.is_end ? last.path(at.place.parent) : std::nullopt;
  return !above ? path : above->empty() ? at.place.name : *above + '/' + at.place.name;
}

void forEachChecked(Planner& run, const std::function<void(const Checked&)>& take) {
  TableReader table(run.cache, tableOf(run.stage.tables, kCoversTable));
  for (Cursor rows = table.scan({}); rows.row(); rows.next()) take(decode<Checked>(rows.row()->value));
}

}  // namespace

bool mayHaveDropped(const BackupState& state, const Counters& counters, const Snapshot& last) {
  return state.lacks_history || state.former || (state.base && counter(counters, kDroppedObjectsCounter) > 0) ||
         hasRows(last.tables, kLostObjectsTable);
}

bool hasCoversToCheck(Planner& run) { return !leavesItToLater(run) && !run.context.source.mountPoints().empty(); }

void planCheckingCovers(Planner& run) {
  run.stage.tables.erase(kCoversTable);
  std::map<uint64_t, Cover> known;
  for (const Cover& cover : lastCovers(run)) known[cover.place] = cover;
  CoversTask task{.has_dropped = mayHaveDropped(run.state, run.stage.counters, run.context.last(run.state)),
                  .ids_recur = idsMayRecur(run)};
  const std::vector<Bytes> points = run.context.source.mountPoints();
  const Snapshot& base = run.context.base(run.state);
  CatalogView before(run.cache, base.tables, base.root);
  CatalogView tonight(run.cache, run.stage.tables, run.context.source.info().root.id);
  for (const Bytes& path : points) {
    auto last = known.find(hashOf(path));
    if (last == known.end() && run.state.base && !known.empty())
      last = known.find(hashOf(lastPathOf(before, tonight, path)));
    task.mounts[path] = last != known.end() ? std::optional(last->second) : std::nullopt;
    if (task.mounts.size() < kMountsInTask && &path != &points.back()) continue;
    run.stage.tasks.push_back(makeTask(BackupTask::kCheckCovers, task));
    task.mounts.clear();
  }
}

void addCoverTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kCheckCovers, walk, checkCovers); }

void addCovered(Planner& run, std::set<ObjectId>& awaited) {
  forEachChecked(run, [&](const Checked& each) { awaited.insert(each.awaited.begin(), each.awaited.end()); });
}

std::vector<ObjectId> suspectBlindPlaces(Planner& run) {
  std::set<ObjectId> places;
  forEachChecked(run, [&](const Checked& each) {
    if (each.blind_place) places.insert(each.blind_place);
  });
  return {places.begin(), places.end()};
}

std::vector<Cover> coversAfter(Planner& run, const SnapshotInfo& tonight) {
  if (!run.has(kCoversTable) && leavesItToLater(run)) return lastCovers(run);
  const bool has_seen_all = tonight.pending + tonight.unproved == 0 && tonight.mode != BackupMode::kList;
  std::vector<Cover> covers;
  forEachChecked(run,
                 [&](const Checked& each) { covers.emplace_back(each.cover.value()).is_suspect &= !has_seen_all; });
  return covers;
}

}  // namespace sheaf
