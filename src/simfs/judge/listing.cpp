#include <algorithm>
#include <set>

#include "base/error.h"
#include "simfs/judge/trial.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {
namespace {

class ListingCheck {
 public:
  ListingCheck(const Trial& trial, const LastCopies& last_copies)
      : trial_(trial), history_(trial.history), last_copies_(last_copies), listed_(history_), parents_(history_) {}

  void check(const Listed& object, Counts& counts) {
    const Id id = object.id.low;
    const std::optional<uint64_t> number = object.id.high == trial_.filesystem ? history_.numberOf(id) : std::nullopt;
    if (!number) return trial_.object(id, {"stray", "this filesystem never had such an object"});
    if (!listed_.add(*number)) return trial_.object(id, {"doubled", "it is listed twice"});
    if (id != trial_.root) checkNames(object);
    if (object.state == Listed::kMissing || object.state == Listed::kNoRecord) last_copies_.checkMissing(id, *number);
    if (object.state != Listed::kOk && !trial_.skipped(id)) {
      return trial_.object(
          id, {object.state == Listed::kOld ? "stale" : "lost", "it was not read, and is not listed as skipped"});
    }
    if (object.state == Listed::kMissing || object.state == Listed::kNoRecord) return;
    (object.attributes.type == FileType::kDirectory ? counts.directories : counts.files) += object.names.size();
    if (trial_.standIn(id, object.attributes)) return;
    const Window window = object.state == Listed::kOld ? Window{0, trial_.window.to} : trial_.window;
    if (const auto objection = trial_.examine(object, window, {object.attributes, object.version})) {
      trial_.object(id, *objection);
    }
  }

  // `range` is what was listed.
  void checkAbsent(const ListedRange& range, bool whole) {
    // The first of this filesystem's ids that is not below a bound.
    const auto first_from = [this](ObjectId bound) {
      return bound.high == trial_.filesystem ? bound.low : bound.high < trial_.filesystem ? 0 : UINT64_MAX;
    };
    const Id end = range.to ? first_from(*range.to) : UINT64_MAX;
    trial_.forAbsent(listed_, first_from(range.from), std::max<Id>(end, 1) - 1, [&](Id id, uint64_t number) {
      last_copies_.checkMissing(id, number);
      if (trial_.owed(id) && !trial_.skipped(id)) {
        trial_.object(id, {"lost", "it existed for the whole run, and is not in the snapshot"});
      } else if (parents_.has(number)) {
        trial_.object(id, {"orphan", "the snapshot has names in this directory, but not the directory"});
      }
    });
    if (whole) checkForLoops();
  }

 private:
  void checkNames(const Listed& object) {
    const Id id = object.id.low;
    const Tenures tenures = history_.tenures(id, trial_.window);
    const bool unmoved = trial_.unmoved(tenures);
    if (object.names.empty()) trial_.object(id, {"orphan", "it has no name"});
    for (const Place& place : object.names) {
      if (const auto parent = history_.numberOf(place.parent.low)) parents_.add(*parent);
      if (!held(id, tenures, place)) {
        const bool once = held(id, history_.tenures(id, {0, trial_.window.to}), place);
        const char* kind = once ? "stale" : object.names.size() > 1 ? "doubled" : "stray";
        trial_.object(id, {kind, fmt::format("it did not have the name '{}' in <{:x}> during the run", place.name,
                                             place.parent.low)});
      } else if (!unmoved) {
        noteMove(object, place);
      }
    }
    if (object.names.size() > 1 && !mayHaveNames(object)) {
      trial_.object(id, {"doubled", fmt::format("it has {} names", object.names.size())});
    }
    if (!unmoved || object.names.size() >= tenures.size()) return;
    for (const Tenure& tenure : tenures) {
      const Place place{{trial_.filesystem, tenure.parent}, tenure.name};
      if (std::ranges::count(object.names, place) == 0 && trial_.owed(tenure.parent)) {
        trial_.object(tenure.parent, {"lost", fmt::format("it lacks the link '{}'", tenure.name)});
      }
    }
  }

  bool held(Id id, const Tenures& tenures, const Place& place) const {
    const bool renamed = place.name.find('~') != Bytes::npos && (trial_.renamed().contains(id) || trial_.unseen(id));
    return place.parent.high == trial_.filesystem && std::ranges::any_of(tenures, [&](const Tenure& tenure) {
             return tenure.parent == place.parent.low && (renamed || tenure.name == place.name);
           });
  }

