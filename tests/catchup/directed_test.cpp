// Interleavings that random churn rarely or never draws, and what a night may cost.

#include <algorithm>

#include "backup/catchup/tasks.h"
#include "catchup/scene.h"
#include "format/lack.h"

namespace sheaf {
namespace {

TEST(CatchUp, KeepsTheChildOfADirectoryThatDiedUnread) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId safe = scene.mkdir(kRoot, "safe");
    scene.night(BackupMode::kFull);
    const ObjectId doomed = scene.mkdir(kRoot, "doomed");
    const ObjectId child = scene.create(doomed, "child");
    scene.during("refreshing", [&] {
      fs.rename({doomed, "child"}, {safe, "child"});
      fs.remove({kRoot, "doomed"});
    });
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"doomed", "child"}), child);
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"safe", "child"}), child);
  });
}

TEST(CatchUp, EndsBesideAJobThatCreatesOnOneLogAndRenamesOnAnother) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    std::map<size_t, ObjectId> on_server;
    for (const char* name : {"a", "b", "c"}) {
      const ObjectId id = scene.mkdir(kRoot, name);
      on_server[fs.serverOf(id)] = id;
    }
    int made = 0;
    fs.before_call = [&](std::string_view call) {
      if (call != "end") return;
      scene.create(on_server.at(0), "new");
      fs.rename({on_server.at(0), "new"}, {on_server.at(2), std::to_string(++made)});
    };
    EXPECT_LE(std::ranges::count(scene.night(BackupMode::kFull).stages, "following"), 2);
  });
}

TEST(CatchUp, KeepsAPathThatIsReplacedByARename) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.night(BackupMode::kFull);
    scene.create(kRoot, "report");
    ObjectId successor;
    scene.during("refreshing", [&] {
      successor = scene.create(kRoot, "report.tmp");
      fs.rename({kRoot, "report.tmp"}, {kRoot, "report"});
    });
    const SnapshotRows rows = scene.rows(BackupMode::kLog);
    EXPECT_EQ(rows.at({"report"}), successor);
    EXPECT_EQ(rows.names.size(), 1);
  });
}

TEST(CatchUp, KeepsEachLinkThatIsRenamedLate) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId file = scene.create(kRoot, "still");
    for (const char* name : {"once", "twice", "last"}) fs.link(file, {kRoot, name});
    fs.link(file, {kTop, "outside"});
    scene.night(BackupMode::kFull);
    scene.create(kRoot, "trigger");
    scene.during("refreshing", [&] {
      fs.rename({kRoot, "once"}, {kRoot, "once1"});
      fs.rename({kRoot, "twice"}, {kRoot, "twice1"});
      fs.rename({kRoot, "twice1"}, {kRoot, "twice2"});
      fs.rename({kTop, "outside"}, {kTop, "outside1"});
      fs.rename({kRoot, "last"}, {kRoot, "last1"});
    });
    const SnapshotRows rows = scene.rows(BackupMode::kLog);
    EXPECT_EQ(rows.backlinks.at(file), named({"still", "once", "twice", "last"}));
    EXPECT_TRUE(rows.notes.empty());
    EXPECT_EQ(scene.rows(BackupMode::kLog).backlinks.at(file), named({"still", "once1", "twice2", "last1"}));
  });
}

// The records are the same, but for their order: a to b, and b to c.
TEST(CatchUp, TellsOneLinkThatMovedTwiceFromTwoThatMovedOnce) {
  for (const bool two : {false, true}) {
    play([two](Scene& scene, MemoryFilesystem& fs) {
      const ObjectId file = scene.create(kRoot, "a");
      fs.link(file, {two ? kRoot : kTop, "b"});
      scene.night(BackupMode::kFull);
      scene.create(kRoot, "trigger");
      scene.during("refreshing", [&] {
        if (two) fs.rename({kRoot, "b"}, {kRoot, "c"});
        fs.rename({kRoot, "a"}, {kRoot, "b"});
        if (!two) fs.rename({kRoot, "b"}, {kRoot, "c"});
      });
      const SnapshotRows rows = scene.rows(BackupMode::kLog);
      EXPECT_EQ(rows.backlinks.at(file), two ? named({"a", "b"}) : named({"a"}));
      EXPECT_TRUE(rows.notes.empty());
    });
  }
}

