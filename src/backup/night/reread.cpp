#include "backup/night/reread.h"

#include "backup/night/wind_down.h"
#include "backup/run/mount_kinds.h"
#include "backup/walk/paths.h"
#include "base/retry.h"
#include "table/lists.h"

namespace sheaf {
namespace {

constexpr std::string_view kDamagedBaseCounter = "base_segments_damaged";
// Without a deadline, the time that is left is as long as the run has taken, and at least this.
constexpr int64_t kLeastSeconds = 600;
// That leaves one more for the reading.
constexpr int64_t kPeriodsBetweenRoutines = 3;

Partitioning finding(size_t width) { return {BackupTask::kFindRereads, 1024, kIdBytes, shareOf(width, 4)}; }

void verify(Walk& walk, const Segment& segment, Step& step) {
  bool found = false;
  const auto read = [&] {
    if (!segment.isList()) return verifySegment(walk.store(), walk.sealer, segment);
    for (const Segment& each : readList(walk.store(), walk.sealer, segment))
      step.spawn(makeTask(BackupTask::kVerifyBase, each, shareOf(walk.source.info().width, 2)));
  };
  if (!tolerate(Fault::kDamaged, [&] { found = tolerate(Fault::kNotFound, read); }) || !found)
    step.count(kDamagedBaseCounter);
}

// An old record is read again whenever its file can be.
bool isOutstanding(Walk& walk, ObjectId id, const ObjectRecord& record, uint64_t stamp) {
  const RereadState& state = walk.state.reread;
  const bool has_contents = record.data == ObjectRecord::kChunked || record.content.size > 0;
  return state.until > 0 && !state.only_when_met && has_contents && !record.old &&
         (state.covers(id, stamp, record.attributes.ctime) || record.unfinished ||
          walk.predatesFull(walk.catalog.objects, id, record));
}

std::optional<Handle> locate(Walk& walk, PathFinder& finder, ObjectId id, const Place& place) {
  if (walk.source.info().trust.opensById()) return walk.source.handleAt(id, place, {});
  return finder.find(id, place);
}

void findOutstanding(Walk& walk, const KeyRange& range, Step& step) {
  if (hasNoTimeToReread(walk)) return step.count(kRereadsLeftCounter);
  if (spawnPartitions(walk.catalog.objects, range, finding(walk.source.info().width), step)) return;
  PathFinder finder(walk, PathFinder::kRemembering);
  std::vector<FileTask> files;
  ObjectId directory;
  for (Cursor rows = walk.catalog.objects.scan(range); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part != ObjectPart::kRecord) continue;
    const ObjectRecord record = decodeRecord(rows.row()->value);
    const bool outstanding =
        isOutstanding(walk, key.id, record, rows.row()->stamp) || (!record.old && walk.hasOldHoles(key.id, record));
    if (!outstanding || walk.isUnseen(key.id)) continue;
    const std::vector<Place> places = walk.catalog.places(key.id, 1);
    // To find all paths before any file is read could take the night. What is spawned first runs last.
    if (!walk.source.info().trust.opensById() && !places.empty() &&
        std::exchange(directory, places[0].parent) != places[0].parent && !files.empty()) {
      step.spawn(makeTask(BackupTask::kFindRereads, KeyRange{idKey(key.id), range.to},
                          finding(walk.source.info().width).weight));
      break;
    }
    std::optional<Handle> handle = places.empty() ? std::nullopt : locate(walk, finder, key.id, places[0]);
    if (!handle && hasNoTimeToReread(walk)) return step.count(kRereadsLeftCounter);
    // One that has moved since the walk is left to a later night.
    if (!handle) {
      step.count(walk.state.reread.stores ? kRereadsMissedCounter : kRereadsLeftCounter);
      continue;
    }
    FileTask file{{std::move(*handle), kAddUnknown}, FileType::kRegular, record.attributes.size};
    file.alone = true;
    file.reading = FileTask::kSpare;
    files.push_back(std::move(file));
  }
  for (const FileTask& file : files) spawnFile(walk, file, step);
}

// An earlier release has made none. Its young files are given up to --full, since any file may have been one.
void beginRoutineIfDue(Planner& run, Time tonight) {
  RereadState& state = run.state.reread;
  const SourceInfo::UndatedWrites own = run.context.source.info().undated_writes;
  RereadScope scope{
      .is_routine = true, .spares_own = own == SourceInfo::kNoFile, .young = run.handover().stamped_mounts};
  for (const KnownPool& each : run.handover().pools) {
    if (each.pool.misses_writes && isOnCrossedMount(each.top)) scope.crossed.push_back(each.top);
  }
  state.routine_began = run.handover().routine_began;
  if (scope.spares_own && scope.crossed.empty() && scope.young.empty()) return;
  const bool only_young = own == SourceInfo::kYoungFiles || (scope.spares_own && scope.crossed.empty());
  const Time last = state.routine_began.value_or(only_young ? run.state.base->started : Time{});
  const auto period = static_cast<int64_t>(run.context.parameters.rescan_seconds);
  state.routine_began = last;
  const bool is_busy = state.until > 0 && !state.only_when_met;
  if (is_busy || period == 0 || std::abs(tonight.seconds - last.seconds) / kPeriodsBetweenRoutines < period) return;
  scope.young_since = Time{std::min(last, tonight).seconds - kSlowestClient / 1s};
  if (own == SourceInfo::kYoungFiles) scope.since = scope.young_since;
  state = {.until = run.state.base_stamp, .scope = std::move(scope), .routine_began = tonight};
}

// In files that a later night may meet, and must then store again.
bool keepsOlderContents(const Planner& run) {
  return counter(run.stage.counters, kRereadsMissedCounter) > 0 || run.has(kLostObjectsTable);
}

}  // namespace

