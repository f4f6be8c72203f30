// The requests are those of Lustre's lustre_user.h.

#include "posix/lustre_children.h"

#include <linux/fs.h>
#include <sys/ioctl.h>

#include <climits>

#include "posix/dispatcher.h"
#include "posix/lustre_hints.h"

namespace sheaf::posix::lustre {
namespace {

struct ProjectRequest {
  enum : uint32_t { kSet = 1, kGet } verb;
  uint32_t project = 0;
  uint32_t flags = 0;
  uint32_t unused = 0;
  char name[NAME_MAX + 1] = {};
};

constexpr unsigned long kProject = _IOW('f', 253, ProjectRequest);
constexpr unsigned long kGetLayoutOfChild = _IOWR('i', 21, void*);
constexpr size_t kLargestLayout = 64 * kKiB;

struct Child {
  Node parent;  // empty if it cannot be opened, or no longer has the object under that name
  Bytes name;
};

Child childOf(const Node& node) {
  Bytes path;
  if (!Dispatcher::guarded([&] { path = node.realPath(); }).ok()) return {};
  const auto [above, name] = splitPath(path);
  const Bytes folder = Bytes(above) + '/';
  Child child{Node(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), O_RDONLY), Bytes(name)};
  const Node named = child.parent ? child.parent.open(child.name.c_str(), O_PATH) : Node();
  const auto identity = [](const Node& each) {
    const Status status = each.status(AT_STATX_DONT_SYNC);
    return std::pair(status.stx_mnt_id, status.stx_ino);
  };
  return named && identity(named) == identity(node) ? std::move(child) : Child();
}

int askProject(const Child& child, ProjectRequest& request) {
  if (!child.parent) return ENOENT;
  child.name.copy(request.name, NAME_MAX);
  return ::ioctl(child.parent.fd(), kProject, &request) == 0 ? 0 : errno == ENOTTY ? ENOTSUP : errno;
}

}  // namespace

bool hasOwnDefault(const Node& directory) {
  Child child = childOf(directory);
  // The answer takes the name's place.
  child.name.resize(kLargestLayout);
  return child.parent && ::ioctl(child.parent.fd(), kGetLayoutOfChild, child.name.data()) == 0;
}

uint32_t projectOfSpecial(const Node& special) {
  if (const std::optional<uint32_t> project = cachedLustreProject(special)) return *project;
  ProjectRequest request{ProjectRequest::kGet};
  return askProject(childOf(special), request) == 0 ? request.project : 0;
}

int setProjectOfSpecial(const Node& special, uint32_t project) {
  const Child child = childOf(special);
  fsxattr above{};
  if (child.parent && ::ioctl(child.parent.fd(), FS_IOC_FSGETXATTR, &above) == 0 &&
      (above.fsx_xflags & FS_XFLAG_PROJINHERIT) != 0 && above.fsx_projid != project) {
    return EXDEV;
  }
  ProjectRequest request{ProjectRequest::kSet, project};
  return askProject(child, request);
}

}  // namespace sheaf::posix::lustre
