#pragma once

// Whom an object lets in, for the rules that keep private bytes private (docs/churn.md).

#include "model/attributes.h"

namespace sheaf {

bool isAccessAcl(const Xattr& xattr);
std::vector<Xattr> aclsOf(Attributes attributes);
bool isOpenToAll(const Attributes& directory);
bool admitTheSame(const Attributes& one, const Attributes& other);
void closeToOthers(Attributes& attributes);

}  // namespace sheaf
