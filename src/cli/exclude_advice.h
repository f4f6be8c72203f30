#pragma once

// Warnings of exclude patterns that are valid, but probably not what was meant.

#include "backup/state.h"

namespace sheaf {

// Before a run: those that look like a shell's, rsync's or another tool's syntax.
void warnOfForeignPatterns(const std::vector<Bytes>& patterns);
// After a full run, which alone is sure to have met every entry: those that left nothing out.
void warnOfIdlePatterns(const std::vector<Bytes>& patterns, const Counters& counters);

}  // namespace sheaf
