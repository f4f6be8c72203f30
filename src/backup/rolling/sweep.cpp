#include "backup/rolling/sweep.h"

#include <xxhash.h>

#include <algorithm>

#include "backup/rolling/review.h"
#include "backup/walk/visit.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

// Of the objects table, for one task: worth its requests, and few enough that all walkers get some.
constexpr uint64_t kRowsPerSweep = 65536;
constexpr uint64_t kMostHeldBytes = 4 * kMiB;
// One task lists no more, and a larger directory is left to the walk, which divides it.
constexpr uint64_t kMostNames = 65536;
constexpr size_t kMostStubs = 1024;
constexpr size_t kPage = 2048;
// Of a file that has changed. One name that still leads to it is enough.
constexpr size_t kMostPlaces = 8;

// The entries of a directory, in any order.
struct NameSum {
  uint64_t count = 0;
  uint64_t sum = 0;
  std::vector<Bytes> stubs;  // sorted. They are left out.

  void add(ByteView name, uint64_t object) {
    ++count;
    sum += XXH3_64bits_withSeed(name.data(), name.size(), object);
  }
};

// What the catalog has of an object: enough to compare, and little enough for a task's state.
struct Expected {
  ObjectId id;
  FileType type = FileType::kUnknown;
  uint64_t attributes = 0;  // a hash
  uint64_t version = 0;
  bool settled = false;
  std::optional<NameSum> names;
};

Partitioning sweeping(size_t width) { return {BackupTask::kSweepShare, kRowsPerSweep, kIdBytes, shareOf(width, 4)}; }

uint64_t hashOf(const auto& value) {
  const Bytes bytes = encode(value);
  return XXH3_64bits(bytes.data(), bytes.size());
}

// It reads no byte of a large layer beyond the range, if that can be held.
Cursor scanOnce(Walk& walk, TableId id, const KeyRange& range) {
  // A small one, such as tonight's, is fetched whole, and then costs this walker's other tasks no request.
  Table small = overlapping(tableOf(walk.tables, id), range);
  std::erase_if(small, [&](const Segment& segment) { return segment.size > walk.store().requestCostBytes(); });
  TableReader(walk.cache, std::move(small)).scan(range, Deletions::kShow);
  TableReader& table = id == kNamesTable ? walk.catalog.names : walk.catalog.objects;
  const bool fits = table.divideWork(range, kMostHeldBytes, 2).size() == 1;
  return fits ? table.scanWhole(range, Deletions::kHide) : table.scan(range);
}

class Sweep {
 public:
  Sweep(Walk& walk, const KeyRange& range, Step& step) : walk_(walk), range_(range), step_(step) {}

  void run() {
    for (Cursor rows = scanOnce(walk_, kObjectsTable, range_); rows.row();) {
      const ObjectKey key = parseObjectKey(rows.row()->key);
      if (key.part == ObjectPart::kRecord) {
        take(key.id, rows);
      } else {
        rows.next();
      }
    }
    spawnChecks();
  }

 private:
  void take(ObjectId id, Cursor& rows) {
    const ObjectRecord record = decodeRecord(rows.row()->value);
    const FileType type = record.attributes.type;
    bool is_seen = id == walk_.catalog.root;
    Coverage listed;
    for (rows.next(); rows.row() && keyId(rows.row()->key) == id; rows.next()) {
      const ObjectKey key = parseObjectKey(rows.row()->key);
      if (key.part == ObjectPart::kBacklink) is_seen = is_seen || !walk_.hasUnseenEntries(key.parent);
      if (key.part == ObjectPart::kListed) listed.add(key.first, key.second);
    }
    const bool is_directory = type == FileType::kDirectory;
    if (!walk_.source.info().trust.opensById()) {
      if (id == walk_.catalog.root) spawnReviewOfRoot(step_);
      if (is_directory) spawnReview({id}, step_);
      return;
    }
    // Every run tries those again that could not be read.
    if (record.old || record.data == ObjectRecord::kMissing || (is_directory && !listed.whole())) return;
    if (isStandIn(id) || walk_.source.isMountPoint(id)) return;
    Expected expected{id, type, hashOf(record.attributes), record.version, record.settled};
    if (is_directory && !walk_.hasUnseenEntries(id)) {
      expected.names = namesOf(id);
      if (!expected.names) spawnReview({id, ReviewTask::kNames}, step_);
    } else if (!is_seen || is_directory) {
      return;
    }
    names_in_batch_ += expected.names ? expected.names->count : 0;
    batch_.push_back(std::move(expected));
    if (batch_.size() == kBatchEntries || names_in_batch_ >= kMostNames) spawnChecks();
  }

  // Nothing if there are too many.
  std::optional<NameSum> namesOf(ObjectId directory) {
    if (!names_) names_ = scanOnce(walk_, kNamesTable, {idKey(directory), range_.to});
    const Bytes prefix = idKey(directory);
    NameSum names;
    for (names_->seek(prefix); names_->row() && names_->row()->key.starts_with(prefix); names_->next()) {
      if (names.count == kMostNames || names.stubs.size() == kMostStubs) return std::nullopt;
      const ByteView name = names_->row()->key.substr(kIdBytes);
      const NameRow row = decodeName(names_->row()->value);
      if (row.excluded) {
        names.stubs.emplace_back(name);
      } else {
        names.add(name, walk_.source.info().lists_ids ? hashOf(row.id) : walk_.source.numberOf(row.id));
      }
    }
    return names;
  }

  void spawnChecks() {
    if (batch_.empty()) return;
    const uint32_t weight = walk_.weighRequests(std::min(batch_.size(), kBatchConcurrency));
    step_.spawn(makeTask(BackupTask::kCheckShare, std::exchange(batch_, {}), weight));
    names_in_batch_ = 0;
  }

