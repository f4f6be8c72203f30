#pragma once

// What lets a run outlive its ledger (journal/resume-points.md). Before its first task, and then now and then, the lead
// stores a *resume point*: a plan whose shards start from their present checkpoints, and the record of a run that is at
// that plan, with its caps and its deadline. What a commit has replaced is kept until two later points are stored, so
// a run has a whole point until its snapshot is listed.

#include <set>

#include "engine/shard_tracker.h"

namespace sheaf {

struct PointShards {
  ShardTracker stage;
  ShardTracker background_tasks;
};

// Of an open run, at `time` by its clock. It removes all older points but the last. Returns the shards as the point has
// them, or nothing if the run has moved on or gone back.
std::optional<PointShards> storeResumePoint(Workspace& workspace, const Run& run, Time time);
// Whether the store has the one that the ledger names, and that has the run's present caps and deadline.
bool hasCurrentResumePoint(Workspace& workspace, const Run& run);
// For the command that has opened the run, before it tells anybody. False if the ledger has lost the run meanwhile.
bool ensureResumePoint(Workspace& workspace, const Run& run);
// Puts new caps into a new point, if the run has points.
void renewResumePoint(Workspace& workspace, const std::string& name);
// Unless they are those of a run whose end this record does not show.
void removeResumePoints(Workspace& workspace, const Run& latest);
// Those that a run without the right to delete has only marked as void.
void removeVoidResumePoints(Store& store);

// The names of the runs that have any, among all or `only` that one.
std::set<std::string> runsWithResumePoints(Store& store, const std::string& only = {});
// The runs that have points, and of which nothing shows that they have ended. It changes nothing.
std::vector<Run> runsOpenInStore(Workspace& workspace);
// Whether it lacks the newest point of one of those.
bool ledgerLags(Workspace& workspace, const std::string& name);

// If so, resumeFromPoint() would change nothing. It only reads, beside `load_stage`, and so takes fewer requests in a
// row.
bool standsAsItIs(Workspace& workspace, const Run& run, const std::function<const Stage&()>& load_stage);
// An old ledger may show a run as open that has long been published and cleaned up. False if this is no such run.
bool endIfPublished(Workspace& workspace, const Run& run);
// Puts the run of that name back at its newest whole point, in a new epoch, if the ledger has forgotten it or is older
// than that. With `is_broken`, also if the ledger has it as it should. It ends an open run whose snapshot is listed.
// False if it has changed nothing.
bool resumeFromPoint(Workspace& workspace, const std::string& name, bool is_broken = false);

}  // namespace sheaf
