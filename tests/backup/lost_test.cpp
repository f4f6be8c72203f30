// What an unproved night keeps of the last snapshot (backup/keep/lost.h, backup/relist/strays.cpp).

#include "backup/night.h"
#include "backup/watch.h"
#include "support/lost_oracle.h"
#include "upkeep/forget/forget.h"

namespace sheaf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Lost : public testing::TestWithParam<Ids> {
 protected:
  SnapshotRows backUpUnproved(MemorySite& site) {
    sleepFor(24h);
    site.filesystem.before_call = [&](std::string_view) { site.filesystem.chgrp(kRoot); };
    const SnapshotInfo info = site.backUp().info;
    site.filesystem.before_call = [](std::string_view) {};
    EXPECT_EQ(info.verdict, Verdict::kPartial);
    EXPECT_EQ(info.errors, 0);
    return {site.repository, info};
  }
};
INSTANTIATE_TEST_SUITE_P(Ids, Lost, testing::Values(Ids::kByPath, Ids::kStable));

TEST_P(Lost, GoWithNoQuestionAfterTheirWaitAndThreeRescans) {
  struct Scene {
    int64_t keep_days;
    int days_between;
    int nights_kept;
  };
  for (const auto [keep_days, days_between, nights_kept] : {Scene{30, 4, 9}, {30, 45, 3}, {70, 8, 10}}) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.keep_lost_seconds = keep_days * (24h / 1s);
      const ObjectId directory = makeFiles(filesystem, {kRoot, "tree"}, 5);
      mount(site, GetParam());
      site.backUp();
      filesystem.remove({directory, "0"});
      for (int night = 0; night < nights_kept + 2; ++night) {
        sleepFor((days_between - 1) * 24h);
        EXPECT_EQ(backUpUnproved(site).lost.size(), night < nights_kept ? 1 : 0) << night << " of " << nights_kept;
        EXPECT_THAT(forget(site.repository, {.policy = {{1}}}).overdue, IsEmpty());
        EXPECT_EQ(site.repository.snapshots().size(), 2);
      }
    });
  }
}

TEST_P(Lost, WaitAMonthWhateverOneNightsClockSays) {
  for (const auto& [wrong_night, days_off] : {std::pair(0, -40), {4, 365}, {4, -40}, {0, 365}}) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "tree"}, 5);
      mount(site, GetParam());
      site.backUp();
      filesystem.remove({directory, "0"});
      for (int night = 0; night < 30; ++night) {
        site.parameters.date.reset();
        if (night == wrong_night) site.parameters.date = Time{wallClock().seconds + days_off * (24h / 1s)};
        ASSERT_EQ(backUpUnproved(site).lost.size(), 1) << night << " with " << days_off;
      }
    });
  }
}

TEST_P(Lost, WaitAMonthFromTheEndOfANightThatStoodStill) {
  for (const auto& [row, has_date] : {std::pair("seal/audit", false), {"seal/twins", false}, {"seal/audit", true}}) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "tree"}, 5);
      mount(site, GetParam());
      site.backUp();
      filesystem.remove({directory, "0"});
      beforeRow(site, row, [] { sleepFor(31 * 24h); });
      if (has_date) site.parameters.date = Time{wallClock().seconds + (24h / 1s)};
      for (int night = 0; night < 30; ++night) {
        ASSERT_EQ(backUpUnproved(site).lost.size(), 1) << night << row;
        site.parameters.date.reset();
      }
    });
  }
}

TEST_P(Lost, CountNoRescanThatHasABlindPlace) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId closed = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "tree"}, 5), "closed"}, 0);
    const ObjectId file = filesystem.make({kRoot, "file"}, FileType::kRegular);
    mount(site, GetParam());
    site.backUp();
    filesystem.rename({kRoot, "file"}, {MemoryFilesystem::kTop, "file"});
    // It escapes the night that misses it, and two more.
    for (int night = 0; night < 3; ++night) EXPECT_EQ(backUpUnproved(site).lost.size(), 1);
    filesystem.rename({MemoryFilesystem::kTop, "file"}, {closed, "file"});
    filesystem.failing = [&](ObjectId id) { return id == closed; };
    for (int night = 0; night < 8; ++night) {
      sleepFor(10 * 24h);
      site.backUp();
      forget(site.repository, {.policy = {{1}}});
      const auto hasIt = [&](const SnapshotInfo& info) {
        return std::ranges::any_of(SnapshotRows(site.repository, info).copies(), [&](const auto& copy) {
          return copy.second == MemoryFilesystem::contents(file, 0, filesystem.find(file)->attributes.size);
        });
      };
      EXPECT_TRUE(std::ranges::any_of(site.repository.snapshots(), hasIt)) << night;
    }
  });
}

