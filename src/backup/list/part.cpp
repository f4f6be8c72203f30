#include "backup/list/part.h"

#include "backup/keep/tidy.h"
#include "backup/list/changed_names.h"
#include "backup/list/following.h"
#include "backup/list/lost_links.h"
#include "backup/list/spellings.h"
#include "backup/list/unsaved_links.h"
#include "backup/list/wrong_root.h"
#include "backup/night/look.h"
#include "backup/relist/proof.h"
#include "backup/walk/part.h"
#include "backup/walk/unseen.h"

namespace sheaf {

// clang-format off
BackupRows followingList(const Chores& chores) {
  return {
    {.id = "list/carry", .shown = "walk", .consults = {inputOf(kCarriedHintsTable)}, .writes = {kHintsTable},
     .plan = planCarriedHints},
    {.id = "list/resolve", .shown = "walk", .consults = walkReads(), .drains = {kHintsTable},
     .writes = joined({walkWrites(), {kHintedDirectoriesTable, kHintedNamesTable, kHintsTable, kUnsavedPathsTable}}),
     .plan = planResolvingHints, .chores = chores.reading},
    {.id = "list/names", .shown = "walk", .flags = kHintedNames, .reads = {kCatalog}, .consults = walkReads(),
     .drains = {kHintedNamesTable}, .writes = joined({walkWrites(), {kHintedDirectoriesTable, kUnknownNamesTable}}),
     .plan = planHintedNames, .chores = chores.reading},
    {.id = "list/directories", .shown = "walk", .reads = {kCatalog}, .consults = walkReads(),
     .drains = {kHintedDirectoriesTable}, .writes = walkWrites(), .plan = planHintedDirectories,
     .chores = chores.reading},
    {.id = "list/root", .shown = "walk", .due = owesCheckOfRoot, .reads = {kCatalog}, .writes = {kHintsTable},
     .plan = planCheckingRoot, .finish = endCheckingRoot},
    {.id = "list/spellings", .shown = "walk", .due = has<kUnknownNamesTable>, .reads = {kCatalog},
     .drains = {kUnknownNamesTable}, .writes = {kHintsTable}, .plan = planFindingSpellings},
    {.id = "list/doubt", .shown = "walk", .due = mayHaveFailedHints, .writes = {kUnsavedPathsTable},
     .plan = planDoubtingHints},
    {.id = "list/unsaved", .shown = "walk", .due = has<kUnsavedPathsTable>, .reads = {kCatalog},
     .consults = walkReads(), .drains = {kUnsavedPathsTable}, .writes = joined({walkWrites(), {kHintsTable}}),
     .plan = planUnsavedPaths, .chores = chores.reading, .finish = endUnsavedPaths},
    {.id = "list/nameless", .shown = "walk", .due = mayHaveDroppedDirectories, .reads = {kCatalog, kOrphanTable},
     .plan = planFindingNameless},
    {.id = "list/survey", .shown = "walk", .due = owesSurvey, .reads = {kCatalog, kVisitsTable, kWalkedTable},
     .writes = {kHintsTable, kVisitsTable}, .plan = planSurvey, .jumps = {{has<kHintsTable>, "list/resolve"}}},
    {.id = "list/partly saved", .shown = "walk", .due = mayHaveLostUnsavedLinks, .reads = {kCatalog},
     .consults = walkReads(), .writes = walkWrites(), .plan = planPartlySavedFiles, .chores = chores.reading},
    {.id = "list/stirs", .shown = "walk", .due = changedNamesInLook, .consults = {kCatalog}, .writes = {kStirsTable},
     .plan = planStirringProjects},
    {.id = "list/failed", .shown = "walk", .flags = kFailedHints, .due = failedInLook,
     .reads = {kCatalog, kUnlistedTable}, .consults = {inputOf(kCarriedHintsTable)}, .writes = {kLateHintsTable},
     .plan = planFailedHints, .finish = endHints, .jumps = {{goesOn, "walk/tree"}}},
    {.id = "list/later", .shown = "walk", .flags = kPostponedWork, .chores = chores.postponed},
    {.id = "list/below unlisted", .shown = "walk", .due = leftSubtreesUnseen,
     .reads = {kCatalog, kUnlistedTable, kWalkedTable}, .writes = {kCatalog, kOrphanTable, kUnseenTable},
     .plan = planBelowUnlisted},
    {.id = "list/mend", .shown = "walk", .due = has<kOrphanTable>, .reads = {kCatalog},
     .writes = {kCatalog, kNotesTable, kOrphanTable}, .plan = planMending, .chores = chores.reading_and_tidying},
    {.id = "list/lost links", .shown = "walk", .reads = {kCatalog}, .consults = walkReads(), .writes = walkWrites(),
     .plan = planLostLinks, .chores = chores.reading_and_tidying},
  };
}
// clang-format on

void addListTasks(TaskKinds& kinds, const TaskContext& task) { addFollowingTasks(kinds, task.walk); }

}  // namespace sheaf
