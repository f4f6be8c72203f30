#include "source/live_rights.h"

#include <fcntl.h>

#include <algorithm>

#include "posix/dispatcher.h"
#include "posix/volume.h"
#include "source/posix/left_out.h"

namespace sheaf {

bool liesInAnother(ByteView path, const View& view) {
  for (ByteView above = posix::splitPath(path).first; !above.empty(); above = posix::splitPath(above).first) {
    if (std::ranges::binary_search(view.mounts, above) || std::ranges::binary_search(view.snapshots, above) ||
        view.unplaced.contains(Bytes(above)))
      return true;
  }
  return false;
}

LiveRights liveRightsAt(const std::string& live, const Bytes& path, const std::optional<Bytes>& anchor) {
  LiveRights found;
  const Outcome outcome = posix::Dispatcher::runOnPool([&] {
    const posix::Node root = checked(posix::Node(::open(live.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH));
    const posix::Node directory = root.openBeneath(path, O_PATH | O_DIRECTORY);
    found.has_left = !directory && (errno == ENOENT || errno == ENOTDIR);
    if (!directory) posix::refuseErrno();
    const posix::Mount mount = posix::mountOf(directory);
    const posix::Traits& traits = posix::traitsOf(mount.type);
    found.has_left =
        anchor && !anchor->starts_with(posix::anchorOf(directory, {}, /*is_subvolume=*/false, traits.local));
    Attributes& rights = found.rights.emplace();
    posix::copyStatus(directory.status(AT_STATX_FORCE_SYNC), rights);
    int lacks = 0;
    posix::Volume(directory, mount, traits).readExtras(directory, rights, &lacks);
  });
  if (!outcome.ok()) found.rights.reset();
  return found;
}

}  // namespace sheaf
