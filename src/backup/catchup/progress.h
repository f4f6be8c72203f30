#pragma once

// What the catch-up keeps in its stages and tasks.

#include "backup/catchup/logs.h"
#include "backup/catchup/marks.h"

namespace sheaf {

struct CatchUpState {
  // What advanceCatchUp() does next.
  enum Next : uint8_t {
    kReadEarly,
    kCheckEarly,
    kRefreshObjects,
    kRefreshNames,
    kReadLate,
    kCheckLate,
    kFollow,
    kEndRound,
    kApplyRules,
    kEndRules,
    kUnpin,
    kWeighDirectories,
    kSettleDirectories,
    kSettleFiles,
    kFinish,
    kReadAgain,
    kCheckAgain,
  };
  Next next = kReadEarly;
  std::vector<Bytes> logs;
  std::string epoch;  // names this opening's copies
  Cut opened;
  Cut first;
  Cut second;
  Cut read;                   // late records up to here are in kLateMarks
  std::vector<Cut> to_check;  // the logs must still continue from these once the stage has read them
  uint64_t records_due = 0;   // what kRecordsCounter must then show
  uint64_t counted = 0;       // the counter that the stage is watched by, before it ran
  uint32_t follow_rounds = 0;
  uint32_t rule_rounds = 0;
  uint32_t claim_rounds = 0;
  bool arrivals_stale = false;  // the catalog may have gained some since kArrivals was written
};

// BackupResume::logs.
struct LogsResume {
  std::vector<Bytes> logs;
  Cut position;
};

// Where a table is named, the task's state is a Slice of it.
enum class CatchUpTask : uint8_t {
  kDigest = kFirstCatchUpKind,  // a Digest
  kJoinObjects,                 // kDirtyObjects
  kJoinNames,                   // kDirtyPlaces
  kCapture,                     // some DirtyObjects
  kLookUp,                      // some DirtyPlaces
  kFollow,                      // kLateMarks
  kFindMoved,                   // kMovedDirectories
  kApplyRules,                  // kNamesTable, within one directory
  kUnpin,                       // kLateMarks
  kWeighDirectories,            // kUnsettledDirectories
  kSettleDirectories,           // kWeighedDirectories, all of it
  kSettleFiles,                 // kClaimants
};

struct Digest {
  enum Use : uint8_t {
    kDirt = 1,     // up to the second cut
    kWriters = 2,  // up to the first, where the next run takes over
    kMoves = 4,    // after the first
    kBirths = 8,   // after the second
  };
  Stretch stretch;
  uint8_t uses = 0;
};

struct Slice {
  KeyRange range;
  bool small = false;  // it is known to be one batch
  uint8_t cuts = 0;    // how often it has been cut by the catalog
};

// What a join found in the catalog, so that the task that asks the source need not read it.
struct DirtyObject {
  ObjectId id;
  Dirt dirt;
  std::optional<ObjectRecord> record;
  bool listed = false;  // a directory whose ranges leave no gap
};

struct DirtyPlace {
  Place place;
  std::vector<ObjectId> claimants;  // objects that have a backlink to it
  std::optional<NameRow> old;
};

constexpr std::string_view kRecordsCounter = "log_records";
constexpr std::string_view kGapsCounter = "log_gaps";
constexpr std::string_view kFollowedCounter = "departures_followed";
constexpr std::string_view kLinksCounter = "links_looked_up";

// After so many rounds, what is still unread is reported as an error.
constexpr uint32_t kMostFollowRounds = 100;
// After so many, a file that has lost every claim gets name~id.
constexpr uint32_t kMostClaimRounds = 8;
// After so many, a name that is still wrongly excluded is reported as an error.
constexpr uint32_t kMostRuleRounds = 32;

}  // namespace sheaf
