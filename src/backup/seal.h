#pragma once

// The end of a run: its notes are swept, its rows audited, and its manifest written.

#include "backup/planner.h"
#include "catalog/audit.h"
#include "engine/task_kinds.h"

namespace sheaf {

// These throw Error(kDamaged) once it is clear that the run cannot become a snapshot.
void mergeForSnapshot(Planner& run);
void planAudit(Planner& run);
// If not, the catalog is repaired, and audited again.
bool passedAudit(Planner& run);
void planRepair(Planner& run);
void planCycleCheck(Planner& run);
void endCycleCheck(Planner& run);
// Stores the manifest, sets `state.result`, and ends the run.
void stageSnapshot(Planner& run);

// Runs the tasks of planAudit().
class Sealing {
 public:
  Sealing(BackupContext& context, const Stage& stage, const BackupState& state, CatalogView& catalog);
  void addTasks(TaskKinds& kinds);

 private:
  void audit(const Task& task, Step& step);
  void sweepNotes(const KeyRange& range, Step& step);
  bool holds(const Note& note, uint64_t stamp, const std::optional<ObjectRecord>& record);

  BackupContext& context_;
  const BackupState& state_;
  CatalogView& catalog_;
  Auditor auditor_;
  Reach reach_;
  TableReader notes_;
};

}  // namespace sheaf
