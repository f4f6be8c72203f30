#include "backup/run/rights.h"

#include <functional>

namespace sheaf {

bool isAccessAcl(const Xattr& xattr) {
  return xattr.name == "system.posix_acl_access" || xattr.name == "system.nfs4_acl";
}

std::vector<Xattr> aclsOf(Attributes attributes) {
  std::erase_if(attributes.xattrs, std::not_fn(isAccessAcl));
  return std::move(attributes.xattrs);
}

bool isOpenToAll(const Attributes& directory) { return (directory.mode & 055) == 055 && aclsOf(directory).empty(); }

bool admitTheSame(const Attributes& one, const Attributes& other) {
  return one.mode == other.mode && one.uid == other.uid && one.gid == other.gid && aclsOf(one) == aclsOf(other);
}

void closeToOthers(Attributes& attributes) {
  attributes.mode &= ~077U;
  std::erase_if(attributes.xattrs, isAccessAcl);
}

}  // namespace sheaf
