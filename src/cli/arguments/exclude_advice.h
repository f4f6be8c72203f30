#pragma once

// Refusals of, and warnings of, exclude patterns that are valid, but probably not what was meant.

#include "backup/run/parameters.h"
#include "engine/task.h"

namespace sheaf {

// A pattern that starts with the absolute path `root` would silently match nothing, so it is refused, unless the tree
// `has` that path repeated in it. `root` stands for the tree's directory `top`.
void refuseAbsolutePatterns(const std::vector<Bytes>& patterns, std::string root, ByteView top,
                            const std::function<bool(ByteView path)>& has);
// Before a run: those that look like a shell's, rsync's or another tool's syntax.
void warnOfForeignPatterns(const std::vector<Bytes>& patterns);
// After a full run, which alone is sure to have met every entry: those that left nothing out.
void warnOfIdlePatterns(const std::vector<Bytes>& patterns, const Counters& counters);

}  // namespace sheaf
