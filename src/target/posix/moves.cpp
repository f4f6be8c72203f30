#include "target/posix/moves.h"

#include <cstdio>

namespace sheaf::posix {
namespace {

// Whether the filesystem lacks the call, or will not do it for this file.
bool cannotDo(int error) {
  return error == EPERM || error == EMLINK || error == ENOTSUP || error == ENOSYS || error == EINVAL;
}

}  // namespace

// A rename between two directories takes a lock on the whole filesystem, and a link does not. Some filesystems have
// no links, and some take no flags for a rename either.
int moveIfFree(const Node& from, const char* name, const Node& to, const char* new_name) {
  int error = errorOf(::linkat(from.fd(), name, to.fd(), new_name, 0));
  if (error == 0) ::unlinkat(from.fd(), name, 0);
  if (cannotDo(error)) error = errorOf(::renameat2(from.fd(), name, to.fd(), new_name, RENAME_NOREPLACE));
  if (!cannotDo(error)) return error;
  if (to.open(new_name, O_PATH)) return EEXIST;
  return errno != ENOENT ? errno : errorOf(::renameat(from.fd(), name, to.fd(), new_name));
}

// No rename has a condition. But the two can be exchanged, and exchanged back.
int moveOverIf(const Node& from, const char* name, const Node& to, const char* new_name, bool exchanges, MayGo may_go) {
  const auto rename = [&](unsigned flags) { return errorOf(::renameat2(from.fd(), name, to.fd(), new_name, flags)); };
  const auto must_stay = [&](const Node& directory, const char* held, bool was_moved) {
    Status status;
    if (::statx(directory.fd(), held, AT_SYMLINK_NOFOLLOW, kStatusButAtime, &status) != 0) return errno != ENOENT;
    return !may_go(status, was_moved);
  };
  if (must_stay(to, new_name, /*was_moved=*/false)) return EEXIST;
  if (!exchanges) return rename(0);
  if (const int error = rename(RENAME_EXCHANGE)) return cannotDo(error) ? ENOTSUP : error;
  if (!must_stay(from, name, /*was_moved=*/true)) {
    ::unlinkat(from.fd(), name, 0);
    return 0;
  }
  if (rename(RENAME_EXCHANGE) == ENOENT) rename(RENAME_NOREPLACE);
  return EEXIST;
}

}  // namespace sheaf::posix
