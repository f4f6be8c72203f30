#pragma once

// The rolling rescan's way through a range of ids, in the order of the catalog, which it so reads once. Each object is
// asked for by its id, and each directory is listed for its names alone. That only finds out what differs. It stores
// nothing, since an id says nothing of where its object is now: what differs is reviewed by its name (review.h). As
// a background task it writes that into kFindingsTable instead (beside.h). A stretch that a deadline or a silent server
// leaves unread gets an empty row there, and stays due.
//
// A source that cannot open ids has each directory of the range reviewed, with all its entries.

#include <set>

#include "backup/rolling/review.h"
#include "backup/run/planner.h"
#include "engine/task_kinds.h"

namespace sheaf {

// Tests make all of these smaller.
struct SweepShape {
  // Of the objects table, for one step: worth its requests, and few enough that all walkers get some.
  uint64_t rows_in_piece = 65536;
  size_t batch = kBatchEntries;
  size_t batches_at_once = 4;
  // One task compares no more of a directory. A larger one is left to large_directories.h, or in a stage to the walk.
  uint64_t most_names = 65536;
  Duration longest_step = 2s;  // it begins no batch after that
};
SweepShape& sweepShape();
constexpr size_t kSweptPage = 2048;

// Of the names or the objects. It reads no byte of a large layer beyond the range, if that can be held.
Cursor scanOnce(Walk& walk, TableId id, const KeyRange& range);
// The one that has the id.
void leaveStretchDue(Walk& walk, ObjectId id, Step& step);
// Does that if the run is winding down, and says so.
bool leavesUnswept(Walk& walk, ObjectId id, Step& step);
// After a listing has failed. Nothing if the directory is gone.
std::optional<Finding::Names> namesAfter(const Outcome& failure);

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