TEST(CatchUp, ListsALinkedFileThatIsRenamedWheneverItIsLookedAt) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId file = scene.create(kRoot, "0");
    fs.link(file, {kTop, "outside"});
    scene.night(BackupMode::kFull);
    int name = 0;
    fs.before_call = [&](std::string_view) {
      fs.rename({kRoot, std::to_string(name)}, {kRoot, std::to_string(name + 1)});
      ++name;
    };
    const SnapshotRows rows = scene.rows(BackupMode::kLog);
    EXPECT_EQ(rows.backlinks.at(file).size(), 2);
    ASSERT_EQ(rows.notes.size(), 1);
    EXPECT_EQ(rows.notes[0].reason, Note::kStillChanging);
    fs.before_call = [](std::string_view) {};
    EXPECT_TRUE(scene.rows(BackupMode::kLog).notes.empty());
  });
}

TEST(CatchUp, KeepsManyLinksThatAreAllRenamedLateAndNoMore) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    constexpr int kLinks = 30;
    const ObjectId file = scene.create(kRoot, "0");
    for (int i = 1; i < kLinks; ++i) fs.link(file, {kRoot, std::to_string(i)});
    const SnapshotRows before = scene.rows(BackupMode::kFull);
    scene.create(kRoot, "trigger");
    scene.during("refreshing", [&] {
      for (int i = 0; i < kLinks; ++i) {
        const Bytes name = std::to_string(i);
        fs.rename({kRoot, name}, {kRoot, name + "x"});
        fs.rename({kRoot, name + "x"}, {kRoot, name + "y"});
      }
    });
    EXPECT_EQ(scene.rows(BackupMode::kLog).backlinks.at(file), before.backlinks.at(file));
  });
}

TEST(CatchUp, LeavesLateMoversWhereTheyWereWithoutWeighingPlaces) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId a = scene.mkdir(kRoot, "a");
    const ObjectId b = scene.mkdir(a, "b");
    const ObjectId file = scene.create(b, "file");
    scene.night(BackupMode::kFull);
    scene.create(kRoot, "trigger");
    scene.during("refreshing", [&] {
      fs.rename({a, "b"}, {kRoot, "b"});
      fs.rename({kRoot, "a"}, {b, "a"});
      fs.rename({b, "file"}, {a, "file"});
    });
    const auto night = scene.night(BackupMode::kLog);
    EXPECT_EQ(SnapshotRows(scene.repository, night.info).at({"a", "b", "file"}), file);
    EXPECT_EQ(std::ranges::count(night.stages, "settling"), 1);
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"b", "a", "file"}), file);
  });
}

TEST(CatchUp, ReadsNothingKnownAgainInAnOldSubtreeThatCameIn) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId known = scene.mkdir(kRoot, "known");
    scene.fill(known, 50);
    const ObjectId inner = scene.mkdir(scene.mkdir(kTop, "outside"), "inner");
    scene.fill(inner, 10);
    sleepFor(1h);
    scene.night(BackupMode::kFull);
    fs.rename({kTop, "outside"}, {kRoot, "outside"});
    // After the directory's own times have been read.
    int lists = 0;
    fs.before_call = [&](std::string_view call) {
      if (call == "list" && ++lists == 2) fs.rename({kRoot, "known"}, {inner, "known"});
    };
    const auto night = scene.night(BackupMode::kLog);
    EXPECT_EQ(night.info.files, 60);
    EXPECT_EQ(counter(night.counters, "files_read"), 10);
  });
}

