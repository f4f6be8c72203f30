#pragma once

#include "posix/traits.h"
#include "target/target.h"

namespace sheaf {

// With `traits`, which must outlive the result, the filesystem is taken for another kind than it is.
std::unique_ptr<Target> openPosixTarget(const TargetOptions& options, const std::optional<Attributes>& if_missing = {},
                                        const posix::Traits* traits = nullptr);

}  // namespace sheaf
