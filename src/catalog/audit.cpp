#include "catalog/audit.h"

#include <xxhash.h>

#include <algorithm>

#include "base/fiber.h"
#include "format/lack.h"

namespace sheaf {
namespace {

constexpr std::string_view kFiles = "audit_files";
constexpr std::string_view kDirectories = "audit_directories";
constexpr std::string_view kBytes = "audit_bytes";
constexpr std::string_view kBytesHigh = "audit_bytes_high";
constexpr std::string_view kRoots = "audit_roots";
constexpr std::string_view kNameSum = "audit_name_sum";

// The slices of one incremental task that wait for the store side by side.
constexpr size_t kSlicesAtOnce = 4;

// A scan of all rows takes long steps, each worth a request to the store.
Partitioning partitioning(SegmentCache& cache, AuditTask kind, const Table& changed, const Table& base,
                          uint32_t weight) {
  const uint64_t rows =
      base.empty() ? joinRows(cache, changed, changed, 16384, 524288) : joinRows(cache, changed, base, 512);
  return {kind, rows, kind == AuditTask::kObjects ? kIdBytes : 0, weight};
}

// The rows of this run, deletions included. Merges put older ones beside them.
class Changes {
 public:
  Changes(TableReader& table, const KeyRange& range, uint64_t base_stamp)
      : rows_(table.scan(range, Deletions::kShow)), base_stamp_(base_stamp) {
    skipOld();
  }
  const Row* row() const { return rows_.row(); }
  void next() {
    rows_.next();
    skipOld();
  }

 private:
  void skipOld() {
    while (row() && row()->stamp <= base_stamp_) rows_.next();
  }

  Cursor rows_;
  uint64_t base_stamp_;
};

// Checks that each wait for the store. Directories that moved have neighbouring ids, so one task may
// meet thousands.
class Lookups {
 public:
  void add(std::function<void()> check) {
    waiting_.push_back(std::move(check));
    if (waiting_.size() == kMostWaiting) finish();
  }
  void finish() {
    parallelFor(waiting_.size(), kAtOnce, [this](size_t i) { waiting_[i](); });
    waiting_.clear();
  }

 private:
  static constexpr size_t kMostWaiting = 1024;
  static constexpr size_t kAtOnce = 8;

  std::vector<std::function<void()>> waiting_;
};

// Cuts the range into slices with equal shares of the changes, and no more of the catalog than they span.
std::vector<KeyRange> sliceChanges(Changes changes, size_t group_bytes) {
  std::vector<Bytes> keys;
  for (; changes.row(); changes.next()) {
    const ByteView key = changes.row()->key.substr(0, group_bytes == 0 ? ByteView::npos : group_bytes);
    if (keys.empty() || keys.back() != key) keys.emplace_back(key);
  }
  std::vector<KeyRange> slices;
  const size_t count = std::min(kSlicesAtOnce, keys.size());
  for (size_t i = 0; i < count; ++i) {
    const Bytes& last = keys[keys.size() * (i + 1) / count - 1];
    slices.push_back({keys[keys.size() * i / count], group_bytes == 0 ? last + '\0' : prefixRange(last).to});
  }
  return slices;
}

// `place` is a key of the names table.
uint64_t hashName(ByteView place, ObjectId id, FileType type) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  const uint64_t seed = (id.high * kOdd + id.low) * kOdd + static_cast<uint64_t>(type);
  return XXH3_64bits_withSeed(place.data(), place.size(), seed);
}

uint64_t hashName(const Row& row) {
  const NameRow name = decodeName(row.value);
  return name.excluded ? 0 : hashName(row.key, name.id, name.type);
}

bool fits(const ContentRef& content, const std::vector<Span>& spans, Span part) {
  if (spans.empty()) return content.size == 0 || content.size == part.size;
  uint64_t reached = part.offset;
  uint64_t bytes = 0;
  for (const Span& span : spans) {
    if (span.offset < reached) return false;
    reached = span.offset + span.size;
    bytes += span.size;
  }
  return bytes == content.size && reached <= part.offset + part.size;
}

// All rows of one id.
struct Object {
  ObjectId id;
  bool has_rows = false;
  std::optional<ObjectRecord> record;
  uint64_t names = 0;
  uint64_t name_sum = 0;
  ObjectId parent;  // of its last name
  Coverage listed;
  uint64_t chunks_end = 0;
  bool chunks_fit = true;
  bool unused_chunks = false;

