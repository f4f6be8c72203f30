#include "backup/run/handover.h"

#include <gtest/gtest.h>

#include "backup/run/table_ids.h"

namespace sheaf {
namespace {

const Handover kHandover{.identity = "i",
                         .rules = "r",
                         .bytes = {1, 2},
                         .logs = LogsResume{{"l"}, {{3, 4}}, "me"},
                         .log_seen = {{5, 6}},
                         .list_token = "t",
                         .late_token = true,
                         .rescan_progress = {.stamp = 7, .open = true},
                         .rescan_cut_short = true,
                         .full_goes_on = true,
                         .rescan_schedule = {{{}}},
                         .reread_until = 9,
                         .holes_until = 10,
                         .stores_again = true};

Snapshot written(const Handover& handover) {
  Snapshot snapshot;
  writeHandover(handover, snapshot);
  return decode<Snapshot>(encode(snapshot));
}

TEST(Handover, ReadsTheBytesOfRelease050) {
  const Snapshot snapshot{.resume = fromHex("07016901720000000000"),
                          .facts = {.revision = 2},
                          .handover = fromHex("000303020102050b0301016c01020304026d65070401020506090201740b01010d090402"
                                              "000002000007010f01011101011302010815010917010a19010100")};
  EXPECT_EQ(written(readHandover(snapshot)), written(kHandover));
  const Handover read = readHandover(written(kHandover));
  EXPECT_EQ(read.rescan_progress, kHandover.rescan_progress);
  EXPECT_EQ(read.logs, kHandover.logs);
  EXPECT_EQ(read.holes_until, 10);
  EXPECT_FALSE(read.may_lack_names);
  EXPECT_TRUE(readHandover(snapshot).may_lack_names);
}

TEST(Handover, GathersWhatRelease040KeptInTwoRecords) {
  const Snapshot snapshot{.stamp = 10,
                          .resume = fromHex("07016901720b0301016c01020304026d65010201020101080101"),
                          .facts = {.revision = 1,
                                    .list_token = "t",
                                    .late_token = true,
                                    .reread_until = 9,
                                    .stores_again = true,
                                    .look = encode(kHandover.rescan_progress),
                                    .log_seen = encode(kHandover.log_seen)}};
  EXPECT_EQ(written(readHandover(snapshot)), written(kHandover));
}

TEST(Handover, CarriesOnlyTheTablesThatTheNextNightCanUse) {
  const auto carried = [](Handover next, bool had_list) {
    Tables tables;
    for (TableId id = 0; id < kEndOfCatchUpTables; ++id) tables[id] = {Segment{.rows = id}};
    carryTables(tables, had_list, next);
    std::vector<int> ids;
    for (const auto& [id, table] : written(readHandover(written(next))).tables) {
      EXPECT_EQ(table, tables[id]);
      ids.push_back(id);
    }
    return ids;
  };
  EXPECT_EQ(carried({}, false), (std::vector{6, 7, 13, 14, 15}));
  EXPECT_EQ(carried({}, true), (std::vector{3, 4, 5, 6, 7, 13, 14, 15}));
  EXPECT_EQ(carried(kHandover, false), (std::vector{3, 4, 5, 6, 7, 8, 9, 11, 12, 13, 14, 15}));
}

}  // namespace
}  // namespace sheaf
