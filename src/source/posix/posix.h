#pragma once

// Any mounted filesystem, through system calls (docs/filesystems.md).

#include "source/source.h"
#include "source/target.h"

namespace sheaf {

std::unique_ptr<Source> openPosixSource(const SourceOptions& options);
std::unique_ptr<Target> openPosixTarget(const TargetOptions& options);

}  // namespace sheaf
