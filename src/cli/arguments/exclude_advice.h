#pragma once

// Refusals of, and warnings of, exclude patterns that are valid, but probably not what was meant.

#include "engine/task.h"

namespace sheaf {

// A pattern that starts with the absolute path `root` would silently match nothing, so it is refused, unless the tree
// `has` that path repeated in it. `root` stands for the tree's directory `top`.
void refuseAbsolutePatterns(const std::vector<Bytes>& patterns, std::string root, ByteView top,
                            const std::function<bool(ByteView path)>& has);
// Before a run. Refuses a ! pattern that an earlier one keeps from taking anything back, since what it names would be
// left out. Warns of one that is kept from some directories, and of what looks like another tool's syntax.
void reviewPatterns(const std::vector<Bytes>& patterns);
// After a run that has met every entry: those that had no effect, unless an `earlier` run has had them too.
void warnOfIdlePatterns(const std::vector<Bytes>& patterns, const std::vector<Bytes>& earlier,
                        const Counters& counters);
// After any run: what it has taken in that may be a filer's snapshots, unless some pattern has that name.
void warnOfSnapshotFolders(const std::vector<Bytes>& patterns, const Counters& counters);

}  // namespace sheaf
