#pragma once

// What the walk keeps from stage to stage.

#include "model/attributes.h"

namespace sheaf {

// The last snapshot, in a run that does not build on it: after --full, or when ids have come to mean something else.
// Its names are kFormerNamesTable and its objects kReusableTable.
struct FormerSnapshot {
  ObjectId root;
  bool same_ids = false;
};

// See backup/walk/rounds.h.
struct RoundsState {
  // Which directories wait for the next round.
  enum Pace : uint8_t {
    kChangedOnly,
    kLevelByLevel,
    kOneLevelIfLong,  // the levels have stopped early, in the hope of a short walk
  };
  Pace pace = kChangedOnly;
  uint32_t count = 0;            // in a row
  uint64_t directories_met = 0;  // before the last round
};

}  // namespace sheaf
