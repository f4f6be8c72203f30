#include "browse/access.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "browse/posix_acl.h"
#include "target/xattrs.h"

namespace sheaf {
namespace {

ByteView posixAclOf(const Attributes& attributes) {
  const auto found = std::ranges::find(attributes.xattrs, "system.posix_acl_access", &Xattr::name);
  return found == attributes.xattrs.end() ? ByteView() : found->value;
}

bool grantsAlike(const Attributes& a, const Attributes& b) {
  return std::tie(a.mode, a.uid, a.gid) == std::tie(b.mode, b.uid, b.gid) && posixAclOf(a) == posixAclOf(b) &&
         hasNfs4Acl(a) == hasNfs4Acl(b);
}

void addWay(Guards& guards, const Attributes& directory) {
  constexpr uint32_t kAll = S_IXUSR | S_IXGRP | S_IXOTH;
  const bool open = (directory.mode & kAll) == kAll && posixAclOf(directory).empty() && !hasNfs4Acl(directory);
  if (!open) guards.ways.push_back(directory);
}

std::optional<ObjectId> firstParentOf(SnapshotReader& snapshot, ObjectId id) {
  std::optional<ObjectId> parent;
  snapshot.forEachPlace(id, [&](const Place& place) {
    parent = place.parent;
    return false;
  });
  return parent;
}

// The newest later snapshot that has the object. An id that is gone does not come back.
std::shared_ptr<SnapshotReader> lastToHave(ObjectId id, const LaterSnapshots& later) {
  std::shared_ptr<SnapshotReader> last;
  for (size_t from = 0, to = later.count, at = to - 1; from < to; at = from + (to - from) / 2) {
    std::shared_ptr<SnapshotReader> snapshot = later.open(at);
    if (snapshot->record(id)) {
      last = std::move(snapshot);
      from = at + 1;
    } else {
      to = at;
    }
  }
  return last;
}

// Moving it into a closed directory takes access away too.
void addWaysIfMoved(Guards& guards, SnapshotReader& snapshot, SnapshotReader& last, ObjectId id) {
  std::optional<ObjectId> parent = firstParentOf(last, id);
  if (parent == firstParentOf(snapshot, id)) return;
  // A damaged catalog could lead in a circle.
  for (std::set<ObjectId> seen; parent && seen.insert(*parent).second; parent = firstParentOf(last, *parent)) {
    addWay(guards, last.requireRecord(*parent).attributes);
  }
}

}  // namespace

bool hasNfs4Acl(const Attributes& attributes) {
  return std::ranges::any_of(attributes.xattrs,
                             [](const Xattr& xattr) { return xattr.name == kNfs4Acl && !onlyRestatesMode(xattr); });
}

// As in acl(5).
bool permits(const Attributes& attributes, const Credentials& who, uint32_t rights) {
  const auto has = [&](uint32_t granted) { return (granted & rights) == rights; };
  const auto is_member = [&](uint32_t group) { return std::ranges::find(who.groups, group) != who.groups.end(); };
  if (who.user == 0) return true;
  if (who.user == attributes.uid) return has(attributes.mode >> 6);
  if (hasNfs4Acl(attributes)) return false;
  const uint32_t mask = attributes.mode >> 3;
  std::vector<AclEntry> entries = parseAcl(posixAclOf(attributes));
  if (entries.empty()) entries.push_back({ACL_GROUP_OBJ, R_OK | X_OK});
  bool in_a_group = false;
  for (const AclEntry& entry : entries) {
    if (entry.tag == ACL_USER && entry.id == who.user) return has(entry.rights & mask);
    if ((entry.tag == ACL_GROUP_OBJ && is_member(attributes.gid)) || (entry.tag == ACL_GROUP && is_member(entry.id))) {
      if (has(entry.rights & mask)) return true;
      in_a_group = true;
    }
  }
  return !in_a_group && has(attributes.mode);
}

bool Guards::allow(const Credentials& who, uint32_t rights) const {
  return std::ranges::all_of(ways, [&](const Attributes& way) { return permits(way, who, X_OK); }) &&
         std::ranges::all_of(selves, [&](const Attributes& self) { return permits(self, who, rights); });
}

Guards guardsOf(SnapshotReader& snapshot, ObjectId id, const Attributes& saved, const LaterSnapshots& later) {
  Guards guards;
  const auto add_self = [&](const Attributes& self) {
    if (self.type == saved.type && !grantsAlike(self, saved)) guards.selves.push_back(self);
  };
  const std::shared_ptr<SnapshotReader> latest = later.count > 0 ? later.open(later.count - 1) : nullptr;
  if (id == snapshot.root()) {
    std::vector<Attributes> parents = snapshot.snapshot().facts.parents;
    if (latest) std::ranges::copy(latest->snapshot().facts.parents, std::back_inserter(parents));
    // Releases before 0.3 did not record them.
    if (parents.empty()) parents.push_back({.mode = S_IRWXU, .uid = ::geteuid()});
    for (const Attributes& parent : parents) addWay(guards, parent);
  }
  if (!latest) return guards;
  const std::shared_ptr<SnapshotReader> last = lastToHave(id, later);
  if (last) {
    add_self(last->requireRecord(id).attributes);
    addWaysIfMoved(guards, snapshot, *last, id);
  }
  // Editors save a file as a new one under the old name.
  if (last != latest) {
    if (const auto successor = latest->find(snapshot.pathOf(id))) add_self(successor->record.attributes);
  }
  return guards;
}

}  // namespace sheaf
