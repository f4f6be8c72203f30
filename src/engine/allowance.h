#pragma once

// How caps are held over many jobs. The lead makes credit at the rate of each cap, and deals it to the
// jobs that ask. Each job deals it on to its walkers, who spend it (base/throttle.h) or send it back.
// So no share goes unused, and nothing is spent twice. Credit that is lost with a process only costs time.

#include "base/throttle.h"
#include "engine/program.h"

namespace sheaf {

// What a dealer knows of one job or walker.
struct Account {
  Credit wanted;
  Credit owed;     // of what it wanted when this round began
  Credit granted;  // and not yet sent
};

// Moves credit from `pool` to those who want it. Each is paid in full before the next gets any, since
// many part payments for large reads would all fall due at once.
void dealCredit(Credit& pool, const std::vector<Account*>& accounts);

// The lead's credit.
class Mint {
 public:
  void takeBack(const Credit& credit) { addCredit(pool_, credit); }
  // Adds what the time since the last call has earned, and deals.
  void deal(const Limits& limits, const std::vector<Account*>& accounts);
  // Whether somebody has lately had to wait for credit.
  bool scarce() const { return now() < scarce_until_; }

 private:
  Credit pool_;
  std::vector<double> fractions_;
  Instant earned_until_ = now();
  Instant scarce_until_;
};

}  // namespace sheaf
