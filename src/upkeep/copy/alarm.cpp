#include "upkeep/copy/alarm.h"

#include <algorithm>
#include <ranges>

#include "base/retry.h"
#include "browse/snapshot_reader.h"
#include "repository/contents.h"
#include "repository/holds.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

// Of a task's lookalikes in each snapshot so many are read, if they are more than one in so many of its files.
constexpr size_t kLookalikesRead = 32;
constexpr uint64_t kRareLookalikes = 200;
constexpr uint64_t kMostLookalikeBytes = 2 * kKiB;

constexpr size_t kMostDirectoriesKept = 65536;

constexpr int64_t kWeekSeconds = int64_t{7} * 24 * 3600;

void addTo(Drops::Amount& sum, const Drops::Amount& more) {
  sum.files += more.files;
  sum.bytes += more.bytes;
  sum.bare += more.bare;
}

// Finds what has a name of the head in a later snapshot.
class Successors {
 public:
  Successors(SegmentCache& cache, const ComparedSnapshots& load, size_t head)
      : cache_(cache), load_(load), head_(head) {}

  SnapshotReader& snapshot(size_t place) {
    if (!snapshots_.contains(place)) snapshots_.try_emplace(place, cache_, load_(place));
    return snapshots_.at(place);
  }

  std::optional<ObjectId> find(const Place& name, size_t place) {
    std::optional<NameRow> entry = snapshot(place).lookUp(name.parent, name.name);
    if (const ObjectId directory = entry ? name.parent : directoryAt(name.parent, place); directory != name.parent)
      entry = snapshot(place).lookUp(directory, name.name);
    return entry ? std::optional(entry->id) : std::nullopt;
  }

 private:
  // The one that has its path there, or else itself.
  ObjectId directoryAt(ObjectId own, size_t place) {
    if (directories_.size() > kMostDirectoriesKept) directories_.clear();
    const auto [known, is_new] = directories_.try_emplace({own, place}, own);
    if (!is_new) return known->second;
    std::optional<SnapshotEntry> found;
    const auto look = [&] { found = snapshot(place).find(snapshot(head_).pathOf(own)); };
    // The head may just have been forgotten, and a forged one may have the name "..".
    tolerate(Fault::kNotFound, [&] { tolerate(Fault::kUsage, look); });
    return known->second = found ? found->id : own;
  }

  SegmentCache& cache_;
  const ComparedSnapshots& load_;
  size_t head_;
  std::map<size_t, SnapshotReader> snapshots_;
  std::map<std::pair<ObjectId, size_t>, ObjectId> directories_;
};

// Takes rows in the order of their keys, and holds only the changed pieces and names of one file.
class DropCounter {
 public:
  DropCounter(size_t head, size_t later, Successors& successors, Step& step)
      : drops_{.dropped = std::vector<Drops::Amount>(later)},
        lookalikes_(later),
        first_later_(head + 1),
        successors_(successors),
        step_(step) {
    head_.add(head);
    for (size_t place = head; place <= head + later; ++place) all_.add(place);
  }

  void add(const Row& row, const SnapshotSet& snapshots) {
    const ObjectKey key = parseObjectKey(row.key);
    if (std::exchange(file_, key.id) != key.id) endFile();
    if (key.part != ObjectPart::kBacklink) return addContents(key, row.value, snapshots);
    if (!snapshots.holds(all_) && !shapes_.empty()) names_[{key.parent, Bytes(key.name)}].add(snapshots);
  }

  Drops finish(Repository& vault) && {
    endFile();
    ContentReader contents(vault.store(), vault.sealer());
    for (size_t i = 0; i < lookalikes_.size(); ++i) {
      const auto& [amount, sample] = lookalikes_[i];
      if (amount.files * kRareLookalikes <= drops_.used.files || !isEqual(contents, sample))
        addTo(drops_.dropped[i], amount);
    }
    return std::move(drops_);
  }

 private:
  using Sample = std::vector<std::pair<ContentRef, ContentRef>>;
  struct Lookalikes {
    Drops::Amount amount;
    Sample sample;
  };

  // What hints that two small versions are equal.
  struct Looks {
    Time mtime;
    ContentDigest digest;

    bool resembles(const Looks& other) const {
      const bool have_digests = !digest.empty() && !other.digest.empty() && digest.algorithm == other.digest.algorithm;
      return have_digests ? digest == other.digest : mtime == other.mtime;
    }
  };

