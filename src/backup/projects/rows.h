#pragma once

// The seal's part in the projects: it passes the audit's postings up the tree, and writes each project's row.

#include "backup/projects/marks.h"

namespace sheaf {

// With the merges before the audit.
void mergeSums(Planner& run);
// Beside the audit. If the last snapshot has no sums, these tasks post the whole catalog, and the audit nothing.
void planPostings(Planner& run);
bool auditPosts(BackupContext& context, const BackupState& state);

// A row in the table of stages. It ends once one task can do the rest.
bool hasManyPostings(Planner& run);
void planClimbing(Planner& run);
// The next row, where that task would need a request for each project.
bool hasScatteredTops(Planner& run);
void planFetchingTops(Planner& run);
// That task, which also writes the rows. It needs no stage of its own. `time` is that of the snapshot's night.
void planProjectRows(Planner& run, Time time);
// Gives the run's tables what that has written. `totals` are the snapshot's.
void takeProjectRows(Planner& run, const Sums& totals);
// Gives the run's state the projects' states, as every other command will see them.
void countProjectRows(Planner& run, const Snapshot& snapshot);

void addProjectRowTasks(TaskKinds& kinds, BackupContext& context, Walk& walk);

}  // namespace sheaf
