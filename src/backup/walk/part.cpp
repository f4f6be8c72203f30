#include "backup/walk/part.h"

#include "backup/walk/plan.h"
#include "backup/walk/pools.h"

namespace sheaf {

std::vector<TableId> walkReads() {
  return {kCatalog,
          kArrivals,
          kDamagedTable,
          kEnteredTable,
          kFailedListingsTable,
          kFormerNamesTable,
          kFormerObjectsTable,
          kKeptPagesTable,
          kLastPendingTable,
          kLastUnscannedTable,
          kLossesTable,
          kNewDirectoriesTable,
          kNotesTable,
          kPackPlacesTable,
          kPoolsTable,
          kRestedTable,
          kReusableTable,
          kSharedIdsTable,
          kTurnOrderTable,
          kUnlistedTable,
          kUnseenTable,
          kVisitsTable,
          kWalkedTable};
}

std::vector<TableId> walkWrites() {
  return {kCatalog,          kCarriedPlaces,       kContestedTable,
          kDamagedTable,     kDeferredTable,       kDenyingMountsTable,
          kDoubtedPlaces,    kEnteredTable,        kFailedListingsTable,
          kKeptPagesTable,   kLargeFilesTable,     kLateHintsTable,
          kLateHistory,      kLateMarks,           kLossesTable,
          kMovedDirectories, kNewDirectoriesTable, kNextRoundTable,
          kNotesTable,       kOrphanTable,         kOutstandingTable,
          kReplacedTable,    kRestedTable,         kStillChangingTable,
          kRevisitTable,     kSeenTable,           kSharedIdsTable,
          kChangeSignsTable, kSummaryTable,        kSuspects,
          kUnconfirmedTable, kUnlistedTable,       kUnscannedTable,
          kUnseenTable,      kUnsureRulesTable,    kVisitsTable,
          kWaitingTable,     kWalkedTable};
}

void addWalkTasks(TaskKinds& kinds, const TaskContext& task) {
  addWalkingTasks(kinds, task.walk);
  addPoolTasks(kinds, task.walk);
}

}  // namespace sheaf
