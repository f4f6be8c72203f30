#include "backup/seal/part.h"

#include "backup/keep/lost.h"
#include "backup/night/turns.h"
#include "backup/night/wind_down.h"
#include "backup/projects/rows.h"
#include "backup/seal/blind_places.h"
#include "backup/seal/damage.h"
#include "backup/seal/dating.h"
#include "backup/seal/late_loss.h"
#include "backup/seal/lost_nights.h"
#include "backup/seal/seal.h"
#include "backup/seal/stored_objects.h"
#include "backup/seal/twins.h"
#include "backup/walk/part.h"
#include "backup/walk/unseen.h"

namespace sheaf {
namespace {

bool hasTimeToFold(Planner& run) { return run.state.base && !isWindingDown(run); }

}  // namespace

// clang-format off
BackupRows findingDamage() {
  return {
    {.id = "open/suspects", .shown = "open", .due = hasDamageAndBase, .writes = {kSuspectContentsTable},
     .plan = planSuspectContents},
    {.id = "open/heirs", .shown = "open", .due = has<kSuspectContentsTable>, .drains = {kSuspectContentsTable},
     .writes = {kDamagedTable}, .plan = planFindingSharers,
     .jumps = {{fromList, "list/carry"}, {nullptr, "writers/skipped"}}},
  };
}

BackupRows storingDamagedAgain(const FollowUps& follow_ups) {
  return {
    {.id = "walk/damaged", .shown = "walk", .flags = kDamagedWalk, .due = fromLog, .consults = walkReads(),
     .writes = walkWrites(), .plan = planStoreAgain, .follow_ups = follow_ups.reading, .finish = endTurns,
     .jumps = {{walkWasCutShort, "open/after a gap"}, {fromLog, "walk/mend"}}},
  };
}

BackupRows datingView() {
  return {
    {.id = "seal/date view", .shown = "seal", .due = readsViewOfUnknownAge, .reads = {kCatalog},
     .writes = {kViewTimesTable}, .plan = planDatingView, .finish = endDatingView},
  };
}

BackupRows auditing(const FollowUps& follow_ups) {
  return {
    {.id = "seal/new damage", .shown = "seal", .due = hasBase, .consults = {kCatalog},
     .writes = {kCatalog, kDamagedTable, kNotesTable}, .plan = planListingNewDamage},
    {.id = "seal/merge", .shown = "seal", .plan = mergeForSnapshot, .repeats = true},
    {.id = "seal/audit", .shown = "seal", .reads = {kChangeSignsTable, kStillTable},
     .consults = {kCatalog, kBaseNamesTable, kBaseObjectsTable, kLossesTable, kUnlistedTable, kUnseenTable,
         kVisitsTable}, .drains = {kNotesTable},
     .writes = {kBlindTable, kContestedTable, kDamagedTable, kDefectsTable, kNotesTable, kOrphanTable, kPackUsesTable,
         kParentsTable, kPendingTable, kPostingsTable, kRevisitTable}, .plan = planAudit, .finish = endAudit,
     .jumps = {{sealFailed, "open/after the seal"}, {needsRepair, "seal/repair"}, {nullptr, "seal/unseen"}}},
    {.id = "seal/repair", .shown = "seal", .consults = {kCatalog},
     .writes = {kCatalog, kContestedTable, kNotesTable, kOrphanTable}, .plan = planRepair,
     .follow_ups = follow_ups.reading_and_tidying,
     .jumps = {{has<kContestedTable>, "relist/settle"}, {nullptr, "seal/unproved"}}},
    {.id = "seal/unseen", .shown = "seal", .due = claimsAllIsSeen, .consults = walkReads(), .writes = walkWrites(),
     .plan = planTakingPassed, .jumps = {{foundUnseen, "seal/merge"}}},
    {.id = "seal/sums", .shown = "seal", .due = hasManyPostings, .consults = {inputOf(kNewSumsTable), kParentsInput},
     .drains = {kPostingsTable}, .writes = {kNewSumsTable, kPostingsTable}, .plan = planSumsAndCycleCheck,
     .repeats = true},
    {.id = "seal/reach", .shown = "seal", .consults = {kParentsInput}, .plan = planCycleCheck, .repeats = true,
     .finish = endCycleCheck, .jumps = {{sealFailed, "open/after the seal"}, {hasStrayNames, "seal/merge"}}},
    {.id = "seal/links", .shown = "seal", .due = hasBlindPlaces, .consults = {kCatalog, kFormerObjectsTable},
     .plan = planFindingLinkedDrops},
  };
}

BackupRows checkingPacks() {
  return {
    {.id = "seal/late damage", .shown = "seal", .jumps = {{hasUnlistedDamage, "seal/new damage"}}},
    {.id = "seal/packs", .shown = "seal", .reads = {kNewSumsTable, kTopSumsTable},
     .consults = {kCatalog, inputOf(kNewSumsTable), kLastUnscannedTable, kNeededTable, kNotesTable, kPinnedProjectsTable,
         kChangeSignsTable, kFormerNamesTable, kFormerObjectsTable}, .drains = {kPackUsesTable, kPostingsTable},
     .writes = {kGoneTable, kNeededTable, kNewSumsTable, kProjectCountsTable, kProjectsTable},
     .plan = planPacksAndProjects},
    {.id = "seal/older uses", .shown = "seal", .due = mustFindOlderPacks, .reads = {kGoneTable}, .consults = {kCatalog},
     .writes = {kPackUsesTable}, .plan = planListingOlderPacks},
    {.id = "seal/older packs", .shown = "seal", .due = has<kPackUsesTable>, .reads = {kNeededTable},
     .drains = {kPackUsesTable}, .writes = {kNeededTable}, .plan = planOlderPackCheck, .finish = endOlderPackCheck,
     .jumps = {{foundAllPacks, "seal/keep lost"}}},
    {.id = "seal/lost files", .shown = "seal", .consults = {kCatalog, kDamagedTable},
     .writes = {kCatalog, kDamagedTable, kNotesTable, kRevisitTable}, .plan = planFindingLostFiles,
     .finish = endFindingLostFiles, .jumps = {{sealFailed, "open/after the seal"}, {nullptr, "seal/merge"}}},
    {.id = "seal/keep lost", .shown = "seal", .flags = kKeepingLost, .due = mayHaveMissedMoves,
     .reads = {kDeletedTable}, .consults = {kCatalog, kDamagedTable, kDenyingMountsTable, kFormerObjectsTable},
     .writes = {kBlindTable, kLostNamesTable, kLostObjectsTable, kLostOriginalsTable, kNeededTable},
     .plan = planKeepingLost},
    {.id = "seal/merge lost", .shown = "seal", .plan = mergeLost, .repeats = true},
    {.id = "seal/fold", .shown = "seal", .due = hasTimeToFold, .plan = foldCatalog},
    {.id = "seal/lists", .shown = "seal", .plan = listFolded, .repeats = true},
    {.id = "seal/late loss", .shown = "seal", .due = hasLateLoss, .consults = {kNotesTable}, .writes = {kNotesTable},
     .plan = planListingLateLoss},
    {.id = "seal/twins", .shown = "publish", .plan = planTwins},
  };
}

BackupRows publishing() {
  return {
    {.id = "publish", .shown = "publish", .plan = stageSnapshot},
  };
}
// clang-format on

void addSealTasks(TaskKinds& kinds, const TaskContext& task) {
  addBlindPlaceTasks(kinds, task.walk);
  addDamageTasks(kinds, task.walk);
  addDatingTasks(kinds, task.walk);
  addKeepingLostTasks(kinds, task.context, task.stage, task.walk);
  addLateLossTasks(kinds, task.context, task.stage, task.walk);
  addTwinTasks(kinds, task.context);
  if (task.walk.state.during(kSealPhase)) kinds.own<Sealing>(task.context, task.stage, task.walk).addTasks(kinds);
}

}  // namespace sheaf
