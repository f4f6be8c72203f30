#pragma once

#include "backup/run/part.h"

namespace sheaf {

Chores backupChores();

}  // namespace sheaf
