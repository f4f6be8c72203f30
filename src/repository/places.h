#pragma once

// A copy of a repository names the original's ledger, and must not write to it. So a ledger that lies outside the
// repository remembers the locations that the store was written through. A new one is the same store only if what is
// written through it shows at a known one. A directory is also known by its birth, since a copy may be at the same path
// on another machine or disk. Where the filesystem tells none, inode numbers and ctimes stand in.

#include "repository/repository.h"

namespace sheaf {

// Throws if the repository's location is new to its ledger, and cannot be shown to be the same store.
void requireKnownPlace(Repository& repository);
// For a write that cannot set the ledger and the store apart. Throws only if it is shown to be a copy.
void refuseIfCopy(Repository& repository);
// For a repository that has moved: makes its location known. Throws if the original is still at a known one.
void adoptPlace(Repository& repository);

// Sets a repository apart from the copies of its files, which have its id.
std::string describePlace(Repository& repository);

}  // namespace sheaf
