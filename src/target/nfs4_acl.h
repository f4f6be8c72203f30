#pragma once

// The xattr in which an NFSv4 mount shows an ACL. Its value is XDR (RFC 7530, 6.2.1).

#include <optional>

#include "model/rights.h"

namespace sheaf {

struct Nfs4Entry {
  uint32_t type = 0;
  uint32_t flags = 0;
  uint32_t rights = 0;
  Bytes who;

  bool isPassedOn() const { return (flags & (0x1 | 0x2)) != 0; }
  bool isOfGroup() const { return (flags & 0x40) != 0; }
};

// Nothing if it is malformed.
std::optional<std::vector<Nfs4Entry>> parseNfs4Acl(ByteView value);
Bytes encodeNfs4Acl(const std::vector<Nfs4Entry>& entries);

// An NFSv4 mount shows an ACL for every object, and most only restate the mode: they name nobody but the owner, the
// group and everyone, and pass nothing on.
bool onlyRestatesMode(const Xattr& xattr);

}  // namespace sheaf
