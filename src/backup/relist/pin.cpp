// Finding an instant at which the entries of all still-changing directories are known. It is one task, since the pause
// that it waits for may last only some milliseconds.

#include <algorithm>
#include <map>

#include "backup/relist/proof_tasks.h"

namespace sheaf {
namespace {

// What the task may hold. With more, only a quiet pass is a proof.
constexpr size_t kMostPinned = 4096;
constexpr size_t kMostKeptEntries = 65536;
constexpr size_t kMostListedEntries = 1 << 20;
constexpr size_t kPage = 2048;
// Once so many rounds have met a change, it gives up after so many changes, or so much time.
constexpr int kLeastSpoiledRounds = 3;
constexpr size_t kMostChanges = 64;
constexpr Duration kPatience = 2s;

using Entries = std::map<Bytes, PinnedEntry>;

struct Watched {
  Node node;
  bool doubted = false;
  bool changed = false;
  bool lost = false;  // its handle leads nowhere, so it counts only if a listing shows it again
  Settling settling;
  std::optional<DirectoryStamp> known;  // settled, and taken before its entries were listed
  std::optional<Entries> entries;       // unset if they are the catalog's
};

class Pin {
 public:
  explicit Pin(Walk& walk) : walk_(walk) {}

  // False if there are too many.
  bool load(std::span<const KeyRange> ranges) {
    for (const KeyRange& range : ranges) {
      for (Cursor rows = walk_.table(kStillChangingTable).scan(range); rows.row(); rows.next()) {
        if (watched_.size() > kMostPinned) return false;
        Watched& each = watched_[keyId(rows.row()->key)];
        each.node = decode<Node>(rows.row()->value);
        each.doubted |= static_cast<Unrest>(rows.row()->key[kIdBytes]) == Unrest::kDoubted;
      }
    }
    // A pass may have found it at another path since.
    for (auto& [id, each] : watched_) {
      const std::vector<DirectoryVisit> visits = visitsOf(walk_, id);
      if (!visits.empty()) each.node = visits.back().node;
    }
    return true;
  }

  // True once a round has found all of them as they are known.
  bool awaitPause() {
    const Instant began = now();
    Instant last_change = began;
    for (int spoiled = 0; !failed_ && watched_.size() <= kMostPinned;) {
      std::vector<Watched*> round = select([](const Watched& each) { return !each.known; });
      const bool whole = round.empty();
      if (whole) round = select([](const Watched&) { return true; });
      const size_t before = changes_;
      parallelFor(round.size(), walk_.weighRequests(kBatchConcurrency), [&](size_t i) { probe(*round[i]); });
      if (whole && changes_ == before) return !failed_;
      if (changes_ > before) {
        last_change = now();
        if (++spoiled >= kLeastSpoiledRounds && (changes_ >= kMostChanges || now() > began + kPatience)) break;
      }
      const auto is_young = [](const Watched* each) { return !each->lost && !each->settling.settled(); };
      if (std::ranges::any_of(round, is_young)) sleepFor(pauseAfter(now() - last_change));
    }
    return false;
  }

  void writeUnrest(Step& step) const {
    for (const auto& [id, each] : watched_) {
      if (each.changed) noteUnrest(each.node, Unrest::kChanged, step);
    }
  }

  // False if it is of no use.
  bool writeInstant(ObjectId project, Step& step) const {
    if (lacks_listing_) return false;
    step.count(kPinnedCounter);
    for (const auto& [id, each] : watched_) {
      if (each.lost) continue;
      if (project) step.put(kStillChangingProjectsTable, pinKey(id, project), {});
      step.put(kInstantTable, idKey(id), encode(PinnedDirectory{each.node, each.entries.has_value()}));
      if (!each.entries) continue;
      for (const auto& [name, entry] : *each.entries) step.put(kInstantTable, nameKey(id, name), encode(entry));
    }
    return true;
  }

 private:
  std::vector<Watched*> select(bool (*wanted)(const Watched&)) {
    std::vector<Watched*> selected;
    for (auto& [id, each] : watched_) {
      if (!each.lost && wanted(each)) selected.push_back(&each);
    }
    return selected;
  }

  bool succeeded(Outcome outcome) {
    failed_ |= outcome.code == Outcome::kFailed;
    changes_ += !outcome.ok();
    return outcome.ok();
  }

  void probe(Watched& each) {
    const Instant asked = now();
    DirectoryVisit met;
    const Outcome outcome = meet(walk_, each.node, met);
    if (outcome.ok() && each.known == met.stamp) return;
    each.known.reset();
    if (each.entries) kept_entries_ -= each.entries->size();
    each.entries.reset();
    // If a listing has it nonetheless, the sweep finds that out.
    if (!succeeded(outcome)) return void(each.lost = true);
    const bool changed = each.settling.observe(met, asked);
    each.changed |= changed;
    changes_ += changed;
    if (!each.doubted && isAsListed(met)) {
      each.known = met.stamp;
    } else if (each.settling.settled() || isSettled(walk_, met)) {
      // Once it has paused, the next pass can list it, and the one after that prove it.
      lacks_listing_ |= goesByPath(walk_, met);
      if (lacks_listing_ || list(each)) each.known = met.stamp;
    }
  }

  bool isAsListed(const DirectoryVisit& met) {
    const ObjectId id = met.node.handle.id;
    return provesListing(visitsOf(walk_, id), met) && walk_.catalog.record(id);
  }

