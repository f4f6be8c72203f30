#pragma once

#include "posix/volume.h"

namespace sheaf::posix {

// Whether this client's settings hide xattrs or ACLs that others see. Calls block.
bool hidesXattrs(const Volume& volume, const Node& root);

// A sentence for each thing that a backup of this mount cannot save or tell, though no single file shows it.
std::vector<std::string> caveatsOf(const Volume& volume, const Node& root);

}  // namespace sheaf::posix
