#include "upkeep/copy/alarm.h"

#include <algorithm>
#include <ranges>

#include "repository/contents.h"
#include "repository/holds.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

// Of a task's lookalikes in each snapshot so many are read, if they are more than one in so many of its files.
constexpr size_t kLookalikesRead = 32;
constexpr uint64_t kRareLookalikes = 200;
constexpr uint64_t kMostLookalikeBytes = 2 * kKiB;

constexpr int64_t kWeekSeconds = int64_t{7} * 24 * 3600;

void addTo(Drops::Amount& sum, const Drops::Amount& more) {
  sum.files += more.files;
  sum.bytes += more.bytes;
  sum.bare += more.bare;
}

// Takes rows in the order of their keys, and holds only the changed pieces of one file.
class DropCounter {
 public:
  DropCounter(size_t head, size_t later)
      : drops_{.dropped = std::vector<Drops::Amount>(later)}, lookalikes_(later), first_later_(head + 1) {
    head_.add(head);
    for (size_t place = head; place <= head + later; ++place) all_.add(place);
  }

  void add(const Row& row, const SnapshotSet& snapshots) {
    const ObjectKey key = parseObjectKey(row.key);
    if (key.part != ObjectPart::kRecord && key.part != ObjectPart::kChunk) return;
    if (std::exchange(file_, key.id) != key.id) endFile();
    if (key.part == ObjectPart::kRecord) {
      const ObjectRecord record = decodeRecord(row.value);
      if (record.data != ObjectRecord::kMissing && record.attributes.type != FileType::kDirectory)
        shapes_[{record.attributes.type, record.attributes.link_target}].add(snapshots);
      if (record.data == ObjectRecord::kChunked) attempts_[record.attempt].add(snapshots);
      if (record.data != ObjectRecord::kWhole) return;
      addVersion(record.content, snapshots);
      if (record.content.size < kMostLookalikeBytes && changed_.contains(record.content))
        mtimes_[record.content] = record.attributes.mtime;
      return;
    }
    // Only the chunks of the record's attempt are restored.
    SnapshotSet restoring = snapshots;
    restoring.keep(attempts_[key.first]);
    addVersion(decode<Chunk>(row.value).content, restoring);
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

  void addVersion(const ContentRef& content, const SnapshotSet& snapshots) {
    if (content.size == 0) return;
    if (snapshots.holds(all_)) {
      used_bytes_ += content.size;
    } else {
      changed_[content].add(snapshots);
    }
  }

  void endFile() {
    SnapshotSet lack_some;
    for (const auto& [content, snapshots] : changed_) {
      if (!snapshots.meets(head_)) continue;
      used_bytes_ += content.size;
      SnapshotSet lacking = all_;
      lacking.remove(snapshots);
      if (mtimes_.contains(content)) takeLookalikes(content, lacking);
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
    mtimes_.clear();
  }

  // Releases up to 0.5.0 gave a small file no digest, so it is stored anew when it is next read, as after a chmod.
  void takeLookalikes(const ContentRef& old, SnapshotSet& lacking) {
    for (const auto& [content, mtime] : mtimes_) {
      if (content == old || content.size != old.size || mtime != mtimes_.at(old)) continue;
      lacking.remove(changed_.at(content));
      for (const size_t place : changed_.at(content).places()) {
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
  SnapshotSet head_;
  SnapshotSet all_;
  // Of the file that it is on.
  ObjectId file_;
  uint64_t used_bytes_ = 0;
  std::map<std::pair<FileType, Bytes>, SnapshotSet> shapes_;  // by type, and the target of a link
  std::map<uint64_t, SnapshotSet> attempts_;
  std::map<ContentRef, Time> mtimes_;          // of its small versions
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
                 Step& step) {
  DropCounter counter(first_place, later);
  const auto add = [&](const Row& row, const SnapshotSet& snapshots) { counter.add(row, snapshots); };
  if (damageIn([&] { scanVersionRows(cache, task, kIdBytes, step, add); })) return {.damaged = true};
  return std::move(counter).finish(vault);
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
