#pragma once

// What the last snapshot had at the paths of this one, and the copying of its rows.

#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

Table tonightsNotes(const Tables& tables, const BackupState& state);

// Whether Predecessors::put() has made the record of this regular file.
bool isCopyOfAnother(const ObjectRecord& record);
// Then no file passes for unchanged beside that record.
void forgetVersion(ObjectRecord& record);

class Predecessors {
 public:
  explicit Predecessors(Walk& walk) : walk_(walk), last_(walk.last()) {}

  // Zero if there was none.
  ObjectId directoryFor(ObjectId id);
  ObjectId fileIn(ObjectId former_directory, ByteView name) {
    return entryOf(former_directory, name, FileType::kRegular);
  }
  // Whether the object, which had the place `former`, is in this snapshot under any name but its other old links.
  // It has then lost no copy, and must not be stored twice.
  bool hasMoved(ObjectId id, const Place& former);
  // Its record, also from `~lost`, unless it was never read.
  std::optional<ObjectRecord> copyOf(ObjectId former);
  // Gives `id` the record, with the chunks of `former`. The copy never passes for the present contents of `id`.
  void put(ObjectId id, ObjectId former, ObjectRecord copy, Step& step);
  // The chunks alone.
  void putChunks(ObjectId id, ObjectId former, const ObjectRecord& copy, Step& step);
  // Takes tonight's `record` back. The file is as the last snapshot had it, or has no contents. The caller lists it.
  void keepLastVersion(ObjectId id, const ObjectRecord& record, Step& step, std::optional<Unfinished> unfinished = {});

 private:
  ObjectId entryOf(ObjectId directory, ByteView name, FileType type);

  Walk& walk_;
  CatalogView& last_;
  std::map<ObjectId, ObjectId> directories_;
};

// Those of the record's own attempt, within this stage.
void eraseChunks(Walk& walk, ObjectId id, const ObjectRecord& record, Step& step);

// For a name that goes from `held` to `row`. A stand-in's successor may stay unread with no further try, and only
// tonight's notes lead to last copies.
void renewSkip(Walk& walk, const std::optional<NameRow>& held, const NameRow& row, Step& step);

void addChunkCopyTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
