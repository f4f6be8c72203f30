#include "source/posix/listed_names.h"

#include <absl/strings/ascii.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "posix/listing.h"
#include "source/posix/gluster.h"

namespace sheaf::posix {

bool ListedNames::mayIgnoreCase(const Bytes& name) {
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

// A brick also calls a file otherwise if that has other links, or if a directory above it has just moved.
bool ListedNames::mayBeOld(const Bytes& name, const Found& found) {
  if (!isGluster(directory_.parts->traits())) return false;
  const std::vector<Bytes> paths = pathsOnBricks(found.node);
  const std::lock_guard lock(mutex_);
  if (!brick_paths_) brick_paths_ = pathsOnBricks(directory_.node);
  return paths.empty() || !std::ranges::all_of(paths, [&](ByteView path) {
           const auto [above, last] = splitPath(path);
           return last == name && std::ranges::count(*brick_paths_, above) > 0;
         });
}

void ListedNames::requireListed(const Bytes& name, bool has_left) {
  const std::hash<Bytes> hash;
  const std::lock_guard lock(mutex_);
  if (!listed_ || (!has_left && !listed_->contains(hash(name)))) {
    std::unordered_set<size_t> names;
    listAll(directory_.node, [&](DirectoryEntry& entry) {
      names.insert(hash(entry.name));
      return true;
    });
    listed_ = std::move(names);
  }
  if (!listed_->contains(hash(name))) refuse(Outcome::kAbsent);
}

Found ListedNames::find(const Bytes& name, Opening opening) {
  Found found = tree_.find(directory_, name, opening);
  const bool may_be_old = mayBeOld(name, found);
  if (!may_be_old && !mayIgnoreCase(name)) return found;
  requireListed(name, may_be_old && (S_ISDIR(found.status.stx_mode) || found.status.stx_nlink == 1));
  // The listing has told the client what has the name now.
  if (may_be_old) found = tree_.find(directory_, name, opening);
  return found;
}

}  // namespace sheaf::posix
