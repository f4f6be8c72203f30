#pragma once

// What the walk keeps from stage to stage.

#include "format/snapshot.h"

namespace sheaf {

// The last snapshot, in a run that does not build on it, since ids have come to mean something else. Its names are
// kFormerNamesTable and its objects kFormerObjectsTable.
struct FormerSnapshot {
  ObjectId root;
  bool is_reusable = true;  // kReusableTable has its objects, as it does until the run starts over
  std::optional<SnapshotInfo> info;
};

// What narrows a rereading. Snapshots store it, so fields may only be appended.
struct RereadScope {
  uint64_t above = 0;             // only records with a higher stamp
  std::optional<Time> since;      // only files with no earlier ctime
  bool is_routine = false;        // another will follow, and take what this one has missed
  bool spares_own = false;        // no file on the source's own mount
  std::vector<ObjectId> crossed;  // the tops of the other mounts that a routine one reads, each as a whole
  std::vector<uint32_t> young;    // those, by mountOfId(), of which it reads the files with no ctime before this:
  Time young_since;
  std::vector<std::string> runs;  // of a --full, from its first: what any other has stored is to be stored again
  bool operator==(const RereadScope&) const = default;
};

// See backup/night/reread.h.
struct RereadState {
  uint64_t until = 0;          // RunFacts::reread_until; 0 if nothing is outstanding
  bool stores = false;         // RunFacts::stores_again
  bool in_walk = false;        // the walk reads each file as it meets it
  std::optional<Time> ends;    // in a run that has no deadline, and need not finish
  uint64_t holes_until = 0;    // RunFacts::holes_until
  bool only_when_met = false;  // Handover::rereads_when_met
  RereadScope scope;
  std::optional<Time> routine_began;  // as Handover's
  bool has_had_half = false;          // of the night, together with the backlog

  bool covers(ObjectId id, uint64_t stamp, Time ctime) const;
};

// See backup/walk/rounds.h.
struct RoundsState {
  // Which directories wait for the next round.
  enum Pace : uint8_t {
    kChangedOnly,
    kLevelByLevel,
    kOneLevelIfLong,  // the levels have stopped early, in the hope of a short walk
  };
  Pace pace = kChangedOnly;
  uint32_t count = 0;            // in a row
  uint64_t directories_met = 0;  // before the last round
};

}  // namespace sheaf
