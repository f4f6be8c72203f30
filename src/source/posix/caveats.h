#pragma once

#include "posix/volume.h"

namespace sheaf::posix {

// Capture::lacks of the highest directory on a mount whose client hides ACLs.
constexpr int kHiddenXattrs = ENOPROTOOPT;

// Whether this client's settings hide xattrs or ACLs that others see. Calls block.
bool hidesXattrs(const Volume& volume, const Node& root);

// A sentence for each thing that a backup of this mount cannot save or tell, though no single file shows it.
std::vector<std::string> caveatsOf(const Volume& volume, const Node& root);
// The one that takes no call to know, unless it is there already.
void addCaveatOfKind(const Traits& traits, std::vector<std::string>& caveats);

}  // namespace sheaf::posix