  bool list(Watched& each) {
    // Many projects' pins can run at once, and each listing takes fibers.
    const Budget::Lease permit = walk_.requests.take();
    std::unique_ptr<Directory> directory;
    const Handle handle = each.node.handle;
    if (!succeeded(walk_.source.openDirectory(handle, directory))) return false;
    each.node.cache = walk_.filter.isCache(walk_.source, handle, *directory).value_or(false);
    Entries entries;
    size_t listed = 0;
    bool whole = true;
    for (std::optional<uint64_t> cookie = 0; cookie && whole && !lacks_listing_;) {
      DirectoryPage page;
      whole = succeeded(directory->list(*cookie, kPage, page));
      cookie = page.resume;
      parallelFor(page.entries.size(), kRelistConcurrency,
                  [&](size_t i) { whole = whole && take(each, *directory, page.entries[i], entries) && whole; });
      listed += page.entries.size();
      lacks_listing_ |= listed > kMostListedEntries || kept_entries_ > kMostKeptEntries;
    }
    if (whole) return each.entries = std::move(entries), true;
    kept_entries_ -= entries.size();
    return false;
  }

  // False if the directory has changed.
  bool take(const Watched& watched, Directory& directory, const DirectoryEntry& listed, Entries& entries) {
    const Node& parent = watched.node;
    const auto is_excluded = [&](FileType type) { return walk_.filter.match(parent, listed.name, type, listed.id); };
    PinnedEntry entry{listed.type, listed.id, listed.number};
    if (entry.type != FileType::kUnknown && is_excluded(entry.type)) return true;
    const std::optional<NameRow> row = walk_.catalog.name({parent.handle.id, listed.name});
    if (!watched.doubted && row && seemsToBe(listed, *row)) {
      entry.id = row->id;
    } else if (entry.type == FileType::kDirectory || entry.type == FileType::kUnknown) {
      Capture capture;
      const ObjectId known = row && row->type == FileType::kDirectory && !isStandIn(row->id) ? row->id : ObjectId{};
      const CaptureRequest status{.status_only = true,
                                  .known_id = known,
                                  .known_mounts = &walk_.state.wind_down.source.mounts,
                                  .run_began = walk_.run_began};
      const Outcome outcome = directory.capture(listed, status, capture);
      failed_ |= capture.newly_covers;
      if (outcome.code == Outcome::kMountPoint || outcome.code == Outcome::kHidden) return true;
      entry.type = capture.attributes.type;
      // Whatever else ails a file is for its reading to meet.
      const bool is_file = entry.type != FileType::kDirectory && entry.type != FileType::kUnknown;
      if (!is_file && !succeeded(outcome)) return false;
      if (is_excluded(entry.type)) return true;
      entry.id = capture.handle.id;
      if (!is_file) adopt({capture.handle, kPass, walk_.filter.rules().descend(parent.rules, listed.name)}, capture);
    }
    const bool is_directory = entry.type == FileType::kDirectory;
    entry.is_new = !isHeld(walk_, row, entry) || (is_directory && visitsOf(walk_, entry.id).empty());
    if (entry.is_new || is_directory) kept_entries_ += entries.emplace(listed.name, entry).second;
    return true;
  }

  // Whether the entry is the catalog's subdirectory. That saves a call, and the sweep checks it.
  bool seemsToBe(const DirectoryEntry& listed, const NameRow& held) {
    if (listed.type != FileType::kDirectory || held != NameRow{held.id, listed.type}) return false;
    const auto watched = watched_.find(held.id);
    if ((watched != watched_.end() && watched->second.lost) || visitsOf(walk_, held.id).empty()) return false;
    return listed.id ? listed.id == held.id : listed.number != 0 && listed.number == walk_.source.numberOf(held.id);
  }

  // A subdirectory that the sweep would not find as the catalog has it is watched too.
  void adopt(Node node, const Capture& capture) {
    const ObjectId id = node.handle.id;
    if (!watched_.contains(id) && isAsListed(visitOf(node, capture))) return;
    // It stays where it was first met, so the exclude rules of that place go on applying.
    const std::vector<DirectoryVisit> visits = visitsOf(walk_, id);
    if (!visits.empty()) node.rules = visits.back().node.rules;
    const auto [each, is_new] = watched_.try_emplace(id);
    if (is_new) each->second.node = node;
    each->second.node.handle = std::move(node.handle);
    each->second.lost = false;
  }

  Walk& walk_;
  std::map<ObjectId, Watched> watched_;
  size_t kept_entries_ = 0;
  size_t changes_ = 0;
  bool failed_ = false;         // by an error
  bool lacks_listing_ = false;  // of a directory that is too large, or has no lasting id
};

}  // namespace

bool isHeld(Walk& walk, const std::optional<NameRow>& held, const PinnedEntry& entry) {
  if (!held || held->excluded || held->type != entry.type) return false;
  if (entry.id) return entry.id == held->id;
  const uint64_t number = walk.source.numberOf(held->id);
  return number == 0 || entry.number == 0 || number == entry.number;
}

void runPin(Walk& walk, const KeyRange& /*range*/, Step& step) {
  Pin pin(walk);
  if (!pin.load(std::array{KeyRange{}})) return step.count(kCrowdedCounter);
  if (pin.awaitPause()) {
    pin.writeInstant({}, step);
  } else {
    step.count(kNoPauseCounter);
  }
  pin.writeUnrest(step);
}

bool pinProject(Walk& walk, ObjectId project, std::span<const ObjectId> still_changing, Step& step) {
  if (still_changing.size() > kMostPinned) return false;
  std::vector<KeyRange> ranges;
  for (const ObjectId id : still_changing) ranges.push_back(prefixRange(idKey(id)));
  Pin pin(walk);
  const bool pinned = pin.load(ranges) && pin.awaitPause() && pin.writeInstant(project, step);
  pin.writeUnrest(step);
  if (pinned) step.put(kStillChangingProjectsTable, pinKey({}, project), {});
  return pinned;
}

}  // namespace sheaf
