#pragma once

// Walkers write the twins of a catalog's new segments side by side. Publishing writes whatever twins are still missing,
// so these tasks only save time.

#include "backup/run/planner.h"
#include "engine/task_kinds.h"

namespace sheaf {

// Without a base the audit reads every segment of the catalog. Each of its tasks then takes whole segments, and stores
// the bytes that it has audited as their twins.
inline bool auditWritesTwins(const BackupState& state) { return !state.base; }

struct AuditedSegments {
  TableId table = 0;
  KeyRange range;
};

void planAuditBySegments(Planner& run, uint32_t weight);
// Runs such a task. Unless it spawns its parts, it calls `audit`, which is to read the range from the table.
void auditBySegments(BackupContext& context, const BackupState& state, const Tables& tables, const Task& task,
                     Step& step, const std::function<void(const AuditedSegments&)>& audit);

// Those of the other segments, unless they are few.
void planTwins(Planner& run);
void addTwinTasks(TaskKinds& kinds, BackupContext& context);

}  // namespace sheaf
