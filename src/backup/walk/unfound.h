#pragma once

// A name that a lookup does not find has usually just gone. But a wrong character set, a damaged index or a lost inode
// leave names that are listed and never found, and those are errors (journal/listed-and-never-found.md).

#include <set>

#include "backup/walk/walk.h"

namespace sheaf {

using Names = std::set<Bytes, std::less<>>;

// Lists the directory anew, and leaves in `names` those that it shows. It stops after about `most` entries.
Outcome keepListed(Directory& directory, Names& names, size_t most, size_t& listed);

struct Unfound {
  Names names;
  Outcome outcome{Outcome::kFailed, ENOENT};  // another if the directory could not be asked again
};

// Those of `names`, which a lookup has just not found, that must not count as deleted. `retry` tries the names once
// more, and leaves those that are still not found.
Unfound confirmUnfound(Walk& walk, const Handle& handle, Directory& directory, Names names,
                       const std::function<void(Names&)>& retry);

}  // namespace sheaf
