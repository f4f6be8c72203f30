#pragma once

// No erasure reaches the old values that a ledger keeps. So beside such a ledger, what may hold a name from a source
// lies in the store, and the ledger has only its key.

#include "repository/repository.h"

namespace sheaf {

// Returns the key. An erasure of that source removes the object.
std::string putAside(Repository& repository, const std::string& source, ByteView bytes);
Bytes getAside(Repository& repository, const std::string& key);
bool isAsideKey(std::string_view text);
void removeAsides(Repository& repository, const std::string& source);

}  // namespace sheaf
