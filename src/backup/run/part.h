#pragma once

// Each folder's part.h has the folder's rows for the table of stages, in sections, and adds the tasks that they plan.
// backup/stages.cpp puts the sections in order.

#include "backup/run/planner.h"
#include "engine/task_kinds.h"

namespace sheaf {

class Walk;

using BackupRow = StageRow<Planner>;
using BackupRows = std::vector<BackupRow>;

// What a stage's tasks leave for later stages. Each list has the one above it, and more (backup/chores.cpp).
struct FollowUps {
  std::span<const BackupRow> rounds;
  std::span<const BackupRow> reading;  // nothing is dropped yet: what has no name may still get one
  std::span<const BackupRow> reading_and_tidying;
  std::span<const BackupRow> postponed;  // `reading`, and what a run with a deadline has set aside
};

// What a stage's tasks are made with in a walker. All of it outlives them.
struct TaskContext {
  BackupContext& context;
  const Stage& stage;
  Walk& walk;
};

constexpr const char* kDroppedTasksCounter = "walk_tasks_dropped";

// The conditions that the rows of several parts have.
template <TableId Table>
bool has(Planner& run) {
  return run.has(Table);
}
inline bool fromLog(Planner& run) { return run.state.mode == BackupMode::kLog; }
inline bool fromList(Planner& run) { return run.state.mode == BackupMode::kList; }
inline bool walks(Planner& run) { return !fromLog(run); }
inline bool hasBase(Planner& run) { return run.state.base.has_value(); }
inline bool isFrozen(Planner& run) { return !run.state.logged && run.context.source.info().trust.frozen(); }
inline bool hasLog(Planner& run) { return run.state.logged; }
inline bool lacksLog(Planner& run) { return !run.state.logged; }
// Whether any task was dropped since the walk began (backup/catchup/log_watch.h).
inline bool walkWasCutShort(Planner& run) { return counter(run.stage.counters, kDroppedTasksCounter) > 0; }
inline bool sealFailed(Planner& run) { return !run.state.seal_failure.empty(); }

}  // namespace sheaf
