#pragma once

// A name that a lookup does not find has usually just gone. But a wrong character set, a damaged index or a lost inode
// leave names that are listed and never found, and those are errors. So a name counts as deleted only once a whole
// listing lacks it (journal/listed-and-never-found.md).

#include <set>

#include "backup/walk/walk.h"

namespace sheaf {

using Names = std::set<Bytes, std::less<>>;

// Lists the directory anew, and takes out of `names` those that it lacks. Nothing, and `names` stay, if about `most`
// entries do not tell.
std::optional<Outcome> keepListed(Directory& directory, Names& names, size_t most);

struct Unfound {
  Names names;
  Outcome outcome{Outcome::kFailed, ENOENT};  // another if the directory could not be asked again
};

// Those of `names`, which a lookup has just not found, that must not count as deleted. `retry` tries the names once
// more, and leaves those that are still not found. Nothing if listings of `most` entries do not tell.
std::optional<Unfound> confirmUnfound(Walk& walk, const Handle& handle, Directory& directory, Names names, size_t most,
                                      const std::function<void(Names&)>& retry);

}  // namespace sheaf
