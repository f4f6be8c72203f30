#pragma once

// Whom an object lets in, for the rules that keep private bytes private. Nothing here knows who is in which group, so
// each answer holds for any membership. Root is let in everywhere, and so is an owner, who may change the mode.

#include "model/attributes.h"

namespace sheaf {

// In XDR (target/nfs4_acl.h), and in Storage Scale's own format, which is opaque.
constexpr const char* kNfs4Acl = "system.nfs4_acl";
constexpr const char* kScaleAcl = "system.gpfs_nfs4_acl";

// As in a mode's last digit.
constexpr uint32_t kRightToRead = 4;
constexpr uint32_t kRightToSearch = 1;

bool isNfs4Acl(const Xattr& xattr);
bool isAccessAcl(const Xattr& xattr);
std::vector<Xattr> aclsOf(Attributes attributes);
bool isOpenToAll(const Attributes& directory);
bool admitTheSame(const Attributes& one, const Attributes& other);
// Whether `one` gives none of these rights to anybody whom `other` denies it. Of an NFSv4 ACL it assumes the worst.
bool admitsNoMore(const Attributes& one, const Attributes& other, uint32_t rights = kRightToRead | kRightToSearch);

// Leaves only the owner's rights, and no ACL.
void closeToOthers(Attributes& attributes);
// As chmod does it, to a POSIX ACL too.
Attributes withMode(Attributes attributes, uint32_t mode);
// These two keep as many rights as they can without giving anybody one.
Attributes withoutAcls(Attributes attributes);
Attributes withGroup(Attributes attributes, uint32_t group);

}  // namespace sheaf
