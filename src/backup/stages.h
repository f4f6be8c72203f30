#pragma once

#include "backup/run/part.h"

namespace sheaf {

std::span<const BackupRow> backupStages();
void addBackupTasks(TaskKinds& kinds, const TaskContext& task);

}  // namespace sheaf
