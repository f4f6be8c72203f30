#pragma once

// What lets a run outlive its ledger (journal/resume-points.md). Now and then the lead stores a *resume point*: a plan
// whose shards start from their present checkpoints, and the record of a run that is at that plan. Whatever a commit
// has replaced is kept for some such intervals, so the newest point stays whole.

#include <set>

#include "engine/records.h"

namespace sheaf {

// For the lead. `plan` is that of `run`. `time` orders the points. It removes all older ones but the last.
void storeResumePoint(RunRecords& records, Run run, StagePlan plan, Time time);
void removeResumePoints(Workspace& workspace, const std::string& name);
// Those that a run without the right to delete has only marked as void.
void removeVoidResumePoints(Store& store);
// The names of the runs that have any.
std::set<std::string> runsWithResumePoints(Workspace& workspace);

// Puts the run of that name back at its newest whole point, if the ledger has forgotten it or is older than that. With
// `is_broken`, also in the place of the open run that the ledger has. False if it has not.
bool resumeFromPoint(Workspace& workspace, const std::string& name, bool is_broken = false);

}  // namespace sheaf