TEST(CatchUp, KeepsNoChunksOfALargeFileThatShrankAndMovedIntoANewDirectory) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId file = fs.make({kRoot, "large"}, FileType::kRegular, true);
    ObjectId fresh;
    fs.before_call = [&](std::string_view call) {
      if (call == "read" && !fresh) fresh = scene.mkdir(kRoot, "new");
    };
    scene.during("refreshing", [&] {
      fs.write(file, true);
      fs.rename({kRoot, "large"}, {fresh, "small"});
    });
    const SnapshotRows rows = scene.rows(BackupMode::kFull);
    EXPECT_EQ(rows.records.at(file).data, ObjectRecord::kWhole);
    EXPECT_TRUE(rows.with_unused_chunks.empty());
  });
}

TEST(CatchUp, AQuietNightAsksNothingOfTheSource) {
  play([](Scene& scene, MemoryFilesystem&) {
    scene.fill(kRoot, 100);
    const auto full = scene.night(BackupMode::kFull);
    const auto quiet = scene.night(BackupMode::kLog);
    EXPECT_EQ(quiet.operations, 0);
    EXPECT_EQ(scene.newRows(full.info, quiet.info), 0);
  });
}

TEST(CatchUp, RenamingADirectoryWritesAFewRowsAndReadsNoFile) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.fill(scene.mkdir(kRoot, "big"), 5000);
    const auto full = scene.night(BackupMode::kFull);
    fs.rename({kRoot, "big"}, {scene.mkdir(kRoot, "new"), "moved"});
    const auto night = scene.night(BackupMode::kLog);
    EXPECT_LE(night.operations, 10);
    EXPECT_LE(scene.newRows(full.info, night.info), 12 + 2);  // and the sums of the two directories above it
  });
}

TEST(CatchUp, FilesThatMoveIntoANewDirectoryAreOpenedOnce) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const std::vector<ObjectId> files = scene.fill(kRoot, 500);
    scene.night(BackupMode::kFull);
    const ObjectId fresh = scene.mkdir(kRoot, "new");
    for (size_t i = 0; i < files.size(); ++i) fs.rename({kRoot, std::to_string(i)}, {fresh, std::to_string(i)});
    const auto night = scene.night(BackupMode::kLog);
    EXPECT_EQ(counter(night.counters, "files_read"), 0);
    // A capture, and a lookup of the old name.
    EXPECT_LE(night.operations, 2 * files.size() + 10);
  });
}

TEST(CatchUp, ChgrpReadsNoContents) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const std::vector<ObjectId> files = scene.fill(kRoot, 2000);
    scene.night(BackupMode::kFull);
    for (const ObjectId id : files) fs.chgrp(id);
    const auto night = scene.night(BackupMode::kLog);
    EXPECT_EQ(counter(night.counters, "bytes_read"), 0);
    EXPECT_EQ(night.operations, files.size());
  });
}

TEST(CatchUp, SplitsManyChangesAndLooksOnceAtEach) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId directory = scene.mkdir(kRoot, "d");
    const std::vector<ObjectId> files = scene.fill(directory, 20000);
    scene.night(BackupMode::kFull);
    for (int round = 0; round < 5; ++round) {
      for (const ObjectId id : files) fs.write(id);
    }
    EXPECT_EQ(scene.night(BackupMode::kLog).operations, files.size());
    scene.create(kRoot, "trigger");
    const auto renameAll = [&](const Bytes& from, const Bytes& to) {
      for (size_t i = 0; i < 1500; ++i)
        fs.rename({directory, std::to_string(i) + from}, {kRoot, std::to_string(i) + to});
    };
    scene.during("refreshing", [&] { renameAll("", "x"); });
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"d", "1499"}), files[1499]);
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"1499x"}), files[1499]);
  });
}

