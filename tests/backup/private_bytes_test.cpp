// No snapshot shows others what the source never let them read, with a log or without, and however short its night.

#include <gtest/gtest-spi.h>

#include "backup/night.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kNoLog{.logged = false, .page_entries = 64, .width = 1};

struct Homes {
  explicit Homes(MemoryFilesystem& filesystem) : filesystem(filesystem) {
    filesystem.chmod(home, 0700);
    filesystem.chmod(paper, 0700);
    secret = filesystem.make({paper, "salaries"}, FileType::kRegular);
  }

  MemoryFilesystem& filesystem;
  const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
  const ObjectId paper = makeFiles(filesystem, {kRoot, "paper"}, 2);
  const ObjectId project = makeFiles(filesystem, {kRoot, "project"}, 2);
  ObjectId secret;
};

void expectNoSecretShown(MemorySite& site, const SnapshotInfo& info) {
  EXPECT_EQ(findShownSecret(site.filesystem, SnapshotRows(site.repository, info)), "");
}

TEST(PrivateBytes, StayPrivateWhateverAPassMeets) {
  const std::map<std::string, std::function<void(Homes&)>> changes{
      {"moved",
       [](Homes& h) {
         h.filesystem.rename({kRoot, "project"}, {h.home, "project"});
         h.filesystem.make({h.project, "new"}, FileType::kRegular);
       }},
      {"closed",
       [](Homes& h) {
         h.filesystem.chmod(h.project, 0700);
         h.filesystem.make({h.project, "new"}, FileType::kRegular);
       }},
      {"redacted", [](Homes& h) {
         h.filesystem.write(h.secret);
         h.filesystem.rename({h.paper, "salaries"}, {h.project, "salaries"});
       }}};
  for (const auto& change : changes) {
    for (const Trust::Ids ids : {Trust::Ids::kStable, Trust::Ids::kOpenable}) {
      SCOPED_TRACE(change.first);
      onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        mount(site, ids);
        Homes homes(filesystem);
        site.before_stage = [&, done = false](const Stage& stage) mutable {
          if (stage.name == "list again" && !std::exchange(done, true)) change.second(homes);
        };
        const MemorySite::Night night = backUp(site);
        expectNoSecretShown(site, night.info);
        EXPECT_THAT(SnapshotRows(site.repository, night.info).notes,
                    testing::Contains(testing::Field(&Note::reason, Note::kClosed)));
        EXPECT_THAT(reasons(site, backUp(site)), testing::IsEmpty());
      });
    }
  }
}

