#include "source/posix/gluster.h"

#include <unistd.h>

#include "posix/dispatcher.h"
#include "posix/listing.h"

namespace sheaf::posix {
namespace {

// Such a file has no size.
Bytes readToEnd(const Node& file) {
  Bytes text;
  char buffer[4 * kKiB];
  while (const ssize_t size = checked(::read(file.fd(), buffer, sizeof buffer))) text.append(buffer, size);
  return text;
}

}  // namespace

Bytes glusterState(const Mount& mount, ByteView translator) {
  if (mount.type != "fuse.glusterfs") return {};
  Bytes state;
  const Outcome outcome = Dispatcher::guarded([&] {
    const std::string path = mount.point + "/.meta/graphs/active";
    const Node graph = checked(Node(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH));
    if (graph.mountId() != mount.id) return;
    listAll(graph, [&](const DirectoryEntry& entry) {
      if (entry.name.ends_with("-" + Bytes(translator)))
        state += readToEnd(checked(graph.open((entry.name + "/private").c_str(), O_RDONLY)));
      return true;
    });
  });
  return outcome.ok() ? state : Bytes();
}

}  // namespace sheaf::posix
