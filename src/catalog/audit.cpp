#include "catalog/audit.h"

#include <algorithm>

#include "base/fiber.h"
#include "catalog/base_rows.h"

namespace sheaf {
namespace {

constexpr std::string_view kFiles = "audit_files";
constexpr std::string_view kDirectories = "audit_directories";
constexpr std::string_view kBytes = "audit_bytes";
constexpr std::string_view kBytesHigh = "audit_bytes_high";
constexpr std::string_view kRoots = "audit_roots";
constexpr std::string_view kNameSum = "audit_name_sum";

// A task of a night has the base's rows in copies, or plans its few reads. Smaller ones would only have more walkers
// fetch the night's small segments.
constexpr uint64_t kRowsWithCopies = 16384;
constexpr size_t kMostUncopiedNames = 32768;

// A scan of all rows takes long steps, each worth a request to the store.
Partitioning partitioning(SegmentCache& cache, AuditTask kind, const Table& changed, const Table& base, bool has_copies,
                          uint32_t weight) {
  const uint64_t rows = base.empty() ? joinRows(cache, changed, changed, 16384, 524288)
                                     : joinRows(cache, changed, base, has_copies ? kRowsWithCopies : 512, 131072);
  return {kind, rows, kind == AuditTask::kObjects ? kIdBytes : 0, weight};
}

// The rows of this run, deletions included. Merges put older ones beside them.
class Changes {
 public:
  Changes(Cursor rows, uint64_t base_stamp) : rows_(std::move(rows)), base_stamp_(base_stamp) { skipOld(); }
  Changes(TableReader& table, const KeyRange& range, uint64_t base_stamp)
      : Changes(table.scan(range, Deletions::kShow), base_stamp) {}
  const Row* row() const { return rows_.row(); }
  void next() {
    rows_.next();
    skipOld();
  }
  void seek(ByteView key) {
    rows_.seek(key);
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
  static constexpr size_t kAtOnce = 32;

  std::vector<std::function<void()>> waiting_;
};

// The next changed object as the base has it, and with the changes laid over that. Reading the latter
// from the catalog would fetch the base's pages a second time.
std::pair<ObjectRows, ObjectRows> readChanged(Changes& changes, Cursor& base, const AuditHooks& hooks) {
  const ObjectId id = keyId(changes.row()->key);
  const Bytes prefix = idKey(id);
  const auto own = [&](const Row* row) { return row && row->key.starts_with(prefix) ? row : nullptr; };
  std::pair<ObjectRows, ObjectRows> objects{{id}, {id}};
  while (own(changes.row()) || own(base.row())) {
    const Row* changed = own(changes.row());
    const Row* old = own(base.row());
    const int order = !old ? -1 : !changed ? 1 : changed->key.compare(old->key);
    const Row& winner = order <= 0 ? *changed : *old;
    if (!winner.deleted) objects.second.add(winner, hooks.content);
    if (order >= 0) objects.first.add(*old, {});
    if (order >= 0) base.next();
    if (order <= 0) changes.next();
  }
  return objects;
}

// A skipped file with several links may have gained more since its record was made.
bool hasMoreNamesThanLinks(const ObjectRows& object) {
  if (!object.record) return false;
  const uint32_t links = object.record->attributes.links;
  const bool skipped = object.record->old || object.record->data == ObjectRecord::kMissing;
  return links > 0 && object.names > links && (links == 1 || !skipped);
}

bool hasNote(TableReader& notes, ObjectId id, Excuse excuse) {
  for (Cursor rows = notes.scan(prefixRange(idKey(id))); rows.row(); rows.next()) {
    if (gives(decode<Note>(rows.row()->value), excuse)) return true;
  }
  return false;
}

AuditedObject audited(const ObjectRows& object) {
  return {object.id, object.record, {object.parents.data(), object.parents.size()}};
}

}  // namespace

AuditTotals auditTotals(const Counters& counters, const Counters& before) {
  const auto added = [&](std::string_view name) { return counter(counters, name) - counter(before, name); };
  return {added(kFiles),        added(kDirectories),        {added(kBytes), added(kBytesHigh)}, added(kRoots),
          added(kNameSum) == 0, added(kCutOffCounter) == 0, added(kStrayEntriesCounter) == 0};
}

Auditor::Auditor(SegmentCache& cache, const Tables& tables, ObjectId root, const Snapshot& base, uint32_t weight,
                 const CopiedRows& copied)
    : cache_(cache),
      catalog_(cache, tables, root),
      base_(cache, base.tables, root),
      notes_(cache, tableOf(tables, kNotesTable)),
      copied_names_(cache, copied.names),
      copied_objects_(cache, copied.objects),
      base_stamp_(base.stamp),
      new_names_(newerThan(tableOf(tables, kNamesTable), base.stamp)),
      new_objects_(newerThan(tableOf(tables, kObjectsTable), base.stamp)),
      changed_names_(cache, new_names_),
      changed_objects_(cache, new_objects_),
      name_tasks_(partitioning(cache, AuditTask::kNames, new_names_, tableOf(base.tables, kNamesTable),
                               !copied.objects.empty(), weight)),
      object_tasks_(partitioning(cache, AuditTask::kObjects, new_objects_, tableOf(base.tables, kObjectsTable),
                                 !copied.objects.empty(), weight)) {
  if (base_stamp_ == 0) return;
  catalog_.expectScatteredLookups();
  for (TableReader* table : {&copied_names_, &copied_objects_, &changed_names_, &changed_objects_})
    table->expectScatteredLookups();
}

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
  Cursor rows = changed.scan(range, Deletions::kShow);
  names ? auditNames(range, std::move(rows), step, hooks) : auditObjects(range, std::move(rows), step, hooks);
}

void Auditor::runOn(TableId table, const KeyRange& range, Step& step, const AuditHooks& hooks) {
  if (table == kNamesTable) return auditNames(range, changed_names_.scanWhole(range, Deletions::kShow), step, hooks);
  auditObjects(range, changed_objects_.scanWhole(range, Deletions::kShow), step, hooks);
}

void Auditor::auditNames(const KeyRange& range, Cursor rows, Step& step, const AuditHooks& hooks) {
  uint64_t sum = 0;
  std::optional<ObjectId> checked;
  Lookups lookups;
  const auto compare = [&](ByteView key, bool deleted, const BaseName& old) {
    if (old.value) sum -= hashName(key, *old.value);
    if (deleted) return;
    const ObjectId parent = keyId(key);
    // A directory of the base that is gone is checked for entries where its object is.
    if (std::exchange(checked, parent) == parent || old.directory_has_names) return;
    if (hooks.defers_directories && parent != catalog_.root) return noteHasEntries(step, parent);
    lookups.add([&, parent] {
      const std::optional<ObjectRecord> record = catalog_.record(parent);
      if (!record || record->attributes.type != FileType::kDirectory) {
        hooks.defect({parent, kIsNoDirectory});
      }
    });
  };
  std::vector<Bytes> uncopied;
  std::vector<bool> deleted;
  const auto compareUncopied = [&] {
    Cursor base = base_.names.scanKeys(uncopied);
    for (size_t i = 0; i < uncopied.size(); ++i) compare(uncopied[i], deleted[i], seekBaseName(base, uncopied[i]));
    uncopied.clear();
    deleted.clear();
  };
  Cursor copied = copied_names_.scan(range);
  // A row of this run beats every row of the base, so the winner among them is the catalog's.
  for (Changes changes(std::move(rows), base_stamp_); changes.row(); changes.next()) {
    const Row& row = *changes.row();
    if (!row.deleted) sum += hashName(row.key, row.value);
    if (const std::optional<BaseName> old = base_stamp_ == 0 ? BaseName{} : seekCopiedName(copied, row.key)) {
      compare(row.key, row.deleted, *old);
      continue;
    }
    uncopied.emplace_back(row.key);
    deleted.push_back(row.deleted);
    if (uncopied.size() == kMostUncopiedNames) compareUncopied();
  }
  compareUncopied();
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

void Auditor::auditObjects(const KeyRange& range, Cursor rows, Step& step, const AuditHooks& hooks) {
  ObjectSums now;
  ObjectSums then;
  Lookups lookups;
  const auto auditNext = [&](Changes& changes, Cursor& base) {
    const auto [old, object] = readChanged(changes, base, hooks);
    then.add(old, catalog_.root);
    now.add(object, catalog_.root);
    const auto is_noted = [&, id = object.id](Excuse excuse) { return hasNote(notes_, id, excuse); };
    if (const auto defect = judge(object, catalog_.root, is_noted)) hooks.defect(*defect);
    if (hooks.changed) hooks.changed(audited(old), audited(object));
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
    if (!was_directory) return;
    lookups.add([&, id = object.id] {
      if (catalog_.names.scan(prefixRange(idKey(id))).row()) hooks.defect({id, "is gone but has entries"});
    });
  };
  std::vector<Bytes> uncopied;
  Cursor copied = copied_objects_.scan(range);
  for (Changes changes(std::move(rows), base_stamp_); changes.row();) {
    const ByteView id = changes.row()->key.substr(0, kIdBytes);
    if (base_stamp_ == 0 || seekCopiedObject(copied, id)) {
      auditNext(changes, copied);
      continue;
    }
    uncopied.emplace_back(id);
    while (changes.row() && changes.row()->key.starts_with(uncopied.back())) changes.next();
  }
  Cursor base = base_.objects.scanKeys(uncopied);
  Changes changes(changed_objects_.scanKeys(uncopied, Deletions::kShow), base_stamp_);
  for (const Bytes& id : uncopied) {
    base.seek(id);
    changes.seek(id);
    auditNext(changes, base);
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
