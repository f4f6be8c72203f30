#pragma once

#include "base/network.h"
#include "target/target.h"

namespace sheaf {

std::unique_ptr<Target> openSimfsTarget(const TargetOptions& options, const std::optional<Attributes>& if_missing = {},
                                        Network& network = tcpNetwork());

}  // namespace sheaf
