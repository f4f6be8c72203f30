#pragma once

// What erasing and extracting must leave, by plain sets in memory.

#include "support/oracle.h"
#include "upkeep/erase/erase.h"

namespace sheaf {

using RowsById = std::map<std::string, SnapshotRows>;

inline SnapshotRows rowsWithLost(Repository& repository, const SnapshotInfo& info) {
  return {repository, withLost(repository.load(info))};
}

struct ModelledErasure {
  // `former_tops` are the `top_stubs` of earlier erasures of the same.
  ModelledErasure(const RowsById& snapshots, const std::vector<Bytes>& path, const filter::Selection& selection,
                  const std::set<Place>& former_tops = {});

  EraseResult::Outcome outcome = EraseResult::kAbsent;
  RowsById left;
  std::set<std::string> with_other_names;
  std::set<Place> top_stubs;          // that go from directories which stay
  bool has_old_path_in_lost = false;  // of a directory
};

// Only the directories that have this name in the root, or in a night of `~lost`.
SnapshotRows extractOf(const SnapshotRows& rows, ByteView project);

// Throws unless the snapshot has just those names, attributes and contents, and its sums are right.
void requireRows(Repository& repository, const SnapshotInfo& info, const SnapshotRows& expected);

// Opens every block of every catalog and pack. Throws if the store has a name or a byte that no listed snapshot shows,
// or an object that might hold one.
void requireNothingElse(Repository& repository);

}  // namespace sheaf