  // Only a file with several links may have several names. One that could not be seen may keep those that it had.
  bool mayHaveNames(const Listed& object) const {
    const Window window{trial_.unseen(object.id.low) ? 0 : trial_.window.from, trial_.window.to};
    const Tenures tenures = history_.tenures(object.id.low, window);
    if (object.names.size() > tenures.size() || std::ranges::adjacent_find(object.names) != object.names.end())
      return false;
    const States states = statesOf(history_, object.id.low, window);
    return std::ranges::any_of(states, [](const Attributes& state) { return state.links > 1; });
  }

  // Names that were each true at some time may not fit together.
  void noteMove(const Listed& object, const Place& place) {
    const std::scoped_lock lock(mutex_);
    if (!moved_to_.insert(place).second) {
      trial_.object(object.id.low, {"doubled", fmt::format("another object also has its name '{}'", place.name)});
    }
    if (object.attributes.type == FileType::kDirectory) parents_of_moved_[object.id.low] = place.parent.low;
  }

  void checkForLoops() {
    absl::flat_hash_set<Id> climbed{trial_.root};
    for (const auto& [start, first_parent] : parents_of_moved_) {
      absl::flat_hash_set<Id> chain;
      for (Id id = start; id != 0 && !climbed.contains(id); id = parentOf(id)) {
        if (chain.insert(id).second) continue;
        trial_.object(id, {"orphan", "it lies inside itself"});
        break;
      }
      climbed.insert(chain.begin(), chain.end());
    }
  }

  Id parentOf(Id directory) const {
    if (const auto found = parents_of_moved_.find(directory); found != parents_of_moved_.end()) return found->second;
    const Tenures tenures = history_.tenures(directory, trial_.window);
    return tenures.size() == 1 ? tenures[0].parent : 0;
  }

  const Trial& trial_;
  const History& history_;
  const LastCopies& last_copies_;
  Census listed_;
  Census parents_;
  std::mutex mutex_;
  std::set<Place> moved_to_;
  absl::flat_hash_map<Id, Id> parents_of_moved_;
};

// What the parts cover together. `first` and `last` say whether they include the listing's two ends.
ListedRange join(std::vector<ListedRange> ranges, bool first, bool last) {
  std::erase_if(ranges, [](const ListedRange& range) { return range.from == range.to; });
  if (ranges.empty() && !(first && last)) return {.to = ObjectId{}};
  bool joined = !ranges.empty() && (!first || !ranges.front().from) && (!last || !ranges.back().to);
  for (size_t at = 0; at + 1 < ranges.size(); ++at) joined &= ranges[at].to == ranges[at + 1].from;
  if (!joined) fail(Fault::kDamaged, "the parts of Sheaf's listing do not cover all ids");
  return {.from = ranges.front().from, .to = ranges.back().to};
}

}  // namespace

Counts judgeListing(const Trial& trial, const Testimony& testimony, const SnapshotFacts& facts, uint64_t first,
                    uint64_t end, uint64_t parts, Sample& sample) {
  const std::string& snapshot = facts.id;
  const LastCopies last_copies(trial, testimony, facts);
  ListingCheck listing(trial, last_copies);
  std::vector<ListedRange> ranges(end - first);
  std::atomic<uint64_t> next = first;
  std::atomic<uint64_t> files = 0;
  std::atomic<uint64_t> directories = 0;
  runOnThreads(trial.threads, [&](unsigned) {
    Counts counts;
    for (uint64_t part = next++; part < end; part = next++) {
      ranges[part - first] = testimony.list(snapshot, part, parts, [&](const Listed& object) {
        listing.check(object, counts);
        if (const auto drawn = sample.find(object.id.low); drawn != sample.end()) drawn->second.listed = object;
      });
    }
    files += counts.files;
    directories += counts.directories;
  });
  if (ranges[0].root != ObjectId{trial.filesystem, trial.root})
    fail(Fault::kUsage, "snapshot {} is of another directory", snapshot);
  listing.checkAbsent(join(ranges, first == 0, end == parts), end - first == parts);
  return {files, directories};
}

}  // namespace sheaf::simfs
