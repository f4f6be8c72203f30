#include <algorithm>

#include "simfs/judge/trial.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {

LastCopies::LastCopies(const Trial& trial, const Testimony& testimony, const SnapshotFacts& facts)
    : trial_(trial), since_{facts.predecessor_began, trial.window.to}, saved_(trial.history) {
  if (trial.sawAll() || facts.predecessor.empty()) return;
  runOnThreads(trial.threads, [&](unsigned part) {
    testimony.list(facts.predecessor, part, trial.threads, [&](const Listed& object) {
      if (object.id.high != trial.filesystem || (object.state != Listed::kOk && object.state != Listed::kOld)) return;
      if (const std::optional<uint64_t> number = trial.history.numberOf(object.id.low)) saved_.add(*number);
    });
  });
}

void LastCopies::checkMissing(Id id, uint64_t number) const {
  if (!saved_.has(number) || !trial_.unseen(id)) return;
  const History& history = trial_.history;
  const auto stayed = [&](const Tenure& tenure) { return since_.liesWithin(tenure.from, tenure.until); };
  const auto moved = [&](Id above) {
    const Tenures tenures = history.tenures(above, since_);
    return above != trial_.root && (tenures.empty() || !std::ranges::all_of(tenures, stayed));
  };
  if (history.anyAbove(id, trial_.root, since_, moved)) return;
  trial_.findings.add("lost", history.pathOf(id, trial_.window), "the snapshot before had a copy, and this has none");
}

}  // namespace sheaf::simfs