TEST(CatchUp, ReadsAFileEveryNightWhileItIsOpenForWriting) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId file = scene.create(kRoot, "journal");
    scene.night(BackupMode::kFull);
    fs.openForWriting(file);
    fs.openForWriting(file);
    for (int night = 0; night < 4; ++night) {
      fs.write(file);
      if (night == 1) fs.close(file);
      EXPECT_EQ(scene.night(BackupMode::kLog).operations, 1);
    }
    fs.close(file);
    scene.night(BackupMode::kLog);
    EXPECT_EQ(scene.night(BackupMode::kLog).operations, 0);
  });
}

TEST(CatchUp, CountsWritersAcrossAFullRunAndARescan) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const std::vector<ObjectId> files = scene.fill(kRoot, 3);
    scene.night(BackupMode::kFull);
    fs.openForWriting(files[0]);
    scene.night(BackupMode::kLog);
    fs.openForWriting(files[1]);
    scene.parameters.full = true;
    scene.night(BackupMode::kFull);
    fs.openForWriting(files[2]);
    scene.parameters.rescan = std::exchange(scene.parameters.full, false);
    scene.night(BackupMode::kRescan);
    scene.parameters.rescan = false;
    for (const ObjectId id : files) fs.write(id);
    EXPECT_EQ(counter(scene.night(BackupMode::kLog).counters, "files_read"), 3);
  });
}

TEST(CatchUp, KeepsLookingAtAFileThatMovesInWithAHandleOlderThanTheLog) {
  const auto test = [](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId held = scene.create(kTop, "held");
    fs.openForWriting(held);
    scene.night(BackupMode::kFull);
    scene.fill(kRoot, 5);
    fs.rename({kTop, "held"}, {kRoot, "held"});
    scene.night(BackupMode::kLog);
    fs.write(held);
    const MemorySite::Night night = scene.night(BackupMode::kLog);
    EXPECT_EQ(counter(night.counters, "files_read"), 1);
    EXPECT_EQ(night.operations, 1) << "the log shows every writer of the files that it saw being made";
  };
  play(test, {.all_recent = true});
}

TEST(CatchUp, DropsASubtreeThatLeftAndKeepsItsOtherLinks) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const std::vector<ObjectId> files = scene.fill(scene.mkdir(scene.mkdir(kRoot, "a"), "b"), 1000);
    fs.link(files[0], {kRoot, "link"});
    scene.night(BackupMode::kFull);
    fs.rename({kRoot, "a"}, {kTop, "a"});
    EXPECT_EQ(scene.rows(BackupMode::kLog).with_rows, (std::set{kRoot, files[0]}));
  });
}

TEST(CatchUp, ARescanThatCannotTellWhoHoldsANameLeavesTheOldHolderOne) {
  const auto test = [](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId sick = scene.mkdir(kRoot, "sick");
    const ObjectId moved = scene.mkdir(sick, "name");
    scene.night(BackupMode::kFull);
    fs.rename({sick, "name"}, {kRoot, "moved"});
    scene.create(sick, "name");
    std::string_view last_call;
    fs.before_call = [&](std::string_view call) { last_call = call; };
    fs.failing = [&](ObjectId id) { return id == sick && last_call == "lookUp"; };
    const SnapshotRows rows(scene.repository, scene.night(BackupMode::kRescan, Verdict::kPartial).info);
    EXPECT_EQ(rows.backlinks.at(moved), named({"moved"}));
  };
  play(test, {.persistent = false, .lists_ids = false, .hides_ids = true});
}

TEST(CatchUp, AFailedLookupDeletesNothingAndIsTriedUntilItSucceeds) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId sick = scene.mkdir(kRoot, "sick");
    const ObjectId moved = scene.mkdir(sick, "moved");
    scene.create(sick, "removed");
    scene.night(BackupMode::kFull);
    fs.rename({sick, "moved"}, {kRoot, "moved"});
    fs.remove({sick, "removed"});
    fs.failing = [&](ObjectId id) { return id == sick; };
    for (int night = 0; night < 2; ++night) {
      const SnapshotRows rows(scene.repository, scene.night(BackupMode::kLog, Verdict::kPartial).info);
      EXPECT_EQ(rows.at({"moved"}), moved);
      EXPECT_TRUE(rows.at({"sick", "removed"}));
    }
    fs.failing = [](ObjectId) { return false; };
    scene.night(BackupMode::kLog);
  });
}

