#include "model/rights.h"

#include <sys/stat.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "model/posix_acl.h"

namespace sheaf {
namespace {

constexpr ByteView kPosixAcl = "system.posix_acl_access";
constexpr uint16_t kAllRights = 7;

bool hasNfs4Acl(const Attributes& attributes) { return std::ranges::any_of(attributes.xattrs, isNfs4Acl); }

// Empty if it has none.
std::vector<AclEntry> entriesOf(const Attributes& attributes) {
  const auto acl = std::ranges::find(attributes.xattrs, kPosixAcl, &Xattr::name);
  return acl == attributes.xattrs.end() ? std::vector<AclEntry>() : parseAcl(acl->value);
}

void replaceEntries(Attributes& attributes, const std::vector<AclEntry>& entries) {
  if (!entries.empty()) std::ranges::find(attributes.xattrs, kPosixAcl, &Xattr::name)->value = encodeAcl(entries);
}

// The rights in effect, of all but the owner.
struct Grants {
  explicit Grants(const Attributes& attributes) : others(attributes.mode & kAllRights) {
    const uint32_t mask = attributes.mode >> 3 & kAllRights;
    const std::vector<AclEntry> entries = entriesOf(attributes);
    if (entries.empty()) groups[attributes.gid] = mask;
    for (const auto& [tag, rights, id] : entries) {
      if (tag == ACL_USER) users[id] = rights & mask;
      if (tag == ACL_GROUP || tag == ACL_GROUP_OBJ) groups[tag == ACL_GROUP ? id : attributes.gid] |= rights & mask;
    }
  }

  // What a user gets in the best of groups, and in the worst.
  uint32_t most(std::optional<uint32_t> user) const { return fold(user, std::bit_or()); }
  uint32_t least(std::optional<uint32_t> user) const { return fold(user, std::bit_and()); }

  uint32_t fold(std::optional<uint32_t> user, const auto& combine) const {
    if (user && users.contains(*user)) return users.at(*user);
    uint32_t rights = others;
    for (const auto& [id, granted] : groups) rights = combine(rights, granted);
    return rights;
  }

  std::map<uint32_t, uint32_t> users;
  std::map<uint32_t, uint32_t> groups;
  uint32_t others;
};

// Whether somebody whom neither names gets the right from `one` alone. If so, it takes at most two groups.
bool gainsByGroups(const Grants& one, const Grants& other, uint32_t right) {
  enum Answer : uint8_t { kUnnamed, kDenied, kGranted };
  const auto answer = [&](const Grants& grants, uint32_t group) {
    return !grants.groups.contains(group) ? kUnnamed : (grants.groups.at(group) & right) != 0 ? kGranted : kDenied;
  };
  const auto has = [&](const Grants& grants, Answer best) {
    return best == kUnnamed ? (grants.others & right) != 0 : best == kGranted;
  };
  std::set<std::pair<Answer, Answer>> kinds{{kUnnamed, kUnnamed}};
  for (const Grants* grants : {&one, &other}) {
    for (const auto& [id, granted] : grants->groups) kinds.emplace(answer(one, id), answer(other, id));
  }
  for (const auto& first : kinds) {
    for (const auto& second : kinds) {
      if (has(one, std::max(first.first, second.first)) && !has(other, std::max(first.second, second.second)))
        return true;
    }
  }
  return false;
}

}  // namespace

bool isNfs4Acl(const Xattr& xattr) { return xattr.name == kNfs4Acl || xattr.name == kScaleAcl; }

bool isAccessAcl(const Xattr& xattr) { return xattr.name == kPosixAcl || isNfs4Acl(xattr); }

std::vector<Xattr> aclsOf(Attributes attributes) {
  std::erase_if(attributes.xattrs, std::not_fn(isAccessAcl));
  return std::move(attributes.xattrs);
}

bool isOpenToAll(const Attributes& directory) { return (directory.mode & 055) == 055 && aclsOf(directory).empty(); }

bool admitTheSame(const Attributes& one, const Attributes& other) {
  return one.mode == other.mode && one.uid == other.uid && one.gid == other.gid && aclsOf(one) == aclsOf(other);
}

bool admitsNoMore(const Attributes& one, const Attributes& other, uint32_t rights) {
  if (admitTheSame(one, other)) return true;
  // Linux passes over an ACL whose mask is empty, and so lets those whom it names in with the others.
  const bool is_passed_over = (one.mode & S_IRWXG) == 0;
  Grants given(hasNfs4Acl(one)  ? Attributes{.mode = ACCESSPERMS}
               : is_passed_over ? Attributes{.mode = one.mode, .gid = one.gid}
                                : one);
  const Grants allowed(hasNfs4Acl(other) ? Attributes() : other);
  given.users[one.uid] = kAllRights;
  const auto gains = [&](const auto& entry) {
    const uint32_t user = entry.first;
    return user != 0 && user != other.uid && (given.most(user) & ~allowed.least(user) & rights) != 0;
  };
  if (std::ranges::any_of(given.users, gains) || std::ranges::any_of(allowed.users, gains)) return false;
  return !gainsByGroups(given, allowed, rights & kRightToRead) &&
         !gainsByGroups(given, allowed, rights & kRightToSearch);
}

void closeToOthers(Attributes& attributes) {
  attributes.mode &= ~077U;
  std::erase_if(attributes.xattrs, isAccessAcl);
}

Attributes withMode(Attributes attributes, uint32_t mode) {
  attributes.mode = mode;
  std::vector<AclEntry> entries = entriesOf(attributes);
  const uint16_t group_tag = std::ranges::count(entries, ACL_MASK, &AclEntry::tag) > 0 ? ACL_MASK : ACL_GROUP_OBJ;
  for (AclEntry& entry : entries) {
    if (entry.tag == ACL_USER_OBJ) entry.rights = mode >> 6 & kAllRights;
    if (entry.tag == group_tag) entry.rights = mode >> 3 & kAllRights;
    if (entry.tag == ACL_OTHER) entry.rights = mode & kAllRights;
  }
  replaceEntries(attributes, entries);
  return attributes;
}

Attributes withoutAcls(Attributes attributes) {
  if (hasNfs4Acl(attributes)) closeToOthers(attributes);
  Grants grants(attributes);
  // Whoever was named now counts as one of the group, or of the others.
  uint32_t group = std::exchange(grants.groups[attributes.gid], kAllRights);
  uint32_t others = grants.least(std::nullopt);
  for (const auto& [id, granted] : grants.users) {
    group &= granted;
    others &= granted;
  }
  closeToOthers(attributes);
  attributes.mode |= group << 3 | others;
  return attributes;
}

Attributes withGroup(Attributes attributes, uint32_t group) {
  if (attributes.gid == group) return attributes;
  if (hasNfs4Acl(attributes)) closeToOthers(attributes);
  // Anybody may be in the new group, and the old one's members now count as others.
  Grants grants(attributes);
  const uint32_t of_group = grants.least(std::nullopt);
  const uint32_t others = grants.others & grants.groups[std::exchange(attributes.gid, group)];
  std::vector<AclEntry> entries = entriesOf(attributes);
  for (AclEntry& entry : entries) entry.rights = entry.tag == ACL_GROUP_OBJ ? of_group : entry.rights;
  replaceEntries(attributes, entries);
  const bool has_mask = std::ranges::count(entries, ACL_MASK, &AclEntry::tag) > 0;
  const uint32_t middle = has_mask ? attributes.mode & S_IRWXG : of_group << 3;
  return withMode(attributes, (attributes.mode & ~(S_ISGID | S_IRWXG | S_IRWXO)) | middle | others);
}

}  // namespace sheaf
