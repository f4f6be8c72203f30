#pragma once

// What the walk keeps from stage to stage.

#include <cstdint>

namespace sheaf {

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
