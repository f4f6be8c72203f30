#include "restore/way.h"

#include <sys/stat.h>

#include <algorithm>

#include "model/posix_acl.h"
#include "model/rights.h"
#include "target/xattrs.h"

namespace sheaf::restoring {
namespace {

using Audience = Way::Audience;

Attributes asOthersMeetIt(const Attributes& found, uint32_t own_user) {
  Attributes rights = withTellingAcls(found);
  if (rights.uid == own_user) rights.uid = 0;
  return rights;
}

// Nobody else may search the directory.
Audience atMost(const Attributes& directory) {
  Attributes closed{.mode = S_IRWXU, .uid = directory.uid, .gid = directory.gid};
  const std::optional<uint32_t> user = directory.uid != 0 ? std::optional(directory.uid) : std::nullopt;
  if (admitsNoMore(directory, closed, kRightToSearch)) return {false, user};
  closed.mode |= S_IRWXG;
  return admitsNoMore(directory, closed, kRightToSearch) ? Audience{false, user, directory.gid} : Audience();
}

// All of these may.
Audience atLeast(const Attributes& directory) {
  const bool has_group = (withoutAcls(directory).mode & S_IXGRP) != 0;
  return {false, directory.uid, has_group ? std::optional(directory.gid) : std::nullopt};
}

// So may these, whom its ACL names.
std::vector<std::pair<uint16_t, uint32_t>> namedAtLeast(const Attributes& directory) {
  constexpr size_t kMostNamed = 32;
  std::vector<std::pair<uint16_t, uint32_t>> named;
  const std::vector<Xattr> acls = aclsOf(directory);
  if (acls.size() != 1 || isNfs4Acl(acls[0]) || (directory.mode & S_IXGRP) == 0) return named;
  const std::vector<AclEntry> entries = parseAcl(acls[0].value);
  const auto grants = [](const AclEntry& entry) { return (entry.rights & kRightToSearch) != 0; };
  const bool denies_a_user =
      std::ranges::any_of(entries, [&](const auto& each) { return each.tag == ACL_USER && !grants(each); });
  for (const AclEntry& entry : entries) {
    if (grants(entry) && named.size() < kMostNamed &&
        (entry.tag == ACL_USER || (entry.tag == ACL_GROUP && !denies_a_user)))
      named.emplace_back(entry.tag, entry.id);
  }
  return named;
}

bool isWithin(const Audience& one, const Audience& other) {
  return other.all || (!one.all && (!one.user || one.user == other.user) && (!one.group || one.group == other.group));
}

Audience inBoth(const Audience& one, Audience other) {
  if (!one.all && one.user != other.user) other.user.reset();
  if (!one.all && one.group != other.group) other.group.reset();
  return other;
}

}  // namespace

Attributes Way::fit(Attributes saved) const {
  if (!isExposed() || saved.type == FileType::kSymlink) return saved;
  Attributes closed = withTellingAcls(saved);
  const auto is_allowed = [&](uint16_t tag, uint32_t id) {
    return id == (tag == ACL_USER ? allowed.user : allowed.group) ||
           std::ranges::count(also_allowed, std::pair(tag, id)) > 0;
  };
  bool keeps_group = is_allowed(ACL_GROUP, saved.gid);
  for (Xattr& acl : closed.xattrs) {
    if (!isAccessAcl(acl) || isNfs4Acl(acl)) continue;
    std::vector<AclEntry> entries = parseAcl(acl.value);
    for (auto& [tag, rights, id] : entries) {
      const bool is_named = tag == ACL_USER || tag == ACL_GROUP;
      if (is_named ? !is_allowed(tag, id) : tag == ACL_GROUP_OBJ && !keeps_group) rights = 0;
    }
    acl.value = encodeAcl(entries);
    // Those bits are its mask.
    keeps_group |= std::ranges::count(entries, ACL_MASK, &AclEntry::tag) > 0;
  }
  keeps_group &= std::erase_if(closed.xattrs, isNfs4Acl) == 0;
  closed = withMode(closed, saved.mode & ~(keeps_group ? S_IRWXO : S_IRWXG | S_IRWXO));
  return closed == withTellingAcls(saved) ? saved : closed;
}

Attributes Way::fitOver(const Attributes& found, const Attributes& saved, uint32_t own_user) const {
  if (!isExposed() || admitsNoMore(asOthersMeetIt(saved, own_user), asOthersMeetIt(found, own_user))) return saved;
  Attributes closed = fit(saved);
  if (admitsNoMore(asOthersMeetIt(found, own_user), asOthersMeetIt(closed, own_user))) return closed;
  return aclsOf(withTellingAcls(saved)).empty() ? withMode(closed, closed.mode | modeWithin(saved, found, own_user))
                                                : closed;
}

Way Way::through(const Attributes& rights, const Attributes& saved, uint32_t own_user) const {
  const Attributes is = asOthersMeetIt(rights, own_user);
  const Attributes was = asOthersMeetIt(saved, own_user);
  const Audience passing = atMost(is);
  Way below = *this;
  if (!admitsNoMore(is, was, kRightToSearch)) {
    below.allowed = inBoth(allowed, atLeast(was));
    below.also_allowed = namedAtLeast(was);
    std::erase_if(below.also_allowed,
                  [&](const auto& each) { return isExposed() && std::ranges::count(also_allowed, each) == 0; });
  }
  if (isWithin(reaching, below.allowed) || isWithin(passing, below.allowed)) below.allowed = {};
  if (!below.isExposed()) below.also_allowed.clear();
  if (reaching.all || isWithin(passing, reaching) || (reaching.group && !passing.all && !passing.group))
    below.reaching = passing;
  return below;
}

uint32_t modeWithin(const Attributes& found, const Attributes& wanted, uint32_t own_user) {
  const Attributes limit = asOthersMeetIt(wanted, own_user);
  const auto is_safe = [&](uint32_t mode) {
    // It gets its group first, and then loses an ACL that it is not to have.
    Attributes step = withMode(asOthersMeetIt(found, own_user), mode);
    if (!admitsNoMore(step, limit)) return false;
    step.gid = limit.gid;
    if (!admitsNoMore(step, limit)) return false;
    step.xattrs.clear();
    return !aclsOf(limit).empty() || admitsNoMore(step, limit);
  };
  const uint32_t common = found.mode & (wanted.mode | ~(S_IRWXG | S_IRWXO));
  for (const uint32_t mode : {found.mode, common, common & ~S_IRWXO, common & ~S_IRWXG}) {
    if (is_safe(mode)) return mode;
  }
  return found.mode & ~(S_IRWXG | S_IRWXO);
}

}  // namespace sheaf::restoring