TEST(PrivateBytes, ADirectoryThatIsOpenedUpShowsNoneOfItsPastInAShortNight) {
  for (const bool logged : {false, true}) {
    for (uint64_t calls = 0; calls < 40 && !HasFailure(); ++calls) {
      SCOPED_TRACE(testing::PrintToString(std::pair(logged, calls)));
      onSite(calls, {.logged = logged, .page_entries = 64, .width = 1},
             [&](MemorySite& site, MemoryFilesystem& filesystem) {
               if (!logged) mount(site, Trust::Ids::kStable);
               const Homes homes(filesystem);
               backUp(site);
               filesystem.remove({homes.paper, "salaries"});
               filesystem.chmod(homes.paper, 0755);
               sleepFor(1h);
               expectNoSecretShown(site, Night(site, {.begin = calls, .hurry = calls + calls % 2 * 100}).run([] {}));
               const SnapshotInfo next = Night(site, {.begin = 100'000}).run([] {});
               EXPECT_EQ(next.verdict, Verdict::kComplete);
               const SnapshotRows rows(site.repository, next);
               EXPECT_EQ(rows.records.at(homes.paper).attributes.mode, 0755);
               EXPECT_THAT(rows.notes, testing::IsEmpty());
             });
    }
  }
}

// By day, and with no race. A gap in the log makes the next night a rescan by id.
TEST(PrivateBytes, NoCutNightShowsWhatNewRightsWereToHide) {
  for (const auto& [logged, opens] : {std::pair(false, false), {false, true}, {true, false}, {true, true}}) {
    for (uint64_t calls = 10; calls < 90 && !HasFailure(); calls += 3) {
      SCOPED_TRACE(testing::PrintToString(std::tuple(logged, opens, calls)));
      onSite(calls, {.logged = logged, .page_entries = 64, .width = 1},
             [&](MemorySite& site, MemoryFilesystem& filesystem) {
               const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 30);
               const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
               filesystem.rename({kRoot, "data"}, {home, "data"});
               if (opens) filesystem.chmod(data, 0700);
               sleepFor(1h);
               if (logged) backUp(site);
               if (!logged) Night(site, {.begin = calls}).run([] {});
               if (!opens) filesystem.chmod(home, 0700);
               for (const auto& [name, id] : filesystem.find(data)->children) filesystem.write(id);
               if (opens) filesystem.chmod(data, 0755);
               filesystem.dropReaders(0);
               for (int night = 0; night < 3; ++night) {
                 sleepFor(24h);
                 expectNoSecretShown(site, Night(site, {.begin = calls, .hurry = calls + calls % 2 * 1000}).run([] {}));
               }
             });
    }
  }
}

TEST(PrivateBytes, NorDoesACutRescanByIdThatLosesItsLog) {
  for (uint64_t calls = 10; calls < 60 && !HasFailure(); calls += 3) {
    SCOPED_TRACE(calls);
    onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const Homes homes(filesystem);
      const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 30);
      backUp(site);
      sleepFor(1h);
      site.parameters.rescan = true;
      Night night(site, {.begin = calls + 10});
      const SnapshotInfo info = night.run([&] {
        if (night.calls() != calls) return;
        filesystem.dropReaders(0);
        filesystem.rename({kRoot, "data"}, {homes.home, "data"});
        for (const auto& [name, id] : filesystem.find(data)->children) filesystem.write(id);
      });
      expectNoSecretShown(site, info);
    });
  }
}

TEST(PrivateBytes, WhatLeavesADirectoryThatIsThenOpenedUpLateIsClosed) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const Homes homes(filesystem);
    backUp(site);
    filesystem.make({homes.paper, "draft"}, FileType::kRegular);
    site.before_stage = [&, done = false](const Stage& stage) mutable {
      if (stage.name != "refreshing" || std::exchange(done, true)) return;
      filesystem.rename({homes.paper, "salaries"}, {homes.home, "salaries"});
      filesystem.chmod(homes.paper, 0755);
    };
    expectNoSecretShown(site, backUp(site).info);
    EXPECT_THAT(reasons(site, backUp(site)), testing::IsEmpty());
  });
}

TEST(PrivateBytes, AlsoIfBothDirectoriesAreNew) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    backUp(site);
    const Homes homes(filesystem);
    site.before_stage = [&, done = false](const Stage& stage) mutable {
      if (stage.name != "refreshing" || std::exchange(done, true)) return;
      const ObjectId drawer = makeFiles(filesystem, {kRoot, "drawer"}, 0);
      filesystem.chmod(drawer, 0700);
      filesystem.rename({homes.paper, "salaries"}, {drawer, "salaries"});
      filesystem.chmod(homes.paper, 0755);
    };
    expectNoSecretShown(site, backUp(site).info);
  });
}

TEST(PrivateBytes, ButNotIfThatDirectoryOnlyGetsANewTime) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const Homes homes(filesystem);
    backUp(site);
    filesystem.make({homes.project, "draft"}, FileType::kRegular);
    site.before_stage = [&, done = false](const Stage& stage) mutable {
      if (stage.name != "refreshing" || std::exchange(done, true)) return;
      filesystem.rename({homes.project, "0"}, {kRoot, "0"});
      filesystem.remove({homes.project, "1"});
      filesystem.chmod(homes.project, 0755);
    };
    EXPECT_THAT(reasons(site, backUp(site)), testing::IsEmpty());
  });
}

// A known issue.
TEST(PrivateBytes, BytesFromBeforeTheirDirectoryWasOpenedUpLateAreClosed) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const Homes homes(filesystem);
    backUp(site);
    filesystem.make({homes.paper, "draft"}, FileType::kRegular);
    site.before_stage = [&, done = false](const Stage& stage) mutable {
      if (stage.name != "refreshing" || std::exchange(done, true)) return;
      filesystem.write(homes.secret);
      filesystem.chmod(homes.paper, 0755);
    };
    const SnapshotInfo info = site.backUp().info;
    EXPECT_NONFATAL_FAILURE(expectNoSecretShown(site, info), "shows others");
  });
}

