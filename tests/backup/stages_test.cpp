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

TEST(Stages, AreHeldToTheirTablesInTheseTests) { EXPECT_TRUE(TableUse::is_checked); }

}  // namespace
}  // namespace sheaf
