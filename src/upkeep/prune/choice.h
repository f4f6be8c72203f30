#pragma once

// Which bundles prune rewrites, and which of them together. Both read kCandidates, on the lead.

#include "upkeep/prune/state.h"

namespace sheaf::prune {

struct Choice {
  Bytes until;  // the key after the last that is chosen; empty if none is
  uint64_t unused_bytes = 0;
  uint64_t packs = 0;
};

// The emptiest, until at most that percent of what is left is unused. Always those that must go.
Choice choose(TableReader& candidates, uint64_t kept_bytes, uint64_t unused_bytes, uint32_t most_unused_percent);

// With its rows, its part of an index, and the padding.
uint64_t roomFor(const Candidate& candidate);

// A bundle goes only once its successor is there. So a round begins no more than there is room to finish, and makes
// room for the next. Each group becomes one joined bundle.
std::vector<std::vector<Candidate>> planRound(TableReader& candidates, const Bytes& until, uint64_t room_bytes);

// Of the chosen ones that have had no turn.
uint64_t packsLeft(TableReader& candidates, const Bytes& until);

}  // namespace sheaf::prune
