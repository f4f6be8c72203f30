#pragma once

#include <sys/stat.h>

#include <vector>

#include "base/descriptor.h"

namespace sheaf {

// On Lustre, fsync(2) of a directory does nothing. That of a file that has just changed commits its metadata server's
// journal, with all that came before. So this keeps a file without a name on each metadata server.
// Calls block, must not overlap, and return 0 or an errno.
class LustreCommits {
 public:
  // It opens none in a directory that this user cannot write to.
  int open(int directory);
  bool isOpen() const { return !files_.empty(); }
  int commit();

 private:
  mode_t mode_ = S_IRUSR | S_IWUSR;
  std::vector<Descriptor> files_;
};

// fsync(2) for an open directory, which on Lustre takes the above. Returns 0 or an errno.
int syncDirectory(int directory);

}  // namespace sheaf
