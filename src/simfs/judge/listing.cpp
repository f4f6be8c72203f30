#include <algorithm>
#include <set>

#include "base/error.h"
#include "simfs/judge/inheritance.h"
#include "simfs/judge/trial.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {
namespace {

using Charges = std::vector<std::pair<Id, Objection>>;

class ListingCheck {
 public:
  ListingCheck(const Trial& trial, const LastCopies& last_copies, bool may_inherit)
      : trial_(trial),
        history_(trial.history),
        last_copies_(last_copies),
        may_inherit_(may_inherit),
        listed_(history_),
        parents_(history_) {}

  void check(const Listed& object, Counts& counts) {
    const Id id = object.id.low;
    if (!isStandIn(object.id)) {
      const auto number = object.id.high == trial_.filesystem ? history_.numberOf(id) : std::nullopt;
      if (!number) return trial_.object(id, {"stray", "this filesystem never had such an object"});
      if (!listed_.add(*number)) return trial_.object(id, {"doubled", "it is listed twice"});
      if (!object.hasContents()) last_copies_.checkMissing(id, *number);
    } else if (const std::scoped_lock lock(mutex_); !stand_ins_.insert(object.id).second) {
      return trial_.object(id, {"doubled", "it is listed twice"});
    }
    noteNames(object);
    if (object.hasContents())
      (object.attributes.type == FileType::kDirectory ? counts.directories : counts.files) += object.names.size();
    const Charges charges = chargesAgainst(object, nullptr);
    if (charges.empty()) return;
    if (!may_inherit_) return report(charges);
    const std::scoped_lock lock(mutex_);
    doubted_.push_back(object);
  }

  // Those that no history is true of. The sample loses the copies of other files among them.
  void checkDoubted(const Testimony& testimony, const SnapshotFacts& facts, Sample& sample) const {
    if (doubted_.empty()) return;
    const Inheritance inheritance(trial_, testimony, facts, doubted_);
    for (const Listed& object : doubted_) {
      report(chargesAgainst(object, &inheritance));
      if (object.isHeir() && inheritance.hasCopy(object)) sample.erase(object.id.low);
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
      if (trial_.outstanding(id) && !trial_.skipped(id)) {
        trial_.object(id, {"lost", "it existed for the whole run, and is not in the snapshot"});
      } else if (parents_.has(number)) {
        trial_.object(id, {"orphan", "the snapshot has names in this directory, but not the directory"});
      }
    });
    if (whole) checkForLoops();
  }

 private:
  void report(const Charges& charges) const {
    for (const auto& [id, objection] : charges) trial_.object(id, objection);
  }

  Charges chargesAgainst(const Listed& object, const Inheritance* inheritance) const {
    const Id id = object.id.low;
    if (isStandIn(object.id)) {
      const auto inherited = [&](const Place& place) { return inheritance->hasName(object, place); };
      if (inheritance == nullptr || object.names.empty() || !std::ranges::all_of(object.names, inherited))
        return {{id, {"stray", "it stands for nothing that the snapshot before had at an unread path"}}};
      if (object.state == Listed::kOk || trial_.skippedStandIn(object.id)) return {};
      return {{id, {"stale", "it was not read, and is not listed as skipped"}}};
    }
    Charges charges = id != trial_.root ? chargeNames(object, inheritance) : Charges{};
    if (object.state != Listed::kOk && !trial_.skipped(id)) {
      charges.push_back(
          {id, {object.state == Listed::kOld ? "stale" : "lost", "it was not read, and is not listed as skipped"}});
    } else if (object.hasContents() && !trial_.standIn(id, object.attributes) &&
               (inheritance == nullptr || !inheritance->hasCopy(object))) {
      const Window window = object.state == Listed::kOld ? Window{0, trial_.window.to} : trial_.window;
      if (const auto objection = trial_.examine(object, window, {object.attributes, object.version}))
        charges.emplace_back(id, *objection);
    }
    std::erase_if(charges, [this](const auto& charge) { return trial_.excuses(charge.first, charge.second); });
    return charges;
  }

