#pragma once

// The order of a walk, and what a deadline or a rescan of several nights adds to it (docs/nights.md).

#include "backup/run/part.h"

namespace sheaf {

// A full run or a rescan walks.
BackupRows walkingTree(const FollowUps& follow_ups);
BackupRows takingPostponedWork(const FollowUps& follow_ups);
// A rescan of several nights asks again what its earlier nights have seen.
BackupRows confirming();
BackupRows rereading(const FollowUps& follow_ups);
// Before the audit: what the snapshot cannot vouch for.
BackupRows markingUnproved();
BackupRows keepingOlderRights();

void addNightTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
