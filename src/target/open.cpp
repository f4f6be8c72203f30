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

std::string resolveTarget(const std::string& typed, LastLink last) {
  if (!isPath(typed)) return typed;
  if (last == LastLink::kFollowed) return posix::followPath(typed).text();
  const std::filesystem::path path = std::filesystem::absolute(typed);
  return posix::followPath(path.parent_path()).text() / path.filename();
}

bool isTargetLink(const std::string& typed) {
  std::error_code unreachable;
  return isPath(typed) && std::filesystem::is_symlink(typed, unreachable);
}

bool isTargetDirectory(const std::string& location) {
  std::error_code unreachable;
  return isPath(location) ? std::filesystem::is_directory(location, unreachable) : isSimfsDirectory(location);
}

std::unique_ptr<Target> openTarget(const TargetOptions& options, const std::optional<Attributes>& if_missing) {
  return isPath(options.location) ? openPosixTarget(options, if_missing) : openSimfsTarget(options, if_missing);
}

}  // namespace sheaf
