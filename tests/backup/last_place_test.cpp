// What a snapshot keeps and lists when a run could not look everywhere, or could not read what has a name now.

#include "backup/night.h"

namespace sheaf {
namespace {

using testing::Contains;

// Calls `change` once, before that pass.
void beforePass(MemorySite& site, uint32_t pass, std::function<void()> change) {
  site.before_stage = [pass, change = std::move(change)](const Stage& stage) mutable {
    if (decode<BackupState>(stage.state).relist.pass == pass && change) std::exchange(change, {})();
  };
}

TEST(LastPlace, AnUnreadableFileThatReplacesASavedOneKeepsItsError) {
  onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 1);
    const ObjectId fresh = filesystem.make({MemoryFilesystem::kTop, "new"}, FileType::kRegular, true);
    bool reading = false;
    filesystem.before_call = [&](std::string_view call) { reading = call == "read"; };
    filesystem.failing = [&](ObjectId id) { return id == fresh && reading; };
    beforePass(site, 2, [&] { filesystem.rename({MemoryFilesystem::kTop, "new"}, {directory, "0"}); });
    const MemorySite::Night night = backUp(site, Verdict::kPartial);
    EXPECT_GT(filesystem.failures, 0);
    EXPECT_EQ(SnapshotRows(site.repository, night.info).at({"d", "0"}), fresh);
    EXPECT_THAT(reasons(site, night), Contains(Note::kUnreadable));
  });
}

TEST(LastPlace, AFileThatTheLastPassMissesAndThatLosesItsNameIsStoredUnderItsId) {
  onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kOpenable);
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 1);
    const ObjectId file = filesystem.at({directory, "0"});
    beforePass(site, 2, [&] {
      filesystem.rename({directory, "0"}, {MemoryFilesystem::kTop, "unseen"});
      filesystem.make({directory, "0"}, FileType::kRegular);
    });
    const SnapshotRows rows(site.repository, backUp(site).info);
    EXPECT_EQ(rows.at({"d", "0~" + formatId(file)}), file);
  });
}

// After each number of calls, so that some pass lists the directory when it is empty and not yet removed.
TEST(LastPlace, ARemovedDirectoryStaysForWhatHasLeftIt) {
  for (int emptied = 0; emptied < 20; ++emptied) {
    for (int removed = emptied; removed < 25; ++removed) {
      onSite(1, {.logged = false, .all_recent = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        const ObjectId old = makeFiles(filesystem, {kRoot, "d"}, 0);
        const ObjectId file = filesystem.at({makeFiles(filesystem, {old, "tree"}, 1), "0"});
        int calls = 0;
        filesystem.before_call = [&](std::string_view) {
          if (calls == emptied) filesystem.rename({old, "tree"}, {kRoot, "tree"});
          if (calls++ != removed) return;
          filesystem.remove({kRoot, "d"});
          filesystem.make({kRoot, "d"}, FileType::kDirectory);
        };
        EXPECT_TRUE(SnapshotRows(site.repository, site.backUp().info).contents.contains(file))
            << emptied << ' ' << removed;
      });
    }
  }
}

TEST(LastPlace, ACacheTagDoesNotCoverUpTheErrorOfItsDirectory) {
  onSite(1, {.logged = false, .tag_share = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 1);
    backUp(site);
    filesystem.make({directory, Bytes(kCacheTagName)}, FileType::kRegular);
    ASSERT_TRUE(filesystem.isCache(directory));
    int failures_left = 2;
    filesystem.failing = [&](ObjectId id) { return id == directory && failures_left-- > 0; };
    EXPECT_THAT(reasons(site, backUp(site, Verdict::kPartial)),
                testing::IsSupersetOf({Note::kUnreadable, Note::kHidden}));
  });
}

// Closes one night after each number of calls, until it has time for all.
TEST(LastPlace, WhatMovesBelowAPendingDirectoryIsKeptAndNotReadAgain) {
  for (const bool logged : {true, false}) {
    int kept = 0;
    Verdict verdict = Verdict::kIncomplete;
    for (uint64_t calls = 0; verdict == Verdict::kIncomplete && !HasFailure(); ++calls) {
      onSite(calls, {.logged = logged}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        const ObjectId old_home = makeFiles(filesystem, {kRoot, "old"}, 0);
        const ObjectId tree = makeFiles(filesystem, {old_home, "tree"}, 3);
        makeFiles(filesystem, {kRoot, "loose"}, 2);
        sleepFor(1h);
        const SnapshotRows before(site.repository, backUp(site).info);
        const ObjectId new_home = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "new"}, 0), "deep"}, 0);
        filesystem.rename({old_home, "tree"}, {new_home, "tree"});
        filesystem.remove({kRoot, "old"});
        filesystem.rename({before.at({"loose"}), "0"}, {new_home, "0"});
        filesystem.remove({before.at({"loose"}), "1"});

        const SnapshotInfo info = Night(site, {.begin = calls}).run([] {});
        verdict = info.verdict;
        const SnapshotRows rows(site.repository, info);
        EXPECT_EQ(rows.copies().at(before.at({"loose", "0"})), before.contents.at(before.at({"loose", "0"})));
        EXPECT_TRUE(rows.copies().contains(filesystem.at({tree, "2"})));
        for (const auto& [id, file] : rows.lost) EXPECT_EQ(file.paths, before.pathsOf(id));
        kept += rows.lostPaths().contains("loose/0");
        if (logged) EXPECT_FALSE(rows.copies().contains(before.at({"loose", "1"}))) << "the log proves it deleted";
        EXPECT_EQ(counter(backUp(site).counters, "files_read"), 0);
      });
    }
    EXPECT_GT(kept, 0);
  }
}

