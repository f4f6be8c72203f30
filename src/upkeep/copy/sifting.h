#pragma once

// Before a pull copies catalogs, it takes out of them what the copy has erased (filter/erased.h), and the last copies
// that the origin has lost (filter/spoilt.h). Each pass is a filter that runs as some stages of the pull.
//
// If pulls have guessed, a second round of passes follows the guesses too. What that finds, no `erase` has chosen.

#include "upkeep/copy/state.h"
#include "upkeep/erase/records.h"

namespace sheaf::copy {

class Sifting {
 public:
  // All must outlive it.
  Sifting(Repository& origin, Repository& copy, Services& services)
      : origin_(origin), copy_(copy), services_(services) {}

  // Sets State::passes.
  void plan(State& state);
  // One step of the first of those, which leaves them as it ends. It may set State::failed_pass.
  void advance(Stage& stage, State& state);
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink);

 private:
  void planErasures(const std::string& source, State& state);
  // Those that go by its selection.
  std::vector<Pass> passesFor(const RememberedErasure& erasure, const State& state);

  Repository& origin_;
  Repository& copy_;
  Services& services_;
};

}  // namespace sheaf::copy
