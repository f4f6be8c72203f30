#include "base/descriptors.h"

#include <fcntl.h>
#include <sys/resource.h>

namespace sheaf {

size_t descriptorLimit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// The kernel always gives out the lowest free number.
bool areDescriptorsShort() { return ::fcntl(static_cast<int>(descriptorLimit() / 2), F_GETFD) != -1; }

}  // namespace sheaf
