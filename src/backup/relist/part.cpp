#include "backup/relist/part.h"

#include "backup/relist/passes.h"
#include "backup/relist/project_proofs.h"
#include "backup/relist/proof.h"
#include "backup/walk/part.h"
#include "backup/walk/shared_ids.h"

namespace sheaf {
namespace {

bool isRepairing(Planner& run) { return run.state.repairs > 0; }

}  // namespace

// clang-format off
BackupRows relisting(const FollowUps& follow_ups) {
  return {
    {.id = "relist/owed files", .shown = "list again", .due = has<kLossesTable>,
     .reads = {kCatalog, kVisitsTable, kLossesTable}, .consults = walkReads(), .writes = walkWrites(),
     .plan = planOutstandingFiles, .follow_ups = follow_ups.reading_and_tidying, .finish = endOutstandingFiles},
    {.id = "relist/pin", .shown = "list again", .due = seeksInstant,
     .reads = {kCatalog, kVisitsTable, kStillChangingTable, kRestedTable}, .writes = {kInstantTable, kStillChangingTable},
     .plan = planPinning, .finish = endPinning},
    {.id = "relist/sweep", .shown = "list again", .due = hasInstant, .reads = {kCatalog, kVisitsTable, kLossesTable},
     .consults = joined({walkReads(), {kInstantTable}}), .writes = joined({walkWrites(), {kStillTable, kSweptTable}}),
     .plan = planSweep, .follow_ups = follow_ups.reading_and_tidying, .finish = endSweep},
    {.id = "relist/check", .shown = "list again", .due = hasInstant,
     .reads = {kCatalog, kVisitsTable, kLossesTable, kSweptTable}, .consults = {kInstantTable},
     .writes = {kNotesTable, kPinnedProjectsTable, kStillChangingTable, kChangeSignsTable}, .plan = planCheck, .finish = endCheck},
    {.id = "relist/ways", .shown = "list again", .due = needsWays, .reads = {kCatalog, kVisitsTable},
     .writes = {kWaysTable}, .plan = planFindingWays},
    {.id = "relist/check ways", .shown = "list again", .due = needsWays, .reads = {kWaysTable},
     .consults = {kCatalog, kRestedTable, kVisitsTable}, .writes = {kStillChangingTable, kChangeSignsTable},
     .plan = planCheckingWays, .repeats = true, .finish = endCheckingWays},
    {.id = "relist/judge", .shown = "list again", .due = mayRaiseAlarm, .reads = {kCatalog, kLossesTable},
     .plan = planJudging, .finish = endJudging, .jumps = {{passesAreOver, "relist/last ways"}}},
    {.id = "relist/rest", .shown = "list again", .due = needsRest, .reads = {kVisitsTable, kStillChangingTable, kRestedTable},
     .writes = {kRestedTable}, .plan = planRest},
    {.id = "relist/pass", .shown = "list again", .reads = {kCatalog, kVisitsTable, kLossesTable, kRestedTable},
     .consults = walkReads(), .writes = joined({walkWrites(), {kStillTable}}), .plan = planPass,
     .follow_ups = follow_ups.reading_and_tidying, .jumps = {{nullptr, "relist/owed files"}}},
    {.id = "relist/last ways", .shown = "list again", .due = needsLastWays, .reads = {kCatalog, kVisitsTable},
     .writes = {kWaysTable}, .plan = planFindingLastWays},
    {.id = "relist/check last ways", .shown = "list again", .due = checksLastWays, .reads = {kWaysTable},
     .consults = {kCatalog, kRestedTable, kVisitsTable}, .writes = {kStillChangingTable, kChangeSignsTable},
     .plan = planCheckingWays, .repeats = true},
    {.id = "relist/projects", .shown = "list again", .due = mayPinProjects,
     .reads = {kCatalog, kStillChangingTable, kPinnedProjectsTable}, .writes = {kStillChangingProjectsTable},
     .plan = planGroupingStillChanging},
    {.id = "relist/projects/pin", .shown = "list again", .due = has<kStillChangingProjectsTable>,
     .reads = {kVisitsTable, kRestedTable}, .consults = {kCatalog, kStillChangingTable}, .drains = {kStillChangingProjectsTable},
     .writes = {kInstantTable, kPinnedProjectsTable, kStillChangingProjectsTable, kStillChangingTable},
     .plan = planPinningProjects, .finish = endPinningProjects},
    {.id = "relist/projects/sweep", .shown = "list again", .due = hasInstant,
     .reads = {kLossesTable, kInstantTable, kStillChangingProjectsTable, kPinnedProjectsTable}, .consults = walkReads(),
     .writes = joined({walkWrites(), {kPinnedProjectsTable, kStillTable, kSweptTable}}), .plan = planSweepingProjects,
     .follow_ups = follow_ups.reading_and_tidying, .finish = endSweepingProjects},
    {.id = "relist/projects/check", .shown = "list again", .due = hasInstant,
     .reads = {kCatalog, kVisitsTable, kLossesTable, kSweptTable}, .consults = {kInstantTable},
     .writes = {kNotesTable, kPinnedProjectsTable, kStillChangingTable, kChangeSignsTable}, .plan = planCheck,
     .finish = endCheckingProjects, .jumps = {{mayPinProjects, "relist/projects"}}},
    {.id = "relist/strays", .shown = "list again", .due = mayHaveStrays, .reads = {kCatalog}, .writes = {kStraysTable},
     .plan = planFindingStrays},
    {.id = "relist/take strays", .shown = "list again", .due = has<kStraysTable>, .reads = {kCatalog, kVisitsTable},
     .consults = walkReads(), .drains = {kStraysTable}, .writes = joined({walkWrites(), {kStraysTable}}),
     .plan = planTakingStrays, .follow_ups = follow_ups.reading_and_tidying, .jumps = {{tookStrays, "relist/take strays"}}},
    {.id = "relist/report", .shown = "settling", .due = has<kLossesTable>, .reads = {kCatalog, kLossesTable},
     .writes = {kNotesTable}, .plan = planReport},
    {.id = "relist/settle", .shown = "settling", .due = has<kContestedTable>, .reads = {kCatalog, kVisitsTable},
     .consults = {kLossesTable, kNotesTable, kUnlistedTable, kUnseenTable}, .drains = {kContestedTable},
     .writes = {kCatalog, kNameClaimsTable, kNotesTable, kOrphanTable, kRevisitTable, kSharedIdsTable, kChangeSignsTable,
         kUnsureRulesTable}, .plan = planArbitration, .finish = endCheckingMeetings,
     .jumps = {{sealFailed, "open/after the seal"}}},
    {.id = "relist/claims", .shown = "settling", .due = has<kNameClaimsTable>, .reads = {kCatalog},
     .consults = {kNotesTable}, .drains = {kNameClaimsTable}, .writes = {kCatalog, kNotesTable, kOrphanTable},
     .plan = planClaims, .follow_ups = follow_ups.reading_and_tidying, .jumps = {{isRepairing, "seal/unproved"}}},
    {.id = "relist/unproved", .shown = "settling", .due = endsUnproved, .reads = {kCatalog, kStillChangingTable},
     .writes = {kNotesTable}, .plan = planListingStillChanging, .finish = endListingStillChanging},
    {.id = "relist/unproved root", .shown = "settling", .due = namedNoStillChanging, .writes = {kNotesTable},
     .plan = planListingRoot},
  };
}
// clang-format on

void addRelistTasks(TaskKinds& kinds, const TaskContext& task) { addPassTasks(kinds, task.walk); }

}  // namespace sheaf
