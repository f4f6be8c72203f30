#pragma once

// Damage in the store, the audit of the catalog, and the manifest.

#include "backup/run/part.h"

namespace sheaf {

// Which files of the base have lost their contents.
BackupRows findingDamage();
BackupRows storingDamagedAgain(const FollowUps& follow_ups);
BackupRows datingView();
BackupRows auditing(const FollowUps& follow_ups);
// Also writes `~lost`, and brings the tables into their stored shape.
BackupRows checkingPacks();
BackupRows publishing();

void addSealTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
