#include "backup/rolling/large_directories.h"

#include <algorithm>

#include "backup/rolling/name_hashes.h"
#include "backup/rolling/rolling.h"
#include "backup/rolling/sweep.h"
#include "backup/run/marks.h"

namespace sheaf {
namespace {

// A bucket of a billion names then takes 16 MB.
constexpr uint64_t kBuckets = 1024;
constexpr size_t kBucketKeyBytes = kIdBytes + sizeof(uint32_t);
constexpr uint64_t kRowsToStrike = 4096;
constexpr uint64_t kMostRanges = 128;
constexpr size_t kTasksAtOnce = 16;

// A row of kSweptNames has the directory's id, the bucket, this, and a hash of its value, which is a series of hashes.
// A row with the id alone says that not all of those are there. Its value is a Finding::Names.
enum Side : uint8_t { kSaved, kStubs, kListed, kLogged, kSides };

// Of the catalog's names, or of a table of places.
struct SavedRange {
  TableId table = kNamesTable;
  KeyRange keys;
};

struct CookieRange {
  ObjectId directory;
  uint64_t from = 0;
  uint64_t to = kLastCookie;
};

Partitioning hashingSaved(TableId table, size_t width) {
  Partitioning how{BackupTask::kHashSavedNames, sweepShape().most_names, 0, shareOf(width, kTasksAtOnce)};
  how.state = [table](const KeyRange& part) { return encode(SavedRange{table, part}); };
  return how;
}

Partitioning strikingNames(size_t width) {
  return {BackupTask::kStrikeNames, kRowsToStrike, kBucketKeyBytes, shareOf(width, 4)};
}

Bytes bucketKey(ObjectId directory, uint64_t bucket) {
  Bytes key = idKey(directory);
  Encoder(key).fixed32(bucket);
  return key;
}

// One side's hashes, on their way into rows.
class Buckets {
 public:
  Buckets(ObjectId directory, Side side) : directory_(directory), side_(side) {}

  void add(uint64_t name, uint64_t hash) {
    Encoder(values_[name % kBuckets]).fixed64(hash);
    ++count_;
  }
  uint64_t count() const { return count_; }

  void drain(Step& step) {
    for (uint64_t bucket = 0; bucket < kBuckets; ++bucket) {
      const Bytes value = std::exchange(values_[bucket], {});
      if (value.empty()) continue;
      Bytes key = bucketKey(directory_, bucket) + static_cast<char>(side_);
      Encoder(key).fixed64(hashOfBytes(value));
      step.put(kSweptNames, key, value);
    }
    count_ = 0;
  }

