#pragma once

#include "source/changes/change_log.h"
#include "source/simfs/connection.h"

namespace sheaf {

std::unique_ptr<ChangeLog> makeSimfsChangeLog(SimfsConnection& connection);

}  // namespace sheaf
