#include "backup/audit.h"

#include <xxhash.h>

#include <algorithm>

#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr std::string_view kFiles = "audit_files";
constexpr std::string_view kDirectories = "audit_directories";
constexpr std::string_view kBytes = "audit_bytes";
constexpr std::string_view kRoots = "audit_roots";
constexpr std::string_view kNameSum = "audit_name_sum";

// A changed row costs a seek in the whole catalog, which is far more than a step of a scan. A large
// scan takes long steps, each worth a request to the store.
Partitioning partitioning(BackupTask kind, const Table& table, bool has_base, uint32_t weight) {
  uint64_t rows = 0;
  for (const Segment& segment : table) rows += segment.rows;
  return {kind, has_base ? 512U : std::clamp<uint64_t>(rows / 1024, 16384, 262144), kind == BackupTask::kAuditObjects ? kIdBytes : 0, weight};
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
  Coverage listed;
  uint64_t chunks_end = 0;
  bool chunks_fit = true;

  FileType type() const { return record ? record->attributes.type : FileType::kUnknown; }
};

// Moves the cursor past the rows of `id`.
Object readObject(Cursor& rows, ObjectId id, const AuditHooks& hooks) {
  Object object{id};
  for (; rows.row(); rows.next()) {
    const Row& row = *rows.row();
    const ObjectKey key = parseObjectKey(row.key);
    if (key.id != id) break;
    object.has_rows = true;
    if (key.part == ObjectPart::kRecord) {
      object.record = decodeRecord(row.value);
      if (hooks.content && object.record->content.size != 0) hooks.content(id, object.record->content);
    } else if (key.part == ObjectPart::kBacklink) {
      ++object.names;
      object.name_sum += hashName(row.key.substr(kIdBytes + 1), id, object.type());
    } else if (key.part == ObjectPart::kListed) {
      object.listed.add(key.first, key.second);
    } else if (object.record && object.record->data == ObjectRecord::kChunked && object.record->attempt == key.first) {
      const auto chunk = decode<Chunk>(row.value);
      object.chunks_fit &= key.second == object.chunks_end && fits(chunk.content, chunk.spans, {key.second, chunk.size});
      object.chunks_end = key.second + chunk.size;
      if (hooks.content && chunk.content.size != 0) hooks.content(id, chunk.content);
    }
  }
  return object;
}

struct Sums {
  uint64_t files = 0;
  uint64_t directories = 0;
  uint64_t bytes = 0;
  uint64_t roots = 0;
  uint64_t names = 0;

  void add(const Object& object, ObjectId root) {
    names += object.name_sum;
    if (!object.record || object.record->data == ObjectRecord::kMissing) return;
    (object.type() == FileType::kDirectory ? directories : files) += object.names;
    bytes += object.record->attributes.size;
    roots += object.id == root && object.type() == FileType::kDirectory ? 1 : 0;
  }
};

bool hasWholeContents(const Object& object) {
  const ObjectRecord& record = *object.record;
  const uint64_t size = record.attributes.size;
  if (record.data == ObjectRecord::kChunked) return object.chunks_fit && object.chunks_end == size;
  return record.data == ObjectRecord::kWhole && fits(record.content, record.spans, {0, size});
}

