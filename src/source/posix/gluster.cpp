#include "source/posix/gluster.h"

#include <absl/strings/str_split.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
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
  if (!isGluster(traitsOf(mount.type))) return {};
  Bytes text;
  std::ignore = Dispatcher::guarded([&] {
    const std::string path = mount.point + "/.meta/graphs/active";
    const Node graph = checked(Node(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH));
    if (graph.mountId() == mount.id) text = read(graph);
  });
  return text;
}

// Empty after any error. A dispersed volume refuses one with ENOMEM, which is no trouble of this machine's.
Bytes virtualXattr(const Node& node, const Bytes& name) {
  Bytes value(XATTR_SIZE_MAX, '\0');
  if (::getxattr(node.procPath().c_str(), name.c_str(), value.data(), value.size()) < 0) return {};
  noteAnswer();
  return value.substr(0, value.find('\0'));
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

std::vector<GlusterSubvolume> glusterSubvolumes(const Mount& mount) {
  const Bytes state = glusterState(mount, "dht");
  std::vector<GlusterSubvolume> subvolumes;
  Bytes name;
  for (const absl::string_view each : absl::StrSplit(state, '\n')) {
    const ByteView line(each.data(), each.size());
    // Its type and a dot come before the name.
    if (line.starts_with("subvolumes[")) name = line.substr(line.find('.') + 1);
    if (line.starts_with("subvolume_status[")) subvolumes.push_back({name, line.back() == '1'});
  }
  return subvolumes;
}

Duration glusterStatusAge(const Mount& mount) {
  const Bytes volfile = glusterVolfile(mount);
  const size_t type = volfile.find("type performance/md-cache");
  if (type == Bytes::npos) return {};
  const Bytes options = volfile.substr(type, volfile.find("end-volume", type) - type);
  const auto option = [&](const Bytes& name) {
    const Bytes start = "option " + name + ' ';
    const size_t at = options.find(start);
    return at == Bytes::npos ? Bytes() : options.substr(at + start.size(), options.find('\n', at) - at - start.size());
  };
  constexpr ByteView kYes[] = {"on", "true", "yes", "enable", "1"};
  if (std::ranges::count(kYes, option("cache-invalidation")) > 0) return {};
  const Bytes seconds = option("md-cache-timeout");
  return (seconds.empty() ? 1 : std::strtoll(seconds.c_str(), nullptr, 10)) * 1s;
}

// Each is written as <POSIX(BRICK):HOST:PATH>. A name that looks like a part of that only makes a path match no other.
std::vector<Bytes> pathsOnBricks(const Node& node) {
  const std::vector<Bytes> parts = absl::StrSplit(virtualXattr(node, "glusterfs.pathinfo"), "<POSIX(");
  std::vector<Bytes> paths;
  for (size_t i = 1; i < parts.size(); ++i) {
    Bytes& path = paths.emplace_back(parts[i].substr(0, parts[i].rfind('>')));
    if (path.ends_with('/')) path.pop_back();
  }
  return paths;
}

bool isRemovedBesideOutage(const Mount& mount, const Node& directory, const Bytes& name) {
  const Bytes home = virtualXattr(directory, "dht.file.hashed-subvol." + name);
  const auto spares_home = [&] {
    const std::vector<GlusterSubvolume> all = glusterSubvolumes(mount);
    const auto found = std::ranges::find(all, home, &GlusterSubvolume::name);
    return found != all.end() && found->is_up && !std::ranges::all_of(all, &GlusterSubvolume::is_up);
  };
  struct stat status{};
  return spares_home() && ::fstatat(directory.fd(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0 &&
         errno == ENOENT && spares_home();
}

}  // namespace sheaf::posix
