#pragma once

#include "base/budget.h"

namespace sheaf {

// How many parts of bundles a job sends at once (journal/parts-side-by-side.md). All have one size, so the rate is the
// window over the time that a part takes. The window grows while that time stays, and shrinks once it has doubled.
class PartWindow {
 public:
  PartWindow(size_t least, size_t most) : least_(least), most_(most), size_(least) {}

  // Waits its turn.
  void enter();
  void leave();
  // Of a whole part, before it leaves.
  void noteTime(Duration time);

 private:
  double least_;
  double most_;
  double size_;
  double in_flight_ = 0;
  Duration quickest_ = Duration::max();
  Budget queue_{1};
  Signal changed_;
};

}  // namespace sheaf