TEST(CatchUp, DropsNothingThatAListingLacksBeforeAllIsSettled) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId sick = scene.mkdir(kRoot, "sick");
    const ObjectId moved = scene.mkdir(sick, "moved");
    scene.fill(moved, 10);
    scene.night(BackupMode::kFull);
    fs.failing = [&](ObjectId id) { return id == sick; };
    scene.parameters.rescan = true;
    scene.night(BackupMode::kRescan, Verdict::kPartial);
    fs.failing = [](ObjectId) { return false; };
    scene.parameters.rescan = false;
    fs.rename({sick, "moved"}, {kRoot, "moved"});
    EXPECT_EQ(counter(scene.night(BackupMode::kLog).counters, "files_read"), 0);
  });
}

TEST(CatchUp, ARescanCopesWithWhatLiesFarBelowAnUnreadableDirectory) {
  const auto test = [](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId sick = scene.mkdir(kRoot, "sick");
    const ObjectId below = scene.mkdir(sick, "below");
    const ObjectId moved = scene.create(below, "moved");
    ObjectId failing = scene.create(below, "unread");
    fs.failing = [&](ObjectId id) { return id == failing; };
    scene.night(BackupMode::kFull, Verdict::kPartial);
    fs.rename({below, "moved"}, {kRoot, "moved"});
    failing = sick;
    const SnapshotRows rows(scene.repository, scene.night(BackupMode::kRescan, Verdict::kPartial).info);
    EXPECT_EQ(rows.backlinks.at(moved), named({"moved"}));
    failing = {};
    EXPECT_TRUE(scene.rows(BackupMode::kRescan).notes.empty());
  };
  play(test, {.persistent = false, .lists_ids = false});
}

TEST(CatchUp, MissesNothingOfAGapInADirectoryThatLeavesAnUnreadableOne) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    // With such a rule, a rescan goes down the tree.
    scene.parameters.excludes = {"/sick/moved/out"};
    const ObjectId sick = scene.mkdir(kRoot, "sick");
    const ObjectId moved = scene.mkdir(sick, "moved");
    const ObjectId deep = scene.mkdir(moved, "deep");
    const ObjectId written = scene.create(deep, "written");
    scene.night(BackupMode::kFull);
    fs.write(written);
    const ObjectId made = scene.create(deep, "made");
    scene.create(moved, "out");
    for (size_t log = 0; log < fs.logs.size(); ++log) fs.dropReaders(log);
    fs.failing = [&](ObjectId id) { return id == sick; };
    EXPECT_EQ(scene.night(BackupMode::kRescan, Verdict::kPartial).info.files, 1);
    fs.rename({sick, "moved"}, {kRoot, "moved"});
    EXPECT_EQ(scene.night(BackupMode::kLog, Verdict::kPartial).info.files, 3);
    fs.failing = [](ObjectId) { return false; };
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"moved", "deep", "made"}), made);
  });
}

TEST(CatchUp, GoesOnWithoutALogThatIsSwitchedOff) {
  for (const char* phase : {"walk", "reading logs", "refreshing"}) {
    play([&](Scene& scene, MemoryFilesystem& fs) {
      const ObjectId directory = scene.mkdir(kRoot, "d");
      scene.night(BackupMode::kFull);
      scene.fill(directory, 3);
      scene.parameters.rescan = true;
      fs.before_call = [&](std::string_view call) {
        if (call == "list") fs.chgrp(directory);
      };
      scene.during(phase, [&] {
        fs.options.logged = false;
        fs.before_call = [](std::string_view) {};
      });
      const SnapshotInfo info = scene.night(BackupMode::kRescan).info;
      EXPECT_EQ(info.proof, Proof::kRelisting);
      EXPECT_EQ(info.files, 3);
      EXPECT_THAT(scene.repository.load(info).facts.rescan_reason, testing::HasSubstr("gap"));
    });
  }
}

