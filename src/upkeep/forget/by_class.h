#pragma once

// What a source's classes mean for forgetting: no snapshot goes while it owes an extract.

#include "upkeep/forget/plan.h"

namespace sheaf {

// The extracts of one class, with those that are yet to be made. These have no manifest.
struct PlannedExtracts {
  RetentionPolicy policy;
  std::vector<SnapshotInfo> snapshots;
};

// `decisions` are those of one source. Each extract that is due goes into the report if this command can make it, and
// otherwise keeps its snapshot. Returns the classes whose extracts are to be thinned.
std::vector<PlannedExtracts> planClasses(Repository& repository, const SnapshotList& list, const ForgetOptions& options,
                                         std::vector<ForgetReport::Decision>& decisions,
                                         std::vector<Question>& questions, ForgetReport& report);

// For a report whose decisions are the snapshots that were named. Without `force`, it throws if a class needs one.
void requireNoExtractOutstanding(Repository& repository, const SnapshotList& list, const ForgetOptions& options,
                                 ForgetReport& report);

}  // namespace sheaf
