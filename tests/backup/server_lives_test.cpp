// A snapshot hands on the life of each metadata server, so that a loss of power between two nights is noticed.

#include "backup/fixture.h"
#include "support/misses.h"

namespace sheaf {
namespace {

// Its bytes outlive its records.
void writeAndLosePower(MemoryFilesystem& filesystem, ObjectId file) {
  const size_t log = filesystem.serverOf(file);
  const size_t durable = filesystem.logs[log].records.size();
  filesystem.write(file);
  losePower(filesystem, log, durable);
}

// Its server is not the root's.
ObjectId makeSavedFile(MemorySite& site) {
  for (MemoryFilesystem::Log& log : site.filesystem.logs) log.life = 1;
  const ObjectId directory = makeFiles(site.filesystem, {kRoot, "a"}, 30);
  // So every log has records to clear.
  for (const auto& [name, id] : site.filesystem.find(directory)->children) site.filesystem.chgrp(id);
  backUp(site);
  return site.filesystem.at({directory, "0"});
}

TEST(ServerLives, AnotherOneIsAGapAndTheSameIsNone) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = makeSavedFile(site);
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
    writeAndLosePower(filesystem, file);
    EXPECT_THAT(site.repository.load(backUp(site).info).facts.rescan_reason, testing::HasSubstr("lost power"));
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
  });
}

TEST(ServerLives, AreHandedOnThroughNightsInWhichTheServerIsDown) {
  for (const bool loses_power : {false, true}) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId file = makeSavedFile(site);
      loses_power ? writeAndLosePower(filesystem, file) : filesystem.write(file);
      filesystem.metadata_server_down = filesystem.serverOf(file);
      site.parameters.patience_ms = 1000;
      for (int night = 0; night < 2; ++night) EXPECT_EQ(site.backUp().info.verdict, Verdict::kIncomplete);
      filesystem.metadata_server_down.reset();
      EXPECT_EQ(backUp(site).info.mode, loses_power ? BackupMode::kRescan : BackupMode::kLog);
    });
  }
}

// As on Lustre with OPEN in the mask.
TEST(ServerLives, WhereWritesHaveNoRecordsEachNewOneHasEveryFileChecked) {
  for (const uint64_t period : {0, 7 * 86400}) {
    onSite(1, {.misses_opens = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.rescan_seconds = period;
      const ObjectId file = makeSavedFile(site);
      // That has all open files logged.
      for (int start = 0; start < 2; ++start) {
        for (MemoryFilesystem::Log& log : filesystem.logs) ++log.life;
        sleepFor(1min);
        backUp(site);
      }
      sleepFor(1min);
      EXPECT_LT(backUp(site).operations, 30);
      writeAndLosePower(filesystem, file);
      sleepFor(1min);
      EXPECT_EQ(backUp(site).info.mode, period > 0 ? BackupMode::kLog : BackupMode::kRescan);
    });
  }
}

}  // namespace
}  // namespace sheaf
