#include <algorithm>
#include <map>

#include "simfs/judge/trial.h"

namespace sheaf::simfs {

LastCopies::LastCopies(const Trial& trial, const Testimony& testimony, const SnapshotFacts& facts)
    : trial_(trial),
      since_{facts.predecessor_began, trial.window.to},
      saved_(trial.history),
      saved_files_(trial.history),
      lost_(trial.history) {
  if (trial.sawAll() || facts.predecessor.empty()) return;
  testimony.listAll(facts.predecessor, trial.threads, [&](const Listed& object) {
    if (object.id.high != trial.filesystem || !object.hasContents()) return;
    const std::optional<uint64_t> number = trial.history.numberOf(object.id.low);
    if (!number) return;
    saved_.add(*number);
    if (object.attributes.type != FileType::kDirectory) saved_files_.add(*number);
    const auto was_true = [&](const Tenure& tenure) {
      return std::ranges::count(object.names, Place{{trial.filesystem, tenure.parent}, tenure.name}) > 0;
    };
    if (!object.names.empty() && std::ranges::none_of(trial.history.tenures(object.id.low, since_), was_true))
      kept_at_[object.id.low] = object.names;
  });
  // A file that is met again and gets no contents leaves its copy at the same place, under a made-up id.
  std::map<Place, ObjectId> earlier;
  const auto add = [&](ObjectId id, Census& census) {
    if (const auto number = id.high == trial.filesystem ? trial.history.numberOf(id.low) : std::nullopt)
      census.add(*number);
  };
  testimony.listLost(facts.predecessor, [&](const Listed& file) {
    for (const Place& place : file.names) earlier[place] = file.id;
    // A failed listing holds up the rounds.
    if (facts.verdict == "partial") add(file.id, saved_files_);
  });
  testimony.listLost(facts.id,
                     [&](const Listed& file) { add(isStandIn(file.id) ? earlier[file.names[0]] : file.id, lost_); });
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
  if (!(saved_.has(number) || saved_files_.has(number)) || !trial_.unseen(id)) return;
  // A file that has only moved out of sight is owed a place in `~lost`.
  const bool has_left = !saved_.has(number) || mayHaveLeft(id, asked);
  if (has_left && (lost_.has(number) || !saved_files_.has(number) || !trial_.outstanding(id))) return;
  trial_.findings.add(
      "lost", trial_.history.pathOf(id, trial_.window),
      fmt::format("the snapshot before had a copy, and this has none; id {:016x}{:016x}", trial_.filesystem, id));
}

}  // namespace sheaf::simfs
