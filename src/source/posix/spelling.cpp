#include "source/posix/spelling.h"

#include <absl/strings/ascii.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "posix/listing.h"

namespace sheaf::posix {

bool Spelling::mayIgnoreCase(const Bytes& name) {
  const Traits& traits = directory_.parts->traits();
  if (traits.local) {
    const std::lock_guard lock(mutex_);
    int flags = 0;
    if (!folds_) folds_ = ::ioctl(directory_.node.fd(), FS_IOC_GETFLAGS, &flags) == 0 && (flags & FS_CASEFOLD_FL) != 0;
    return *folds_;
  }
  // Lustre, simfs and CephFS never do. Any other server may.
  if (traits.layouts != nullptr) return false;
  Bytes other = absl::AsciiStrToUpper(name);
  if (other == name) other = absl::AsciiStrToLower(name);
  if (other == name) return !std::ranges::all_of(name, absl::ascii_isascii);
  return ::faccessat(directory_.node.fd(), other.c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0;
}

void Spelling::require(const Bytes& name) {
  if (!mayIgnoreCase(name)) return;
  const std::hash<Bytes> hash;
  const std::lock_guard lock(mutex_);
  if (listed_.contains(hash(name))) return;
  listed_.clear();
  listAll(directory_.node, [&](DirectoryEntry& entry) {
    listed_.insert(hash(entry.name));
    return true;
  });
  if (!listed_.contains(hash(name))) refuse(Outcome::kAbsent);
}

}  // namespace sheaf::posix