  Walk& walk_;
  const KeyRange& range_;
  Step& step_;
  std::optional<Cursor> names_;
  std::vector<Expected> batch_;
  uint64_t names_in_batch_ = 0;
};

void runSweep(Walk& walk, const KeyRange& range, Step& step) {
  if (!spawnPartitions(walk.catalog.objects, range, sweeping(walk.source.info().width), step))
    Sweep(walk, range, step).run();
}

enum class Finding : uint8_t { kSame, kChanged, kUnread };

Finding compare(Walk& walk, const Expected& expected) {
  CaptureRequest request;
  if (expected.type == FileType::kRegular && expected.settled) request.known_version = expected.version;
  Capture now;
  if (!walk.source.capture({expected.id}, expected.type, request, now).ok()) return Finding::kUnread;
  const bool is_same = hashOf(now.attributes) == expected.attributes &&
                       (expected.type != FileType::kRegular || now.version == expected.version);
  return is_same ? Finding::kSame : Finding::kChanged;
}

bool hasNames(Walk& walk, ObjectId id, const NameSum& expected) {
  std::unique_ptr<Directory> directory;
  if (!walk.source.openDirectory({id}, directory).ok()) return false;
  const size_t most = std::min<size_t>(kPage, expected.count + expected.stubs.size() + 1);
  NameSum found;
  for (std::optional<uint64_t> cookie = 0; cookie;) {
    DirectoryPage page;
    if (found.count > expected.count || !directory->list(*cookie, most, page).ok()) return false;
    cookie = page.resume;
    for (const DirectoryEntry& entry : page.entries) {
      if (std::ranges::binary_search(expected.stubs, entry.name)) continue;
      if (!entry.id && entry.number == 0) return false;
      found.add(entry.name, walk.source.info().lists_ids ? hashOf(entry.id) : entry.number);
    }
  }
  return found.count == expected.count && found.sum == expected.sum;
}

// Only the objects' own rows are read, which lie together.
void reviewObjects(Walk& walk, const std::map<ObjectId, FileType>& objects, Step& step) {
  std::map<ObjectId, std::vector<Entry>> directories;
  for (const auto& [id, type] : objects) {
    if (id == walk.catalog.root) spawnReviewOfRoot(step);
    for (Place& place : walk.catalog.places(id, kMostPlaces)) {
      if (!walk.hasUnseenEntries(place.parent))
        directories[place.parent].push_back({{std::move(place.name), type}, NameRow{id, type}, /*shown=*/false});
    }
  }
  for (auto& [id, entries] : directories) spawnReview({id, ReviewTask::kEntries, std::move(entries)}, step);
}

// Where any file may have been written unseen. One that has left its name since the cuts is still saved under that.
void refreshById(Walk& walk, ObjectId id, Finding finding, Step& step) {
  const std::optional<ObjectRecord> record = walk.catalog.record(id);
  if (!record || walk.catalog.places(id, 1).empty()) return;
  const FileType type = record->attributes.type;
  if (visitObject(walk, {.id = id, .type = type, .known = &*record, .listed = true}, step)) {
    if (finding == Finding::kChanged) step.put(kDifferencesTable, idKey(id), {});
  } else if (type == FileType::kRegular) {
    skipObject(walk, {.node = {{id}}, .type = type}, {Outcome::kAbsent}, {}, step);
  }
}

void runChecks(Walk& walk, const std::vector<Expected>& batch, Step& step) {
  std::map<ObjectId, FileType> changed;
  std::vector<std::pair<ObjectId, Finding>> written;
  std::vector<ObjectId> renamed;
  {
    const Budget::Lease requests = walk.requests.take(walk.weighRequests(std::min(batch.size(), kBatchConcurrency)));
    parallelFor(batch.size(), walk.weighRequests(kBatchConcurrency), [&](size_t i) {
      const Expected& expected = batch[i];
      const Finding finding = compare(walk, expected);
      const bool goes_by_id = walk.state.rolling.owes_all && expected.id != walk.catalog.root;
      if (finding != Finding::kSame && goes_by_id) written.emplace_back(expected.id, finding);
      if (finding != Finding::kSame && !goes_by_id) changed.emplace(expected.id, expected.type);
      if (expected.names && !hasNames(walk, expected.id, *expected.names)) renamed.push_back(expected.id);
    });
  }
  // The share stays due.
  if (!walk.source.allows(ClosingSource::Calls::kAll)) return;
  parallelFor(written.size(), kBatchConcurrency,
              [&](size_t i) { refreshById(walk, written[i].first, written[i].second, step); });
  reviewObjects(walk, changed, step);
  for (const ObjectId id : renamed) spawnReview({id, ReviewTask::kNames}, step);
}

// The walk can tell which entry kills its walkers.
void salvageChecks(Walk& walk, const std::vector<Expected>& batch, Step& step) {
  std::map<ObjectId, FileType> all;
  for (const Expected& expected : batch) {
    all.emplace(expected.id, expected.type);
    if (expected.names) spawnReview({expected.id, ReviewTask::kNames}, step);
  }
  reviewObjects(walk, all, step);
}

}  // namespace

Task makeSweepTask(const KeyRange& ids, size_t width) {
  const Partitioning how = sweeping(width);
  return makeTask(how.kind.value, ids, how.weight);
}

void addSweepTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kSweepShare, walk, runSweep);
  kinds.add(BackupTask::kCheckShare, walk, runChecks, salvageChecks);
}

}  // namespace sheaf
