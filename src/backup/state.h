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

enum class BackupTask : uint8_t {
  kRoot,
  kList,
  kBatch,
  kFile,
  kRange,
  kDeferred,
  kCompare,
  kRemoveNames,
  kDescend,
  kTidy,
  kDrop,
  kStoreAgain,
  kSweepNotes,
  kMendBacklinks,
  kRecheck,
  kSweep,
  kRound,
  kFindUnlisted,
  kSweepBelow,
};
constexpr uint8_t kFirstCatchUpKind = 64;  // to 127

}  // namespace sheaf
