#include "backup/list/part.h"

#include "backup/keep/tidy.h"
#include "backup/list/changed_names.h"
#include "backup/list/following.h"
#include "backup/list/lost_links.h"
#include "backup/list/spellings.h"
#include "backup/list/unsaved_links.h"
#include "backup/list/wrong_root.h"
#include "backup/night/long_rescan.h"
#include "backup/relist/proof.h"
#include "backup/walk/part.h"
#include "backup/walk/unseen.h"

namespace sheaf {

// clang-format off
BackupRows followingList(const FollowUps& follow_ups) {
  return {
    {.id = "list/carry", .shown = "walk", .consults = {inputOf(kCarriedHintsTable)}, .writes = {kHintsTable},
     .plan = planCarriedHints},
    {.id = "list/resolve", .shown = "walk", .consults = walkReads(), .drains = {kHintsTable},
     .writes = joined({walkWrites(), {kHintedDirectoriesTable, kHintedNamesTable, kHintsTable, kUnsavedPathsTable}}),
     .plan = planResolvingHints, .follow_ups = follow_ups.reading},
    {.id = "list/names", .shown = "walk", .flags = kHintedNames, .reads = {kCatalog}, .consults = walkReads(),
     .drains = {kHintedNamesTable}, .writes = joined({walkWrites(), {kHintedDirectoriesTable, kUnknownNamesTable}}),
     .plan = planHintedNames, .follow_ups = follow_ups.reading},
    {.id = "list/directories", .shown = "walk", .reads = {kCatalog}, .consults = walkReads(),
     .drains = {kHintedDirectoriesTable}, .writes = walkWrites(), .plan = planHintedDirectories,
     .follow_ups = follow_ups.reading},
    {.id = "list/backlog", .shown = "walk", .due = hasBacklogOfHints, .reads = {kCatalog},
     .consults = {inputOf(kCarriedHintsTable)}, .writes = {kHintsTable}, .plan = planBacklogOfHints},
    {.id = "list/root", .shown = "walk", .due = needsCheckOfRoot, .reads = {kCatalog}, .writes = {kHintsTable},
     .plan = planCheckingRoot, .finish = endCheckingRoot},
    {.id = "list/spellings", .shown = "walk", .due = has<kUnknownNamesTable>, .reads = {kCatalog},
     .drains = {kUnknownNamesTable}, .writes = {kHintsTable}, .plan = planFindingSpellings},
    {.id = "list/doubt", .shown = "walk", .due = mayHaveFailedHints, .writes = {kUnsavedPathsTable},
     .plan = planDoubtingHints},
    {.id = "list/unsaved", .shown = "walk", .due = has<kUnsavedPathsTable>, .reads = {kCatalog},
     .consults = walkReads(), .drains = {kUnsavedPathsTable}, .writes = joined({walkWrites(), {kHintsTable}}),
     .plan = planUnsavedPaths, .follow_ups = follow_ups.reading, .finish = endUnsavedPaths},
    {.id = "list/nameless", .shown = "walk", .due = mayHaveDroppedDirectories, .reads = {kCatalog, kOrphanTable},
     .plan = planFindingNameless},
    {.id = "list/survey", .shown = "walk", .due = hasSurveyLeft, .reads = {kCatalog, kVisitsTable, kWalkedTable},
     .writes = {kHintsTable, kVisitsTable}, .plan = planSurvey, .jumps = {{has<kHintsTable>, "list/resolve"}}},
    {.id = "list/partly saved", .shown = "walk", .due = mayHaveLostUnsavedLinks, .reads = {kCatalog},
     .consults = walkReads(), .writes = walkWrites(), .plan = planPartlySavedFiles, .follow_ups = follow_ups.reading},
    {.id = "list/stirs", .shown = "walk", .due = changedNamesInRescan, .consults = {kCatalog}, .writes = {kChangeSignsTable},
     .plan = planMarkingChangedProjects},
    {.id = "list/failed", .shown = "walk", .flags = kFailedHints, .due = failedInRescan,
     .reads = {kCatalog, kUnlistedTable}, .consults = {inputOf(kCarriedHintsTable)}, .writes = {kLateHintsTable},
     .plan = planFailedHints, .finish = endHints, .jumps = {{goesOn, "walk/tree"}}},
    {.id = "list/later", .shown = "walk", .flags = kPostponedWork, .follow_ups = follow_ups.postponed},
    {.id = "list/below unlisted", .shown = "walk", .due = leftSubtreesUnseen,
     .reads = {kCatalog, kUnlistedTable, kWalkedTable}, .writes = {kCatalog, kOrphanTable, kUnseenTable},
     .plan = planBelowUnlisted},
    {.id = "list/mend", .shown = "walk", .due = has<kOrphanTable>, .reads = {kCatalog},
     .writes = {kCatalog, kNotesTable, kOrphanTable}, .plan = planMending, .follow_ups = follow_ups.reading_and_tidying},
    {.id = "list/lost links", .shown = "walk", .reads = {kCatalog}, .consults = walkReads(), .writes = walkWrites(),
     .plan = planLostLinks, .follow_ups = follow_ups.reading_and_tidying},
  };
}
// clang-format on

void addListTasks(TaskKinds& kinds, const TaskContext& task) { addFollowingTasks(kinds, task.walk); }

}  // namespace sheaf
