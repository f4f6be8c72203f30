#pragma once

#include "base/network.h"
#include "target/target.h"

namespace sheaf {

bool isSimfsDirectory(const std::string& url);
std::unique_ptr<Target> openSimfsTarget(const TargetOptions& options, const std::optional<Attributes>& if_missing = {},
                                        Network& network = tcpNetwork());

}  // namespace sheaf