TEST(LastPlace, DirectoriesThatHaveMovedIntoOneAnotherStillGuardWhatIsKept) {
  int kept = 0;
  for (const bool logged : {true, false}) {
    Verdict verdict = Verdict::kIncomplete;
    for (uint64_t calls = 0; verdict == Verdict::kIncomplete && !HasFailure(); ++calls) {
      onSite(calls, {.logged = logged}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        const ObjectId guard = makeFiles(filesystem, {kRoot, "guard"}, 0);
        const ObjectId inner = makeFiles(filesystem, {guard, "inner"}, 2);
        const std::vector files{filesystem.at({inner, "0"}), filesystem.at({inner, "1"})};
        sleepFor(1h);
        backUp(site);
        const ObjectId new_home = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "new"}, 0), "deep"}, 0);
        filesystem.rename({inner, "0"}, {new_home, "0"});
        filesystem.rename({guard, "inner"}, {new_home, "inner"});
        filesystem.rename({kRoot, "guard"}, {inner, "guard"});

        const SnapshotInfo info = Night(site, {.begin = calls}).run([] {});
        verdict = info.verdict;
        const SnapshotRows rows(site.repository, info);
        for (ObjectId above : files) {
          if (rows.lost.contains(above)) {
            EXPECT_THAT(rows.lost.at(above).paths, testing::ElementsAre(testing::StartsWith("guard/inner/")));
            ++kept;
            continue;
          }
          ASSERT_TRUE(rows.contents.contains(above));
          while (above != kRoot && above != guard && above != new_home)
            above = rows.backlinks.at(above).begin()->parent;
          EXPECT_NE(above, kRoot) << logged << ' ' << calls;
        }
        const SnapshotRows next(site.repository, backUp(site).info);
        EXPECT_EQ(next.at({"new", "deep", "inner", "guard"}), guard);
        EXPECT_EQ(next.names.size(), 6);
      });
    }
  }
  EXPECT_GT(kept, 0);
}

TEST(LastPlace, WhatLeavesADirectoryThatHasMovedOutOfARemovedOneStaysInIt) {
  int kept = 0;
  for (const bool logged : {true, false}) {
    Verdict verdict = Verdict::kIncomplete;
    for (uint64_t calls = 0; verdict == Verdict::kIncomplete && !HasFailure(); ++calls) {
      onSite(calls, {.logged = logged}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        const ObjectId old_home = makeFiles(filesystem, {kRoot, "old"}, 0);
        const ObjectId guard = makeFiles(filesystem, {old_home, "private"}, 1);
        const ObjectId work = makeFiles(filesystem, {kRoot, "work"}, 0);
        const ObjectId file = filesystem.at({guard, "0"});
        sleepFor(1h);
        backUp(site);
        filesystem.rename({old_home, "private"}, {work, "private"});
        filesystem.remove({kRoot, "old"});
        const ObjectId sorted = makeFiles(filesystem, {makeFiles(filesystem, {guard, "new"}, 0), "deep"}, 0);
        filesystem.rename({guard, "0"}, {sorted, "0"});

        const SnapshotInfo info = Night(site, {.begin = calls}).run([] {});
        verdict = info.verdict;
        const SnapshotRows rows(site.repository, info);
        kept += rows.lost.contains(file);
        EXPECT_THAT(rows.lost.contains(file) ? rows.lost.at(file).paths : rows.pathsOf(file),
                    testing::ElementsAre(testing::HasSubstr("/private/")));
      });
    }
  }
  EXPECT_GT(kept, 0);
}

TEST(LastPlace, PendingWorkBehindAnErrorIsAnErrorOfARunThatHadTheTime) {
  int behind = 0;
  for (uint64_t calls = 0; calls < 20; ++calls) {
    onSite(calls, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
      const ObjectId inner = makeFiles(filesystem, {closed, "inner"}, 3);
      const SnapshotRows first(site.repository, Night(site, {.begin = calls}).run([] {}));
      behind += std::ranges::count(first.notes, inner, &Note::id) > 0;
      filesystem.failing = [&](ObjectId id) { return id == closed; };
      EXPECT_EQ(backUp(site, Verdict::kPartial).info.pending, 0);
      filesystem.failing = [](ObjectId) { return false; };
      backUp(site);
    });
  }
  EXPECT_GT(behind, 0);
}

}  // namespace
}  // namespace sheaf
