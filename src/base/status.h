#pragma once

#include <sys/stat.h>

namespace sheaf {

// statx(2), with the mount's id also before Linux 5.8, as on RHEL 8. That costs one more call there, or four on a
// filesystem without file handles, and none of them asks a server. For STATX_ATTR_MOUNT_ROOT see posix::isMountRoot().
int statusAt(int directory, const char* name, int flags, unsigned mask, struct statx* status);

}  // namespace sheaf
