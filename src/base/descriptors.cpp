#include "base/descriptors.h"

#include <fcntl.h>
#include <sys/resource.h>

namespace sheaf {

// The kernel always gives out the lowest free number.
bool areDescriptorsShort() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return ::fcntl(static_cast<int>(limit.rlim_cur / 2), F_GETFD) != -1;
}

}  // namespace sheaf
