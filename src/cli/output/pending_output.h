#pragma once

#include "monitor/pending.h"

namespace sheaf {

// One or two sentences: how much is pending, since when, where most of it is, and for how many nights.
std::string pendingSentence(const SnapshotInfo& info, const PendingWork& work);
// For `sheaf status`.
void printPending(const SnapshotInfo& info, const PendingWork& work, bool json);

}  // namespace sheaf
