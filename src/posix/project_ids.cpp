#include "posix/project_ids.h"

#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <climits>

#include "model/project_id.h"

namespace sheaf::posix {
namespace {

// file_getattr(2) and file_setattr(2), which take a path, and their struct file_attr.
constexpr int kGetByPath = 468;
constexpr int kSetByPath = 469;
struct FileAttributes {
  uint64_t flags = 0;
  uint32_t extent_size = 0;
  uint32_t extents = 0;
  uint32_t project = 0;
  uint32_t copy_extent_size = 0;
};

int callByPath(int call, const Node& node, FileAttributes& attributes) {
  return ::syscall(call, AT_FDCWD, node.procPath().c_str(), &attributes, sizeof attributes, 0) == 0 ? 0 : errno;
}

// All zero where the filesystem has no projects.
fsxattr extendedOf(const Node& opened) {
  fsxattr extended{};
  if (::ioctl(opened.fd(), FS_IOC_FSGETXATTR, &extended) != 0 && errno != ENOTTY && errno != ENOTSUP) refuseErrno();
  return extended;
}

bool passesOn(const fsxattr& extended) { return (extended.fsx_xflags & FS_XFLAG_PROJINHERIT) != 0; }

uint32_t projectPassedOnAt(const std::string& path) {
  const Node directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY);
  // It is closed to this user, or has been moved.
  if (!directory && (errno == EACCES || errno == ENOENT || errno == ENOTDIR || errno == ELOOP)) return 0;
  if (!directory) refuseErrno();
  const fsxattr extended = extendedOf(directory);
  return passesOn(extended) ? extended.fsx_projid : 0;
}

}  // namespace

void readProject(const Node& node, const Traits& traits, Attributes& attributes) {
  if (isSpecial(attributes.type)) {
    FileAttributes found;
    if (const int error = callByPath(kGetByPath, node, found)) refuseErrno(error);
    attributes.project = found.project;
    return;
  }
  const fsxattr extended = extendedOf(node);
  attributes.project = extended.fsx_projid;
  if (traits.local && attributes.type == FileType::kDirectory)
    attributes.layout.native = attributes.project != 0 && !passesOn(extended) ? kKeepsProject : "";
}

int setProject(const Node& node, const Traits& traits, uint32_t project, bool passes_on) {
  if (node.pathOnly()) {
    FileAttributes attributes;
    const int error = reachesProjectOfSpecial(traits) ? callByPath(kGetByPath, node, attributes) : ENOTSUP;
    attributes.project = project;
    return error != 0 ? error : callByPath(kSetByPath, node, attributes);
  }
  fsxattr extended{};
  if (::ioctl(node.fd(), FS_IOC_FSGETXATTR, &extended) != 0) return errno == ENOTTY ? ENOTSUP : errno;
  extended.fsx_projid = project;
  extended.fsx_xflags &= ~FS_XFLAG_PROJINHERIT;
  if (passes_on) extended.fsx_xflags |= FS_XFLAG_PROJINHERIT;
  return ::ioctl(node.fd(), FS_IOC_FSSETXATTR, &extended) == 0 ? 0 : errno;
}

bool reachesProjectOfSpecial(const Traits& traits) {
  const auto exists = [](int call) { return ::syscall(call, AT_FDCWD, "", nullptr, 0, 0) < 0 && errno == EINVAL; };
  if (traits.handles != Traits::kXfs) return false;
  static const bool has_calls = exists(kGetByPath) && exists(kSetByPath);
  return has_calls;
}

uint32_t projectPassedOnBy(const Node& directory) { return projectPassedOnAt(directory.procPath()); }

uint32_t projectPassedOnTo(const Node& special) {
  char path[PATH_MAX];
  const ssize_t size = ::readlink(special.procPath().c_str(), path, sizeof path);
  if (size < 0 && errno == ENAMETOOLONG) return 0;
  const auto [above, name] = splitPath({path, static_cast<size_t>(checked(size))});
  // One that was opened by its handle may have no name.
  return name.empty() ? 0 : projectPassedOnAt(Bytes(above) + '/');
}

}  // namespace sheaf::posix
