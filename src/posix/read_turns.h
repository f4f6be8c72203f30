#pragma once

// On a slow link, reads that share it evenly all end late, and a deadline drops them together. So those whose answers
// are late take turns, the oldest first, for as long as that makes the answers quicker.

#include "base/time.h"

namespace sheaf::posix {

// One read of several steps, among all of this process.
class ReadTurn {
 public:
  // While it lives, this thread's reads finish earlier work, and so count as the oldest.
  struct Ahead {
    Ahead();
    Ahead(const Ahead&) = delete;
    ~Ahead();
  };

  ReadTurn();
  ReadTurn(const ReadTurn&) = delete;
  ~ReadTurn();

  // Between two steps, of which the first took so long. It may block, but only while others get answers.
  void await(Duration took);

 private:
  uint64_t number_;
};

}  // namespace sheaf::posix
