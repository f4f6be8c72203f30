#include "source/posix/posix.h"
#include "source/simfs/simfs.h"

namespace sheaf {
namespace {

bool isSimfs(const std::string& location) { return location.starts_with("simfs://"); }

}  // namespace

std::unique_ptr<Source> openSource(const SourceOptions& options) {
  return isSimfs(options.location) ? openSimfsSource(options) : openPosixSource(options);
}

}  // namespace sheaf
