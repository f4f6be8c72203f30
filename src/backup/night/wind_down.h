#pragma once

// Ending a run before its work is done, with a snapshot that lists the rest as pending (docs/nights.md).

#include "backup/run/wind_down_source.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// How far a run has begun to wind down. Its tasks count that, so it lasts once one of them is committed.
WindDown windDownOf(const Counters& counters);
bool isWindingDown(const Planner& run);

// Whether some part of the tree may hold names that the catalog lacks.
bool leftNamesPending(const Counters& counters, const BackupState& state);

// One worker's part in the wind-down.
class Closer {
 public:
  Closer(WindDownSource& source, const Stage& stage, const BackupState& state);

  void windDown(WindDown level);
  bool wind_down() const { return level_ != WindDown::kNone; }
  // Once it is: false for a task that only looks for more work: the whole tree is then pending.
  bool admits(const Task& task) const;
  // After every task, since the wind-down may have begun while it ran.
  void account(const Task& task, Step& step) const;

 private:
  bool leavesUnproved(const Task& task) const;

  WindDownSource& source_;
  const BackupState& state_;
  const bool lacks_listings_;
  const bool keeps_old_names_;
  WindDown level_ = WindDown::kNone;
};

// Once a stage is planned: tells the engine how much a wind-down would have to list as pending.
void countFilesDue(Planner& run);

// For the table of stages.

bool cutRescanShort(const Planner& run);
// Whether it began to wind down before it had come to the end of what is outstanding.
bool leftWork(const Planner& run);
// Whether it has left out work that could concern any object.
bool droppedTasks(const Planner& run);
bool leftTreeUnproved(Planner& run);
// A frozen view is read with no check of any file, so nothing else shows that it was still the one that was opened.
bool readsFrozenView(Planner& run);
void confirmView(Planner& run);
// Whether the run is ended without its source, before that.
bool isViewUnconfirmed(const Planner& run);
void planMarkingTree(Planner& run);

void addWindDownTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
