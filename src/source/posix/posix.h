#pragma once

// Any mounted filesystem, through system calls (docs/filesystems.md).

#include "posix/traits.h"
#include "source/source.h"

namespace sheaf {

// With `traits`, which must outlive the result, the filesystem is taken for another kind than it is.
std::unique_ptr<Source> openPosixSource(const SourceOptions& options, const posix::Traits* traits = nullptr);

}  // namespace sheaf
