#include "backup/list/changed_names.h"

#include "backup/list/following.h"
#include "backup/relist/proof.h"
#include "backup/run/change_signs.h"
#include "backup/walk/scans.h"

namespace sheaf {
namespace {

Table namesSinceList(const Tables& tables, const BackupState& state) {
  return newerThan(tableOf(tables, kNamesTable), state.list.stamp);
}

void findNameless(Walk& walk, const KeyRange& range, Step& step) {
  forEachId(walk, walk.table(kOrphanTable), BackupTask::kFindNameless, range, step, [&](ObjectId id, auto /*rows*/) {
    const std::optional<ObjectRecord> record = walk.base().record(id);
    if (record && record->attributes.type == FileType::kDirectory && walk.catalog.places(id, 1).empty())
      step.count(kNamelessDirectoriesCounter);
  });
}

void markChangedProjects(Walk& walk, const KeyRange& range, Step& step) {
  TableReader names(walk.cache, namesSinceList(walk.tables, walk.state));
  if (spawnPartitions(names, range, partitioningOf(BackupTask::kMarkChangedProjects, walk.source.info().width), step))
    return;
  ObjectId last;
  for (Cursor rows = names.scan(range, Deletions::kShow); rows.row(); rows.next()) {
    const ObjectId parent = keyId(rows.row()->key);
    if (rows.row()->stamp > walk.state.list.stamp && std::exchange(last, parent) != parent)
      noteChange(step, parent, ChangeSign::kSinceRescan);
  }
}

}  // namespace

bool mayHaveDroppedDirectories(Planner& run) {
  return !run.state.list.in_rescan && !run.state.relist.surveyed && !hasSurveyLeft(run) && !hasExactList(run) &&
         run.has(kOrphanTable);
}

void planFindingNameless(Planner& run) {
  run.partition(kOrphanTable, partitioningOf(BackupTask::kFindNameless, run.width));
}

bool changedNamesInRescan(Planner& run) {
  return run.state.list.in_rescan && !namesSinceList(run.stage.tables, run.state).empty();
}

void planMarkingChangedProjects(Planner& run) {
  // The rescan's names are no longer those of its beginning.
  run.state.wind_down.rescan_progress.disturbed = true;
  planPartitions(run.cache, namesSinceList(run.stage.tables, run.state),
                 partitioningOf(BackupTask::kMarkChangedProjects, run.width), run.stage.tasks);
}

void addChangedNameTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kFindNameless, walk, findNameless);
  kinds.add(BackupTask::kMarkChangedProjects, walk, markChangedProjects);
}

}  // namespace sheaf