  FileType type() const { return record ? record->attributes.type : FileType::kUnknown; }
  void add(const Row& row, const AuditHooks& hooks);
};

void Object::add(const Row& row, const AuditHooks& hooks) {
  const ObjectKey key = parseObjectKey(row.key);
  has_rows = true;
  if (key.part == ObjectPart::kRecord) {
    record = decodeRecord(row.value);
    if (hooks.content && record->content.size != 0) hooks.content(id, record->content);
  } else if (key.part == ObjectPart::kBacklink) {
    ++names;
    parent = key.parent;
    name_sum += hashName(row.key.substr(kIdBytes + 1), id, type());
  } else if (key.part == ObjectPart::kListed) {
    listed.add(key.first, key.second);
  } else if (record && record->data == ObjectRecord::kChunked && record->attempt == key.first) {
    const auto chunk = decode<Chunk>(row.value);
    chunks_fit &= key.second == chunks_end && fits(chunk.content, chunk.spans, {key.second, chunk.size});
    chunks_end = key.second + chunk.size;
    if (hooks.content && chunk.content.size != 0) hooks.content(id, chunk.content);
  } else if (record && record->unfinished && record->unfinished->attempt == key.first) {
    const ContentRef content = decode<Chunk>(row.value).content;
    if (hooks.content && content.size != 0) hooks.content(id, content);
  } else {
    unused_chunks = true;
  }
}

// The next changed object as the base has it, and with the changes laid over that. Reading the latter
// from the catalog would fetch the base's pages a second time.
std::pair<Object, Object> readChanged(Changes& changes, Cursor& base, const AuditHooks& hooks) {
  const ObjectId id = keyId(changes.row()->key);
  const Bytes prefix = idKey(id);
  const auto own = [&](const Row* row) { return row && row->key.starts_with(prefix) ? row : nullptr; };
  std::pair<Object, Object> objects{{id}, {id}};
  base.seek(prefix);
  while (own(changes.row()) || own(base.row())) {
    const Row* changed = own(changes.row());
    const Row* old = own(base.row());
    const int order = !old ? -1 : !changed ? 1 : changed->key.compare(old->key);
    const Row& winner = order <= 0 ? *changed : *old;
    if (!winner.deleted) objects.second.add(winner, hooks);
    if (order >= 0) objects.first.add(*old, {});
    if (order >= 0) base.next();
    if (order <= 0) changes.next();
  }
  return objects;
}

struct Sums {
  uint64_t files = 0;
  uint64_t directories = 0;
  ByteSum bytes;
  uint64_t roots = 0;
  uint64_t names = 0;

  void add(const Object& object, ObjectId root) {
    names += object.name_sum;
    if (!object.record || object.record->data == ObjectRecord::kMissing) return;
    (object.type() == FileType::kDirectory ? directories : files) += object.names;
    bytes = bytes + ByteSum::of(object.record->attributes.size);
    roots += object.id == root && object.type() == FileType::kDirectory ? 1 : 0;
  }
};

bool hasWholeContents(const Object& object) {
  const ObjectRecord& record = *object.record;
  const uint64_t size = record.attributes.size;
  if (record.data == ObjectRecord::kChunked) return object.chunks_fit && object.chunks_end == size;
  return record.data == ObjectRecord::kWhole && fits(record.content, record.spans, {0, size});
}

// A skipped file with several links may have gained more since its record was made.
bool hasMoreNamesThanLinks(const Object& object) {
  if (!object.record) return false;
  const uint32_t links = object.record->attributes.links;
  const bool skipped = object.record->old || object.record->data == ObjectRecord::kMissing;
  return links > 0 && object.names > links && (links == 1 || !skipped);
}

bool hasNote(TableReader& notes, ObjectId id, bool unlisted) {
  for (Cursor rows = notes.scan(prefixRange(idKey(id))); rows.row(); rows.next()) {
    const Note::Reason reason = decode<Note>(rows.row()->value).reason;
    if (unlisted ? reason == Note::kUnlisted : lackOf({.reason = reason}).explains_skip) return true;
  }
  return false;
}

std::optional<Defect> judge(const Object& object, ObjectId root, TableReader& notes) {
  const ObjectId id = object.id;
  if (!object.record) return object.has_rows ? std::optional(Defect{id, "has rows but no record"}) : std::nullopt;
  const ObjectRecord& record = *object.record;
  const bool skipped = record.old || record.data == ObjectRecord::kMissing;
  const bool directory = object.type() == FileType::kDirectory;
  if (id != root && object.names == 0) return Defect{id, "has no name"};
  if (object.names > (id == root ? 0 : 1) && (directory || (record.attributes.links <= 1 && !skipped))) {
    return Defect{id, "has too many names", true};
  }
  if (skipped && !hasNote(notes, id, false)) return Defect{id, "was not read, and is not listed as skipped"};
  if (directory && !object.listed.whole() && !hasNote(notes, id, true)) return Defect{id, "has a gap in its listing"};
  if (object.type() == FileType::kRegular && record.data != ObjectRecord::kMissing && !hasWholeContents(object)) {
    return Defect{id, "lacks part of its contents"};
  }
  return std::nullopt;
}

}  // namespace

AuditTotals auditTotals(const Counters& counters, const Counters& before) {
  const auto added = [&](std::string_view name) { return counter(counters, name) - counter(before, name); };
  return {added(kFiles), added(kDirectories),  {added(kBytes), added(kBytesHigh)},
          added(kRoots), added(kNameSum) == 0, added(kCutOffCounter) == 0};
}

