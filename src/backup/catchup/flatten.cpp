#include "backup/catchup/flatten.h"

#include "backup/catchup/logs.h"
#include "backup/night/wind_down.h"
#include "backup/walk/walk.h"
#include "engine/merge.h"

namespace sheaf {
namespace {

constexpr size_t kFlatEnough = 3;
// A smaller table of objects is read sooner than the logs are. It is in requests' worth, or else in segments.
constexpr uint64_t kLeastRequests = 128;
constexpr uint64_t kLeastSegments = 16;
// With fewer rows for each record, the excerpt would be a good part of the table.
constexpr uint64_t kLeastRowsForRecord = 16;
constexpr Duration kLongestCopying = 2s;

void noteWantedKeys(const TaskContext& task, const Stretch& stretch, Step& step) {
  Logs(task.context, task.walk.state.catch_up).read(stretch, [&](const std::vector<Change>& changes) {
    ObjectId last;
    for (const Change& change : changes) {
      if (std::exchange(last, change.id) != change.id) step.put(kWantedObjects, idKey(change.id), {});
      for (const std::optional<Place>& place : {change.from, change.to}) {
        if (!place) continue;
        step.put(kWantedObjects, idKey(place->parent), {});
        step.put(kWantedNames, idKey(place->parent), {});
        step.put(kWantedNames, nameKey(place->parent, place->name), {});
      }
    }
  });
}

void planWantedKeys(Planner& run) {
  const CatchUpState& state = run.state.catch_up;
  Logs logs(run.context, state);
  const std::vector<Stretch> stretches =
      LogCopies(run.context, logs, state.epoch, state.opened).copyRest(kLongestCopying, state.last_seen);
  uint64_t records = 0;
  for (const Stretch& stretch : stretches) records += stretch.to - stretch.from;
  if (records > rowCount(run.stage.tables[kObjectsTable]) / kLeastRowsForRecord) return;
  for (const Stretch& stretch : stretches)
    run.stage.tasks.push_back(makeTask(BackupTask::kNoteWanted, stretch, shareOf(run.width, 8)));
}

}  // namespace

bool wantsExcerpts(Planner& run) {
  const Table objects = tableOf(run.stage.tables, kObjectsTable);
  const uint64_t least = std::min(kLeastRequests * run.context.repository.store().requestCostBytes(),
                                  kLeastSegments * tableShape().segment_bytes);
  return !run.state.base && run.state.logged && !isWindingDown(run) && !run.has(kCoveredNames) &&
         !run.has(kCoveredObjects) && overlapDepth(objects) > kFlatEnough && storedBytes(objects) >= least;
}

void thinCatalog(Planner& run) {
  planWantedKeys(run);
  for (const TableId id : {kNamesTable, kObjectsTable}) {
    if (!flattensInOnePass(run.stage, id)) planMerge(run.stage, id, 1);
  }
}

void flattenCatalog(Planner& run) {
  Tables& tables = run.stage.tables;
  const bool is_small = storedBytes(tableOf(tables, kObjectsTable)) < tableShape().segment_bytes / 4;
  if (!run.mergeCatalog(is_small ? kFlatEnough : 1, 1)) return;
  for (const ExcerptTables& excerpt : {kExcerptOfNames, kExcerptOfObjects}) {
    if (!run.has(excerpt.covered) && !run.has(excerpt.rows))
      addExcerpt(run.stage.tasks, excerpt, tableOf(tables, excerpt.wanted));
  }
  run.mergeOthers();
}

void addFlattenTasks(TaskKinds& kinds, const TaskContext& task) {
  kinds.add(BackupTask::kNoteWanted,
            [task](const Task& own, Step& step) { noteWantedKeys(task, decode<Stretch>(own.state), step); });
}

}  // namespace sheaf