  void addContents(const ObjectKey& key, ByteView value, const SnapshotSet& snapshots) {
    if (key.part == ObjectPart::kRecord) {
      const ObjectRecord record = decodeRecord(value);
      if (record.data != ObjectRecord::kMissing && record.attributes.type != FileType::kDirectory)
        shapes_[{record.attributes.type, record.attributes.link_target}].add(snapshots);
      if (record.data == ObjectRecord::kChunked) attempts_[record.attempt].add(snapshots);
      if (record.data != ObjectRecord::kWhole) return;
      addVersion(record.content, snapshots);
      if (record.content.size < kMostLookalikeBytes && changed_.contains(record.content))
        looks_[record.content] = {record.attributes.mtime, record.digest};
    } else if (key.part == ObjectPart::kChunk) {
      // Only the chunks of the record's attempt are restored.
      addVersion(decode<Chunk>(value).content, snapshots & attempts_[key.first]);
    }
  }

  // The snapshots that lack some of what the head has, by the rows so far.
  SnapshotSet whereLacking() const {
    SnapshotSet lacking;
    const auto addAll = [&](const auto& parts) {
      for (const auto& [part, snapshots] : parts) {
        if (snapshots.meets(head_)) lacking.add(all_ - snapshots);
      }
    };
    addAll(changed_);
    addAll(shapes_);
    return lacking;
  }

  // What has taken one of its names counts as its version in that snapshot, and is judged like any other.
  void addSuccessors() {
    SnapshotSet open = names_.empty() ? SnapshotSet() : whereLacking();
    for (const auto& [name, snapshots] : std::exchange(names_, {})) {
      if (!snapshots.meets(head_)) continue;
      for (const size_t place : (open - snapshots).places()) {
        step_.noteProgress();
        const std::optional<ObjectId> successor = successors_.find(name, place);
        if (!successor) continue;
        SnapshotSet there;
        there.add(place);
        open.remove(there);
        attempts_.clear();
        for (Cursor rows = successors_.snapshot(place).objects().scan(prefixRange(idKey(*successor))); rows.row();
             rows.next())
          addContents(parseObjectKey(rows.row()->key), rows.row()->value, there);
      }
    }
  }

  void addVersion(const ContentRef& content, const SnapshotSet& snapshots) {
    if (content.size == 0) return;
    if (snapshots.holds(all_)) {
      used_bytes_ += content.size;
    } else {
      changed_[content].add(snapshots);
    }
  }

  void endFile() {
    addSuccessors();
    SnapshotSet lack_some;
    for (const auto& [content, snapshots] : changed_) {
      if (!snapshots.meets(head_)) continue;
      used_bytes_ += content.size;
      SnapshotSet lacking = all_;
      lacking.remove(snapshots);
      if (looks_.contains(content)) takeLookalikes(content, lacking);
      for (const size_t place : lacking.places()) drops_.dropped[place - first_later_].bytes += content.size;
      lack_some.add(lacking);
    }
    bool is_in_head = false;
    for (const auto& [shape, snapshots] : std::exchange(shapes_, {})) {
      if (!snapshots.meets(head_)) continue;
      is_in_head = true;
      lack_some.add(all_ - snapshots);
    }
    const uint64_t bare = used_bytes_ == 0 ? 1 : 0;
    for (const size_t place : lack_some.places()) addTo(drops_.dropped[place - first_later_], {1, 0, bare});
    if (is_in_head) addTo(drops_.used, {1, std::exchange(used_bytes_, 0), bare});
    changed_.clear();
    attempts_.clear();
    looks_.clear();
  }

  // A small file is stored anew under a new id. Releases up to 0.5.0 gave it no digest, and so did that after any
  // reading.
  void takeLookalikes(const ContentRef& old, SnapshotSet& lacking) {
    for (const auto& [content, looks] : looks_) {
      if (content == old || content.size != old.size || !looks.resembles(looks_.at(old))) continue;
      const SnapshotSet alike = lacking & changed_.at(content);
      lacking.remove(alike);
      for (const size_t place : alike.places()) {
        auto& [amount, sample] = lookalikes_[place - first_later_];
        addTo(amount, {1, old.size});
        const uint64_t slot = randomNumber() % amount.files;
        if (sample.size() < kLookalikesRead) {
          sample.emplace_back(old, content);
        } else if (slot < kLookalikesRead) {
          sample[slot] = {old, content};
        }
      }
    }
  }

  static bool isEqual(ContentReader& contents, const Sample& sample) {
    bool equal = true;
    const auto compare = [&](size_t i) {
      if (contents.read(sample[i].first) != contents.read(sample[i].second)) equal = false;
    };
    return !damageIn([&] { parallelFor(sample.size(), kUpkeepWidth, compare); }) && equal;
  }

