#pragma once

// A damaged filesystem can leave names out of a listing with no error, as ext4 does with a bad block of a directory.
// So a listing alone does not show that a saved name is gone (journal/bugs/listings-cut-short.md).

#include "backup/walk/walk.h"

namespace sheaf {

// `lacking` are held names of the directory that a whole listing did not show. Returns those that are gone, and adds
// those that are there to `present`. If the listing proves to be short, none is gone, and the directory is unlisted.
std::vector<Entry> confirmAbsences(Walk& walk, const Node& directory, std::vector<Entry> lacking,
                                   std::vector<Entry>& present, Step& step);

}  // namespace sheaf
