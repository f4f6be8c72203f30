#pragma once

#include "backup/run/context.h"

namespace sheaf {

// Runs every kind of task of a backup, the catch-up's included.
std::unique_ptr<Worker> makeBackupWorker(BackupContext& context, const Stage& stage, ObjectSink& sink);

}  // namespace sheaf
