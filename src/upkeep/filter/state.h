#pragma once

// What a filter's lead and its walkers share. A snapshot's place is that in State::snapshots.

#include "backup/projects/sums.h"
#include "engine/stage_table.h"
#include "format/lack.h"
#include "format/lost.h"
#include "upkeep/check/state.h"
#include "upkeep/versions.h"

namespace sheaf::filter {

// Which names are *chosen*. Only one of the first three is given.
struct Selection {
  // What becomes of an object that also has a name which is not chosen, or whose contents another has.
  enum class Elsewhere : uint8_t { kRefuse, kChoose, kLeave };

  std::vector<Bytes> path;  // digestOfName() of each part, since a run's parameters outlast it in the ledger
  std::optional<uint32_t> owner;
  std::vector<Bytes> projects;  // patterns
  Elsewhere elsewhere = Elsewhere::kRefuse;
  // If the source's root has been widened or narrowed, these count from the widest, and are digests too: where `path`
  // begins, and the root of each location.
  std::vector<Bytes> start;
  std::map<std::string, std::vector<Bytes>> roots;
  Bytes owner_digest;  // digestOfOwner(), in place of `owner` where it is stored for good

  // Then what is chosen stays, and all else goes.
  bool extracts() const { return !projects.empty(); }
  bool isByOwner() const { return owner || !owner_digest.empty(); }
};

inline Bytes digestOfName(Sealer& sealer, ByteView name) { return sealer.digest(Bytes("name ").append(name)); }
inline Bytes digestOfOwner(Sealer& sealer, uint32_t owner) { return sealer.digest("owner " + encode(owner)); }

// All but the first are for pulls.
enum class Mode : uint8_t {
  kSelect,
  kEraseAgain,    // erased.h; it has an empty Selection
  kGiveUpSpoilt,  // spoilt.h; likewise
  kLeaveAgain,    // erased.h; it has that of one erasure
};

// For that: blockKey() -> check::Loss. The run has it before the filter begins.
constexpr TableId kLostBlocks = 28;

// The audit of the new catalogs has those of check and of catalog/reach.h. "Marks" are as in marks.h.
enum : TableId {
  kMet = 32,       // marks: backlinkKey() of each chosen name, and recordKey() of what is chosen under another id
  kOwned,          // marks: recordKey(); and staysKey() of a directory with others' objects below it
  kContents,       // a piece, and digests of its file's id and owner -> (empty): those of the chosen files
  kColdBundles,    // key -> (empty): those under "large/" that may hold any of them
  kChosenObjects,  // marks: idKey()
  kChosenNames,    // marks: nameKey(); and idKey() of the directory in which the path ends
  kExamples,       // a key -> Example
  kCounts,         // placeKey(), a random number -> Counts
  kProjectSums,    // placeKey(), the project's id, a random number -> Sums
  kOutput,         // a table, a hash of the snapshots, a key -> Written
  kEntries,        // placeKey(), a table, a random number -> some entries of that table
  kStaged,         // placeKey() -> what Filter::prepare() has returned
  kShared,         // marks of the objects that have any of kContents (contents.cpp)
  kPackUses,       // upkeep/pack_uses.h
  kColdShares,     // a bundle, a pack -> what is in use of it
  kErasedRows,     // an id, a mark (erased.cpp) -> a time: for a name, that of the first snapshot that has lost it
  kErasedNames,    // a directory's id, a short digest of a name -> (empty)
  kTraces,         // has rows if the snapshots hold those in deletions, stubs or patterns
  kSpoilt,         // marks: idKey() of the files that lose their contents, and the keys of unfinished chunks that go
  kSpared,         // a piece -> (empty): those of kContents that a name has kept
  kInside,         // marks: what kLeaveAgain finds in its selection, as kMet or kOwned would have it
  kMovedOut,       // has rows if it finds erased contents elsewhere, and nobody has accepted that they stay out
  kTops,           // topKey() -> (empty): what earlier erasures have taken from directories that stayed
  kTableEnd
};
using check::kProblems;

enum TaskKind : uint8_t {
  kDescend = kFirstOwnTask,
  kFindOwned,
  kFindOthers,
  kChooseOwned,
  kFindLost,
  kFindOriginals,
  kFindStandIns,
  kNoteContents,
  kNoteChunks,
  kFindSharers,
  kWiden,
  kFindCold,
  kCut,
  kRewriteSide,
  kPlanSides,
  kGather,
  kAuditObjects,
  kAuditNames,
  kAuditNotes,
  kStage,
  kWidenToSharers,
  kMarkPackUses,
  kFindColdCopies,
  kStoreIds,
  kStoreContents,
  kFollowTrail,
  kRememberSelection,
  kRememberRows,
  kRememberContents,
  kRecall,
  kFindCarried,
  kFindDeletedNames,
  kFindDeletedBacklinks,
  kFindSpoilt,
  kCountSpoilt,
  kRememberVersions,
  kFindSpared,
  kRememberSpared,
  kFindCarriedInside,
  kRememberTops,
  kFindStubs,
  kFindMentions,
  kRewrite,  // plus the table, so it comes last
};

static_assert(kRewrite + kFirstInputTable <= kFirstEngineKind);

struct TreeTable {
  TableId id;
  bool has_names;  // or else objects
};
constexpr std::array kTreeTables{TreeTable{kNamesTable, true}, TreeTable{kObjectsTable, false},
                                 TreeTable{kLostNamesTable, true}, TreeTable{kLostObjectsTable, false}};

// Counts the names that kWiden has found.
constexpr std::string_view kWidened = "names_elsewhere";

struct Counts {
  Sums sums;               // of an extract; otherwise the difference to the snapshot's
  uint64_t elsewhere = 0;  // names of chosen objects that the selection itself does not cover
  uint64_t spared = 0;     // directories of the owner, that stay for what others have in them
  uint64_t lost = 0;       // chosen files in `~lost`, which no sum counts
  uint64_t dropped = 0;    // rows
  std::vector<uint64_t> notes = std::vector<uint64_t>(Lack::kPending + 1);  // that are left, by Lack::Why
  uint64_t listed = 0;  // new notes, on files that have lost their contents
  uint64_t spoilt = 0;  // the sum of hashes of all such contents

