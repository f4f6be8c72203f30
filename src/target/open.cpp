#include "target/posix/posix.h"
#include "target/simfs/simfs.h"

namespace sheaf {

std::unique_ptr<Target> openTarget(const TargetOptions& options) {
  return options.location.starts_with("simfs://") ? openSimfsTarget(options) : openPosixTarget(options);
}

}  // namespace sheaf
