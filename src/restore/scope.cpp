#include "restore/scope.h"

#include <algorithm>
#include <span>

#include "base/retry.h"
#include "browse/posix_acl.h"

namespace sheaf {

RestorePlaces findPlaces(SnapshotReader& snapshot, const RestoreWishes& wishes, const std::vector<Bytes>& spared) {
  RestorePlaces places{wishes.top.empty() ? snapshot.root() : snapshot.resolve(wishes.top).id};
  for (const Bytes& path : wishes.order) {
    RestorePlaces::Ordered& ordered = places.order.emplace_back();
    ordered.place = snapshot.resolve(joinPath(wishes.top, path)).place;
    for (size_t slash = path.find('/'); slash != Bytes::npos; slash = path.find('/', slash + 1)) {
      ordered.above.push_back(snapshot.resolve(joinPath(wishes.top, path.substr(0, slash))).id);
    }
  }
  for (const Bytes& path : spared) {
    // What cannot be read is not restored either.
    tolerate(Fault::kDamaged, [&] {
      if (const auto entry = snapshot.find(joinPath(wishes.top, path))) places.spared.push_back(entry->place);
    });
  }
  return places;
}

namespace restoring {
namespace {

uint32_t mapped(const std::map<uint32_t, uint32_t>& ids, uint32_t id) {
  const auto found = ids.find(id);
  return found == ids.end() ? id : found->second;
}

// The kernel wants the entries in order, and each id once.
Bytes mappedAcl(ByteView value, const RestoreWishes& wishes) {
  std::map<std::pair<uint16_t, uint32_t>, uint16_t> rights;
  for (AclEntry entry : parseAcl(value)) {
    if (entry.tag == ACL_USER) entry.id = mapped(wishes.users, entry.id);
    if (entry.tag == ACL_GROUP) entry.id = mapped(wishes.groups, entry.id);
    rights[{entry.tag, entry.id}] |= entry.rights;
  }
  Bytes acl(value.substr(0, sizeof(posix_acl_xattr_header)));
  for (const auto& [whose, granted] : rights) {
    const posix_acl_xattr_entry entry{htole16(whose.first), htole16(granted), htole32(whose.second)};
    acl.append(reinterpret_cast<const char*>(&entry), sizeof entry);
  }
  return acl;
}

}  // namespace

Scope::Scope(const RestoreWishes& wishes, const RestorePlaces& places, bool layouts, size_t wave)
    : wishes_(wishes), top_(places.top), layouts_(layouts), excludes_(wishes.excludes) {
  for (const auto& [place, above] : std::span(places.order).first(wave)) {
    handed_over_.insert(nameKey(place.parent, place.name));
    passed_.insert(above.begin(), above.end());
  }
  for (const Place& place : places.spared) spared_.insert(nameKey(place.parent, place.name));
}

Attributes Scope::wanted(Attributes saved) const {
  if (!layouts_) {
    saved.layout = {};
    saved.project = 0;
  }
  if (wishes_.users.empty() && wishes_.groups.empty()) return saved;
  saved.uid = mapped(wishes_.users, saved.uid);
  saved.gid = mapped(wishes_.groups, saved.gid);
  for (Xattr& xattr : saved.xattrs) {
    if (xattr.name.starts_with("system.posix_acl_")) xattr.value = mappedAcl(xattr.value, wishes_);
  }
  return saved;
}

Bytes Scope::otherName(const Place& place) const {
  const auto& only = wishes_.only_file;
  return only && place.parent == top_ && place.name == only->from ? only->to : Bytes();
}

Bytes Scope::topState() const {
  Bytes state = excludes_.rootState();
  for (const ByteView name : splitPath(wishes_.top)) state = excludes_.descend(state, name);
  return state;
}

bool Scope::leavesOut(ByteView state, ByteView key, FileType type) const {
  return handed_over_.contains(key) ||
         (!excludes_.empty() && excludes_.match(state, key.substr(kIdBytes), type == FileType::kDirectory));
}

}  // namespace restoring
}  // namespace sheaf