  void add(const Counts& more);
};

// One of those names, by ids, since a run's result outlasts it too.
struct Example {
  uint32_t place = 0;
  ObjectId id;
  ObjectId parent;
  Bytes name;  // digestOfName()
};

// How the keys of kExamples begin whose files may have a chosen one's bytes (namesakes.h). They come last, and have no
// parent or name.
constexpr ByteView kUncomparedPrefix = "uncompared";

struct Written {
  SnapshotSet snapshots;
  Table segments;
};

// A directory to descend into.
struct Way {
  ObjectId id;
  std::optional<Bytes> state;  // how far its path has come in the selection; unset if all below it is chosen
  SnapshotSet snapshots;
};

struct Descent {
  std::vector<Way> ways;  // by id
  Bytes from;             // in the names
};

// Directories of `~lost` that an extract takes whatever its patterns say, and those above them.
struct LostParts {
  std::set<ObjectId> tops;
  std::set<ObjectId> above;

  bool operator==(const LostParts&) const = default;
};

struct Subject {
  SnapshotInfo info;
  ObjectId root;
  uint32_t lineage = 0;      // equal for the snapshots of one filesystem
  bool stays = false;        // it is searched, and not written anew
  bool has_own_ids = false;  // outside its crossed mounts, they mean nothing in another snapshot
  bool takes_lost = false;   // its `~lost` has something for the extract
  Bytes label;               // of its filesystem, as other runs and copies know it
};

struct State {
  StageCursor cursor;
  std::vector<Subject> snapshots;
  std::string refusal;
  std::set<uint32_t> lasting_mounts;  // the crossed ones for whose ids a snapshot vouches
  std::vector<std::string> trails;    // the keys of those to start from (trail.h)
  std::string own_trail;              // how the keys of its own begin, if it stores one
  bool names_cold_bundles = false;
  Mode mode = Mode::kSelect;
  std::vector<std::string> erased;  // the keys of the parts to recall (erased.h)
  std::vector<std::string> tops;    // likewise, of those with tops
  std::string own_erased;           // how the keys of its own begin, if it is an erasure or goes on with one
  bool remembers_all = false;       // and not only its tops
  bool stores_selection = false;
  bool guesses = false;  // it is a pull, so what it remembers was not chosen by `erase`
  Time erased_at;
  LostParts lost_parts;

  // For the audit, which reads such a tree as one more snapshot.
  uint32_t placeWithLost(uint32_t place) const { return place + snapshots.size(); }
};

inline Bytes placeKey(size_t place) {
  Bytes key;
  Encoder(key).fixed32(place);
  return key;
}

inline Bytes newEntriesKey(size_t place, TableId table) {
  return placeKey(place) + static_cast<char>(table) + randomBytes(kIdBytes);
}

// Of one snapshot, from kCounts and from kEntries.
Counts countsOf(TableReader& counts, size_t place);
Tables tablesOf(TableReader& entries, size_t place);

}  // namespace sheaf::filter