TEST_P(Lost, KeepNoSnapshotOnceRescansWouldHaveGivenThemUp) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "tree"}, 5);
    mount(site, GetParam());
    site.backUp();
    filesystem.remove({directory, "0"});
    site.parameters.keep_lost_seconds.reset();
    for (int night = 0; night < 5; ++night) {
      sleepFor(20 * 24h);
      backUpUnproved(site);
    }
    EXPECT_EQ(forget(site.repository, {.policy = {{1}}}).overdue.size(), 1);
    site.parameters.keep_lost_seconds = kLeastSecondsInLost;
    backUpUnproved(site);
    EXPECT_THAT(forget(site.repository, {.policy = {{1}}}).overdue, IsEmpty());
    EXPECT_EQ(site.repository.snapshots().size(), 2);
  });
}

TEST_P(Lost, StayForAMonthAndThenKeepOneSnapshotIfNoWaitCounts) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.keep_lost_seconds.reset();
    const ObjectId below = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "tree"}, 1), "below"}, 1);
    filesystem.make({below, "large"}, FileType::kRegular, true);
    mount(site, GetParam());
    const SnapshotRows first(site.repository, site.backUp().info);
    filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
    for (int night = 0; night < 32; ++night) {
      const SnapshotRows rows = backUpUnproved(site);
      EXPECT_THAT(rows.names, IsEmpty());
      EXPECT_THAT(rows.lostPaths(), ElementsAre("tree/0", "tree/below/0", "tree/below/large"));
      EXPECT_EQ(rows.copies(), first.contents);
    }
    sleepFor(24h);
    EXPECT_THAT(backUpUnproved(site).lostPaths(), IsEmpty());
    for (int night = 0; night < 2; ++night) backUpUnproved(site);
    EXPECT_EQ(forget(site.repository, {.policy = {{2}}, .dry_run = true}).overdue.size(), 1);
    const std::vector<Doubt> doubts = site.repository.load(site.repository.findSnapshot("latest")).facts.doubts;
    ASSERT_EQ(doubts.size(), 1);
    EXPECT_EQ(SnapshotRows(site.repository, site.repository.findSnapshot(doubts[0].snapshot)).copies(), first.contents);
    forget(site.repository, {.policy = {{2}}, .force = true});
    EXPECT_EQ(site.repository.snapshots().size(), 2);
  });
}

TEST_P(Lost, CostABusySourceOneSnapshotAMonthIfNoWaitCounts) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.keep_lost_seconds.reset();
    const ObjectId directory = makeFiles(filesystem, {kRoot, "tree"}, 50);
    mount(site, GetParam());
    site.backUp();
    for (int night = 0; night < 20; ++night) {
      filesystem.remove({directory, std::to_string(night)});
      sleepFor(3 * 24h);
      backUpUnproved(site);
      forget(site.repository, {.policy = {{2}}});
      EXPECT_LE(site.repository.snapshots().size(), 2 + night / 8);
    }
  });
}

TEST_P(Lost, IncludeTheFilesOfADirectoryThatLeftBeforeItWasListed) {
  for (int call = 0; call < 12; ++call) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      makeFiles(filesystem, {kRoot, "tree"}, 2);
      mount(site, GetParam());
      const SnapshotRows first(site.repository, site.backUp().info);
      int calls = 0;
      filesystem.before_call = [&](std::string_view) {
        filesystem.chgrp(kRoot);
        if (calls++ == call) filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
      };
      EXPECT_EQ(SnapshotRows(site.repository, site.backUp().info).copies(), first.contents) << call;
    });
  }
}

TEST(LostFiles, NoRenameCostsALastCopyWhereverTheRunCloses) {
  for (const uint64_t seed : seeds(400)) {
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<ObjectId> directories = growTree(filesystem, kRoot, 8, 16);
      mount(site, Ids::kStable);
      const SnapshotRows first(site.repository, site.backUp().info);
      int renames = 0;
      // These are read after all names are known, so a run can close in its walk with no name pending.
      for (const auto& [id, record] : first.records) {
        if (record.data == ObjectRecord::kChunked) filesystem.write(id);
      }
      const uint64_t begin = 1 + filesystem.random() % 200;
      const SnapshotInfo info = Night(site, {.begin = begin, .loses_source = seed % 2 == 0}).run([&] {
        if (filesystem.random() % 6 != 0) return;
        const Place place = *filesystem.find(directories[1 + filesystem.random() % 8])->places.begin();
        filesystem.rename(place, {place.parent, fmt::format("r{}", ++renames)});
      });
      const SnapshotRows rows(site.repository, info);
      for (const auto& [id, contents] : first.contents)
        EXPECT_TRUE(rows.contents.contains(id) || rows.lost.contains(id)) << id.low;
    });
    if (HasFailure()) return;
  }
}

