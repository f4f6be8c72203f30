#include "source/parents.h"

#include <algorithm>
#include <filesystem>

#include "base/location.h"
#include "model/rights.h"
#include "posix/dispatcher.h"
#include "simfs/client/client.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAcls[] = {kScaleAcl, kNfs4Acl, posix::kAccessAcl};

Attributes permissionsOf(const Attributes& all) {
  Attributes kept{.type = FileType::kDirectory, .mode = all.mode, .uid = all.uid, .gid = all.gid};
  for (const Xattr& xattr : all.xattrs) {
    if (std::ranges::find(kAcls, xattr.name) != std::end(kAcls)) kept.xattrs.push_back(xattr);
  }
  return kept;
}

Attributes rightsOf(const posix::Node& node) {
  Attributes found;
  posix::copyStatus(node.status(), found);
  for (const char* name : kAcls) {
    const Outcome outcome = posix::Dispatcher::guarded([&] {
      if (const std::optional<Bytes> value = node.xattr(name)) found.xattrs.push_back({name, *value});
    });
    // So Storage Scale answers where the ACL is of another kind.
    if (!outcome.ok() && outcome.error != EINVAL) throw posix::Refusal{outcome};
  }
  return permissionsOf(found);
}

Attributes examine(const fs::path& path) {
  Attributes found;
  const Outcome outcome = posix::Dispatcher::runOnPool([&] {
    found = rightsOf(posix::checked(posix::Node(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), O_PATH)));
  });
  return outcome.ok() ? found : Attributes{};
}

Attributes examine(simfs::Client& client, const fs::path& path) {
  simfs::Entry entry;
  Attributes found;
  return client.resolve(path.native(), entry) == 0 && client.stat(entry.id, found) == 0 ? found : Attributes{};
}

}  // namespace

std::vector<Attributes> parentsOf(const std::string& location) {
  std::optional<simfs::Client> client;
  fs::path path = location;
  if (!parseLocation(location).isPath()) {
    const simfs::Url url = simfs::parseUrl(location);
    client.emplace(url.address);
    path = url.path;
  }
  path = (path / "").lexically_normal().parent_path();
  std::vector<Attributes> parents;
  while (path.has_relative_path()) {
    path = path.parent_path();
    parents.push_back(permissionsOf(client ? examine(*client, path) : examine(path)));
  }
  parents.push_back({.type = FileType::kDirectory, .mode = 0755});
  return parents;
}

}  // namespace sheaf
