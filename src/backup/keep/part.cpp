#include "backup/keep/part.h"

#include "backup/keep/last_copies.h"
#include "backup/keep/tidy.h"
#include "backup/night/long_rescan.h"
#include "backup/walk/unseen.h"

namespace sheaf {
namespace {

// Once a directory is dropped, nothing shows which backlinks into it had lost their names before.
bool rescanLeftOrphans(Planner& run) { return walks(run) && !run.state.firstWalk() && run.has(kOrphanTable); }

}  // namespace

// clang-format off
BackupRows mending(const FollowUps& follow_ups) {
  return {
    {.id = "walk/mend", .shown = "walk", .due = rescanLeftOrphans, .reads = {kCatalog},
     .writes = {kCatalog, kNotesTable, kOrphanTable}, .plan = planMending, .follow_ups = follow_ups.reading_and_tidying},
    {.id = "walk/below unlisted", .shown = "walk", .due = leftSubtreesUnseen,
     .reads = {kCatalog, kUnlistedTable, kWalkedTable}, .writes = {kCatalog, kOrphanTable, kUnseenTable},
     .plan = planBelowUnlisted, .follow_ups = follow_ups.reading},
    {.id = "walk/mend again", .shown = "walk", .due = rescanLeftOrphans, .reads = {kCatalog},
     .writes = {kCatalog, kNotesTable, kOrphanTable}, .plan = planMending, .follow_ups = follow_ups.reading_and_tidying,
     .finish = endWalking, .jumps = {{walkWasCutShort, "open/after a gap"}, {hasLog, "catch-up/new rules"}}},
  };
}

BackupRows keepingLastCopies() {
  return {
    {.id = "seal/last copies", .shown = "seal", .due = mayLackCopies, .reads = {kCatalog, kNotesTable},
     .consults = {kDamagedTable, kDenyingMountsTable, kFormerNamesTable, kFormerObjectsTable, kUnlistedTable},
     .writes = {kCatalog, kCarriedPlaces, kDamagedTable, kFailedListingsTable, kNotesTable, kRevisitTable,
         kUnlistedTable, kUnseenTable}, .plan = planLastCopies},
  };
}
// clang-format on

void addKeepTasks(TaskKinds& kinds, const TaskContext& task) {
  addLastCopyTasks(kinds, task.walk);
  kinds.own<Tidier>(task.walk, task.stage).addTasks(kinds);
}

}  // namespace sheaf
