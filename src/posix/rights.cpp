#include "posix/rights.h"

#include <linux/capability.h>
#include <linux/fscrypt.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "posix/listing.h"

namespace sheaf::posix {
namespace {

// How this user namespace shows owners, or groups.
struct IdMap {
  explicit IdMap(const char* kind) {
    std::ifstream(fmt::format("/proc/sys/kernel/overflow{}", kind)) >> overflow_id;
    std::ifstream map(fmt::format("/proc/self/{}_map", kind));
    uint64_t mapped = 0;
    for (uint64_t inside = 0, outside = 0, count = 0; map >> inside >> outside >> count;) mapped += count;
    whole = !map.is_open() || mapped >= UINT32_MAX;
  }
  bool hides(uint32_t id, const Mount& mount) const { return id == overflow_id && (!whole || mount.maps_owners); }

  uint32_t overflow_id = 65534;
  bool whole = true;
};

// Only there do capabilities count for `trusted.` xattrs. Another one may map all ids too.
bool isInFirstUserNamespace() {
  constexpr ino_t kFirst = 0xEFFFFFFD;  // the kernel's PROC_USER_INIT_INO
  struct stat status{};
  return ::stat("/proc/self/ns/user", &status) != 0 || status.st_ino == kFirst;
}

// A made-up name is the base64 of a hash and at least one block of cipher text.
bool looksMadeUp(const DirectoryEntry& entry) {
  constexpr size_t kShortest = 22;
  const auto is_base64 = [](unsigned char c) { return std::isalnum(c) != 0 || std::strchr("-_+,", c) != nullptr; };
  return entry.name.size() >= kShortest && std::ranges::all_of(entry.name, is_base64);
}

}  // namespace

bool seesTrustedXattrs() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  __user_cap_data_struct sets[_LINUX_CAPABILITY_U32S_3]{};
  ::syscall(SYS_capget, &header, sets);
  return (sets[CAP_TO_INDEX(CAP_SYS_ADMIN)].effective & CAP_TO_MASK(CAP_SYS_ADMIN)) != 0 && isInFirstUserNamespace();
}

bool hidesOwner(const Status& status, const Mount& mount) {
  static const IdMap users("uid");
  static const IdMap groups("gid");
  return users.hides(status.stx_uid, mount) || groups.hides(status.stx_gid, mount);
}

bool dropUnmappedEntries(std::vector<Xattr>& xattrs) {
  bool any = false;
  for (Xattr& xattr : xattrs) {
    if (xattr.name != kAccessAcl && xattr.name != kDefaultAcl) continue;
    posix_acl_xattr_entry entry{};
    for (size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= xattr.value.size();) {
      std::memcpy(&entry, xattr.value.data() + at, sizeof entry);
      const bool unmapped = (le16toh(entry.e_tag) & (ACL_USER | ACL_GROUP)) != 0 && entry.e_id == UINT32_MAX;
      if (unmapped) xattr.value.erase(at, sizeof entry);
      at += unmapped ? 0 : sizeof entry;
      any |= unmapped;
    }
  }
  return any;
}

bool isLocked(const Node& directory, const Status& status) {
  if ((status.stx_attributes & STATX_ATTR_ENCRYPTED) == 0) return false;
  const Node own = checked(openQuietly(O_RDONLY | O_DIRECTORY, [&](int flags) { return directory.reopen(flags); }));
  fscrypt_get_policy_ex_arg policy{.policy_size = sizeof policy.policy};
  if (::ioctl(own.fd(), FS_IOC_GET_ENCRYPTION_POLICY_EX, &policy) == 0 && policy.policy.version == FSCRYPT_POLICY_V2) {
    fscrypt_get_key_status_arg key{.key_spec = {.type = FSCRYPT_KEY_SPEC_TYPE_IDENTIFIER}};
    std::memcpy(key.key_spec.u.identifier, policy.policy.v2.master_key_identifier, FSCRYPT_KEY_IDENTIFIER_SIZE);
    checked(::ioctl(own.fd(), FS_IOC_GET_ENCRYPTION_KEY_STATUS, &key));
    return key.status != FSCRYPT_KEY_STATUS_PRESENT;
  }
  // The older policy takes its key from any process's keyring, which nobody can ask. A file is the proof, if there is
  // one.
  constexpr size_t kSample = 100;
  DirectoryPage page;
  Listing(own, status, traitsOf("")).list(0, kSample, page);
  if (page.entries.empty() || !std::ranges::all_of(page.entries, looksMadeUp)) return false;
  const auto file = std::ranges::find(page.entries, FileType::kRegular, &DirectoryEntry::type);
  return file == page.entries.end() || !own.open(file->name.c_str(), O_RDONLY);
}

}  // namespace sheaf::posix