TEST(CatchUp, AWalkWhoseLogHasEndedIsCutShortAndLosesNoContents) {
  play(
      [](Scene& scene, MemoryFilesystem& fs) {
        ObjectId directory = kRoot;
        for (int depth = 0; depth < 30; ++depth) scene.fill(directory = scene.mkdir(directory, "d"), 2);
        sleepFor(1h);
        int listings = 0;
        fs.before_call = [&](std::string_view call) {
          if (call != "list") return;
          sleepFor(20s);
          ++listings;
          if (listings == 20 || listings == 25) fs.dropReaders(0);
        };
        const Scene::Night night = scene.night(BackupMode::kFull);
        EXPECT_EQ(night.info.proof, Proof::kLog);
        EXPECT_GT(listings, 25 + 30);
        EXPECT_LT(listings, 2 * 31);
        EXPECT_EQ(counter(night.counters, "files_read"), 60);
      },
      {.servers = 1, .persistent = false});
}

TEST(CatchUp, AGapMeansARescan) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.night(BackupMode::kFull);
    scene.create(kRoot, "a");
    fs.dropReaders(fs.serverOf(kRoot));
    scene.night(BackupMode::kRescan);
    scene.create(kRoot, "b");
    scene.during("reading logs", [&] { fs.loseTail(fs.serverOf(kRoot), 1); });
    EXPECT_EQ(scene.night(BackupMode::kRescan).info.files, 2);
    scene.night(BackupMode::kLog);
  });
}

TEST(CatchUp, ARescanFindsWhatLeftAnUnreadableDirectoryDuringAGap) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId sick = scene.mkdir(kRoot, "sick");
    const ObjectId deep = scene.mkdir(scene.mkdir(kRoot, "a"), "b");
    const ObjectId file = scene.create(scene.mkdir(sick, "moved"), "file");
    scene.night(BackupMode::kFull);
    fs.rename({sick, "moved"}, {deep, "moved"});
    fs.dropReaders(0);
    fs.failing = [&](ObjectId id) { return id == sick; };
    scene.night(BackupMode::kRescan, Verdict::kPartial);
    scene.night(BackupMode::kLog, Verdict::kPartial);
    fs.failing = [](ObjectId) { return false; };
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"a", "b", "moved", "file"}), file);
  });
}

TEST(CatchUp, DoesNotBlameTheRepositoryForAFileThatKillsItsWalkers) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId file = scene.create(kRoot, "file");
    scene.night(BackupMode::kFull);
    fs.write(file);
    scene.deadly = [](const Task& task) { return task.kind == static_cast<uint8_t>(BackupTask::kCapture); };
    const SnapshotRows rows(scene.repository, scene.night(BackupMode::kLog, Verdict::kPartial).info);
    ASSERT_EQ(rows.notes.size(), 1);
    EXPECT_EQ(lackOf(rows.notes[0]).word, "unreadable");
  });
}

TEST(CatchUp, ALongWalkClearsOnlyWhatItHasCopied) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    for (int i = 0; i < 150; ++i) fs.change(kGrowingMix);
    int clears = 0;
    fs.before_call = [&](std::string_view call) {
      if (call == "list") sleepFor(20s);
      if (call == "list") fs.change(kEvenMix);
      clears += call == "clear" && scene.repository.snapshots().empty();
    };
    scene.night(BackupMode::kFull);
    EXPECT_GT(clears, 0);
    EXPECT_EQ(scene.storedBytes("logs/"), 0);
    scene.night(BackupMode::kLog);
  });
}

}  // namespace
}  // namespace sheaf
