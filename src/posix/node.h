#pragma once

// System calls on one open object. Everything here blocks, uses no fibers, and throws Refusal.

#include <fcntl.h>
#include <sys/stat.h>

#include "base/answers.h"
#include "base/descriptor.h"
#include "base/error.h"
#include "model/attributes.h"

namespace sheaf::posix {

constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kDefaultAcl = "system.posix_acl_default";

// Ends a call on one object with an outcome other than kOk.
struct Refusal {
  Outcome outcome;
};

[[noreturn]] inline void refuse(Outcome::Code code, int error = 0) { throw Refusal{{code, error}}; }
// A lack of descriptors or memory is never the object's fault: that throws Error(kUnavailable), and the task is run
// again.
[[noreturn]] inline void refuseErrno(int error = errno) {
  if (lacksDescriptors(error)) failSystem("cannot open a file", error);
  if (error == ENOMEM) fail(Fault::kUnavailable, "the kernel is short of memory");
  refuse(Outcome::kFailed, error);
}

// Passes a system call's result on, unless it is a failure.
template <typename Result>
Result checked(Result result) {
  if (result < 0) refuseErrno();
  noteAnswer();
  return result;
}

using Status = struct statx;
// To ask for the atime of what has been read costs a request on NFS.
constexpr unsigned kStatusButAtime = STATX_BASIC_STATS & ~STATX_ATIME;
FileType typeOf(uint32_t mode);
inline Time timeOf(const statx_timestamp& time) { return {time.tv_sec, time.tv_nsec}; }
// All but the link target, the xattrs, the project and the layout.
void copyStatus(const Status& status, Attributes& attributes);

class Node {
 public:
  Node() = default;
  // `flags` are those that `fd` was opened with. If that failed for lack of descriptors this throws, so that no
  // caller takes it for an answer about the object.
  Node(int fd, int flags) : fd_(fd), path_only_((flags & O_PATH) != 0) {
    if (fd < 0 && lacksDescriptors(errno)) refuseErrno();
  }

  // Each of these gives an empty node and sets errno if it fails. None follows a symlink or hangs on a pipe.
  Node open(const char* name, int flags, mode_t mode = 0, uint64_t resolve = 0) const;
  // `path` is of any length, and empty for this directory.
  Node openBeneath(ByteView path, int flags) const;
  Node reopen(int flags) const;

  explicit operator bool() const { return static_cast<bool>(fd_); }
  int fd() const { return fd_.get(); }
  bool pathOnly() const { return path_only_; }
  // Leads to exactly this object, even if it is a symlink or has been renamed.
  std::string procPath() const;
  // Its absolute path, for now.
  std::string realPath() const;
  // Network filesystems report failed writes here.
  void close() { checked(::close(fd_.release())); }

  Status status(int flags = 0) const;
  // Zero if the filesystem does not tell.
  Time birth() const;
  // The same, but it keeps the mount's id, which an old kernel tells only by further calls.
  void refresh(Status& status, int flags = 0) const;
  // Asks for no attribute, so that it also works on a mount that refuses this user or has lost its server.
  uint64_t mountId() const;
  Bytes linkTarget() const;
  // Nothing if it has none of that name, or the filesystem has none at all.
  std::optional<Bytes> xattr(const char* name) const;
  std::vector<Bytes> xattrNames() const;
  // These return 0 or an errno.
  int setXattr(const char* name, ByteView value) const;
  int removeXattr(const char* name) const;
  int setMode(uint32_t mode) const;

  // False if the file ends too soon.
  bool readAt(uint64_t offset, char* out, size_t size) const;
  void writeAt(uint64_t offset, ByteView bytes) const;
  void write(const Contents& contents) const;

 private:
  Node openWithoutOpenat2(ByteView path, int flags, mode_t mode, uint64_t resolve) const;

  Descriptor fd_;
  bool path_only_ = false;
};

// Where seeking is refused, these two take all for data.
// The first data at or after `offset`, or UINT64_MAX.
uint64_t nextData(const Node& file, uint64_t offset);
// The parts of `range` that are not holes. It may scan the file far beyond the range.
std::vector<Span> dataSpans(const Node& file, Span range);
inline uint64_t endOf(const Contents& contents) {
  return contents.spans.empty() ? 0 : contents.spans.back().offset + contents.spans.back().size;
}

inline Node checked(Node node) {
  if (!node) refuseErrno();
  return node;
}

// Calls `open` with O_NOATIME, and again without it if that is not this user's to ask for.
template <typename Open>
Node openQuietly(int flags, Open open) {
  if ((flags & O_PATH) != 0) return open(flags);
  Node node = open(flags | O_NOATIME);
  return node || errno != EPERM ? std::move(node) : open(flags);
}

inline Bytes joinPath(ByteView directory, ByteView name) {
  Bytes path(directory);
  if (!path.empty()) path += '/';
  return path.append(name);
}

// The directory and the last name.
inline std::pair<ByteView, ByteView> splitPath(ByteView path) {
  const size_t slash = path.rfind('/');
  if (slash == ByteView::npos) return {ByteView(), path};
  return {path.substr(0, slash), path.substr(slash + 1)};
}

// What leads from `directory` to `path`. Nothing if it lies outside.
inline std::optional<ByteView> pathBelow(ByteView directory, ByteView path) {
  if (directory.ends_with('/')) directory.remove_suffix(1);
  if (path == directory) return ByteView();
  if (!path.starts_with(directory) || path[directory.size()] != '/') return std::nullopt;
  return path.substr(directory.size() + 1);
}

// False for what would lead elsewhere than to one entry of a directory.
inline bool isPlainName(ByteView name) {
  return !name.empty() && name != "." && name != ".." && name.find_first_of(ByteView("/\0", 2)) == ByteView::npos;
}

}  // namespace sheaf::posix
