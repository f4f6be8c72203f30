#pragma once

// What the catch-up keeps in its tasks.

#include "backup/catchup/logs.h"
#include "backup/run/marks.h"

namespace sheaf {

struct LogRead {
  enum Use : uint8_t {
    kChanges = 1,  // up to the second cut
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

struct Migration {
  ObjectId successor;
  KeyRange range;  // of the old id's rows
};

// What a join found in the catalog, so that the task that asks the source need not read it.
struct DirtyObject {
  ObjectId id;
  ObjectChanges changes;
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
constexpr std::string_view kLateMigrationsCounter = "late_migrations";
constexpr std::string_view kStrandedCounter = "stranded";
constexpr std::string_view kLinksCounter = "links_looked_up";

// After so many rounds, what is still unread is reported as an error.
constexpr uint32_t kMostFollowRounds = 100;
// Directories, at about 1 KiB each.
constexpr uint64_t kMostArbitratedAtOnce = 16384;
// After so many, a migration that goes on is reported as an error.
constexpr uint32_t kMostRetakes = 12;
// After so many, a newborn directory that an older object needs is listed.
constexpr uint32_t kMostRetakesForStranded = 3;
// After so many, a file that has lost every claim gets name~id.
constexpr uint32_t kMostClaimRounds = 8;
// After so many, a name that is still wrongly excluded is reported as an error.
constexpr uint32_t kMostRuleRounds = 32;

}  // namespace sheaf
