#pragma once

// What each stage of a run has cost. It is for reports alone, and nothing is decided by it.
//
// Costs travel among a record's counters, under names of their own, so that no record has a field for them. They are
// no progress, and differ each time that the same work is done: whoever receives such counters takes the costs out.
//
//   traffic   Report, then Checkpoint      up to the instant that the checkpoint shows
//             JobStatus::committed         what a shard's last checkpoint took to store; never in the ledger
//             a Run without a plan         what the command has asked before it opened the run
//   costs     StagePlan                    of the stages before
//             the closed Run               of all

#include "engine/program.h"
#include "store/traffic.h"

namespace sheaf {

// The command's work before the first stage and the lead's between stages; and its work after the last.
constexpr std::string_view kPlanning = "planning";
constexpr std::string_view kConcluding = "concluding";

// The sum over the stages of one name.
struct StageCost {
  std::string name;
  uint64_t microseconds = 0;
  Traffic traffic;
  uint64_t stamp = 0;  // of the latest

  double seconds() const { return toSeconds(microseconds * 1us); }
  bool operator==(const StageCost&) const = default;
};

// In the order in which the names first came up.
using Costs = std::vector<StageCost>;

// Adds one if there is none.
StageCost& costOf(Costs& costs, std::string_view name);
void addCosts(Costs& sum, const Costs& more);

// The name under which a stage counts. It must still have its tasks.
std::string costName(const Program& program, const Stage& stage);

void packTraffic(Counters& counters, const Traffic& traffic);
void packCosts(Counters& counters, const Costs& costs);
// These remove what they return.
Traffic unpackTraffic(Counters& counters);
Costs unpackCosts(Counters& counters);

// Deals the time and this thread's traffic out to stages.
class CostMeter {
 public:
  // Adds all since the last call.
  void charge(StageCost& cost);

 private:
  Instant since_ = now();
};

}  // namespace sheaf