TEST_P(Lost, GoOnTheFirstProvedNight) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "tree"}, 1);
    mount(site, GetParam());
    site.backUp();
    filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
    EXPECT_THAT(backUpUnproved(site).lostPaths(), ElementsAre("tree/0"));
    const SnapshotRows rows(site.repository, site.backUp().info);
    EXPECT_THAT(rows.copies(), IsEmpty());
    EXPECT_THAT(rows.notes, testing::IsEmpty());
  });
}

// The small nights are merged with the one that dropped the file, and not with the large one that found it again.
TEST_P(Lost, LackAFileThatAnEarlierNightHasFoundAgain) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId tree = makeFiles(filesystem, {kRoot, "tree"}, 600);
    filesystem.make({tree, "back"}, FileType::kRegular);
    mount(site, GetParam());
    site.backUp();
    filesystem.rename({tree, "back"}, {MemoryFilesystem::kTop, "back"});
    site.backUp();
    filesystem.rename({MemoryFilesystem::kTop, "back"}, {tree, "back"});
    makeFiles(filesystem, {kRoot, "more"}, 200);
    site.backUp();
    for (int night = 0; night < 4; ++night) {
      filesystem.remove({tree, std::to_string(night)});
      const std::set<Bytes> lost = backUpUnproved(site).lostPaths();
      EXPECT_TRUE(lost.contains(fmt::format("tree/{}", night)));
      EXPECT_FALSE(lost.contains("tree/back"));
    }
  });
}

TEST_P(Lost, LackWhatIsExcludedOrSeenElsewhere) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId tree = makeFiles(filesystem, {kRoot, "tree"}, 3);
    makeFiles(filesystem, {kRoot, "private"}, 1);
    mount(site, GetParam());
    site.backUp();
    site.parameters.excludes = {"private", "1"};
    filesystem.rename({tree, "2"}, {kRoot, "moved"});
    for (const char* name : {"tree", "private"}) filesystem.rename({kRoot, name}, {MemoryFilesystem::kTop, name});
    const SnapshotRows rows = backUpUnproved(site);
    EXPECT_EQ(rows.lostPaths(),
              (GetParam() == Ids::kByPath ? std::set<Bytes>{"tree/0", "tree/2"} : std::set<Bytes>{"tree/0"}));
  });
}

TEST_P(Lost, KeepAllTheirLinks) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId tree = makeFiles(filesystem, {kRoot, "tree"}, 1);
    filesystem.link(filesystem.at({tree, "0"}), {makeFiles(filesystem, {tree, "other"}, 0), "link"});
    mount(site, GetParam());
    site.backUp();
    filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
    // The source's own does not get in the way.
    makeFiles(filesystem, {kRoot, "~lost"}, 1);
    EXPECT_THAT(backUpUnproved(site).lostPaths(), ElementsAre("tree/0", "tree/other/link"));
  });
}

TEST_P(Lost, NeitherHideAFallNorFeignOne) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const auto problems = [&] { return forget(site.repository, {.policy = {{1}}}).problems; };
    mount(site, GetParam());
    makeFiles(filesystem, {kRoot, "a"}, 10);
    site.backUp();
    for (const auto& [from, to] : {std::pair("a", "b"), std::pair("b", "c")}) {
      filesystem.rename({kRoot, from}, {kRoot, to});
      backUpUnproved(site);
    }
    EXPECT_EQ(site.backUp().info.files, 10);
    EXPECT_THAT(problems(), IsEmpty());
    filesystem.rename({kRoot, "c"}, {MemoryFilesystem::kTop, "away"});
    backUpUnproved(site);
    problems();
    EXPECT_EQ(site.backUp().info.files, 0);
    EXPECT_THAT(problems(), ElementsAre(testing::HasSubstr("sharp fall")));
  });
}

