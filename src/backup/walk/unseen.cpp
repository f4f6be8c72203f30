#include "backup/walk/unseen.h"

#include "backup/walk/plan.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr uint64_t kRowsPerTask = 4096;

Partitioning finding(size_t width) { return {WalkTask::kFindUnlisted, kRowsPerTask, kIdBytes, shareOf(width, 8)}; }

void markUnseen(const Walk& walk, const Node& directory, Step& step) {
  step.put(kUnseenTable, idKey(directory.handle.id), {});
  const NamesTask all{directory, prefixRange(idKey(directory.handle.id))};
  step.spawn(makeTask(WalkTask::kBelowUnlisted, all, walk.weighRequests(2)));
}

bool isMarkedElsewhere(Walk& walk, ObjectId directory) {
  // With a second name the walk has met it. So the way down has no cycle.
  return walk.catalog.places(directory, 2).size() > 1 || walk.table(kWalkedTable).get(idKey(directory)) ||
         walk.table(kUnlistedTable).get(idKey(directory));
}

}  // namespace

bool leftSubtreesUnseen(Planner& run) {
  if (!run.state.walksOverRows() || run.state.mode == BackupMode::kLog || !run.has(kUnlistedTable)) return false;
  return run.state.mode == BackupMode::kList || !rescansById(run);
}

void planBelowUnlisted(Planner& run) { run.partition(kUnlistedTable, finding(run.width)); }

void runFindUnlisted(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.table(kUnlistedTable), range, finding(walk.source.info().width), step)) return;
  for (Cursor rows = walk.table(kUnlistedTable).scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    markUnseen(walk, {{id}, kRescan, walk.filter.stateAt(walk.catalog.path(id).value_or(""))}, step);
  }
}

void runBelowUnlisted(Walk& walk, const NamesTask& task, Step& step) {
  if (spawnNameRanges(walk, walk.catalog.names, WalkTask::kBelowUnlisted, task, kRowsPerTask, step)) return;
  for (Cursor rows = walk.catalog.names.scan(task.range); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    if (row.excluded) continue;
    const Place place = parseNameKey(rows.row()->key);
    if (walk.filter.match(task.directory, place.name, row.type, row.id)) {
      removeName(kRescan, place, row, step);
      putName(step, place, {row.id, row.type, true});
    } else if (row.type == FileType::kDirectory && !isMarkedElsewhere(walk, row.id)) {
      markUnseen(walk, {{row.id}, kRescan, walk.filter.rules().descend(task.directory.rules, place.name)}, step);
    }
  }
}

}  // namespace sheaf
