#pragma once

#include "backup/run/state.h"
#include "engine/program.h"

namespace sheaf {

// Program::mayResume() of a backup: the open run goes on if it does all that `wanted` asks for.
Resumption mayResumeBackup(const BackupParameters& begun, const BackupParameters& wanted);

}  // namespace sheaf
