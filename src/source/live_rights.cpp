#include "source/live_rights.h"

#include <fcntl.h>

#include <algorithm>

#include "posix/dispatcher.h"
#include "posix/volume.h"

namespace sheaf {

bool liesInAnother(ByteView path, const View& view) {
  for (ByteView above = posix::splitPath(path).first; !above.empty(); above = posix::splitPath(above).first) {
    if (std::ranges::binary_search(view.mounts, above) || std::ranges::binary_search(view.snapshots, above) ||
        view.unplaced.contains(Bytes(above)))
      return true;
  }
  return false;
}

std::optional<Attributes> liveRightsAt(const std::string& live, const Bytes& path) {
  Attributes attributes;
  const Outcome outcome = posix::Dispatcher::runOnPool([&] {
    const posix::Node root = checked(posix::Node(::open(live.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH));
    const posix::Node directory = checked(root.openBeneath(path, O_PATH | O_DIRECTORY));
    posix::copyStatus(directory.status(AT_STATX_FORCE_SYNC), attributes);
    const posix::Mount mount = posix::mountOf(directory);
    int lacks = 0;
    posix::Volume(directory, mount, posix::traitsOf(mount.type)).readExtras(directory, attributes, &lacks);
  });
  return outcome.ok() ? std::optional(attributes) : std::nullopt;
}

}  // namespace sheaf
