#pragma once

// A run of one directory's entries in one blocking call (journal/runs-of-entries.md). These do only what is plain, and
// never refuse: an entry that they leave is the caller's to take by itself.

#include "source/posix/tree.h"

namespace sheaf::posix {

// The most entries for captureRun(), which may hold them all open.
size_t longestRun();

// `sync` is how statx(2) is to ask a server, if the lookup has not done so. A run on a server ends where the answers
// stop coming from memory. Returns how many it has asked for.
size_t confirmRun(const Tree& tree, const Found& directory, std::optional<int> sync, std::span<KnownFile> files);

// For regular files on a local mount. If they are `cold`, it opens all and asks for their pages before it reads the
// first, so that one thread keeps a disk busy. Returns the entries that it has left.
std::vector<EntryCapture*> captureRun(const Tree& tree, const Found& directory, const CaptureRequest& request,
                                      bool cold, std::span<EntryCapture> entries);

}  // namespace sheaf::posix
