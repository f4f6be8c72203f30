#pragma once

// Ways for a task to go through its range of a table, and to leave what is too much to further tasks.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"

namespace sheaf {

// The lookups or calls that one task has in flight.
constexpr size_t kRelistConcurrency = 8;

// How a kind of task divides the table that it reads.
Partitioning partitioningOf(AnyKind kind, size_t width);

struct OwnedRow {
  Bytes key;
  Bytes value;
};

// Calls `body` for each run of rows that share an id, several at a time, unless the range must be divided first.
void forEachId(Walk& walk, TableReader& table, AnyKind kind, const KeyRange& range, Step& step,
               const std::function<void(ObjectId, std::span<const OwnedRow>)>& body);

// Calls `take` for the first rows of the range, until it has taken as many as one task should, and spawns the rest.
// `state` gives that of a task for a part of the range.
void takeSomeNames(Walk& walk, TableReader& table, const KeyRange& range, AnyKind kind,
                   const std::function<Bytes(const KeyRange&)>& state, Step& step,
                   const std::function<bool(const Row&)>& take);
// The same where that state is a NamesTask.
void takeSomeNames(Walk& walk, TableReader& table, const NamesTask& task, AnyKind kind, Step& step,
                   const std::function<bool(const Row&)>& take);

// The start of the range, with as many bytes as one task may hold or spawn. It spawns the rest, which so runs after
// whatever the task spawns later. Rows whose keys share `group_bytes` stay together.
KeyRange takeSomeBytes(TableReader& table, const KeyRange& range, size_t group_bytes,
                       const std::function<void(const KeyRange&)>& spawn_rest);

// For the rows of a table from newerThan(). Merges put older rows beside the run's, and what has overruled those may
// lie in a segment that is left out.
inline bool isTonights(const Walk& walk, const Row& row) { return row.stamp > walk.state.base_stamp; }

// By its encoded records: whether an object counts as dropped, though its id is still in use.
using IsReplaced = std::function<bool(ObjectId, ByteView was, ByteView now)>;
// The directories of the last snapshot that the run has dropped, unless the range must be divided first.
std::vector<ObjectId> droppedObjects(Walk& walk, const KeyRange& range, AnyKind kind, bool files_too, Step& step,
                                     const IsReplaced& is_replaced = {});
void planOverChangedObjects(Planner& run, AnyKind kind);

}  // namespace sheaf
