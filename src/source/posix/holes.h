#pragma once

// Seeking can pass over data, as it has on Storage Scale and OpenZFS. So a file's holes are believed only if its count
// of blocks agrees, and are read otherwise (journal/holes-need-a-witness.md).

#include "posix/node.h"
#include "posix/traits.h"

namespace sheaf::posix {

// What seeking has found in a whole file, beside its status. All but `stretches` are bytes.
struct HoleSurvey {
  uint64_t size = 0;
  uint64_t allocated = 0;
  uint64_t data = 0;
  uint64_t stretches = 0;  // of data
};

// Whether the data accounts for the blocks. Fewer blocks than data are no sign of anything: that is compression.
bool blocksAgree(const HoleSurvey& survey);

// These block, and may be called from any thread. The survey of one version of a file is remembered for a while.
bool maySkipHoles(const Node& file, const Status& status, const Traits& traits);
// Whether they are skipped only since they are too large to read.
bool hasUnprovedHoles(const Node& file, const Status& status, const Traits& traits);

}  // namespace sheaf::posix
