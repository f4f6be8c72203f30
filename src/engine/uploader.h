#pragma once

#include <set>

#include "base/budget.h"
#include "engine/output.h"
#include "engine/reachability.h"

namespace sheaf {

// Moves walkers' objects into the store, many at a time, and knows which are durable.
class Uploader {
 public:
  Uploader(Store& store, Reachability& reachability, size_t walkers);

  // Waits only while too many bytes, or too many objects for that many walkers, are on their way.
  void add(Object object);
  // Stands for everything that has been added so far.
  uint64_t mark() const { return next_; }
  void awaitDurable(uint64_t mark);
  // Gives up on all that is on its way. No checkpoint may refer to it.
  void discard();
  // Throws the first lasting error of the store.
  void awaitFailure();

 private:
  Store& store_;
  Reachability& reachability_;
  Budget bytes_;
  size_t least_charge_;  // bounds the number of puts
  uint64_t next_ = 0;
  std::set<uint64_t> pending_;
  std::exception_ptr failure_;
  Signal changed_;
  Group puts_;
};

}  // namespace sheaf
