#pragma once

#include "engine/program.h"
#include "repository/repository.h"

namespace sheaf {

// With SHEAF_DIGESTS set, prints one line for the backup that has ended in `last`: a hash of its manifest, of each of
// its tables' rows, and of its counters. On a simulated clock a test always prints the same, so a change that is meant
// to keep behaviour must leave these lines as they are. tests/night_digests.py records them.
void printNightDigest(Repository& repository, const Stage& last);

}  // namespace sheaf
