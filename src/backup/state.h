#pragma once

// What a backup run keeps in its ledger record and its stages.

#include "engine/task.h"
#include "repository/catalog.h"
#include "repository/snapshot.h"

namespace sheaf {

constexpr const char* kBackupKind = "backup";

// Fixed when the run is opened.
struct BackupParameters {
  std::string name;  // of the source, in this repository
  std::string location;
  Bytes identity;  // SourceInfo::identity
  bool cross_mounts = false;
  std::vector<Bytes> excludes;  // gitignore patterns, in order
  bool exclude_caches = false;
  std::vector<ObjectId> own_directories;  // the repository's, which are never backed up
  bool full = false;
  bool rescan = false;
  std::string reader;  // the name of the change log registration
  Time started;
  bool accept_change = false;  // of identity
  uint8_t omitted_rule = 0;    // a ChurnRule, which only tests leave out
};

// Snapshot::resume.
struct BackupResume {
  Bytes identity;
  Bytes rules;  // a digest of the parameters that decide what is left out
  Bytes logs;   // the catch-up's own; empty if the next run cannot start from the log
};

struct BackupState {
  enum Phase : uint8_t { kOpen, kWalk, kCatchUp, kRelist, kSeal, kAudit, kDone };
  Phase phase = kOpen;
  BackupMode mode = BackupMode::kFull;
  std::optional<SnapshotInfo> base;
  uint64_t base_stamp = 0;  // rows with a higher stamp are this run's
  bool logged = false;      // a change log covers the run
  Bytes catch_up;           // the catch-up's own
  uint32_t gaps = 0;        // in the log, during this run
  Time walk_began;
  Time stage_began;
  bool spreading = false;  // the rounds go down one level each
  uint32_t rounds = 0;     // in a row, of directories that were put off
  uint32_t passes = 0;     // of listing again, where there is no log
  uint32_t last_miss = 0;  // the last that found something older than the walk
  uint32_t last_sure_miss = 0;
  uint64_t pass_stamp = 0;  // rows with a higher stamp are the last pass's, or later
  bool flattening = false;  // a first walk's layers have yet to be merged into one
  uint32_t repairs = 0;
  bool mend_before_drops = false;  // a rescan has yet to have its backlinks checked
  Counters counted;                // the stage's counters when the last pass or audit began
  SnapshotInfo result;             // with kDone
  bool shallow = false;            // spreading has just stopped early, in the hope of a short walk
  uint64_t directories_met = 0;    // before the last round
  Time catch_up_began;
  uint64_t unused = 0;
  bool may_leave_unseen = false;   // the walk goes down the tree, and so stops at what it cannot list
  uint32_t catch_up_revision = 0;  // of the release that began it
};

// Raise it whenever the catch-up's working tables or tasks change their meaning.
constexpr uint32_t kCatchUpRevision = 1;

// Ids 3 to 15 go into the manifest, and the next run finds them in its base alone: they start empty.
// id -> encode(FileType): objects that the next run must visit whatever the log says. They are files
// that were unsettled or skipped, and directories that could not be read. Some may be gone.
constexpr TableId kRevisitTable = 3;
constexpr TableId kFirstCarriedCatchUpTable = 8;  // to 15

// Work that a stage puts off, by id, and the same while the next stage does it (backup/pending.h).
constexpr TableId kPendingTable = kFirstScratchTable;
constexpr TableId kPendingInput = 17;
// The listings of huge directories, by name, for a rescan to compare.
constexpr TableId kSeenTable = 18;
constexpr TableId kSeenInput = 19;
// Objects that may have lost their last name, or hold chunks that nothing refers to (backup/tidy.h).
constexpr TableId kLooseTable = 20;
constexpr TableId kLooseInput = 21;
// An earlier objects table, whose contents serve for files that the catalog does not know.
constexpr TableId kSpareTable = 22;
// id -> (empty): directories that slipped away while they were read, where there is no log.
constexpr TableId kRelistTable = 23;
// id -> (empty): files whose stored contents `sheaf check` found damaged.
constexpr TableId kDamagedTable = 24;
constexpr TableId kNotesInput = 25;
// id -> encode(Node): directories for the next round, and the same during it (backup/rounds.h).
constexpr TableId kPutOffTable = 26;
constexpr TableId kPutOffInput = 27;
// id -> (empty): directories that the rounds so far have listed.
constexpr TableId kEnteredTable = 28;
// The parents of directories, for the audit (backup/reach.h).
constexpr TableId kParentsTable = 29;
constexpr TableId kParentsInput = 30;
// id -> encode(Outline) (backup/outlines.h).
constexpr TableId kOutlinesTable = 32;
// id -> (empty): directories whose listing failed.
constexpr TableId kUnlistedTable = 33;
constexpr TableId kFirstCatchUpTable = 64;  // to 127

enum class BackupTask : uint8_t {
  kRoot,
  kList,
  kBatch,
  kFile,
  kRange,
  kPending,
  kCompare,
  kRemoveNames,
  kDescend,
  kTidy,
  kDrop,
  kStoreAgain,
  kAuditNames,
  kAuditObjects,
  kSweepNotes,
  kMendBacklinks,
  kRecheck,
  kSweep,
  kRound,
  kPeel,
  kClimb,
  kFindUnlisted,
  kSweepBelow,
};
constexpr uint8_t kFirstCatchUpKind = 64;  // to 127

}  // namespace sheaf
