#pragma once

// A pattern that starts at the root concerns only the paths that it can match. So if no others have changed, a night
// still follows the log, and looks up again the names that those patterns match in the last snapshot. What was left out
// has a stub there.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// A row in the table of stages.
bool followsLogWithNewRules(Planner& run);
void planNewRules(Planner& run);

void addNewRuleTasks(TaskKinds& kinds, BackupContext& context, Walk& walk);

}  // namespace sheaf
