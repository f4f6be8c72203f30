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
BackupRows relisting(const Chores& chores) {
  return {
    {.id = "relist/owed files", .shown = "list again", .due = has<kLossesTable>,
     .reads = {kCatalog, kVisitsTable, kLossesTable}, .consults = walkReads(), .writes = walkWrites(),
     .plan = planOwedFiles, .chores = chores.reading_and_tidying, .finish = endOwedFiles},
    {.id = "relist/pin", .shown = "list again", .due = seeksInstant,
     .reads = {kCatalog, kVisitsTable, kRestlessTable, kRestedTable}, .writes = {kInstantTable, kRestlessTable},
     .plan = planPinning, .finish = endPinning},
    {.id = "relist/sweep", .shown = "list again", .due = hasInstant, .reads = {kCatalog, kVisitsTable, kLossesTable},
     .consults = joined({walkReads(), {kInstantTable}}), .writes = joined({walkWrites(), {kStillTable, kSweptTable}}),
     .plan = planSweep, .chores = chores.reading_and_tidying, .finish = endSweep},
    {.id = "relist/check", .shown = "list again", .due = hasInstant,
     .reads = {kCatalog, kVisitsTable, kLossesTable, kSweptTable}, .consults = {kInstantTable},
     .writes = {kNotesTable, kPinnedProjectsTable, kRestlessTable, kStirsTable}, .plan = planCheck, .finish = endCheck},
    {.id = "relist/ways", .shown = "list again", .due = owesWays, .reads = {kCatalog, kVisitsTable},
     .writes = {kWaysTable}, .plan = planFindingWays},
    {.id = "relist/check ways", .shown = "list again", .due = owesWays, .reads = {kWaysTable},
     .consults = {kCatalog, kRestedTable, kVisitsTable}, .writes = {kRestlessTable, kStirsTable},
     .plan = planCheckingWays, .repeats = true, .finish = endCheckingWays},
    {.id = "relist/judge", .shown = "list again", .due = mayRaiseAlarm, .reads = {kCatalog, kLossesTable},
     .plan = planJudging, .finish = endJudging, .jumps = {{passesAreOver, "relist/last ways"}}},
    {.id = "relist/rest", .shown = "list again", .due = owesRest, .reads = {kVisitsTable, kRestlessTable, kRestedTable},
     .writes = {kRestedTable}, .plan = planRest},
    {.id = "relist/pass", .shown = "list again", .reads = {kCatalog, kVisitsTable, kLossesTable, kRestedTable},
     .consults = walkReads(), .writes = joined({walkWrites(), {kStillTable}}), .plan = planPass,
     .chores = chores.reading_and_tidying, .jumps = {{nullptr, "relist/owed files"}}},
    {.id = "relist/last ways", .shown = "list again", .due = owesLastWays, .reads = {kCatalog, kVisitsTable},
     .writes = {kWaysTable}, .plan = planFindingLastWays},
    {.id = "relist/check last ways", .shown = "list again", .due = checksLastWays, .reads = {kWaysTable},
     .consults = {kCatalog, kRestedTable, kVisitsTable}, .writes = {kRestlessTable, kStirsTable},
     .plan = planCheckingWays, .repeats = true},
    {.id = "relist/projects", .shown = "list again", .due = mayPinProjects,
     .reads = {kCatalog, kRestlessTable, kPinnedProjectsTable}, .writes = {kRestlessProjectsTable},
     .plan = planGroupingRestless},
    {.id = "relist/projects/pin", .shown = "list again", .due = has<kRestlessProjectsTable>,
     .reads = {kVisitsTable, kRestedTable}, .consults = {kCatalog, kRestlessTable}, .drains = {kRestlessProjectsTable},
     .writes = {kInstantTable, kPinnedProjectsTable, kRestlessProjectsTable, kRestlessTable},
     .plan = planPinningProjects, .finish = endPinningProjects},
    {.id = "relist/projects/sweep", .shown = "list again", .due = hasInstant,
     .reads = {kLossesTable, kInstantTable, kRestlessProjectsTable, kPinnedProjectsTable}, .consults = walkReads(),
     .writes = joined({walkWrites(), {kPinnedProjectsTable, kStillTable, kSweptTable}}), .plan = planSweepingProjects,
     .chores = chores.reading_and_tidying, .finish = endSweepingProjects},
    {.id = "relist/projects/check", .shown = "list again", .due = hasInstant,
     .reads = {kCatalog, kVisitsTable, kLossesTable, kSweptTable}, .consults = {kInstantTable},
     .writes = {kNotesTable, kPinnedProjectsTable, kRestlessTable, kStirsTable}, .plan = planCheck,
     .finish = endCheckingProjects, .jumps = {{mayPinProjects, "relist/projects"}}},
    {.id = "relist/strays", .shown = "list again", .due = mayHaveStrays, .reads = {kCatalog}, .writes = {kStraysTable},
     .plan = planFindingStrays},
    {.id = "relist/take strays", .shown = "list again", .due = has<kStraysTable>, .reads = {kCatalog, kVisitsTable},
     .consults = walkReads(), .drains = {kStraysTable}, .writes = joined({walkWrites(), {kStraysTable}}),
     .plan = planTakingStrays, .chores = chores.reading_and_tidying, .jumps = {{tookStrays, "relist/take strays"}}},
    {.id = "relist/report", .shown = "settling", .due = has<kLossesTable>, .reads = {kCatalog, kLossesTable},
     .writes = {kNotesTable}, .plan = planReport},
    {.id = "relist/settle", .shown = "settling", .due = has<kContestedTable>, .reads = {kCatalog, kVisitsTable},
     .consults = {kLossesTable, kNotesTable, kUnlistedTable, kUnseenTable}, .drains = {kContestedTable},
     .writes = {kCatalog, kNameClaimsTable, kNotesTable, kOrphanTable, kRevisitTable, kSharedIdsTable, kStirsTable,
         kUnsureRulesTable}, .plan = planArbitration, .finish = endCheckingMeetings,
     .jumps = {{sealFailed, "open/after the seal"}}},
    {.id = "relist/claims", .shown = "settling", .due = has<kNameClaimsTable>, .reads = {kCatalog},
     .consults = {kNotesTable}, .drains = {kNameClaimsTable}, .writes = {kCatalog, kNotesTable, kOrphanTable},
     .plan = planClaims, .chores = chores.reading_and_tidying, .jumps = {{isRepairing, "seal/unproved"}}},
    {.id = "relist/unproved", .shown = "settling", .due = endsUnproved, .reads = {kCatalog, kRestlessTable},
     .writes = {kNotesTable}, .plan = planListingRestless, .finish = endListingRestless},
    {.id = "relist/unproved root", .shown = "settling", .due = namedNoRestless, .writes = {kNotesTable},
     .plan = planListingRoot},
  };
}
// clang-format on

void addRelistTasks(TaskKinds& kinds, const TaskContext& task) { addPassTasks(kinds, task.walk); }

}  // namespace sheaf
