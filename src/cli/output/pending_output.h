#pragma once

#include "monitor/pending.h"

namespace sheaf {

// A directory that is not yet listed may hold anything, so the known bytes are only a lower bound.
std::string pendingSize(uint64_t known_bytes);
// One or two sentences: how much is pending, since when, where most of it is, and for how many nights.
std::string pendingSentence(const SnapshotInfo& info, const PendingWork& work);
// For `sheaf status`.
void printPending(const SnapshotInfo& info, const PendingWork& work, bool json);

}  // namespace sheaf
