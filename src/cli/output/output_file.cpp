#include "cli/output/output_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"
#include "cli/output/browsing.h"
#include "target/posix/path.h"

namespace sheaf {
namespace {

constexpr const char* kAcl = "system.posix_acl_access";

std::string pathOf(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

bool namesOwnDescriptor(const std::filesystem::path& typed) {
  return typed == "/dev/stdout" || typed == "/dev/stderr" || typed.parent_path() == "/dev/fd" ||
         typed.parent_path() == "/proc/self/fd";
}

bool isOwnOrRoots(const posix::Status& status) { return status.stx_uid == 0 || status.stx_uid == ::geteuid(); }

void appendTo(const std::string& path, const std::string& shown, ByteView bytes) {
  std::ofstream stream(path, std::ios::binary | std::ios::app);
  stream << bytes;
  stream.close();
  if (!stream) failSystem("cannot write " + shown);
}

}  // namespace

OutputFile::OutputFile(const std::string& typed) : shown_(shownPath(typed)) {
  posix::FollowedPath way = posix::followPath(typed);
  if (way.missing.size() != 1) failSystem("cannot create " + shown_, way.missing.empty() ? EEXIST : ENOENT);
  directory_ = std::move(way.reached);
  name_ = way.missing.front();
  file_ = Descriptor(::openat(directory_.fd(), ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, kPrivate));
  // Where a file cannot be without a name, a kill leaves this one behind.
  if (!file_) makeTemporary(kPrivate);
}

OutputFile::~OutputFile() {
  if (!temporary_.empty()) ::unlinkat(directory_.fd(), temporary_.c_str(), 0);
}

void OutputFile::makeTemporary(mode_t mode) {
  temporary_ = ".sheaf-" + randomName();
  file_ = Descriptor(::openat(directory_.fd(), temporary_.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, mode));
  if (!file_) failSystem("cannot create " + shown_);
}

void OutputFile::takeRightsOf(const posix::Node& old) const {
  const posix::Status status = old.status();
  mode_t mode = status.stx_mode & ACCESSPERMS;
  Bytes acl(XATTR_SIZE_MAX, '\0');
  acl.resize(std::max<ssize_t>(::getxattr(pathOf(old.fd()).c_str(), kAcl, acl.data(), acl.size()), 0));
  ::fremovexattr(file_.get(), kAcl);  // the directory's default
  const bool has_group = ::fchown(file_.get(), status.stx_uid, status.stx_gid) == 0 ||
                         ::fchown(file_.get(), static_cast<uid_t>(-1), status.stx_gid) == 0;
  if (!has_group || (!acl.empty() && ::fsetxattr(file_.get(), kAcl, acl.data(), acl.size(), 0) != 0)) {
    // Others then get only what everybody had.
    const mode_t common = acl.empty() ? mode & (mode >> 3) & S_IRWXO : 0;
    mode = (mode & S_IRWXU) | (common << 3) | common;
  }
  ::fchmod(file_.get(), mode);  // Some filesystems have no modes.
}

void OutputFile::write(uint64_t offset, ByteView bytes) {
  size_ = offset + bytes.size();
  while (!bytes.empty()) {
    const ssize_t written = ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(size_ - bytes.size()));
    if (written < 0) failSystem("cannot write " + shown_);
    bytes.remove_prefix(written);
  }
}

void OutputFile::flush() const {
  if (::ftruncate(file_.get(), static_cast<off_t>(size_)) != 0 || ::fsync(file_.get()) != 0)
    failSystem("cannot write " + shown_);
}

void OutputFile::finish() const {
  flush();
  if (::linkat(AT_FDCWD, pathOf(file_.get()).c_str(), directory_.fd(), name_.c_str(), AT_SYMLINK_FOLLOW) == 0) return;
  // Some filesystems have no links.
  if (errno == EEXIST || ::renameat(directory_.fd(), temporary_.c_str(), directory_.fd(), name_.c_str()) != 0)
    failSystem("cannot create " + shown_);
}

void replaceFile(const std::string& typed, ByteView bytes, mode_t mode) {
  OutputFile file;
  file.shown_ = shownPath(typed);
  if (namesOwnDescriptor(typed)) return appendTo(typed, file.shown_, bytes);
  posix::FollowedPath way = posix::followPath(typed);
  if (way.missing.size() > 1) failSystem("cannot write " + file.shown_, ENOENT);
  if (way.missing.empty()) {
    const posix::Status old = way.reached.status();
    if (!S_ISREG(old.stx_mode) && isOwnOrRoots(old)) return appendTo(pathOf(way.reached.fd()), file.shown_, bytes);
    posix::FollowedPath above = posix::followPath(way.path.parent_path());
    if (!above.missing.empty()) failSystem("cannot write " + file.shown_, ENOENT);
    file.directory_ = std::move(above.reached);
    file.name_ = way.path.filename().native();
    // In a directory like /tmp, anybody may have put a file in the way, to be given the new one.
    const bool is_planted = !isOwnOrRoots(old) && (file.directory_.status().stx_mode & (S_IWOTH | S_ISVTX)) != 0;
    const bool inherits = S_ISREG(old.stx_mode) && !is_planted;
    file.makeTemporary(inherits ? OutputFile::kPrivate : mode);
    if (inherits) file.takeRightsOf(way.reached);
  } else {
    file.directory_ = std::move(way.reached);
    file.name_ = way.missing.front();
    file.makeTemporary(mode);
  }
  file.write(0, bytes);
  file.flush();
  if (::renameat(file.directory_.fd(), file.temporary_.c_str(), file.directory_.fd(), file.name_.c_str()) != 0)
    failSystem("cannot write " + file.shown_);
}

}  // namespace sheaf
