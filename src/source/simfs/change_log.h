#pragma once

#include <functional>

#include "source/changes/change_log.h"
#include "source/simfs/connection.h"

namespace sheaf {

std::unique_ptr<ChangeLog> makeSimfsChangeLog(SimfsConnection& connection);

// For a `simfs mount` of `url`, which gives objects other ids.
using IdMapping = std::function<ObjectId(simfs::Id)>;
std::unique_ptr<ChangeLog> openSimfsChangeLog(const std::string& url, IdMapping id_of);

}  // namespace sheaf
