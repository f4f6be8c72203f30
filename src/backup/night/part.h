#pragma once

// The order of a walk, and what a deadline or a rescan of several nights adds to it (docs/nights.md).

#include "backup/run/part.h"

namespace sheaf {

// A full run or a rescan walks.
BackupRows walkingTree(const Chores& chores);
BackupRows takingPostponedWork(const Chores& chores);
// A rescan of several nights asks again what its earlier nights have seen.
BackupRows confirming();
BackupRows rereading(const Chores& chores);
// Before the audit: what the snapshot cannot vouch for.
BackupRows markingUnproved();
BackupRows keepingOlderRights();

void addNightTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
