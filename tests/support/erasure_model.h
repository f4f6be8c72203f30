#pragma once

// What erasing and extracting must leave, by plain sets in memory.

#include "support/oracle.h"
#include "upkeep/erase/erase.h"

namespace sheaf {

using RowsById = std::map<std::string, SnapshotRows>;

inline SnapshotRows rowsWithLost(Repository& repository, const SnapshotInfo& info) {
  return {repository, withLost(repository.load(info))};
}

// What the open trails of earlier erasures of the same lead to.
struct TrailLeads {
  std::set<ObjectId> objects;                          // in every snapshot
  std::map<std::string, std::set<ObjectId>> versions;  // in one
};

struct ModelledErasure {
  // `former_tops` are the `top_stubs` of earlier erasures of the same.
  ModelledErasure(const RowsById& snapshots, const std::vector<Bytes>& path, const filter::Selection& selection,
                  const std::set<Place>& former_tops = {}, const TrailLeads& leads = {});

  EraseResult::Outcome outcome = EraseResult::kAbsent;
  RowsById left;
  std::set<ObjectId> objects;  // that are chosen in every snapshot
  std::set<std::string> with_other_names;
  std::set<Place> top_stubs;          // that go from directories which stay
  bool has_old_path_in_lost = false;  // of a directory
};

// The trails of one subject (journal/trails-of-erasures.md).
class ModelledTrails {
 public:
  TrailLeads follow(const RowsById& snapshots) const;
  void add(const RowsById& snapshots, const ModelledErasure& erasure);
  // The run of the last trail was given up, and may have stored only parts of it.
  void keepStoredParts(Repository& repository, const std::string& run);
  void end() { open_.clear(); }

 private:
  struct Trail {
    std::set<ObjectId> ids;
    std::set<Bytes> pieces;
    Time until;
  };
  std::vector<Trail> open_;
};

// Only the directories that have this name in the root, or in a night of `~lost`.
SnapshotRows extractOf(const SnapshotRows& rows, ByteView project);

// Throws unless the snapshot has just those names, attributes and contents, and its sums are right.
void requireRows(Repository& repository, const SnapshotInfo& info, const SnapshotRows& expected);

// Opens every block of every catalog and pack. Throws if the store has a name or a byte that no listed snapshot shows,
// or an object that might hold one.
void requireNothingElse(Repository& repository);

}  // namespace sheaf
