#include "backup/night/part.h"

#include "backup/night/long_rescan.h"
#include "backup/night/older_rights.h"
#include "backup/night/reread.h"
#include "backup/night/turns.h"
#include "backup/night/unconfirmed.h"
#include "backup/night/unplaced_mounts.h"
#include "backup/night/wind_down.h"
#include "backup/walk/part.h"
#include "backup/walk/plan.h"
#include "backup/walk/unseen.h"
#include "backup/walk/unsure_rules.h"

namespace sheaf {
namespace {

bool hasListInRescan(Planner& run) { return run.state.list.in_rescan; }
void planTree(Planner& run) { (goesOn(run) ? planContinuingRescan : planWalk)(run); }

// clang-format off
const BackupRow kListingUnexcluded[] = {
  {.id = "unexcluded", .due = has<kUnsureRulesTable>, .reads = {kCatalog}, .drains = {kUnsureRulesTable},
   .writes = {kNotesTable}, .plan = planListingUnexcluded},
};
// clang-format on

}  // namespace

// clang-format off
BackupRows walkingTree(const FollowUps& follow_ups) {
  return {
    {.id = "walk/mark all", .shown = "walk", .due = marksAllUnseen, .reads = {kCatalog}, .consults = {kUnseenTable},
     .writes = {kCatalog, kNotesTable, kOutstandingTable, kUnseenTable}, .plan = planMarkingAll},
    {.id = "walk/order", .shown = "walk", .due = takesTurnsInOrder,
     .writes = {kCatalog, kLastUnscannedTable, kNotesTable, kTurnOrderTable}, .plan = planTurnOrder},
    {.id = "walk/find owed", .shown = "walk", .due = goesOn, .reads = {kCatalog}, .consults = {kLastUnscannedTable},
     .writes = {kLastUnscannedTable, kNotesTable, kOutstandingTable}, .plan = planFindingOutstanding,
     .jumps = {{hasListInRescan, "list/carry"}}},
    {.id = "walk/tree", .shown = "walk", .flags = kTreeWalk, .due = walks, .consults = walkReads(),
     .writes = walkWrites(), .plan = planTree, .follow_ups = follow_ups.rounds},
    {.id = "walk/tree/turns", .shown = "walk", .flags = kTreeWalk, .due = hasTurnsDue,
     .reads = {kCatalog, kWaitingTable}, .consults = walkReads(), .writes = walkWrites(), .plan = planTurns,
     .follow_ups = follow_ups.rounds, .repeats = true},
  };
}

BackupRows takingPostponedWork(const FollowUps& follow_ups) {
  return {
    {.id = "walk/later", .shown = "walk", .flags = kPostponedWork, .follow_ups = follow_ups.postponed, .finish = endOutstandingWork,
     .jumps = {{walkWasCutShort, "open/after a gap"}, {hasTurnsLeft, "walk/tree/turns"}}},
  };
}

BackupRows confirming() {
  return {
    {.id = "confirm/rank", .shown = "list again", .due = confirmsTonight, .reads = {kCatalog, kUnconfirmedTable},
     .writes = {kUnconfirmedTable, kWaysTable}, .plan = planRankingUnconfirmed},
    {.id = "confirm/level", .shown = "list again", .due = confirmsTonight, .reads = {kWaysTable, kUnconfirmedTable},
     .consults = {kCatalog}, .writes = {kChangeSignsTable, kUnconfirmedTable, kWaysTable}, .plan = planConfirming,
     .repeats = true, .finish = endConfirming,
     .jumps = {{goesOnDisturbed, "relist/unproved"}, {isFrozen, "reread"}, {goesOn, "reread"},
         {lacksLog, "relist/owed files"}}},
  };
}

BackupRows rereading(const FollowUps& follow_ups) {
  return {
    {.id = "reread", .shown = "walk", .due = needsRereads, .reads = {kCatalog}, .consults = walkReads(),
     .writes = walkWrites(), .plan = planRereads, .follow_ups = follow_ups.reading_and_tidying, .finish = endFollowingChanges},
  };
}

BackupRows markingUnproved() {
  return {
    {.id = "seal/unproved", .shown = "seal", .due = leftTreeUnproved, .writes = {kNotesTable}, .plan = planMarkingTree},
    {.id = "seal/view", .shown = "seal", .due = readsFrozenView, .plan = confirmView},
    {.id = "seal/unplaced", .shown = "seal", .due = hasUnplacedMounts, .writes = {kNotesTable},
     .plan = planMarkingUnplaced},
    {.id = "seal/look", .shown = "seal", .due = mayLeaveRescanUnproved, .consults = {kNotesTable},
     .writes = {kNotesTable, kChangeSignsTable}, .plan = planMarkingRescan, .follow_ups = kListingUnexcluded},
  };
}

BackupRows keepingOlderRights() {
  return {
    {.id = "seal/older rights", .shown = "seal", .due = mayShowOlderEntries, .reads = {kCatalog, kNotesTable},
     .writes = {kCatalog, kNotesTable, kRevisitTable}, .plan = planKeepingOlderRights},
    {.id = "seal/newer files", .shown = "seal", .due = mayShowNewerFiles, .reads = {kCatalog, kNotesTable},
     .consults = {kDamagedTable}, .writes = {kCatalog, kNotesTable, kOrphanTable, kRevisitTable},
     .plan = planWithholding, .jumps = {{hasWithheldFiles, "seal/last copies"}}},
    {.id = "seal/older copies", .shown = "seal", .due = mayShowOlderCopies, .reads = {kCatalog, kNotesTable},
     .writes = {kCatalog}, .plan = planWithdrawingCopies},
  };
}
// clang-format on

void addNightTasks(TaskKinds& kinds, const TaskContext& task) {
  addWindDownTasks(kinds, task.walk);
  addUnplacedMountTasks(kinds, task.walk);
  addOlderRightsTasks(kinds, task.stage, task.walk);
  addRereadTasks(kinds, task.walk);
}

}  // namespace sheaf
