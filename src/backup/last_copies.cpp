#include "backup/last_copies.h"

#include <ranges>

#include "backup/seal.h"

namespace sheaf {
namespace {

constexpr size_t kAtOnce = 16;
constexpr size_t kMostLinks = 1024;
constexpr size_t kChunksPerTask = 8192;
// The copy is another file's, so it must never pass for this one's present contents.
constexpr uint64_t kNoVersion = UINT64_MAX;

struct ChunkCopy {
  ObjectId to;
  KeyRange range;  // in the last snapshot
};

Partitioning finding(size_t width) { return {SealTask::kFindLastCopies, 512, kIdBytes, shareOf(width, 3)}; }

Table tonightsNotes(const Tables& tables, const BackupState& state) {
  return newerThan(tableOf(tables, kNotesTable), state.base_stamp);
}

// Finds what the last snapshot had at a place of this one.
class Predecessors {
 public:
  explicit Predecessors(Walk& walk) : walk_(walk), last_(walk.last()) {}

  ObjectId fileAt(const Place& place) { return entryOf(directoryFor(place.parent), place.name, FileType::kRegular); }

 private:
  ObjectId entryOf(ObjectId directory, ByteView name, FileType type) {
    const std::optional<NameRow> row = directory ? last_.name({directory, Bytes(name)}) : std::nullopt;
    return row && !row->excluded && row->type == type ? row->id : ObjectId{};
  }

  ObjectId directoryFor(ObjectId id) {
    if (const auto found = directories_.find(id); found != directories_.end()) return found->second;
    if (walk_.state.base && last_.record(id)) return directories_[id] = id;
    const std::optional<Bytes> path = walk_.catalog.path(id);
    ObjectId directory = path ? last_.root : ObjectId{};
    for (const auto name : std::views::split(path ? ByteView(*path) : ByteView(), '/')) {
      directory = entryOf(directory, ByteView(name.begin(), name.end()), FileType::kDirectory);
    }
    return directories_[id] = directory;
  }

  Walk& walk_;
  CatalogView& last_;
  std::map<ObjectId, ObjectId> directories_;
};

void copyChunks(Walk& walk, ChunkCopy task, Step& step) {
  size_t count = 0;
  for (Cursor rows = walk.last().objects.scan(task.range); rows.row(); rows.next()) {
    if (++count > kChunksPerTask) {
      task.range.from = rows.row()->key;
      return step.spawn(makeTask(SealTask::kCopyChunks, task));
    }
    step.put(kObjectsTable, idKey(task.to).append(rows.row()->key.substr(kIdBytes)), rows.row()->value);
  }
}

void giveLastCopy(Walk& walk, Predecessors& predecessors, ObjectId id, Step& step) {
  const std::optional<ObjectRecord> unread = walk.catalog.record(id);
  if (!unread || unread->data != ObjectRecord::kMissing || unread->attributes.type != FileType::kRegular) return;
  const std::vector<Place> places = walk.catalog.places(id, kMostLinks + 1);
  std::set<ObjectId> formers;
  for (const Place& place : places) formers.insert(predecessors.fileAt(place));
  formers.erase(ObjectId{});
  // All its names show one copy, and none may get that of another path.
  if (formers.size() != 1 || places.size() > kMostLinks) return;
  const ObjectId former = *formers.begin();
  // One that lives on under another name has lost no copy, and must not be stored twice.
  if (former != id && !walk.catalog.places(former, 1).empty()) return;
  std::optional<ObjectRecord> copy = walk.last().record(former);
  if (!copy || copy->data == ObjectRecord::kMissing || (former != id && walk.isDamaged(former))) return;
  copy->old = true;
  copy->settled = false;
  copy->version = kNoVersion;
  copy->attributes.links = unread->attributes.links;
  copy->unfinished = unread->unfinished;
  step.put(kObjectsTable, recordKey(id), encodeRecord(*copy));
  if (copy->data != ObjectRecord::kChunked) return;
  copyChunks(walk, {id, {chunkKey(former, copy->attempt, 0), chunkKey(former, copy->attempt, UINT64_MAX)}}, step);
}

void findLastCopies(Walk& walk, const KeyRange& range, Step& step) {
  TableReader notes(walk.cache, tonightsNotes(walk.tables, walk.state));
  if (spawnPartitions(notes, range, finding(walk.source.info().width), step)) return;
  std::vector<ObjectId> ids;
  for (Cursor rows = notes.scan(range); rows.row(); rows.next()) {
    const auto note = decode<Note>(rows.row()->value);
    if (note.id && explainsSkip(note.reason) && (ids.empty() || ids.back() != note.id)) ids.push_back(note.id);
  }
  Predecessors predecessors(walk);
  parallelFor(ids.size(), kAtOnce, [&](size_t i) { giveLastCopy(walk, predecessors, ids[i], step); });
}

}  // namespace

bool mayLackCopies(Planner& run) {
  return (run.state.base || run.state.former) && !run.state.gave_up_contents &&
         !tonightsNotes(run.stage.tables, run.state).empty();
}

void planLastCopies(Planner& run) {
  planPartitions(run.cache, tonightsNotes(run.stage.tables, run.state), finding(run.width), run.stage.tasks);
}

void addLastCopyTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(SealTask::kFindLastCopies, walk, findLastCopies);
  kinds.add(SealTask::kCopyChunks, walk, copyChunks);
}

}  // namespace sheaf