 private:
  const ObjectId directory_;
  const Side side_;
  std::vector<Bytes> values_{kBuckets};
  uint64_t count_ = 0;
};

// Of several reasons the greatest stands.
void breakOff(ObjectId directory, Finding::Names why, Step& step) {
  step.put(kSweptNames, idKey(directory), encode(why));
}

// True if the run is winding down.
bool leavesUnhashed(Walk& walk, ObjectId directory, Step& step) {
  if (!leavesUnswept(walk, directory, step)) return false;
  breakOff(directory, Finding::kSameNames, step);
  return true;
}

void hashCatalogNames(Walk& walk, const KeyRange& range, Step& step) {
  const ObjectId directory = keyId(range.from);
  if (leavesUnhashed(walk, directory, step)) return;
  if (spawnPartitions(walk.catalog.names, range, hashingSaved(kNamesTable, walk.source.info().width), step)) return;
  Buckets saved(directory, kSaved);
  Buckets stubs(directory, kStubs);
  for (Cursor rows = scanOnce(walk, kNamesTable, range); rows.row(); rows.next()) {
    const uint64_t name = hashOfBytes(rows.row()->key.substr(kIdBytes));
    const NameRow row = decodeName(rows.row()->value);
    row.excluded ? stubs.add(name, name) : saved.add(name, hashOfSaved(walk, name, row));
  }
  saved.drain(step);
  stubs.drain(step);
}

void hashLoggedNames(Walk& walk, const SavedRange& range, Step& step) {
  TableReader& table = walk.table(range.table);
  if (spawnPartitions(table, range.keys, hashingSaved(range.table, walk.source.info().width), step)) return;
  Cursor hashes = walk.table(kSweptNames).scan({range.keys.from.substr(0, kIdBytes), {}});
  for (Cursor places = table.scan(range.keys); places.row();) {
    const Bytes prefix(places.row()->key.substr(0, kIdBytes));
    hashes.seek(prefix);
    if (!hashes.row()) return;
    if (!hashes.row()->key.starts_with(prefix)) {
      places.seek(hashes.row()->key.substr(0, kIdBytes));
      continue;
    }
    Buckets logged(keyId(prefix), kLogged);
    for (; places.row() && places.row()->key.starts_with(prefix); places.next()) {
      const uint64_t name = hashOfBytes(parsePlaceKey(places.row()->key).first.name);
      logged.add(name, name);
    }
    logged.drain(step);
  }
}

void hashSaved(Walk& walk, const SavedRange& range, Step& step) {
  range.table == kNamesTable ? hashCatalogNames(walk, range.keys, step) : hashLoggedNames(walk, range, step);
}

void spawnHashingListed(const Walk& walk, const CookieRange& part, Step& step) {
  step.spawn(makeTask(BackupTask::kHashListedNames, part, shareOf(walk.source.info().width, 4 * kTasksAtOnce)));
}

// Leaves the cookies from `next` on to other tasks, if that is possible and worth it. `count` entries came before.
bool handOn(const Walk& walk, const CookieRange& part, const Cookies& cookies, uint64_t next, uint64_t count,
            Step& step) {
  const uint64_t most = sweepShape().most_names;
  if (cookies.kind == Cookies::kStream || next == part.from) return false;
  const uint64_t start = std::max(part.from, cookies.low);
  const uint64_t end = std::min(part.to, cookies.high);
  uint64_t parts = 0;
  if (cookies.kind == Cookies::kComputed && next > start && next < end) {
    const double rest =
        static_cast<double>(count) * static_cast<double>(end - next) / static_cast<double>(next - start);
    parts =
        static_cast<uint64_t>(std::min<double>(rest / static_cast<double>(most), std::min(kMostRanges, end - next)));
  }
  if (parts < 2 && count < most) return false;
  CookieRange rest = part;
  for (uint64_t index = std::max<uint64_t>(parts, 1); index-- > 0; rest.to = rest.from) {
    rest.from = next + (index == 0 ? 0 : (end - next) / parts * index);
    spawnHashingListed(walk, rest, step);
  }
  return true;
}

// A range also has the first entry after it if it is empty, and a page may repeat some. So hashes are taken as sets.
Outcome hashPages(Walk& walk, const CookieRange& part, Buckets& listed, Step& step) {
  std::unique_ptr<Directory> directory;
  if (const Outcome outcome = walk.source.openDirectory({part.directory}, directory); !outcome.ok()) return outcome;
  for (uint64_t cookie = part.from;;) {
    DirectoryPage page;
    if (const Outcome outcome = directory->list(cookie, kSweptPage, page); !outcome.ok()) return outcome;
    const Cookies cookies = directory->cookies();
    if (part.to != kLastCookie && cookies.kind != Cookies::kComputed) return {Outcome::kStaleCookie};
    for (const DirectoryEntry& entry : page.entries) {
      const uint64_t name = hashOfBytes(entry.name);
      // Without its object it equals nothing that is saved, and only a stub can account for it.
      listed.add(name, hashOfListed(walk, name, entry).value_or(hashOfEntry(name, {})));
      if (part.to != kLastCookie && entry.next_cookie >= part.to) return {};
    }
    if (!page.resume) return {};
    cookie = *page.resume;
    if (handOn(walk, part, cookies, cookie, listed.count(), step)) return {};
    if (listed.count() < sweepShape().most_names) continue;
    // A stream can be of any length, and its task cannot end before it does.
    listed.drain(step);
    step.noteProgress();
  }
}

void hashListed(Walk& walk, const CookieRange& part, Step& step) {
  if (leavesUnhashed(walk, part.directory, step)) return;
  Buckets listed(part.directory, kListed);
  Outcome outcome;
  {
    const Budget::Lease request = walk.requests.take();
    outcome = hashPages(walk, part, listed, step);
  }
  if (outcome.ok()) return listed.drain(step);
  if (leavesUnhashed(walk, part.directory, step)) return;
  const std::optional<Finding::Names> failure = namesAfter(outcome);
  if (failure == Finding::kNamesUnanswered) leaveStretchDue(walk, part.directory, step);
  breakOff(part.directory, failure == Finding::kUnlisted ? Finding::kUnlisted : Finding::kSameNames, step);
}

void salvageListed(Walk& /*walk*/, const CookieRange& part, Step& step) {
  breakOff(part.directory, Finding::kUnlisted, step);
}

// Moves the cursor past one bucket. True if a name in it differs, and no record mentions that.
bool hasUnloggedDifference(Cursor& rows) {
  const auto nameOf = [](uint64_t hash) { return hash & ~uint64_t{UINT32_MAX}; };
  const Bytes prefix(rows.row()->key.substr(0, kBucketKeyBytes));
  std::array<std::vector<uint64_t>, kSides> sides;
  for (; rows.row() && rows.row()->key.starts_with(prefix); rows.next()) {
    std::vector<uint64_t>& side = sides.at(rows.row()->key.at(kBucketKeyBytes));
    for (Decoder hashes(rows.row()->value); !hashes.done();) side.push_back(hashes.fixed64());
  }
  for (std::vector<uint64_t>& side : sides) {
    std::ranges::sort(side);
    side.erase(std::ranges::unique(side).begin(), side.end());
  }
  const auto has = [&](Side side, uint64_t entry) {
    return std::ranges::binary_search(sides[side], nameOf(entry), {}, nameOf);
  };
  std::erase_if(sides[kListed], std::bind_front(has, kStubs));
  std::vector<uint64_t> differing;
  std::ranges::set_symmetric_difference(sides[kSaved], sides[kListed], std::back_inserter(differing));
  yieldIfBusy();
  return !std::ranges::all_of(differing, std::bind_front(has, kLogged));
}

void strikeNames(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& hashes = walk.table(inputOf(kSweptNames));
  if (spawnPartitions(hashes, range, strikingNames(walk.source.info().width), step)) return;
  for (Cursor rows = hashes.scanWhole(range, Deletions::kHide); rows.row();) {
    const ObjectId id = keyId(rows.row()->key);
    const Bytes prefix = idKey(id);
    const bool is_whole = !hashes.get(prefix);
    Finding finding{id, FileType::kDirectory};
    if (rows.row()->key == prefix) finding.names = decode<Finding::Names>(rows.row()->value);
    while (rows.row() && rows.row()->key.starts_with(prefix)) {
      if (!is_whole) {
        rows.next();
      } else if (hasUnloggedDifference(rows)) {
        finding.names = Finding::kTooMany;
      }
    }
    if (finding.isEmpty() || !isReviewable(walk, id)) continue;
    step.put(kFindingsTable, prefix, encode(finding));
    step.count(kFindingsLeftCounter);
  }
}

}  // namespace

void spawnHashingNames(Walk& walk, ObjectId directory, Step& step) {
  const Partitioning how = hashingSaved(kNamesTable, walk.source.info().width);
  step.spawn(Task{how.kind.value, how.weight, how.state(prefixRange(idKey(directory)))});
  spawnHashingListed(walk, {directory}, step);
}

void planHashingLoggedNames(Planner& run) {
  for (const TableId table : {kRefreshedPlaces, kDirtyPlaces}) run.partition(table, hashingSaved(table, run.width));
}

void planStrikingNames(Planner& run) {
  moveTable(run.stage.tables, kSweptNames, inputOf(kSweptNames));
  run.partition(inputOf(kSweptNames), strikingNames(run.width));
}

void addLargeDirectoryTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kHashSavedNames, walk, hashSaved);
  kinds.add(BackupTask::kHashListedNames, walk, hashListed, salvageListed);
  kinds.add(BackupTask::kStrikeNames, walk, strikeNames);
}

}  // namespace sheaf
