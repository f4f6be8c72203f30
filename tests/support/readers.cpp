#include "support/readers.h"

#include <algorithm>

#include "model/posix_acl.h"

namespace sheaf {
namespace {

constexpr const char* kAcl = "system.posix_acl_access";
constexpr uint32_t kStranger = 99999;

bool isMember(uint32_t user, uint32_t group) { return user != kStranger && (user + group) % 3 == 0; }

bool admits(const Attributes& object, uint32_t user) {
  if (user == object.uid) return true;
  const uint32_t right = object.type == FileType::kDirectory ? 1 : 4;
  const uint16_t mask = object.mode >> 3 & 7;
  const auto acl = std::ranges::find(object.xattrs, kAcl, &Xattr::name);
  std::optional<bool> by_group;
  for (const auto& [tag, rights, id] :
       acl != object.xattrs.end() && mask != 0 ? parseAcl(acl->value) : std::vector<AclEntry>{{ACL_GROUP_OBJ, mask}}) {
    const bool grants = (rights & mask & right) != 0;
    if (tag == ACL_USER && id == user) return grants;
    if ((tag == ACL_GROUP && isMember(user, id)) || (tag == ACL_GROUP_OBJ && isMember(user, object.gid)))
      by_group = by_group.value_or(false) || grants;
  }
  return by_group.value_or((object.mode & right) != 0);
}

}  // namespace

Readers admittedBy(const Attributes& object) {
  Readers readers;
  for (uint32_t user = 0; user <= kMembers; ++user) readers[user] = admits(object, user == 0 ? kStranger : user);
  return readers;
}

Readers ownerOf(const Attributes& object) {
  return object.uid > 0 && object.uid <= kMembers ? Readers().set(object.uid) : Readers();
}

void drawRights(std::mt19937_64& random, Attributes& object) {
  const auto user = [&] { return static_cast<uint32_t>(1 + random() % kMembers); };
  const auto rights = [&] { return static_cast<uint16_t>(random() % 2 * 5); };
  object.gid += 1 + random() % 3;
  if (random() % 4 == 0) object.uid = user();
  object.mode = std::array{0755, 0755, 0755, 0755, 0700, 0750, 0711, 0705}[random() % 8];
  object.xattrs.clear();
  if (random() % 5 != 0) return;
  object.mode |= 050;
  const auto others = static_cast<uint16_t>(object.mode & 7);
  object.xattrs = {{kAcl, encodeAcl({{ACL_USER_OBJ, 7},
                                     {ACL_USER, rights(), user()},
                                     {ACL_GROUP_OBJ, rights()},
                                     {ACL_GROUP, rights(), user()},
                                     {ACL_MASK, 5},
                                     {ACL_OTHER, others}})}};
}

}  // namespace sheaf
