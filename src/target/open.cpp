#include "base/location.h"
#include "target/posix/path.h"
#include "target/posix/posix.h"
#include "target/simfs/simfs.h"

namespace sheaf {
namespace {

bool isPath(const std::string& location) {
  return parseLocation(location, "a target", {Location::kPath, Location::kSimfs}).isPath();
}

}  // namespace

std::string resolveTarget(const std::string& typed) { return isPath(typed) ? posix::followPath(typed).text() : typed; }

bool isTargetDirectory(const std::string& location) {
  return isPath(location) ? std::filesystem::is_directory(location) : isSimfsDirectory(location);
}

std::unique_ptr<Target> openTarget(const TargetOptions& options, const std::optional<Attributes>& if_missing) {
  return isPath(options.location) ? openPosixTarget(options, if_missing) : openSimfsTarget(options, if_missing);
}

}  // namespace sheaf
