#include "source/posix/unmarked.h"

#include <sys/xattr.h>

#include "model/unfinished.h"
#include "posix/dispatcher.h"
#include "posix/listing.h"

namespace sheaf::posix {
namespace {

// A record among more is missed, since each unfinished directory costs these listings again.
constexpr size_t kMostNames = 100'000;

bool hasRestoresMode(uint32_t mode) { return (mode & (S_ISVTX | ACCESSPERMS)) == (S_ISVTX | S_IRWXU); }

bool takesNoMark(const Node& directory) {
  return ::getxattr(directory.procPath().c_str(), kUnfinishedMark, nullptr, 0) < 0 && errno == ENOTSUP;
}

bool holdsRecord(const Node& directory) {
  bool holds = false;
  size_t names = 0;
  // One that this user cannot list is no target of theirs.
  std::ignore = Dispatcher::guarded([&] {
    listAll(directory, [&](const DirectoryEntry& entry) {
      holds = isRestoreStaging(entry.name);
      return !holds && ++names < kMostNames;
    });
  });
  return holds;
}

// Of a chain of unfinished directories, only the first can be a restore's target.
bool liesInTarget(const Node& directory) {
  const auto where = [](const Status& s) {
    return std::tie(s.stx_mnt_id, s.stx_dev_major, s.stx_dev_minor, s.stx_ino);
  };
  for (Node at = directory.reopen(O_PATH); at;) {
    Node above(::openat(at.fd(), "..", O_PATH | O_CLOEXEC), O_PATH);
    const Status status = at.status(AT_STATX_DONT_SYNC);
    const Status next = above ? above.status(AT_STATX_DONT_SYNC) : status;
    const bool is_top = where(next) == where(status);
    if ((is_top || !hasRestoresMode(next.stx_mode)) && holdsRecord(at)) return true;
    if (is_top) break;
    at = std::move(above);
  }
  return false;
}

}  // namespace

void markIfBeingRestored(const Node& directory, Attributes& attributes) {
  // They may be those of an earlier night.
  const Xattr mark{kUnfinishedMark, "by its record"};
  std::erase(attributes.xattrs, mark);
  if (!hasRestoresMode(attributes.mode) || isMarked(attributes)) return;
  bool is_unfinished = false;
  std::ignore = Dispatcher::guarded([&] { is_unfinished = takesNoMark(directory) && liesInTarget(directory); });
  if (!is_unfinished) return;
  attributes.xattrs.push_back(mark);
  std::ranges::sort(attributes.xattrs);
}

}  // namespace sheaf::posix
