#pragma once

#include "simfs/server/config.h"

namespace sheaf::simfs {

// A durable bound on the numbers that a metadata server has given to new objects. The journal cannot tell: a loss of
// power takes its end, while clients still know those objects and data servers still have their bytes.
class IdReserve {
 public:
  explicit IdReserve(const State& state);

  // No number from here on has been given out.
  uint64_t end() const { return end_; }
  // Lets the numbers below `needed` be given out. Once in a million numbers, it blocks.
  void extendTo(uint64_t needed);

 private:
  State state_;
  Descriptor file_;
  uint64_t end_ = 0;
};

}  // namespace sheaf::simfs
