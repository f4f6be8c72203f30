#pragma once

// What could not be read keeps its last copy, or its last entries, under tonight's names and rights. Its owner may have
// removed secrets before taking it out of a closed directory, or opening that. So what has lost a guard is closed to
// all but its owner.

#include "backup/walk/guards.h"

namespace sheaf {

class OldCopies {
 public:
  explicit OldCopies(Walk& walk) : walk_(walk) {}

  // For an object that may be as an earlier run left it. Returns whether it has closed it.
  bool closeIfUnguarded(ObjectId id, const ObjectRecord& record, Step& step);

 private:
  bool hasLostGuard(ObjectId id);
  bool hasOpenedUp(ObjectId directory);

  Walk& walk_;
  GuardFinder earlier_;
  GuardFinder present_;
};

}  // namespace sheaf
