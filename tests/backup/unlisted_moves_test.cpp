// Directories that move where neither a list nor the listings of a long rescan show it.

#include "backup/lister.h"
#include "backup/night.h"
#include "browse/projects.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kUnlogged{.logged = false, .page_entries = 64, .width = 1};

SnapshotInfo nightOfCalls(MemorySite& site, uint64_t calls) {
  sleepFor(24h);
  return Night(site, {.begin = calls, .hurry = calls}).run([] { sleepFor(1s); });
}

TEST(UnlistedMoves, AViewIsSearchedForADirectoryThatItsListFindsGone) {
  for (const char* lines : {"look lab/data/0\n", "look lab/data\n", "look lab\n"}) {
    onSite(1, kUnlogged, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mountViews(site);
      const Place from{makeFiles(filesystem, {kRoot, "lab"}, 0), "data"};
      const Place to{makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "archive"}, 0), "old"}, 0), "data"};
      makeFiles(filesystem, from, 3);
      follow(site, "");
      filesystem.rename(from, to);
      expectExact(site, follow(site, lines));
    });
  }
}

TEST(UnlistedMoves, AnExactListSparesTheSearchAndIsFollowedOnce) {
  onSite(1, kUnlogged, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    mountViews(site);
    site.parameters.view = {"/view"};
    const ObjectId still = makeFiles(filesystem, {kRoot, "still"}, 0);
    for (int i = 0; i < 50; ++i) makeFiles(filesystem, {still, std::to_string(i)}, 0);
    makeFiles(filesystem, {kRoot, "gone"}, 0);
    sleepFor(1h);
    follow(site, "below still\nexact\n");
    filesystem.remove({kRoot, "gone"});
    listNext(site, "look .\nexact\n");
    const auto night = site.backUp();
    expectExact(site, night.info);
    EXPECT_LT(night.operations, 20);
  });
}

TEST(UnlistedMoves, AListThatIsOlderThanTheViewWhichWasGivenIsNotFollowed) {
  onSite(1, kUnlogged, [](MemorySite& site, MemoryFilesystem& filesystem) {
    describeAs(site, [](SourceInfo& info) {
      info.trust.versions = Trust::Versions::kFrozen;
      info.made = wallClock();
    });
    const ObjectId lab = makeFiles(filesystem, {kRoot, "lab"}, 1);
    follow(site, "");
    listNext(site, "");
    filesystem.write(filesystem.at({lab, "0"}));
    sleepFor(1min);
    const SnapshotInfo info = site.backUp().info;
    EXPECT_EQ(info.mode, BackupMode::kRescan);
    EXPECT_EQ(storedTree(site, info), liveTree(filesystem));
  });
}

TEST(UnlistedMoves, ANameThatAListChangesInALongRescanEndsTheProofOfItsProjectAlone) {
  onSite(1, kUnlogged, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    makeFiles(filesystem, {kRoot, "large"}, 200);
    const ObjectId lab = makeFiles(filesystem, {kRoot, "lab"}, 0);
    makeFiles(filesystem, {lab, "data"}, 3);
    makeFiles(filesystem, {kRoot, "quiet"}, 1);
    site.parameters.first = {"lab", "quiet"};
    follow(site, "");
    site.parameters.rescan = true;
    listNext(site, "");
    ASSERT_TRUE(projectNamed(readProjects(site.repository, nightOfCalls(site, 80)), "lab").row.proved);
    site.parameters.rescan = false;
    listNext(site, "look lab/data/0\n");
    filesystem.rename({lab, "data"}, {lab, "renamed"});
    const std::vector<Project> projects = readProjects(site.repository, nightOfCalls(site, 80));
    EXPECT_FALSE(projectNamed(projects, "lab").row.proved);
    EXPECT_TRUE(projectNamed(projects, "quiet").row.proved);
  });
}

TEST(UnlistedMoves, ByPathALongRescanAsksTheDirectoriesAboveWhatItGoesOnWith) {
  for (uint64_t calls = 20; calls < 120; calls += 5) {
    onSite(calls, kUnlogged, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kByPath);
      const ObjectId lab = makeFiles(filesystem, {kRoot, "lab"}, 0);
      for (const ByteView name : {"current", "previous"}) {
        const ObjectId parent = makeFiles(filesystem, {lab, Bytes(name)}, 0);
        for (const char* below : {"a", "b", "c"}) makeFiles(filesystem, {parent, below}, 8, name.size());
      }
      sleepFor(1h);
      site.backUp();
      ASSERT_EQ(nightOfCalls(site, calls).verdict, Verdict::kIncomplete);
      const bool exchanges = calls % 2 == 0;
      if (exchanges) filesystem.exchange({lab, "current"}, {lab, "previous"});
      const SnapshotInfo info = nightOfCalls(site, 10'000);
      EXPECT_EQ(info.verdict == Verdict::kComplete, !exchanges);
      EXPECT_EQ(projectNamed(readProjects(site.repository, info), "lab").row.proved, !exchanges);
    });
  }
}

}  // namespace
}  // namespace sheaf