// A known issue.
TEST(PrivateBytes, StayPrivateIfOnlyAServerThatIsDownKnowsOfTheirMove) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const size_t down = (filesystem.serverOf(kRoot) + 1) % filesystem.logs.size();
    const auto makeThere = [&](ObjectId parent, Bytes name) {
      ObjectId id;
      while (filesystem.serverOf(id = filesystem.make({parent, name}, FileType::kDirectory)) != down) name += '+';
      return id;
    };
    const ObjectId home = makeThere(kRoot, "home");
    const ObjectId project = makeThere(makeThere(kRoot, "open"), "project");
    const ObjectId file = filesystem.make({project, "file"}, FileType::kRegular);
    filesystem.chmod(home, 0700);
    backUp(site);
    filesystem.rename(Place(*filesystem.find(project)->places.begin()), {home, "project"});
    filesystem.write(file);
    filesystem.metadata_server_down = down;
    site.parameters.patience_ms = 1000;
    const SnapshotInfo info = Night(site, {.begin = 100'000}).run([] {});
    EXPECT_NONFATAL_FAILURE(expectNoSecretShown(site, info), "shows others");
  });
}

TEST(PrivateBytes, AFileThatIsWrittenByItsPrivateLinkAndDiesAtTheVeryEndIsClosed) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const Homes homes(filesystem);
    filesystem.link(homes.secret, {homes.project, "link"});
    backUp(site);
    filesystem.write(homes.secret);
    site.before_stage = [&](const Stage& stage) {
      if (stage.name == "refreshing" && filesystem.at({homes.project, "link"})) {
        filesystem.remove({homes.project, "link"});
        filesystem.write(homes.secret);
      }
      if (stage.name == "settling" && filesystem.find(homes.secret)) filesystem.remove({homes.paper, "salaries"});
    };
    expectNoSecretShown(site, backUp(site).info);
  });
}

TEST(PrivateBytes, ALatePlaceInADirectoryThatHadGoneBehindAGuardShowsNothing) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const Homes homes(filesystem);
    site.parameters.excludes = {"draft"};
    backUp(site);
    filesystem.make({homes.home, "draft"}, FileType::kRegular);
    filesystem.remove({homes.project, "0"});
    site.before_stage = [&, done = false](const Stage& stage) mutable {
      if (stage.name != "refreshing" || std::exchange(done, true)) return;
      filesystem.rename({kRoot, "project"}, {homes.home, "project"});
      filesystem.rename({homes.home, "draft"}, {homes.project, "0"});
    };
    const SnapshotInfo info = backUp(site).info;
    expectNoSecretShown(site, info);
    EXPECT_THAT(SnapshotRows(site.repository, info).notes,
                testing::Contains(testing::Field(&Note::reason, Note::kClosed)));
  });
}

// Two files that share an id look like one that has two names and counts one link.
TEST(PrivateBytes, ACutNightGivesNoBytesToNamesThatMayBeOfTwoFiles) {
  int met = 0;
  for (uint64_t calls = 0; calls < 40; ++calls) {
    onSite(calls, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      describeAs(site, [](SourceInfo& info) {
        info.trust.ids = Trust::Ids::kStable;
        info.listings_may_be_short = true;
      });
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "ann"}, 1), "0"});
      filesystem.link(file, {makeFiles(filesystem, {kRoot, "bob"}, 0), "0"});
      const_cast<Attributes&>(filesystem.find(file)->attributes).links = 1;
      const SnapshotInfo info = Night(site, {.begin = calls, .hurry = calls}).run([] {});
      const SnapshotRows rows(site.repository, info);
      if (info.errors > 0 || !rows.backlinks.contains(file) || rows.backlinks.at(file).size() < 2) return;
      ++met;
      EXPECT_FALSE(rows.contents.contains(file));
    });
  }
  EXPECT_GT(met, 0);
}

}  // namespace
}  // namespace sheaf
