#pragma once

// The xattrs that a filesystem shows of its own accord.

#include <algorithm>

#include "model/rights.h"
#include "model/unfinished.h"
#include "model/unlisted_xattrs.h"
#include "target/nfs4_acl.h"

namespace sheaf {

// One that says more than the mode, or of which that is not known. A chmod may discard it.
inline bool hasTellingNfs4Acl(const Attributes& attributes) {
  return std::ranges::any_of(attributes.xattrs,
                             [](const Xattr& each) { return isNfs4Acl(each) && !onlyRestatesMode(each); });
}

// Less an NFSv4 ACL that only restates the mode, as model/rights.h should get them.
inline Attributes withTellingAcls(Attributes attributes) {
  std::erase_if(attributes.xattrs, onlyRestatesMode);
  return attributes;
}

// All that --no-layouts leaves to the target.
inline void dropLayout(Attributes& attributes) {
  attributes.layout = {};
  attributes.project = 0;
  std::erase_if(attributes.xattrs, isUnlisted);
}

// A security module labels whatever is made, and no restore can take that away.
inline bool isSecurityLabel(ByteView name) { return name.starts_with("security.") && name != "security.capability"; }

}  // namespace sheaf
