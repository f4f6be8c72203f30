#pragma once

// The simulated filesystem as a source and a target, through its client library alone.

#include "base/network.h"
#include "source/source.h"
#include "source/target.h"

namespace sheaf {

std::unique_ptr<Source> openSimfsSource(const SourceOptions& options, Network& network = tcpNetwork());
std::unique_ptr<Target> openSimfsTarget(const TargetOptions& options, Network& network = tcpNetwork());

}  // namespace sheaf