Auditor::Auditor(SegmentCache& cache, const Tables& tables, ObjectId root, const Snapshot& base, uint32_t weight)
    : cache_(cache),
      catalog_(cache, tables, root),
      base_(cache, base.tables, root),
      notes_(cache, tableOf(tables, kNotesTable)),
      base_stamp_(base.stamp),
      new_names_(newerThan(tableOf(tables, kNamesTable), base.stamp)),
      new_objects_(newerThan(tableOf(tables, kObjectsTable), base.stamp)),
      changed_names_(cache, new_names_),
      changed_objects_(cache, new_objects_),
      name_tasks_(partitioning(cache, AuditTask::kNames, new_names_, tableOf(base.tables, kNamesTable), weight)),
      object_tasks_(
          partitioning(cache, AuditTask::kObjects, new_objects_, tableOf(base.tables, kObjectsTable), weight)) {}

std::vector<Task> Auditor::tasks() {
  std::vector<Task> tasks;
  planPartitions(cache_, new_names_, name_tasks_, tasks);
  planPartitions(cache_, new_objects_, object_tasks_, tasks);
  return tasks;
}

bool Auditor::runs(const Task& task) {
  const auto kind = static_cast<AuditTask>(task.kind);
  return kind == AuditTask::kNames || kind == AuditTask::kObjects;
}

void Auditor::run(const Task& task, Step& step, const AuditHooks& hooks) {
  const auto kind = static_cast<AuditTask>(task.kind);
  const auto range = decode<KeyRange>(task.state);
  const bool names = kind == AuditTask::kNames;
  const Partitioning& how = names ? name_tasks_ : object_tasks_;
  TableReader& changed = names ? changed_names_ : changed_objects_;
  if (spawnPartitions(changed, range, how, step)) return;
  const std::vector<KeyRange> slices =
      base_stamp_ == 0 ? std::vector{range} : sliceChanges({changed, range, base_stamp_}, how.group_bytes);
  parallelFor(slices.size(), kSlicesAtOnce,
              [&](size_t i) { names ? auditNames(slices[i], step, hooks) : auditObjects(slices[i], step, hooks); });
}

void Auditor::auditNames(const KeyRange& range, Step& step, const AuditHooks& hooks) {
  uint64_t sum = 0;
  std::optional<ObjectId> checked;
  Lookups lookups;
  Cursor before = base_.names.scan(range);
  // A row of this run beats every row of the base, so the winner among them is the catalog's.
  for (Changes changes(changed_names_, range, base_stamp_); changes.row(); changes.next()) {
    const Row& row = *changes.row();
    before.seek(row.key);
    const bool had = before.row() && before.row()->key == row.key;
    if (had) sum -= hashName(*before.row());
    if (row.deleted) continue;
    sum += hashName(row);
    const ObjectId parent = keyId(row.key);
    // A directory of the base that is gone is checked for entries where its object is.
    if (std::exchange(checked, parent) == parent || (before.row() && keyId(before.row()->key) == parent)) continue;
    lookups.add([&, parent] {
      const std::optional<ObjectRecord> record = catalog_.record(parent);
      if (!record || record->attributes.type != FileType::kDirectory) {
        hooks.defect({parent, "has entries but is no directory of the snapshot"});
      }
    });
  }
  lookups.finish();
  step.count(kNameSum, sum);
}

std::optional<ObjectId> Auditor::newParent(ObjectId directory) {
  for (Changes rows(changed_objects_, partRange(directory, ObjectPart::kBacklink), base_stamp_); rows.row();
       rows.next()) {
    if (!rows.row()->deleted) return parseObjectKey(rows.row()->key).parent;
  }
  return std::nullopt;
}

void Auditor::auditObjects(const KeyRange& range, Step& step, const AuditHooks& hooks) {
  Sums now;
  Sums then;
  Lookups lookups;
  Cursor base = base_.objects.scan(range);
  for (Changes changes(changed_objects_, range, base_stamp_); changes.row();) {
    const auto [old, object] = readChanged(changes, base, hooks);
    then.add(old, catalog_.root);
    now.add(object, catalog_.root);
    if (const auto defect = judge(object, catalog_.root, notes_)) hooks.defect(*defect);
    if (hooks.doubtful && hasMoreNamesThanLinks(object)) hooks.doubtful(object.id);
    if (hooks.unused_chunks && object.unused_chunks) hooks.unused_chunks(object.id);
    if (object.type() == FileType::kDirectory && object.names == 1 && object.parent != old.parent) {
      if (base_stamp_ == 0) {
        noteParent(step, object.id, object.parent);
      } else {
        lookups.add([&step, finder = old.record ? &from_moved_ : &among_new_, parent = object.parent] {
          finder->follow(parent, step);
        });
      }
    }
    const bool was_directory = old.type() == FileType::kDirectory && object.type() != FileType::kDirectory;
    if (!was_directory) continue;
    lookups.add([&, id = object.id] {
      if (catalog_.names.scan(prefixRange(idKey(id))).row()) hooks.defect({id, "is gone but has entries"});
    });
  }
  lookups.finish();
  step.count(kFiles, now.files - then.files);
  step.count(kDirectories, now.directories - then.directories);
  step.count(kBytes, (now.bytes - then.bytes).low);
  step.count(kBytesHigh, (now.bytes - then.bytes).high);
  step.count(kRoots, now.roots - then.roots);
  step.count(kNameSum, then.names - now.names);
}

}  // namespace sheaf
