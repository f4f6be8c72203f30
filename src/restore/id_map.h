#pragma once

// Giving what is restored to other users and groups than it was saved with.

#include <map>

#include "model/attributes.h"

namespace sheaf {

struct IdMap {
  std::map<uint32_t, uint32_t> ids;
  std::map<std::string, std::string> names;  // those pairs, as typed, whose first is a name
};

// Changes the owner, the group, and the entries of POSIX and NFSv4 ACLs.
void applyIdMaps(const IdMap& users, const IdMap& groups, Attributes& attributes);

}  // namespace sheaf
