// No claim rests on a server's stamp that is compared with this machine's clock.

#include "backup/night.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kNoLog{.logged = false, .page_entries = 64, .width = 1};

TEST(ServerClocks, AMoveBetweenTheNightsOfARescanLeavesItUnprovedHoweverSlowTheClock) {
  for (const int64_t lag : {600, 1'000'000}) {
    onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      filesystem.options.clock_lag = lag;
      ObjectId deepest = kRoot;
      for (int level = 0; level < 20; ++level) deepest = makeFiles(filesystem, {deepest, "d"}, 2);
      makeFiles(filesystem, {deepest, "results"}, 2);
      sleepFor(1h);
      backUp(site);
      ASSERT_GT(Night(site, {.begin = 30}).run([] {}).pending, 0);
      filesystem.rename({deepest, "results"}, {kRoot, "results"});
      const SnapshotInfo info = Night(site, {.begin = 100'000}).run([] {});
      EXPECT_EQ(SnapshotRows(site.repository, info).copies().size(), 42) << lag;
    });
  }
}

TEST(ServerClocks, AStillTreeWaitsForYoungStampsOnceAndAtMost35Seconds) {
  for (const int64_t young : {5, 20, 1000}) {
    onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      filesystem.options.young_seconds = young;
      for (int i = 0; i < 5; ++i) makeFiles(filesystem, {kRoot, fmt::format("d{}", i)}, 2);
      const Instant began = now();
      backUp(site);
      EXPECT_NEAR(toSeconds(now() - began), std::min(young, int64_t{35}) + 1, 2) << young;
    });
  }
}

TEST(ServerClocks, ALogThatKnowsNoOpenFilesDatesNoSnapshotAfterTheStartOfItsWalk) {
  for (const bool persistent : {false, true}) {
    onSite(1, {.persistent = persistent}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      makeFiles(filesystem, {kRoot, "a"}, 10);
      std::optional<Time> first_listing;
      filesystem.before_call = [&](std::string_view call) {
        sleepFor(1s);
        if (call == "list" && !first_listing) first_listing = wallClock();
      };
      const Time time = site.backUp().info.time();
      EXPECT_EQ(time > first_listing.value(), persistent);
    });
  }
}

TEST(ServerClocks, ARescanDoesNotGoOnWithAViewThatIsOlderThanItsBeginning) {
  onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    Time made = wallClock();
    describeAs(site, [&](SourceInfo& source) {
      source.trust.versions = Trust::Versions::kFrozen;
      source.made = made;
    });
    makeFiles(filesystem, {kRoot, "a"}, 40);
    ASSERT_GT(Night(site, {.begin = 20}).run([] {}).pending, 0);
    made.seconds -= 86400;
    EXPECT_EQ(Night(site, {.begin = 100'000}).run([] {}).time(), made);
  });
}

}  // namespace
}  // namespace sheaf
