#include "backup/follow_ups.h"

#include "backup/catchup/catch_up.h"
#include "backup/catchup/logs.h"
#include "backup/keep/tidy.h"
#include "backup/night/order.h"
#include "backup/walk/deferred.h"
#include "backup/walk/part.h"
#include "backup/walk/rounds.h"

namespace sheaf {
namespace {

// The rounds of a first walk read nothing of the catalog, so it is merged once, after them.
bool roundReadsCatalog(Planner& run) { return run.has(kNextRoundTable) && !run.state.firstWalk(); }

void planNextRound(Planner& run) {
  planRound(run, [&] { return logsHaveGrown(run.context, run.state); });
}

// clang-format off
const BackupRow kFollowUps[] = {
  {.id = "merge for a round", .due = roundReadsCatalog, .reads = {kCatalog}},
  {.id = "round", .due = has<kNextRoundTable>, .reads = {kEnteredTable}, .consults = walkReads(),
   .drains = {kNextRoundTable}, .writes = walkWrites(), .plan = planNextRound},
  {.id = "end rounds", .plan = endRounds},
  {.id = "deferred", .due = has<kDeferredTable>, .reads = {kCatalog}, .consults = walkReads(),
   .drains = {kDeferredTable, kSeenTable}, .writes = walkWrites(), .plan = planDeferred},
  {.id = "tidy", .due = has<kOrphanTable>, .reads = {kCatalog, kSummaryTable},
   .consults = {kNotesTable, kUnlistedTable, kUnseenTable}, .drains = {kOrphanTable},
   .writes = {kCatalog, kCarriedPlaces, kDeletedTable, kFailedListingsTable, kNotesTable, kOrphanTable, kRevisitTable,
       kUnlistedTable, kUnseenTable}, .plan = planTidy},
};

// The most urgent first (backup/night/order.h).
const BackupRow kPostponedFollowUps[] = {
  kFollowUps[0], kFollowUps[1], kFollowUps[2], kFollowUps[3],
  {.id = "first", .due = needsFirst, .reads = {kCatalog, kNewDirectoriesTable, kOutstandingTable, kLargeFilesTable},
   .consults = walkReads(), .writes = walkWrites(), .plan = planFirst},
  {.id = "listings are due", .plan = stopPostponingListings},
  {.id = "new directories", .due = has<kNewDirectoriesTable>, .reads = {kCatalog}, .consults = walkReads(),
   .drains = {kNewDirectoriesTable}, .writes = walkWrites(), .plan = planNewDirectories},
  {.id = "new names", .due = has<kNewNamesTable>, .reads = {kCatalog, kArrivals},
   .consults = joined({walkReads(), {inputOf(kDirtyPlaces), kCoveredNames, kCopiedNames}}), .drains = {kNewNamesTable},
   .writes = joined({walkWrites(), {kBaseNamesTable, kEarlyNames, kUnnamed}}), .plan = planNewNames},
  {.id = "owed", .due = has<kOutstandingTable>, .reads = {kCatalog},
   .consults = joined({walkReads(), {kLargeFilesTable, kWaitingTable}}), .drains = {kOutstandingTable}, .writes = walkWrites(),
   .plan = planOutstanding},
  {.id = "files are due", .plan = stopPostponing},
  {.id = "queue", .due = has<kLargeFilesTable>, .reads = {kCatalog}, .drains = {kLargeFilesTable},
   .writes = {kTurnsTable}, .plan = planQueueing},
  {.id = "turn", .due = has<kTurnsTable>, .reads = {kCatalog}, .consults = walkReads(), .drains = {kTurnsTable},
   .writes = joined({walkWrites(), {kTurnsTable}}), .plan = planTurn},
};
// clang-format on

}  // namespace

FollowUps backupFollowUps() {
  const std::span<const BackupRow> all(kFollowUps);
  return {
      .rounds = all.first(3), .reading = all.first(4), .reading_and_tidying = all, .postponed = kPostponedFollowUps};
}

}  // namespace sheaf
