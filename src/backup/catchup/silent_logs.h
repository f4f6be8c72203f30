#pragma once

// A catch-up that lacks the log of a server which is down, or the rest of one that is too long (long_logs.h). The next
// night reads that from where this one would have.
//
// The catalog may then have names that only this log could correct. So the way to each object that the other logs
// mention is looked up again: nothing new is shown under a name that is seen to be left. What loses its name goes to
// `~lost`, and the root is pending.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// For the table of stages.
bool lacksALog(Planner& run);
void planDoubtingWays(Planner& run);

void addSilentLogTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
