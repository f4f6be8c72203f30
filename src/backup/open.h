#pragma once

// The start of a run: what it builds on, and whether it walks or starts from the log.

#include "backup/run/part.h"

namespace sheaf {

BackupRows opening();
// Only a jump leads here.
BackupRows startingOver();

// For a run that will count them all again.
void forgetSavedFiles(Stage& stage);

}  // namespace sheaf
