#include "backup/catchup/part.h"

#include "backup/catchup/catch_up.h"
#include "backup/catchup/flatten.h"
#include "backup/catchup/long_logs.h"
#include "backup/catchup/new_rules.h"
#include "backup/catchup/silent_logs.h"
#include "backup/catchup/worker.h"
#include "backup/catchup/writers.h"
#include "backup/night/long_rescan.h"
#include "backup/walk/part.h"
#include "backup/walk/unseen.h"

namespace sheaf {
namespace {

bool lacksBase(Planner& run) { return !run.state.base; }

// clang-format off
const BackupRow kSummingWriters[] = {
  {.id = "sum", .due = has<kDirtyObjects>, .drains = {kKnownWriters, kDirtyObjects}, .writes = {kKnownWriters},
   .plan = planSummingWriters},
};

const BackupRow kPlacingHanging[] = {
  {.id = "hanging", .due = has<kHangingTable>, .reads = {kCatalog}, .drains = {kHangingTable},
   .writes = {kCatalog, kContestedDirectories, kUnnamed}, .plan = planPlacingHanging},
};
// clang-format on

}  // namespace

// clang-format off
BackupRows countingSkippedWriters() {
  return {
    {.id = "writers/skipped", .shown = "reading logs", .writes = {kDirtyObjects}, .plan = planCountingWriters,
     .follow_ups = kSummingWriters},
  };
}

BackupRows flattening() {
  return {
    {.id = "walk/thin", .shown = "walk", .due = wantsExcerpts, .writes = {kWantedNames, kWantedObjects},
     .plan = thinCatalog},
    {.id = "walk/flatten", .shown = "walk", .due = lacksBase, .reads = {kWantedNames, kWantedObjects},
     .plan = flattenCatalog, .repeats = true},
  };
}

BackupRows refreshing(const FollowUps& follow_ups) {
  return {
    {.id = "catch-up/new rules", .shown = "excluding", .flags = kNewRules, .due = followsLogWithNewRules,
     .writes = {kDirtyPlaces}, .plan = planNewRules},
    {.id = "catch-up/copy", .shown = "reading logs", .due = mayHaveLongLogs, .plan = copyLongLogs},
    {.id = "catch-up/find end", .shown = "reading logs", .due = looksAhead, .plan = findEndAhead},
    {.id = "catch-up/read ahead", .shown = "reading logs", .flags = kCutReading,
     .due = readsAhead, .writes = {kDirtyObjects, kDirtyPlaces},
     .plan = readAhead, .jumps = {{gapStartsOver, "open/after a gap"}}},
    {.id = "catch-up/read", .shown = "reading logs", .flags = kCutReading,
     .writes = {kCarriedWriters, kDirtyObjects, kDirtyPlaces, kEarlyNames, kMigrations}, .plan = readToTheCuts,
     .jumps = {{gapStartsOver, "open/after a gap"}}},
    {.id = "catch-up/migrations", .shown = "refreshing", .due = has<kMigrations>, .reads = {kCatalog, kMigrations},
     .writes = {kDirtyPlaces, kReusableTable}, .plan = planJoin<BackupTask::kJoinMigrations>},
    {.id = "catch-up/ways", .shown = "refreshing", .due = lacksALog, .reads = {kCatalog, kDirtyObjects},
     .writes = {kDirtyPlaces}, .plan = planDoubtingWays},
    {.id = "catch-up/objects", .shown = "refreshing", .due = has<kDirtyObjects>,
     .reads = {kCatalog, kCoveredObjects, kCopiedObjects}, .consults = joined({walkReads(), {kLateMarks}}),
     .drains = {kDirtyObjects},
     .writes = joined({walkWrites(), {kArrivals, kBaseObjectsTable, kCarriedWriters, kDirtyPlaces, kUnnamed}}),
     .plan = planJoin<BackupTask::kJoinObjects>, .follow_ups = follow_ups.reading, .finish = endRefreshingObjects},
    {.id = "catch-up/names", .shown = "refreshing", .due = has<kDirtyPlaces>,
     .reads = {kCatalog, kArrivals, kCoveredNames, kCopiedNames},
     .consults = joined({walkReads(), {kCarriedWriters, kLateMarks, kLateTags, kLateWrites}}), .drains = {kDirtyPlaces},
     .writes = joined({walkWrites(), {kBaseNamesTable, kEarlyNames, kNewNamesTable, kUnnamed}}),
     .plan = planJoin<BackupTask::kJoinNames>, .follow_ups = follow_ups.reading},
    {.id = "catch-up/later", .shown = "refreshing", .flags = kPostponedWork, .follow_ups = follow_ups.postponed},
    {.id = "catch-up/passed", .shown = "refreshing", .due = mayHavePassedUnseen, .reads = {kCatalog, kUnseenTable},
     .consults = walkReads(), .writes = walkWrites(), .plan = planTakingPassed, .follow_ups = follow_ups.reading},
  };
}

BackupRows readingLateRecords() {
  return {
    {.id = "catch-up/read late", .shown = "reading logs", .reads = {kEarlyNames}, .consults = {kCatalog, kMigrations},
     .writes = {kLateHistory, kLateMarks, kLateMigrations, kLateTags, kLateWrites, kMovedDirectories, kNotesTable,
         kSuspects}, .plan = readLateRecords, .jumps = {{gapStartsOver, "open/after a gap"}}},
  };
}

BackupRows settling(const FollowUps& follow_ups) {
  return {
    {.id = "catch-up/follow", .shown = "following", .due = has<kLateMarks>,
     .reads = {kCatalog, kLateMarks, kDeadObjects},
     .consults = joined({walkReads(), {kCarriedWriters, kLateTags, kLateWrites}}),
     .writes = joined({walkWrites(), {kBaseNamesTable, kBaseObjectsTable, kDeadObjects, kUnnamed}}),
     .plan = planJoin<BackupTask::kFollow>, .follow_ups = follow_ups.reading, .finish = endFollowing},
    {.id = "catch-up/migrated", .shown = "following", .due = has<kLateMigrations>,
     .reads = {kCatalog, kLateMigrations, kDeadObjects}, .writes = {kNotesTable},
     .plan = planJoin<BackupTask::kCountLateMigrations>,
     .jumps = {{needsNewCuts, "catch-up/new cuts"}, {followedAny, "catch-up/read late"},
         {nullptr, "catch-up/excludes"}}},
    {.id = "catch-up/new cuts", .shown = "following", .plan = planNewCuts, .jumps = {{nullptr, "catch-up/read"}}},
    {.id = "catch-up/excludes", .shown = "excluding", .due = has<kMovedDirectories>,
     .reads = {kCatalog, kMovedDirectories}, .consults = {kCarriedWriters, kLateMarks, kLateTags, kLateWrites},
     .writes = {kCarriedPlaces, kDirtyPlaces, kNotesTable, kUnsureRulesTable}, .plan = planJoin<BackupTask::kFindMoved>,
     .finish = endExcluding, .jumps = {{has<kDirtyPlaces>, "catch-up/names"}}},
    {.id = "catch-up/stranded", .shown = "settling", .due = mayHaveStranded,
     .reads = {kCatalog, kLateMarks, kDeadObjects}, .consults = {kCarriedWriters, kLateTags, kLateWrites},
     .writes = {kCarriedPlaces, kNotesTable, kUnsureRulesTable}, .plan = planJoin<BackupTask::kCountStranded>,
     .jumps = {{needsNewCuts, "catch-up/new cuts"}}},
    {.id = "catch-up/rank", .shown = "settling", .due = has<kLateMarks>, .reads = {kCatalog, kLateMarks, kSummaryTable},
     .consults = {kCarriedWriters, kLateTags, kLateWrites},
     .writes = {kCatalog, kCarriedPlaces, kContestedDirectories, kContestedFiles, kUnnamed, kUnsureRulesTable},
     .plan = planJoin<BackupTask::kRankPlaces>, .finish = endRanking,
     .jumps = {{lookedUpNoLinks, "catch-up/first places"}}},
    {.id = "catch-up/read again", .shown = "reading logs", .consults = {kMigrations},
     .writes = {kLateHistory, kLateMarks, kLateMigrations, kLateTags, kLateWrites, kMovedDirectories, kNotesTable,
         kSuspects}, .plan = readMovesSinceRanking, .jumps = {{gapStartsOver, "open/after a gap"}}},
    {.id = "catch-up/first places", .shown = "settling", .due = hasManyContestedDirectories, .reads = {kCatalog},
     .drains = {kContestedDirectories}, .writes = {kCatalog, kContestedDirectories, kHangingTable, kUnnamed},
     .plan = planGivingFirstPlaces, .follow_ups = kPlacingHanging, .repeats = true},
    {.id = "catch-up/places", .shown = "settling", .due = has<kContestedDirectories>, .reads = {kCatalog},
     .drains = {kContestedDirectories}, .writes = {kCheckedDirectories}, .plan = planJoin<BackupTask::kCheckPlaces>},
    {.id = "catch-up/directories", .shown = "settling", .due = has<kCheckedDirectories>,
     .consults = {kCatalog, kUnseenTable}, .drains = {kCheckedDirectories},
     .writes = {kCatalog, kCarriedPlaces, kNotesTable, kRevisitTable, kUnlistedTable, kUnnamed, kUnsureRulesTable},
     .plan = planArbitratingDirectories},
    {.id = "catch-up/files", .shown = "settling", .due = has<kContestedFiles>, .reads = {kCatalog, kClaims, kLateMarks},
     .consults = {kUnseenTable}, .drains = {kContestedFiles},
     .writes = {kCatalog, kCarriedPlaces, kClaims, kContestedFiles, kNotesTable, kUnnamed},
     .plan = planArbitratingFiles, .repeats = true},
    {.id = "catch-up/guard", .shown = "seal", .due = has<kSuspects>, .reads = {kCatalog, kLateHistory, kSuspects},
     .writes = {kCatalog, kNotesTable, kOrphanTable, kRevisitTable}, .plan = planJoin<BackupTask::kGuard>},
    {.id = "catch-up/end", .shown = "seal", .plan = endCatchUp, .follow_ups = follow_ups.reading_and_tidying,
     .jumps = {{nullptr, "reread"}}},
  };
}

BackupRows countingCopiedWriters() {
  return {
    {.id = "writers/copied", .shown = "reading logs", .due = leftCopiesUnread, .writes = {kDirtyObjects},
     .plan = planCountingCopiedWriters, .follow_ups = kSummingWriters},
  };
}
// clang-format on

void addCatchUpTasks(TaskKinds& kinds, const TaskContext& task) {
  addFlattenTasks(kinds, task);
  addNewRuleTasks(kinds, task.context, task.walk);
  addWriterTasks(kinds, task.context.parameters, task.walk);
  addSilentLogTasks(kinds, task.walk);
  if (task.walk.state.during(kCatchUpPhase) || task.walk.state.during(kWritersPhase))
    addJoinTasks(kinds, kinds.own<CatchUpTools>(task.context, task.stage, task.walk));
}

}  // namespace sheaf
