#pragma once

// A pool goes on without a server or a disk, and shows no error. So a run asks each one for its members before the
// walk, after it, and whenever a saved name is missing. It holds them against the last sound night's, and its own
// first answer. Only a pool that cannot be asked is judged by its size (journal/what-times-prove.md).

#include "backup/run/part.h"
#include "backup/walk/walk.h"

namespace sheaf {

// From the best to the worst.
enum class PoolHealth : uint8_t {
  kWhole,     // it has all the members that it had
  kUnknown,   // it cannot be asked, or does not tell which disks it has, and has not shrunk
  kShrunk,    // by so little that it may only be wavering
  kReplaced,  // another disk has a member's place, and may or may not have its files
  kLacking,
};

// Of the mount that has this directory. Any but a pool is kUnknown, and is not asked.
Outcome askHealth(Walk& walk, const Handle& directory, PoolHealth& health);

// Whether the last night missed objects on that pool, and none is back as it was. Then an empty disk may have made up
// its size. One that was restored has a new id or ctime, and says nothing of the others.
bool missesAllStill(Walk& walk, ObjectId on_mount);

BackupRows askingPoolsBefore();
BackupRows askingPoolsAfter();
void addPoolTasks(TaskKinds& kinds, Walk& walk);

void handOnPools(const Planner& run, const SnapshotInfo& tonight, Handover& next);

}  // namespace sheaf
