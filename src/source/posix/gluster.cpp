#include "source/posix/gluster.h"

#include <unistd.h>

#include <functional>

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

Bytes readFromGraph(const Mount& mount, const std::function<Bytes(const Node&)>& read) {
  if (mount.type != "fuse.glusterfs") return {};
  Bytes text;
  std::ignore = Dispatcher::guarded([&] {
    const std::string path = mount.point + "/.meta/graphs/active";
    const Node graph = checked(Node(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH));
    if (graph.mountId() == mount.id) text = read(graph);
  });
  return text;
}

}  // namespace

Bytes glusterState(const Mount& mount, ByteView translator) {
  return readFromGraph(mount, [&](const Node& graph) {
    Bytes state;
    listAll(graph, [&](const DirectoryEntry& entry) {
      if (entry.name.ends_with("-" + Bytes(translator)))
        state += readToEnd(checked(graph.open((entry.name + "/private").c_str(), O_RDONLY)));
      return true;
    });
    return state;
  });
}

Bytes glusterVolfile(const Mount& mount) {
  return readFromGraph(mount, [](const Node& graph) { return readToEnd(checked(graph.open("volfile", O_RDONLY))); });
}

}  // namespace sheaf::posix
