#pragma once

// The xattrs that a filesystem, or a restore, shows of its own accord.

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "model/attributes.h"

namespace sheaf {

constexpr const char* kNfs4Acl = "system.nfs4_acl";

// A directory that a restore has made has this xattr, and the sticky bit, until it is given its saved attributes.
constexpr const char* kUnfinishedMark = "user.sheaf.unfinished";
// Its value tells which restore that was.
inline std::optional<Bytes> markOf(const Attributes& attributes) {
  const auto mark = std::ranges::find(attributes.xattrs, kUnfinishedMark, &Xattr::name);
  return mark == attributes.xattrs.end() ? std::nullopt : std::optional(mark->value);
}
inline bool isMarked(const Attributes& attributes) { return markOf(attributes).has_value(); }

// An NFSv4 mount shows an ACL for every object, and most only restate the mode: they name nobody but the owner, the
// group and everyone, and pass nothing on. The value is XDR (RFC 7530, 6.2.1).
inline bool onlyRestatesMode(const Xattr& xattr) {
  constexpr uint32_t kInherited = 0x1 | 0x2;
  if (xattr.name != kNfs4Acl) return false;
  ByteView rest = xattr.value;
  const auto word = [&](size_t index) {
    return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(rest.data()) + 4 * index);
  };
  if (rest.size() < 4) return false;
  rest.remove_prefix(4);
  // Each entry is a type, flags, a mask, and the length of a name that follows.
  while (rest.size() >= 16) {
    const ByteView who = rest.substr(16, word(3));
    if ((word(1) & kInherited) != 0 || (who != "OWNER@" && who != "GROUP@" && who != "EVERYONE@")) return false;
    rest.remove_prefix(std::min(rest.size(), 16 + (who.size() + 3) / 4 * 4));
  }
  return rest.empty();
}

// A security module labels whatever is made, and no restore can take that away.
inline bool isSecurityLabel(ByteView name) { return name.starts_with("security.") && name != "security.capability"; }

}  // namespace sheaf