  Drops drops_;
  std::vector<Lookalikes> lookalikes_;  // of each later snapshot
  size_t first_later_;
  Successors& successors_;
  Step& step_;
  SnapshotSet head_;
  SnapshotSet all_;
  // Of the file that it is on.
  ObjectId file_;
  uint64_t used_bytes_ = 0;
  std::map<std::pair<FileType, Bytes>, SnapshotSet> shapes_;  // by type, and the target of a link
  std::map<uint64_t, SnapshotSet> attempts_;
  std::map<Place, SnapshotSet> names_;         // that some snapshots lack
  std::map<ContentRef, Looks> looks_;          // of its small versions
  std::map<ContentRef, SnapshotSet> changed_;  // a new attempt has other keys for the chunks that it keeps
};

}  // namespace

void Drops::add(const Drops& more) {
  addTo(used, more.used);
  dropped.resize(std::max(dropped.size(), more.dropped.size()));
  for (size_t i = 0; i < more.dropped.size(); ++i) addTo(dropped[i], more.dropped[i]);
  damaged |= more.damaged;
}

Drops countDrops(Repository& vault, SegmentCache& cache, const Task& task, size_t first_place, size_t later,
                 const ComparedSnapshots& load, Step& step) {
  Successors successors(cache, load, first_place);
  DropCounter counter(first_place, later, successors, step);
  Drops drops{.damaged = true};
  damageIn([&] {
    scanVersionRows(cache, task, kIdBytes, step, std::bind_front(&DropCounter::add, &counter));
    drops = std::move(counter).finish(vault);
  });
  return drops;
}

std::optional<Alarm> judgeDrops(const Drops& drops, const std::vector<std::string>& later, uint32_t percent) {
  const auto percentOf = [](uint64_t part, uint64_t whole) {
    return part == 0 ? 0 : 100 * static_cast<double>(part) / static_cast<double>(whole);
  };
  for (size_t i = 0; i < drops.dropped.size(); ++i) {
    // Those without contents must not hide the others.
    const Drops::Amount& gone = drops.dropped[i];
    const double files = std::max(percentOf(gone.files, drops.used.files),
                                  percentOf(gone.files - gone.bare, drops.used.files - drops.used.bare));
    const double bytes = percentOf(drops.dropped[i].bytes, drops.used.bytes);
    if (std::max(files, bytes) <= percent) continue;
    return Alarm{later.at(i),
                 fmt::format("{:.1f}% of the files and {:.1f}% of the bytes are changed or gone in snapshot {}", files,
                             bytes, later.at(i))};
  }
  if (drops.damaged) return Alarm{later.front(), "damage kept it from being compared with snapshot " + later.front()};
  return std::nullopt;
}

std::optional<SnapshotInfo> findBaseline(Repository& vault, const SnapshotInfo& head, uint32_t percent) {
  const int64_t week_ago = wallClock().seconds - kWeekSeconds;
  SnapshotInfo baseline = head;
  const auto goesBack = [&] {
    return baseline.quiet_under && *baseline.quiet_under <= percent && baseline.arrival &&
           baseline.arrival->pulled.seconds > week_ago;
  };
  if (!goesBack()) return std::nullopt;
  for (const std::vector<Listed> listing = readListing(vault, head.source);
       const Listed& listed : listing | std::views::reverse) {
    if (listed.sequence >= head.sequence || listed.forgotten()) continue;
    std::optional<SnapshotInfo> earlier;
    damageIn([&] { earlier = readListed(vault.store(), vault.sealer(), listed); });
    // Beyond a gap it may be months old.
    if (!earlier || earlier->sequence + 1 != baseline.sequence) break;
    baseline = std::move(*earlier);
    if (!goesBack()) break;
  }
  return baseline.id != head.id ? std::optional(baseline) : std::nullopt;
}

void raiseAlarm(Repository& vault, const SnapshotInfo& head, const std::string& why) {
  for (const Hold& alarm : standingAlarms(vault, readListing(vault, head.source))) {
    if (alarm.snapshot.id == head.id) return;
  }
  placeHold(vault, head, "alarm: " + why, /*is_alarm=*/true);
}

std::vector<Hold> standingAlarms(Repository& vault, const std::vector<Listed>& listing) {
  std::vector<Hold> alarms;
  for (const Listed& listed : listing)
    std::ranges::copy_if(readHolds(vault, listed), std::back_inserter(alarms), &Hold::is_alarm);
  return alarms;
}

}  // namespace sheaf
