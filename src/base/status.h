#pragma once

#include <sys/stat.h>

namespace sheaf {

// statx(2), with the mount's id and STATX_ATTR_MOUNT_ROOT also before Linux 5.8, as on RHEL 8.
int statusAt(int directory, const char* name, int flags, unsigned mask, struct statx* status);

}  // namespace sheaf