TEST_P(Lost, AShortNightThatHasYetToFindThemShowsNoFall) {
  for (const bool is_gone : {false, true}) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const auto problems = [&] { return forget(site.repository, {.policy = {{1}}}).problems; };
      mount(site, GetParam());
      const ObjectId top = makeFiles(filesystem, {kRoot, "a"}, 0);
      for (int number = 0; number < 20; ++number) makeFiles(filesystem, {top, std::to_string(number)}, 10);
      site.backUp();
      site.backUp();
      ObjectId deep = kRoot;
      for (int level = 0; level < 30; ++level) deep = makeFiles(filesystem, {deep, "deep"}, 0);
      filesystem.rename({kRoot, "a"}, {is_gone ? MemoryFilesystem::kTop : deep, "b"});
      const SnapshotInfo cut = Night(site, {.begin = 20, .hurry = 30}).run([] {});
      ASSERT_EQ(cut.verdict, Verdict::kIncomplete);
      ASSERT_LT(cut.files, 100);
      EXPECT_THAT(problems(), IsEmpty());
      EXPECT_EQ(site.repository.snapshots().size(), 3);
      site.backUp();
      EXPECT_EQ(problems().size(), is_gone);
      EXPECT_EQ(site.repository.snapshots().size(), is_gone ? 4 : 1);
    });
  }
}

// A file moves into a directory that cannot be listed. `plant` changes the second night after that.
std::string judgeWith(const std::function<void(SnapshotRows::LostFile&, SnapshotRows&)>& plant) {
  std::string flaw;
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({kRoot, "file"}, FileType::kRegular);
    const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
    filesystem.failing = [&](ObjectId id) { return id == closed; };
    LostOracle oracle;
    for (int night = 0; night < 3 && flaw.empty(); ++night) {
      sleepFor(24h);
      if (night == 1) filesystem.rename({kRoot, "file"}, {closed, "file"});
      const SnapshotInfo info = site.backUp().info;
      SnapshotRows rows(site.repository, info);
      if (night == 2) plant(rows.lost.at(file), rows);
      flaw = oracle.check(site.repository, info, rows, Oracle(filesystem));
    }
  });
  return flaw;
}

TEST(LostFiles, TheOracleCatchesPlantedMistakes) {
  using testing::HasSubstr;
  EXPECT_EQ(judgeWith([](auto&, auto&) {}), "");
  EXPECT_THAT(judgeWith([](auto&, auto& rows) { rows.lost.clear(); }), HasSubstr("lost its copy"));
  EXPECT_THAT(judgeWith([](auto& file, auto&) { file.was_in.insert(kRoot); }), HasSubstr("other directories"));
  EXPECT_THAT(judgeWith([](auto& file, auto&) { file.paths = {"closed/file"}; }), HasSubstr("has changed"));
  EXPECT_THAT(judgeWith([](auto& file, auto&) { file.contents = {}; }), HasSubstr("has changed"));
}

TEST(LostFiles, StayIfTheyHaveMovedIntoADirectoryThatCannotBeListed) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "project"}, 1), "0"});
    const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
    mount(site, Ids::kStable);
    site.backUp();
    filesystem.failing = [&](ObjectId id) { return id == closed; };
    filesystem.rename({kRoot, "project"}, {closed, "project"});
    sleepFor(1h);
    const SnapshotInfo info = site.backUp().info;
    EXPECT_EQ(info.verdict, Verdict::kPartial);
    EXPECT_TRUE(SnapshotRows(site.repository, info).lost.contains(file));
  });
}

TEST(Mounts, ADirectoryOfTheLastSnapshotThatDodgesEveryListingIsFoundByItsId) {
  for (const bool excluded : {false, true}) {
    onSite(2, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.excludes = {"private"};
      const ObjectId busy = makeFiles(filesystem, {kRoot, "busy"}, 1);
      const Place inside{makeFiles(filesystem, {kRoot, excluded ? "private" : "public"}, 0), "dodger"};
      const Place outside{MemoryFilesystem::kTop, "dodger"};
      const ObjectId dodger = makeFiles(filesystem, {kRoot, "dodger"}, 3);
      site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kOpenable); };
      site.backUp();
      filesystem.rename({kRoot, "dodger"}, outside);
      filesystem.before_call = [&](std::string_view call) {
        saveByRename(filesystem, {busy, "0"});
        if (call == "parentOf" && filesystem.at(outside)) filesystem.rename(outside, inside);
      };
      const SnapshotRows rows(site.repository, site.backUp().info);
      EXPECT_EQ(filesystem.at(inside), dodger);
      EXPECT_EQ(rows.contents.contains(filesystem.at({dodger, "0"})), !excluded);
    });
  }
}

}  // namespace
}  // namespace sheaf
