#include <algorithm>

#include "simfs/judge/trial.h"

namespace sheaf::simfs {

LastCopies::LastCopies(const Trial& trial, const Testimony& testimony, const SnapshotFacts& facts)
    : trial_(trial), since_{facts.predecessor_began, trial.window.to}, saved_(trial.history) {
  if (trial.sawAll() || facts.predecessor.empty()) return;
  testimony.listAll(facts.predecessor, trial.threads, [&](const Listed& object) {
    if (object.id.high != trial.filesystem || !object.hasContents()) return;
    const std::optional<uint64_t> number = trial.history.numberOf(object.id.low);
    if (!number) return;
    saved_.add(*number);
    const auto was_true = [&](const Tenure& tenure) {
      return std::ranges::count(object.names, Place{{trial.filesystem, tenure.parent}, tenure.name}) > 0;
    };
    if (!object.names.empty() && std::ranges::none_of(trial.history.tenures(object.id.low, since_), was_true))
      kept_at_[object.id.low] = object.names;
  });
}

bool LastCopies::mayHaveLeft(Id id, absl::flat_hash_set<Id>& asked) const {
  const History& history = trial_.history;
  const auto stayed = [&](const Tenure& tenure) { return since_.liesWithin(tenure.from, tenure.until); };
  const auto still_hidden = [&](const Place& place) {
    const Id parent = place.parent.low;
    return place.parent.high == trial_.filesystem && history.wasFailing(parent, trial_.window) &&
           asked.insert(parent).second && !mayHaveLeft(parent, asked);
  };
  return history.anyAbove(id, trial_.root, since_, [&](Id above) {
    if (above == trial_.root) return false;
    const Tenures tenures = history.tenures(above, since_);
    if (tenures.empty() || !std::ranges::all_of(tenures, stayed)) return true;
    const auto kept = kept_at_.find(above);
    return kept != kept_at_.end() && std::ranges::none_of(kept->second, still_hidden);
  });
}

void LastCopies::checkMissing(Id id, uint64_t number) const {
  absl::flat_hash_set<Id> asked;
  if (!saved_.has(number) || !trial_.unseen(id) || mayHaveLeft(id, asked)) return;
  trial_.findings.add(
      "lost", trial_.history.pathOf(id, trial_.window),
      fmt::format("the snapshot before had a copy, and this has none; id {:016x}{:016x}", trial_.filesystem, id));
}

}  // namespace sheaf::simfs
