#include "backup/stages.h"

#include <gtest/gtest.h>

#include <set>

#include "engine/table_use.h"

namespace sheaf {
namespace {

TEST(Stages, EveryJumpNamesOneRow) {
  std::set<std::string_view> ids;
  for (const auto& row : backupStages()) EXPECT_TRUE(ids.insert(row.id).second) << row.id;
  for (const auto& row : backupStages()) {
    EXPECT_FALSE(row.shown.empty()) << row.id;
    for (const auto& jump : row.jumps) EXPECT_TRUE(ids.contains(jump.to)) << jump.to;
  }
}

// A check that the verdict rests on would be as old as the wait is long.
TEST(Stages, NothingWaitsBetweenTheLastChecksAndThePublication) {
  const std::span<const BackupRow> rows = backupStages();
  const auto at = [&](std::string_view id) { return std::ranges::find(rows, id, &BackupRow::id); };
  // Of the servers' lives, of damage and of packs.
  for (const char* id : {"sweep/read", "seal/late damage", "seal/packs"}) {
    ASSERT_NE(at(id), rows.end()) << id;
    for (auto row = at(id); row != rows.end(); ++row) {
      EXPECT_EQ(row->background_tasks, BackgroundTasks::kNone) << row->id << " follows " << id;
      EXPECT_TRUE(row->follow_ups.empty()) << row->id << " follows " << id;
    }
    // Nor does any way lead around it.
    for (auto row = rows.begin(); row != at(id); ++row) {
      for (const auto& jump : row->jumps) EXPECT_LE(at(jump.to), at(id)) << row->id << " passes " << id;
    }
  }
}

TEST(Stages, AreHeldToTheirTablesInTheseTests) { EXPECT_TRUE(TableUse::is_checked); }

}  // namespace
}  // namespace sheaf
