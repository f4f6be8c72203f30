// What changes during a night of a long rescan, where no pass follows to notice it.

#include "backup/lister.h"
#include "backup/night.h"
#include "browse/projects.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kUnlogged{.logged = false, .page_entries = 64, .width = 1};

SnapshotInfo nightOf(MemorySite& site, const Night::Plan& plan, uint64_t at = 0,
                     const std::function<void()>& act = {}) {
  sleepFor(24h);
  Night night(site, plan);
  return night.run([&] {
    sleepFor(1s);
    if (night.calls() == at) act();
  });
}

// Renaming these does not move their times.
ObjectId makeTwins(MemorySite& site) {
  site.make_source = [](MemoryFilesystem& each) {
    return makeMountedSource(each, Trust::Ids::kByPath, {.coarse = true});
  };
  const ObjectId lab = makeFiles(site.filesystem, {kRoot, "lab"}, 0);
  for (const ByteView name : {"current", "previous"}) {
    const ObjectId parent = makeFiles(site.filesystem, {lab, Bytes(name)}, 0);
    for (const char* below : {"a", "b"}) makeFiles(site.filesystem, {parent, below}, 4, name.size());
  }
  sleepFor(48h);
  site.backUp();
  return lab;
}

bool provesLab(MemorySite& site, const SnapshotInfo& info) {
  return projectNamed(readProjects(site.repository, info), "lab").row.proved;
}

std::set<Bytes> pathsOf(const auto& tree) {
  const auto paths = std::views::keys(tree);
  return {paths.begin(), paths.end()};
}

TEST(RescanWays, DirectoriesThatChangePlacesDuringANightLeaveNoFalseProof) {
  constexpr uint64_t kFirstNight = 60;
  for (uint64_t at = 1; at < 160; at += 3) {
    onSite(at, kUnlogged, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId lab = makeTwins(site);
      const std::set<Bytes> before = pathsOf(liveTree(filesystem));
      const auto exchange = [&] { filesystem.exchange({lab, "current"}, {lab, "previous"}); };
      ASSERT_EQ(nightOf(site, {kFirstNight, kFirstNight}, at, exchange).verdict, Verdict::kIncomplete);
      const SnapshotInfo info = nightOf(site, {10'000, 10'000}, at - kFirstNight, exchange);
      if (info.verdict == Verdict::kComplete || provesLab(site, info))
        EXPECT_EQ(pathsOf(storedTree(site, info)), before);
    });
  }
}

TEST(RescanWays, AStillTreeBecomesCompleteWhereverTheNightsEnd) {
  for (uint64_t calls = 30; calls < 130; calls += 3) {
    MemoryFilesystem::Options options = kUnlogged;
    if (calls % 2 == 0) options.stale_for = 21s;
    onSite(calls, options, [&](MemorySite& site, MemoryFilesystem& /*filesystem*/) {
      makeTwins(site);
      SnapshotInfo info = nightOf(site, {calls, calls});
      for (int night = 0; night < 30 && info.verdict == Verdict::kIncomplete; ++night)
        info = nightOf(site, {calls, calls});
      EXPECT_EQ(info.verdict, Verdict::kComplete);
      EXPECT_TRUE(provesLab(site, info));
    });
  }
}

TEST(RescanWays, ANightThatClosesInTimeProvesTheProjectsThatItHasFinished) {
  onSite(1, kUnlogged, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeTwins(site);
    makeFiles(filesystem, {kRoot, "large"}, 400);
    const SnapshotInfo info = nightOf(site, {.begin = 300});
    EXPECT_EQ(info.verdict, Verdict::kIncomplete);
    EXPECT_TRUE(provesLab(site, info));
  });
}

TEST(RescanWays, ADirectoryThatChangesWhileItIsListedIsNamed) {
  onSite(1, {.logged = false, .page_entries = 2, .width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    bool is_saving = false;
    const ObjectId busy = makeFiles(filesystem, {kRoot, "busy"}, 4);
    const ObjectId calm = makeFiles(filesystem, {kRoot, "calm"}, 4);
    const auto save = [&](ObjectId directory) {
      filesystem.make({directory, "tmp"}, FileType::kRegular);
      filesystem.rename({directory, "tmp"}, {directory, "draft"});
    };
    const MountQuirks quirks{.before_open = [&](ByteView path) {
      if (is_saving && path == "/busy") save(busy);
    }};
    site.make_source = [&](MemoryFilesystem& each) { return makeMountedSource(each, Trust::Ids::kStable, quirks); };
    sleepFor(1h);
    site.backUp();
    ASSERT_EQ(nightOf(site, {3, 3}).verdict, Verdict::kIncomplete);
    save(calm);
    is_saving = true;
    std::set<ObjectId> named;
    for (const Note& note : SnapshotRows(site.repository, nightOf(site, {10'000, 10'000})).notes) {
      if (note.reason == Note::kStillChanging) named.insert(note.id);
    }
    EXPECT_THAT(named, testing::ElementsAre(busy));
  });
}

TEST(RescanWays, DoubtAboutAServersClockNamesNoDirectory) {
  onSite(1, kUnlogged, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.make_source = [](auto& each) { return makeMountedSource(each, Trust::Ids::kStable, {.clock_lag = 25h}); };
    makeFiles(filesystem, {kRoot, "lab"}, 100);
    sleepFor(10h);
    const SnapshotInfo info = Night(site, {50, 50}).run([] { sleepFor(1s); });
    for (const Note& note : SnapshotRows(site.repository, info).notes) EXPECT_NE(note.reason, Note::kStillChanging);
  });
}

}  // namespace
}  // namespace sheaf
