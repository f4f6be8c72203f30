#include "source/posix/caveats.h"

#include <sys/xattr.h>

#include <algorithm>

#include "model/rights.h"
#include "source/posix/gluster.h"
#include "source/posix/tiers.h"

namespace sheaf::posix {
namespace {

// Zero if it has that xattr.
int errorOfAsking(const Node& node, const char* name) {
  return ::getxattr(node.procPath().c_str(), name, nullptr, 0) < 0 ? errno : 0;
}

// BeeGFS's client registers a handler for each kind only if it is enabled. Its ACLs need its xattrs.
bool hidesAcls(const Node& root) {
  return errorOfAsking(root, kAccessAcl) == ENOTSUP && errorOfAsking(root, kNfs4Acl) == ENOTSUP;
}

}  // namespace

bool hidesXattrs(const Volume& volume, const Node& root) { return volume.traits().hides_xattrs && hidesAcls(root); }

void addCaveatOfKind(const Traits& traits, std::vector<std::string>& caveats) {
  if (traits.unsaved.empty()) return;
  std::string caveat = fmt::format("{} are not saved", traits.unsaved);
  if (std::ranges::count(caveats, caveat) == 0) caveats.push_back(std::move(caveat));
}

std::vector<std::string> caveatsOf(const Volume& volume, const Node& root) {
  const Traits& traits = volume.traits();
  std::vector<std::string> caveats;
  addCaveatOfKind(traits, caveats);
  if (hidesXattrs(volume, root)) {
    caveats.push_back(fmt::format(
        "{} are not saved, since this client hides them: enable sysXAttrsEnabled and sysACLsEnabled on every machine "
        "of the backup",
        errorOfAsking(root, "user.sheaf") == ENOTSUP ? "xattrs and ACLs" : "ACLs"));
  }
  // A client that can ask for one shows a value for every directory.
  const int error = traits.unlisted_xattrs.empty() ? 0 : errorOfAsking(root, "ceph.dir.pin.random");
  if (error == ENODATA || error == ENOTSUP)
    caveats.emplace_back("ephemeral pins are not saved, since this client or its server is too old to show them");
  if (glusterState(volume.mount(), "shard").find("shard-block-size") != Bytes::npos) {
    caveats.emplace_back(
        "a write beyond a file's first shard moves no time, so it is saved only when all files are read again, once in "
        "four periods of --rescan-every");
  }
  if (cannotTellStubs(volume))
    caveats.emplace_back("libgpfs.so cannot be loaded, so files on tape are not recognised, and reading recalls them");
  return caveats;
}

}  // namespace sheaf::posix
