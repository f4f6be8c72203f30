#pragma once

// `~lost` has the files that no listing showed, and that may only have moved out of sight (docs/projects.md).
//
//   ~lost/NIGHT/PATH    as the snapshot of that night had it
//
// Its rows are those of format/catalog.h, in two tables of their own, so no reader meets it by chance. A file keeps its
// id, unless the catalog has that too. The directories have ids that no source has. There are no deletions and no
// notes.

#include <array>

#include "format/catalog.h"
#include "format/snapshot.h"

namespace sheaf {

// idKey() of a PATH that has an id of its own -> idKey() of the object that it stands for, wherever that is by now.
constexpr uint8_t kLostOriginalsTable = 125;
constexpr uint8_t kLostNamesTable = 126;
constexpr uint8_t kLostObjectsTable = 127;
constexpr std::array kLostTables{kLostOriginalsTable, kLostNamesTable, kLostObjectsTable};

constexpr uint64_t kLostMark = UINT64_MAX << 25;
// Its name is in the snapshot's root. It has its id appended if the source has that name too.
constexpr ObjectId kLostId{kLostMark, 0};
constexpr ByteView kLostName = "~lost";

// Whether the directory is `~lost`, or lies below it.
constexpr bool isInLost(ObjectId directory) { return directory.high >> 24 == kLostMark >> 24; }

// The snapshot with `~lost` as a part of its tree. Its counts stay as they are.
inline Snapshot withLost(Snapshot snapshot) {
  for (const auto& [lost, own] : {std::pair(kLostNamesTable, kNamesTable), {kLostObjectsTable, kObjectsTable}}) {
    if (auto table = snapshot.tables.extract(lost)) append(snapshot.tables[own], table.mapped());
  }
  return snapshot;
}

}  // namespace sheaf
