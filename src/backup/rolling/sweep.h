#pragma once

// The rolling rescan's way through a range of ids, in the order of the catalog, which it so reads once. Each object is
// asked for by its id, and each directory is listed for its names alone. That only finds out what differs. It stores
// nothing, since an id says nothing of where its object is now: what differs is reviewed by its name (review.h). As
// a background task it writes that into kFindingsTable instead (beside.h). A stretch that a deadline or a silent server
// leaves unread gets an empty row there, and stays due.
//
// A source that cannot open ids has each directory of the range reviewed, with all its entries.

#include <set>

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// One task lists no more, and a larger directory is left to the walk, which divides it.
constexpr uint64_t kMostSweptNames = 65536;

KeyRange keysOf(const RescanSchedule& rescan_schedule, uint32_t place);
Task makeSweepTask(const KeyRange& ids, size_t width);
// Zero for any other task. Neighbouring ids lie on one server.
ObjectId firstSweptId(const Task& task);
// The stretches for which a share's tasks have left rows in kFindingsTable.
struct LeftOfShare {
  std::set<uint32_t> unread;  // in part, for a deadline or a silent server
  std::set<uint32_t> with_findings;
};
// It drops that table.
LeftOfShare takeLeftOfShare(Planner& run);
// Notes the looks and the tries of a share that has been swept.
void recordShare(Planner& run, RescanSchedule::Share share, const LeftOfShare& left);

void addSweepTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
