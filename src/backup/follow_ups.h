#pragma once

#include "backup/run/part.h"

namespace sheaf {

FollowUps backupFollowUps();

}  // namespace sheaf