bool hasNote(TableReader& notes, ObjectId id, bool unlisted) {
  for (Cursor rows = notes.scan(prefixRange(idKey(id))); rows.row(); rows.next()) {
    const Note::Reason reason = decode<Note>(rows.row()->value).reason;
    if (unlisted ? reason == Note::kUnlisted : explainsSkip(reason)) return true;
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
  return {added(kFiles), added(kDirectories), added(kBytes), added(kRoots), added(kNameSum) == 0};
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
      name_tasks_(partitioning(BackupTask::kAuditNames, new_names_, base.stamp != 0, weight)),
object_tasks_(partitioning(BackupTask::kAuditObjects, new_objects_, base.stamp != 0, weight)) {}

std::vector<Task> Auditor::tasks() {
  std::vector<Task> tasks;
  planPartitions(cache_, new_names_, name_tasks_, tasks);
  planPartitions(cache_, new_objects_, object_tasks_, tasks);
  return tasks;
}

bool Auditor::runs(const Task& task) {
  const auto kind = static_cast<BackupTask>(task.kind);
  return kind == BackupTask::kAuditNames || kind == BackupTask::kAuditObjects;
}

void Auditor::run(const Task& task, Step& step, const AuditHooks& hooks) {
  const auto kind = static_cast<BackupTask>(task.kind);
  const auto range = decode<KeyRange>(task.state);
  const bool names = kind == BackupTask::kAuditNames;
  const Partitioning& how = names ? name_tasks_ : object_tasks_;
  if (spawnPartitions(names ? changed_names_ : changed_objects_, range, how, step)) return;
  names ? auditNames(range, step, hooks) : auditObjects(range, step, hooks);
}

void Auditor::auditNames(const KeyRange& range, Step& step, const AuditHooks& hooks) {
  uint64_t sum = 0;
  std::optional<ObjectId> checked;
  Cursor before = base_.names.scan(range);
  // A row of this run beats every row of the base, so the winner among them is the catalog's.
  for (Cursor rows = changed_names_.scan(range, Deletions::kShow); rows.row(); rows.next()) {
    const Row& row = *rows.row();
    if (row.stamp <= base_stamp_) continue;
    if (before.row()) before.seek(row.key);
    if (before.row() && before.row()->key == row.key) sum -= hashName(*before.row());
    if (row.deleted) continue;
    sum += hashName(row);
    const ObjectId parent = keyId(row.key);
    if (checked == parent) continue;
    checked = parent;
    const std::optional<ObjectRecord> record = catalog_.record(parent);
    if (!record || record->attributes.type != FileType::kDirectory) {
      hooks.defect({parent, "has entries but is no directory of the snapshot"});
    }
    yieldIfBusy();
  }
  step.count(kNameSum, sum);
}

void Auditor::auditObjects(const KeyRange& range, Step& step, const AuditHooks& hooks) {
  Sums now;
  Sums then;
  const auto audit = [&](const Object& object) {
    now.add(object, catalog_.root);
    if (const auto defect = judge(object, catalog_.root, notes_)) hooks.defect(*defect);
    if (hooks.doubtful && object.names > 1 && object.record && object.record->attributes.links == 1) hooks.doubtful(object.id);
  };
  Cursor rows = catalog_.objects.scan(range);
  while (base_stamp_ == 0 && rows.row()) audit(readObject(rows, keyId(rows.row()->key), hooks));

  if (base_stamp_ != 0) {
    Cursor before = base_.objects.scan(range);
    std::optional<ObjectId> last;
    for (Cursor changed = changed_objects_.scan(range, Deletions::kShow); changed.row(); changed.next()) {
      const ObjectId id = keyId(changed.row()->key);
      if (changed.row()->stamp <= base_stamp_ || last == id) continue;
      last = id;
      const Bytes key = idKey(id);
      rows.seek(key);
      before.seek(key);
      const Object object = readObject(rows, id, hooks);
      const Object old = readObject(before, id, {});
      audit(object);
      then.add(old, catalog_.root);
      const bool was_directory = old.type() == FileType::kDirectory && object.type() != FileType::kDirectory;
      if (was_directory && catalog_.names.scan(prefixRange(key)).row()) hooks.defect({id, "is gone but has entries"});
    }
  }
  step.count(kFiles, now.files - then.files);
  step.count(kDirectories, now.directories - then.directories);
  step.count(kBytes, now.bytes - then.bytes);
  step.count(kRoots, now.roots - then.roots);
  step.count(kNameSum, then.names - now.names);
}

}  // namespace sheaf
