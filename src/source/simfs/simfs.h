#pragma once

// The simulated filesystem as a source, through its client library alone.

#include "base/network.h"
#include "source/source.h"

namespace sheaf {

std::unique_ptr<Source> openSimfsSource(const SourceOptions& options, Network& network = tcpNetwork());

}  // namespace sheaf
