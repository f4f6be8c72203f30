#include "backup/walk/predecessors.h"

#include <algorithm>
#include <ranges>

#include "backup/run/orphans.h"
#include "backup/run/stand_ins.h"
#include "format/lost.h"
#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kChunksPerTask = 8192;
constexpr size_t kMostLinks = 1024;
constexpr uint64_t kNoVersion = UINT64_MAX;

struct ChunkCopy {
  ObjectId to;
  KeyRange range;  // in the last snapshot
};

// The last snapshot's `~lost` has no id that its catalog has.
TableReader lostObjects(Walk& walk) {
  return {walk.cache, walk.state.base ? tableOf(walk.baseSnapshot().tables, kLostObjectsTable) : Table{}};
}

void passOnClosedLine(Walk& walk, ObjectId id, ObjectId former, Step& step) {
  TableReader notes(walk.cache, tableOf(walk.lastSnapshot().tables, kNotesTable));
  if (const std::optional<Bytes> line = notes.get(noteKey({.reason = Note::kClosed, .id = former})))
    putNote(step, {.reason = Note::kClosed, .id = id, .error = decode<Note>(*line).error});
}

void copyChunks(Walk& walk, ChunkCopy task, Step& step) {
  TableReader lost = lostObjects(walk);
  TableReader& objects = findRecord(lost, keyId(task.range.from)) ? lost : walk.last().objects;
  size_t count = 0;
  for (Cursor rows = objects.scan(task.range); rows.row(); rows.next()) {
    if (++count > kChunksPerTask) {
      task.range.from = rows.row()->key;
      return step.spawn(makeTask(BackupTask::kCopyChunks, task));
    }
    step.put(kObjectsTable, idKey(task.to).append(rows.row()->key.substr(kIdBytes)), rows.row()->value);
  }
}

}  // namespace

Table tonightsNotes(const Tables& tables, const BackupState& state) {
  return newerThan(tableOf(tables, kNotesTable), state.base_stamp);
}

bool isCopyOfAnother(const ObjectRecord& record) { return record.version == kNoVersion; }

void forgetVersion(ObjectRecord& record) {
  record.settled = false;
  if (record.attributes.type == FileType::kRegular) record.version = kNoVersion;
}

ObjectId Predecessors::entryOf(ObjectId directory, ByteView name, FileType type) {
  const std::optional<NameRow> row = directory ? last_.name({directory, Bytes(name)}) : std::nullopt;
  return row && !row->excluded && row->type == type ? row->id : ObjectId{};
}

ObjectId Predecessors::directoryFor(ObjectId id) {
  if (const auto found = directories_.find(id); found != directories_.end()) return found->second;
  if (walk_.state.base && last_.record(id)) return directories_[id] = id;
  const std::optional<Bytes> path = walk_.catalog.path(id);
  ObjectId directory = path ? last_.root : ObjectId{};
  for (const auto name : std::views::split(path ? ByteView(*path) : ByteView(), '/')) {
    directory = entryOf(directory, ByteView(name.begin(), name.end()), FileType::kDirectory);
  }
  return directories_[id] = directory;
}

bool Predecessors::hasMoved(ObjectId id, const Place& former) {
  // Without a base, the ids of the two snapshots have nothing to do with each other.
  if (!walk_.state.base || isStandIn(id)) return false;
  return std::ranges::any_of(walk_.catalog.places(id, kMostLinks), [&](const Place& place) {
    if (place == former) return true;
    // A link that the last snapshot had split off is no new one.
    return !last_.objects.get(backlinkKey(id, place.parent, place.name)) &&
           !isStandIn(last_.name(place).value_or(NameRow{}).id);
  });
}

std::optional<ObjectRecord> Predecessors::copyOf(ObjectId former) {
  std::optional<ObjectRecord> copy = last_.record(former);
  if (!copy) {
    TableReader lost = lostObjects(walk_);
    copy = findRecord(lost, former);
  }
  if (!copy || copy->data == ObjectRecord::kMissing) return std::nullopt;
  copy->unfinished.reset();
  return copy;
}

void Predecessors::put(ObjectId id, ObjectId former, ObjectRecord copy, Step& step) {
  forgetVersion(copy);
  // It may be mended, or be sound in part. Its report goes with it.
  if (id != former && walk_.isDamaged(former)) step.put(kDamagedTable, idKey(id), {});
  if ((copy.attributes.mode & 077) == 0) passOnClosedLine(walk_, id, former, step);
  step.put(kObjectsTable, recordKey(id), encodeRecord(copy));
  putChunks(id, former, copy, step);
}

void Predecessors::putChunks(ObjectId id, ObjectId former, const ObjectRecord& copy, Step& step) {
  if (copy.data != ObjectRecord::kChunked) return;
  copyChunks(walk_, {id, {chunkKey(former, copy.attempt, 0), chunkKey(former, copy.attempt, UINT64_MAX)}}, step);
}

void Predecessors::keepLastVersion(ObjectId id, const ObjectRecord& record, Step& step,
                                   std::optional<Unfinished> unfinished) {
  const std::optional<ObjectRecord> copy = walk_.state.base ? copyOf(id) : std::nullopt;
  ObjectRecord kept = copy.value_or(ObjectRecord{record.attributes, ObjectRecord::kMissing});
  if (!copy) kept.attributes.xattrs = aclsOf(record.attributes);
  kept.old = copy.has_value();
  kept.attributes.links = record.attributes.links;
  kept.unfinished = unfinished;
  step.put(kObjectsTable, recordKey(id), encodeRecord(kept));
  putChunks(id, id, kept, step);
  if (record.data == ObjectRecord::kChunked || record.unfinished) dropUnusedChunks(step, id);
  step.erase(kNotesTable, noteKey({.reason = Note::kPrefix, .id = id}));
  leaveOutstandingVisit(step, id, record.attributes.type);
}

void eraseChunks(Walk& walk, ObjectId id, const ObjectRecord& record, Step& step) {
  if (record.data != ObjectRecord::kChunked) return;
  const KeyRange chunks{chunkKey(id, record.attempt, 0), chunkKey(id, record.attempt, UINT64_MAX)};
  for (Cursor rows = walk.catalog.objects.scan(chunks); rows.row(); rows.next())
    step.erase(kObjectsTable, rows.row()->key);
}

void addChunkCopyTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kCopyChunks, walk, copyChunks); }

void renewSkip(Walk& walk, const std::optional<NameRow>& held, const NameRow& row, Step& step) {
  if (!held || !isStandIn(held->id) || row.type != FileType::kRegular) return;
  const std::optional<Note> skip = reasonToSkip(walk.table(kNotesTable), row.id, walk.state.base_stamp);
  if (skip && lackOf(*skip).isPending()) putNote(step, *skip);
}

}  // namespace sheaf
