#include "backup/night/part.h"

#include "backup/night/closing.h"
#include "backup/night/look.h"
#include "backup/night/older_rights.h"
#include "backup/night/reread.h"
#include "backup/night/turns.h"
#include "backup/night/unconfirmed.h"
#include "backup/night/unplaced_mounts.h"
#include "backup/walk/part.h"
#include "backup/walk/plan.h"
#include "backup/walk/unseen.h"
#include "backup/walk/unsure_rules.h"

namespace sheaf {
namespace {

bool hasListInLook(Planner& run) { return run.state.list.in_look; }
void planTree(Planner& run) { (goesOn(run) ? planLookingOn : planWalk)(run); }

// clang-format off
const BackupRow kListingUnexcluded[] = {
  {.id = "unexcluded", .due = has<kUnsureRulesTable>, .reads = {kCatalog}, .drains = {kUnsureRulesTable},
   .writes = {kNotesTable}, .plan = planListingUnexcluded},
};
// clang-format on

}  // namespace

// clang-format off
BackupRows walkingTree(const Chores& chores) {
  return {
    {.id = "walk/mark all", .shown = "walk", .due = marksAllUnseen, .reads = {kCatalog},
     .writes = {kCatalog, kNotesTable, kOwedTable, kUnseenTable}, .plan = planMarkingAll},
    {.id = "walk/order", .shown = "walk", .due = takesTurnsInOrder,
     .writes = {kCatalog, kLastUnlookedTable, kNotesTable, kTurnOrderTable}, .plan = planTurnOrder},
    {.id = "walk/find owed", .shown = "walk", .due = goesOn, .reads = {kCatalog}, .consults = {kLastUnlookedTable},
     .writes = {kLastUnlookedTable, kNotesTable, kOwedTable}, .plan = planFindingOwed,
     .jumps = {{hasListInLook, "list/carry"}}},
    {.id = "walk/tree", .shown = "walk", .flags = kTreeWalk, .due = walks, .consults = walkReads(),
     .writes = walkWrites(), .plan = planTree, .chores = chores.rounds},
    {.id = "walk/tree/turns", .shown = "walk", .flags = kTreeWalk, .due = hasTurnsDue,
     .reads = {kCatalog, kWaitingTable}, .consults = walkReads(), .writes = walkWrites(), .plan = planTurns,
     .chores = chores.rounds, .repeats = true},
  };
}

BackupRows takingPostponedWork(const Chores& chores) {
  return {
    {.id = "walk/later", .shown = "walk", .flags = kPostponedWork, .chores = chores.postponed, .finish = endOwedWork,
     .jumps = {{walkWasCutShort, "open/after a gap"}, {hasTurnsLeft, "walk/tree/turns"}}},
  };
}

BackupRows confirming() {
  return {
    {.id = "confirm/rank", .shown = "list again", .due = confirmsTonight, .reads = {kCatalog, kUnconfirmedTable},
     .writes = {kUnconfirmedTable, kWaysTable}, .plan = planRankingUnconfirmed},
    {.id = "confirm/level", .shown = "list again", .due = confirmsTonight, .reads = {kWaysTable, kUnconfirmedTable},
     .consults = {kCatalog}, .writes = {kStirsTable, kUnconfirmedTable, kWaysTable}, .plan = planConfirming,
     .repeats = true, .finish = endConfirming,
     .jumps = {{goesOnDisturbed, "relist/unproved"}, {isFrozen, "reread"}, {goesOn, "reread"},
         {lacksLog, "relist/owed files"}}},
  };
}

BackupRows rereading(const Chores& chores) {
  return {
    {.id = "reread", .shown = "walk", .due = owesRereads, .reads = {kCatalog}, .consults = walkReads(),
     .writes = walkWrites(), .plan = planRereads, .chores = chores.reading_and_tidying, .finish = endFollowingChanges},
  };
}

BackupRows markingUnproved() {
  return {
    {.id = "seal/unproved", .shown = "seal", .due = leftTreeUnproved, .writes = {kNotesTable}, .plan = planMarkingTree},
    {.id = "seal/unplaced", .shown = "seal", .due = hasUnplacedMounts, .writes = {kNotesTable},
     .plan = planMarkingUnplaced},
    {.id = "seal/look", .shown = "seal", .due = mayLeaveLookUnproved, .consults = {kNotesTable},
     .writes = {kNotesTable, kStirsTable}, .plan = planMarkingLook, .chores = kListingUnexcluded},
  };
}

BackupRows keepingOlderRights() {
  return {
    {.id = "seal/older rights", .shown = "seal", .due = mayShowOlderEntries, .reads = {kCatalog, kNotesTable},
     .writes = {kCatalog, kNotesTable, kRevisitTable}, .plan = planKeepingOlderRights},
  };
}
// clang-format on

void addNightTasks(TaskKinds& kinds, const TaskContext& task) {
  addClosingTasks(kinds, task.walk);
  addUnplacedMountTasks(kinds, task.walk);
  addOlderRightsTasks(kinds, task.walk);
  addRereadTasks(kinds, task.walk);
}

}  // namespace sheaf