void openRereading(Planner& run, bool begins_full) {
  RereadState& state = run.state.reread = {};
  const SourceInfo& source = run.context.source.info();
  const Time tonight = source.made.value_or(run.context.parameters.started);
  if (source.undated_writes != SourceInfo::kNoFile || run.context.parameters.cross_mounts)
    state.routine_began = tonight;
  const std::optional<Time> if_all_is_read = state.routine_began;
  if (!run.state.base) {
    // What it does not get to may keep a copy that it had under another id.
    if (run.context.parameters.full && run.state.result.sequence > 1) state.scope.runs = {run.context.services.run};
    return;
  }
  const Snapshot& base = run.context.base(run.state);
  const Handover& last = run.handover();
  state = {.until = last.reread_until, .stores = last.stores_again, .scope = last.reread_scope};
  state.in_walk = state.only_when_met = last.rereads_when_met;
  if (last.young_until > 0 && !run.context.source.info().trust.exactVersions()) state.until = last.young_until;
  beginRoutineIfDue(run, tonight);
  if (begins_full) {
    state = {.until = base.stamp,
             .stores = true,
             .in_walk = !run.context.parameters.has_deadline,
             .routine_began = if_all_is_read};
  }
  if (begins_full || !state.scope.runs.empty()) state.scope.runs.push_back(run.context.services.run);
  state.holes_until = last.holes_until;
}

bool buildsFullOnBase(Planner& run) { return run.state.base && run.state.kind() == BackupMode::kFull; }

void planVerifyingBase(Planner& run) {
  for (const auto& [id, table] : run.context.base(run.state).tables) {
    for (const Segment& segment : table)
      run.stage.tasks.push_back(makeTask(BackupTask::kVerifyBase, segment, shareOf(run.width, 2)));
  }
}

bool foundBaseDamaged(Planner& run) { return counter(run.stage.counters, kDamagedBaseCounter) > 0; }

bool needsRereads(Planner& run) {
  return (run.state.reread.until > 0 && !run.state.reread.only_when_met) || run.state.reread.holes_until > 0;
}

void planRereads(Planner& run) {
  RereadState& state = run.state.reread;
  run.stage.counters.erase(std::string(kRereadsLeftCounter));
  if (!state.stores && !run.context.parameters.has_deadline) {
    const int64_t taken = run.context.services.clock().seconds - run.state.walk_began.seconds;
    state.ends = Time{wallClock().seconds + std::max(taken, kLeastSeconds)};
  }
  const BackupParameters& parameters = run.context.parameters;
  const WindDownState& wind_down = run.state.wind_down;
  const int64_t passes = run.context.services.clock().seconds - wind_down.walk_ended.seconds;
  const int64_t looking = wind_down.rescan_progress.spent_ms / 1000 + passes;
  state.has_had_half = parameters.stops_at && 3 * looking < parameters.stops_at->seconds - parameters.started.seconds;
  run.partition(kObjectsTable, finding(run.width));
}

bool leftFullUnfinished(const Planner& run) {
  return run.state.reread.stores && !run.state.reread.only_when_met &&
         counter(run.stage.counters, kRereadsLeftCounter) > 0;
}

void handOnRereads(const Planner& run, const SnapshotInfo& info, Handover& next) {
  const RereadState& state = run.state.reread;
  const bool was_cut = counter(run.stage.counters, kRereadsLeftCounter) > 0 || run.has(kPendingTable);
  // A file that moves as it is sought is met by the next walk.
  const bool has_missed = info.errors + info.out_of_reach > 0 || (info.unproved > 0 && !state.only_when_met) ||
                          (!state.scope.runs.empty() && keepsOlderContents(run));
  next.routine_began = state.routine_began;
  next.stamped_mounts = stampedMounts(run);
  if (was_cut || (has_missed && !state.scope.is_routine)) {
    next.rereads_when_met = state.until > 0 && (state.only_when_met || !was_cut);
    next.reread_until = state.until;
    next.reread_scope = state.scope;
    next.stores_again = state.stores;
    if (was_cut) next.holes_until = state.holes_until;
  }
  if (!isViewUnconfirmed(run)) return;
  // A routine reading starts anew later. Any other is joined with that of what this run has saved.
  const bool has_more = next.reread_until > 0 && !state.scope.is_routine;
  if (next.reread_until > 0 && !has_more) next.routine_began = state.scope.since.value_or(Time{});
  next.reread_scope = {.above = has_more ? state.scope.above : run.state.base_stamp,
                       .runs = std::move(next.reread_scope.runs)};
  next.reread_until = run.stage.stamp;
  next.stores_again = true;
  next.rereads_when_met = false;
}

void addRereadTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kVerifyBase, walk, verify);
  kinds.add(BackupTask::kFindRereads, walk, findOutstanding);
}

}  // namespace sheaf