  Charges chargeNames(const Listed& object, const Inheritance* inheritance) const {
    const Id id = object.id.low;
    const Tenures tenures = history_.tenures(id, trial_.window);
    Charges charges;
    if (object.names.empty()) charges.push_back({id, {"orphan", "it has no name"}});
    size_t own_names = object.names.size();
    for (const Place& place : object.names) {
      if (held(id, tenures, place)) continue;
      if (inheritance != nullptr && inheritance->hasName(object, place)) {
        --own_names;
        continue;
      }
      const bool once = held(id, history_.tenures(id, {0, trial_.window.to}), place);
      const char* kind = once ? "stale" : object.names.size() > 1 ? "doubled" : "stray";
      charges.push_back({id,
                         {kind, fmt::format("it did not have the name '{}' in <{:x}> during the run", place.name,
                                            place.parent.low)}});
    }
    if (object.names.size() > 1 && !mayHaveNames(object, own_names < object.names.size()))
      charges.push_back({id, {"doubled", fmt::format("it has {} names", object.names.size())}});
    if (!trial_.unmoved(tenures) || object.names.size() >= tenures.size()) return charges;
    for (const Tenure& tenure : tenures) {
      const Place place{{trial_.filesystem, tenure.parent}, tenure.name};
      // A link of an unread file may show the last copy of its own path.
      if (inheritance != nullptr && trial_.skipped(id) && inheritance->isStoodIn(place)) continue;
      if (std::ranges::count(object.names, place) == 0 && trial_.outstanding(tenure.parent))
        charges.push_back({tenure.parent, {"lost", fmt::format("it lacks the link '{}'", tenure.name)}});
    }
    return charges;
  }

  void noteNames(const Listed& object) {
    const Id id = object.id.low;
    const Tenures tenures = isStandIn(object.id) ? Tenures{} : history_.tenures(id, trial_.window);
    for (const Place& place : object.names) {
      if (const auto parent = history_.numberOf(place.parent.low)) parents_.add(*parent);
      if (!held(id, tenures, place)) {
        noteParent(object, place);
      } else if (!trial_.unmoved(tenures)) {
        noteMove(object, place);
      }
    }
  }

  bool held(Id id, const Tenures& tenures, const Place& place) const {
    const bool renamed = place.name.find('~') != Bytes::npos &&
                         (trial_.renamed().contains(id) || trial_.unseen(id) || trial_.guards(id));
    return place.parent.high == trial_.filesystem && std::ranges::any_of(tenures, [&](const Tenure& tenure) {
             return tenure.parent == place.parent.low && (renamed || tenure.name == place.name);
           });
  }

  // Only a file with several links may have several names. One that could not be seen may keep those that it had.
  bool mayHaveNames(const Listed& object, bool inherits) const {
    const Window window{inherits || trial_.unseen(object.id.low) ? 0 : trial_.window.from, trial_.window.to};
    const Tenures tenures = history_.tenures(object.id.low, window);
    if (object.names.size() > tenures.size() || std::ranges::adjacent_find(object.names) != object.names.end())
      return false;
    // Of a file that was not read, nothing tells a move from a new link while its old name is hidden too.
    const auto is_seen = [this](const Place& place) { return !trial_.unseen(place.parent.low); };
    if (object.attributes.type != FileType::kDirectory && trial_.failed(object.id.low) &&
        std::ranges::count_if(object.names, is_seen) <= 1)
      return true;
    const States states = statesOf(history_, object.id.low, window);
    return std::ranges::any_of(states, [](const Attributes& state) { return state.links > 1; });
  }

  // Names that were each true at some time may not fit together.
  void noteMove(const Listed& object, const Place& place) {
    noteParent(object, place);
    const std::scoped_lock lock(mutex_);
    if (!moved_to_.insert(place).second) {
      trial_.object(object.id.low, {"doubled", fmt::format("another object also has its name '{}'", place.name)});
    }
  }

  void noteParent(const Listed& object, const Place& place) {
    if (object.attributes.type != FileType::kDirectory) return;
    const std::scoped_lock lock(mutex_);
    parents_of_moved_[object.id.low] = place.parent.low;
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
  const bool may_inherit_;
  Census listed_;
  Census parents_;
  std::mutex mutex_;
  std::vector<Listed> doubted_;
  std::set<ObjectId> stand_ins_;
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
  ListingCheck listing(trial, last_copies, !facts.predecessor.empty() && !trial.readAll());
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
  listing.checkDoubted(testimony, facts, sample);
  listing.checkAbsent(join(ranges, first == 0, end == parts), end - first == parts);
  return {files, directories};
}

}  // namespace sheaf::simfs
