#pragma once

#include "backup/run/rule.h"
#include "support/memory_site.h"

namespace sheaf {

// What a trial has besides churn.
enum class Hazards : uint8_t {
  kNone,
  kByLot,      // each of these in some seeds: excludes, gaps, errors, repeats, large and open files, other sources
  kLustre,     // the same, with Lustre's logs: no opens, holes, lost records, and ids that change
  kFanotify,   // the same, on a source with one log that loses the victims of renames, and with many links
  kEarlyCuts,  // as by lot, but each night reads ahead, and changes begin only after that
};

// Three nights with changes between every two calls, then a quiet one, each checked by the oracle.
// Returns the first broken promise, or an empty string, and adds what happened to `tally`.
std::string runTrial(uint64_t seed, Hazards hazards, ChurnRule omitted, Counters& tally);

}  // namespace sheaf
