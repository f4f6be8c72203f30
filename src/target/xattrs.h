#pragma once

// The xattrs that a filesystem shows of its own accord.

#include <algorithm>

#include "model/unfinished.h"
#include "target/nfs4_acl.h"

namespace sheaf {

// Less an NFSv4 ACL that only restates the mode, as model/rights.h should get them.
inline Attributes withTellingAcls(Attributes attributes) {
  std::erase_if(attributes.xattrs, onlyRestatesMode);
  return attributes;
}

// A security module labels whatever is made, and no restore can take that away.
inline bool isSecurityLabel(ByteView name) { return name.starts_with("security.") && name != "security.capability"; }

}  // namespace sheaf
