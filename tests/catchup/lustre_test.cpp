// Nights from Lustre's change logs, through the real reader.

#include "catchup/scene.h"
#include "repository/sealed_object.h"
#include "support/memory_lustre.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

constexpr const char* kLastingCopies = "parameters/log-memory/";

void playOnLustre(const std::function<void(Scene&, MemoryFilesystem&, MemoryLustre&)>& test) {
  play(
      [&](Scene& scene, MemoryFilesystem& fs) {
        MemoryLustre lustre(fs);
        scene.parameters.reader = MemoryLustre::kUser;
        for (int record = 0; record < 2; ++record) lustre.mark();
        test(scene, fs, lustre);
      },
      {.servers = 2, .lists_ids = false});
}

std::string reasonFor(Scene& scene, BackupMode mode, Proof proof) {
  const SnapshotInfo info = scene.night(mode).info;
  EXPECT_EQ(info.proof, proof);
  return scene.repository.load(info).facts.rescan_reason;
}

TEST(Lustre, SaysWhatTheAdministratorMustType) {
  playOnLustre([](Scene& scene, MemoryFilesystem&, MemoryLustre& lustre) {
    scene.parameters.reader = "sheaf-by-default";
    EXPECT_THAT(reasonFor(scene, BackupMode::kFull, Proof::kRelisting), HasSubstr("changelog_register"));
    scene.parameters.reader = "cl1,cl2";
    EXPECT_THAT(reasonFor(scene, BackupMode::kRescan, Proof::kRelisting), HasSubstr("fs-MDT0001 changelog_register"));
    scene.parameters.reader = "cl1,cl1";
    lustre.rollBack(1, 2);
    EXPECT_THAT(reasonFor(scene, BackupMode::kRescan, Proof::kRelisting), HasSubstr("lfs mkdir -i 1"));
    for (int record = 0; record < 2; ++record) lustre.mark();
    EXPECT_THAT(reasonFor(scene, BackupMode::kRescan, Proof::kLog), HasSubstr("no place"));
    EXPECT_EQ(reasonFor(scene, BackupMode::kLog, Proof::kLog), "");
  });
}

TEST(Lustre, ANightLeavesOneRecordInEachLogAndSeeksSeldom) {
  playOnLustre([](Scene& scene, MemoryFilesystem& fs, MemoryLustre& lustre) {
    const ObjectId file = scene.create(kRoot, "file");
    scene.night(BackupMode::kFull);
    for (int record = 0; record < 150'000; ++record) fs.chgrp(file);
    lustre.seeks = 0;
    EXPECT_EQ(counter(scene.night(BackupMode::kLog).counters, "log_records"), 150'000);
    EXPECT_EQ(lustre.heldRecords(), 2);
    EXPECT_LT(lustre.seeks, 36);
  });
}

TEST(Lustre, ANightReadsEachRecordLittleMoreThanOnce) {
  for (const uint64_t most_unread : {100, 10'000}) {
    playOnLustre([&](Scene& scene, MemoryFilesystem& fs, MemoryLustre& lustre) {
      const ObjectId file = scene.create(kRoot, "file");
      lustre.most_unread = 100;
      scene.night(BackupMode::kFull);
      for (int record = 0; record < 3000; ++record) fs.chgrp(file);
      lustre.records_read = 0;
      lustre.most_unread = most_unread;
      scene.night(BackupMode::kLog);
      EXPECT_LT(lustre.records_read, 3600);
      EXPECT_EQ(scene.storedBytes(kLastingCopies), 0);
    });
  }
}

// Reading a log of that many records takes about a second for each sixteen.
void lengthenLogs(MemoryFilesystem& fs, MemoryLustre& lustre, int records) {
  lustre.most_unread = 64;
  for (int record = 0; record < records; ++record) lustre.mark();
  fs.before_call = [](std::string_view call) { sleepFor(call == "records" ? 1s : 0s); };
}

TEST(Lustre, ALogThatIsLongerThanTheNightGivesASnapshotEachNightAndIsCaughtUpWith) {
  playOnLustre([](Scene& scene, MemoryFilesystem& fs, MemoryLustre& lustre) {
    scene.night(BackupMode::kFull);
    const ObjectId early = scene.create(kRoot, "early");
    lengthenLogs(fs, lustre, 16 * 1000);
    const ObjectId late = scene.create(kRoot, "late");
    scene.parameters.has_deadline = true;
    for (int night = 0; night < 2; ++night) {
      const size_t held = lustre.heldRecords();
      const Time end{wallClock().seconds + 600};
      scene.deadline = {Deadline::Window{wallClock(), end, /*winds_down=*/true}};
      const SnapshotRows rows(scene.repository, scene.night(BackupMode::kLog, Verdict::kIncomplete).info);
      EXPECT_LT(wallClock(), end);
      EXPECT_TRUE(rows.contents.contains(early));
      EXPECT_LT(lustre.heldRecords(), held - 8000);
    }
    scene.deadline = {Deadline::Window{wallClock(), {wallClock().seconds + 600}, /*winds_down=*/true}};
    EXPECT_TRUE(scene.rows(BackupMode::kLog).contents.contains(late));
  });
}

TEST(Lustre, WhatALostRunHasClearedServesTheNext) {
  for (const bool loses_copies : {false, true}) {
    playOnLustre([&](Scene& scene, MemoryFilesystem& fs, MemoryLustre& lustre) {
      scene.night(BackupMode::kFull);
      scene.create(kRoot, "early");
      lengthenLogs(fs, lustre, 16 * 300);
      EXPECT_FALSE(within(200s, [&] { scene.backUp(); }));
      EXPECT_LT(lustre.heldRecords(), 2 * 16 * 200);
      scene.store->remove(listKeys(*scene.store, stored::kLogCopies.folder()));
      if (loses_copies) scene.store->remove({listKeys(*scene.store, kLastingCopies).front()});
      fs.before_call = [](std::string_view) {};
      EXPECT_EQ(scene.night(loses_copies ? BackupMode::kRescan : BackupMode::kLog).info.files, 1);
      EXPECT_EQ(scene.storedBytes(kLastingCopies), 0);
    });
  }
}

TEST(Lustre, WhatAReplacedLeadClearsWhileItsSuccessorOpensTheRunIsNoGap) {
  playOnLustre([](Scene& scene, MemoryFilesystem& fs, MemoryLustre& lustre) {
    scene.night(BackupMode::kFull);
    scene.create(kRoot, "early");
    lengthenLogs(fs, lustre, 16 * 30);
    const std::unique_ptr<Source> source = makeMemorySource(fs);
    SegmentCache cache(*scene.store, scene.repository.sealer());
    Services services{randomName(), scene.repository.sealer(), cache};
    Group replaced;
    replaced.spawn([&] {
      Stage stage;
      advanceStage(*makeBackup(scene.repository, *source, scene.parameters, services), stage);
    });
    // The successor has read how far the copies go, and stalls before it asks the logs about that place.
    for (const size_t held = lustre.heldRecords(); lustre.heldRecords() == held;) sleepFor(100ms);
    bool opens = false;
    scene.before_planning = [&](Stage& stage, Services&) { opens = stage.state.empty(); };
    fs.before_call = [&](std::string_view call) {
      if (call == "end" && std::exchange(opens, false)) replaced.wait();
    };
    EXPECT_EQ(scene.night(BackupMode::kLog).info.files, 1);
  });
}

// Whether the night has looked at every file.
bool nightWithList(Scene& scene, const std::string& flaw = "") {
  sleepFor(1h);
  scene.parameters.rescan_seconds = 1000 * 86400;
  scene.parameters.open_files =
      flaw.empty() ? packOpenFiles(scene.filesystem.openFiles(), wallClock()) : OpenFiles{.flaw = flaw};
  const Scene::Night night = scene.backUp();
  EXPECT_EQ(night.broken, "");
  EXPECT_EQ(night.info.verdict, Verdict::kComplete);
  return night.operations >= night.info.files;
}

TEST(Lustre, AListOfOpenFilesSparesTheCheckOfAllUnlessItFailsOrAServerRestarts) {
  playOnLustre([](Scene& scene, MemoryFilesystem& fs, MemoryLustre& lustre) {
    const std::vector<ObjectId> files = scene.fill(kRoot, 200);
    const auto writeToOpen = [&](ObjectId file) {
      fs.openForWriting(file);
      fs.write(file);
    };
    sleepFor(72h);
    EXPECT_TRUE(nightWithList(scene));
    writeToOpen(files[0]);
    EXPECT_FALSE(nightWithList(scene));
    writeToOpen(files[1]);
    EXPECT_TRUE(nightWithList(scene, "it has failed"));
    EXPECT_FALSE(nightWithList(scene));
    writeToOpen(files[3]);
    for (const size_t log : {0, 1}) fs.dropHandles(log);
    lustre.restart(1);
    EXPECT_TRUE(nightWithList(scene));
    EXPECT_FALSE(nightWithList(scene));
  });
}

TEST(Lustre, OpenFilesComeBackFromTheirParts) {
  std::vector<ObjectId> ids{{0x200000007, uint64_t{1} << 32}, {UINT64_MAX, UINT64_MAX}};
  for (uint64_t number = 1; number < 70'000; ++number) ids.push_back({0x200000401 + number % 3, number << 32});
  std::vector<ObjectId> found;
  size_t bytes = 0;
  for (const Bytes& part : packOpenFiles(ids, {}).parts) {
    std::ranges::copy(unpackOpenFiles(part), std::back_inserter(found));
    bytes += part.size();
  }
  std::ranges::sort(ids);
  EXPECT_EQ(found, ids);
  EXPECT_LT(bytes, 3 * ids.size());
}

TEST(Lustre, AHoleFarFromTheEndIsWaitedFor) {
  playOnLustre([](Scene& scene, MemoryFilesystem&, MemoryLustre& lustre) {
    scene.night(BackupMode::kFull);
    lustre.stallRecord(0, 20s);
    for (int record = 0; record < 100; ++record) lustre.mark();
    scene.night(BackupMode::kLog);
    lustre.stallRecord(0, 10min);
    for (int record = 0; record < 100; ++record) lustre.mark();
    EXPECT_THAT(reasonFor(scene, BackupMode::kRescan, Proof::kRelisting), HasSubstr("lately lost record"));
  });
}

TEST(Lustre, ALostRegistrationIsNoQuietLog) {
  playOnLustre([](Scene& scene, MemoryFilesystem&, MemoryLustre& lustre) {
    scene.night(BackupMode::kFull);
    lustre.deregister(1);
    scene.fill(kRoot, 20);
    EXPECT_THAT(reasonFor(scene, BackupMode::kRescan, Proof::kRelisting), HasSubstr("changelog_register"));
  });
}

TEST(Lustre, AReaderThatLagsCostsNoRescanAndHidesNoLostRegistration) {
  for (const bool is_2_18 : {false, true}) {
    playOnLustre([&](Scene& scene, MemoryFilesystem&, MemoryLustre& lustre) {
      lustre.is_2_18 = is_2_18;
      for (int record = 0; record < 5; ++record) lustre.mark();
      lustre.addLaggingReader();
      reasonFor(scene, BackupMode::kFull, Proof::kLog);
      for (const char* name : {"second", "third"}) {
        EXPECT_EQ(reasonFor(scene, BackupMode::kLog, Proof::kLog), "");
        scene.create(kRoot, name);
        EXPECT_EQ(reasonFor(scene, BackupMode::kLog, Proof::kLog), "");
      }
      lustre.deregister(1);
      scene.create(kRoot, "last");
      EXPECT_THAT(reasonFor(scene, BackupMode::kRescan, Proof::kRelisting), HasSubstr("changelog_register"));
    });
  }
}

TEST(Lustre, AWalkThatClearsItsCopiesKeepsItsRegistrationBesideAReaderThatLags) {
  playOnLustre([](Scene& scene, MemoryFilesystem& fs, MemoryLustre& lustre) {
    lustre.is_2_18 = true;
    lustre.addLaggingReader();
    bool waited = false;
    fs.before_call = [&](std::string_view call) {
      if (call != "list" || std::exchange(waited, true)) return;
      for (int copies = 0; copies < 2; ++copies) {
        for (int record = 0; record < 5; ++record) lustre.mark();
        sleepFor(12s);
      }
    };
    EXPECT_EQ(reasonFor(scene, BackupMode::kFull, Proof::kLog), "");
    EXPECT_TRUE(waited);
    EXPECT_EQ(reasonFor(scene, BackupMode::kLog, Proof::kLog), "");
  });
}

TEST(Lustre, IndexesThatAreUsedAgainAreAGap) {
  playOnLustre([](Scene& scene, MemoryFilesystem&, MemoryLustre& lustre) {
    scene.fill(kRoot, 20);
    scene.night(BackupMode::kFull);
    lustre.rollBack(0, 1);
    for (int record = 0; record < 2; ++record) lustre.mark();
    EXPECT_THAT(reasonFor(scene, BackupMode::kRescan, Proof::kLog), HasSubstr("gap"));
  });
}

TEST(Lustre, AHoleThatStaysIsAGapAndIsPassedOnlyOnceItIsOld) {
  playOnLustre([](Scene& scene, MemoryFilesystem&, MemoryLustre& lustre) {
    scene.night(BackupMode::kFull);
    lustre.loss_share = 1;
    scene.create(kRoot, "unlogged");
    lustre.mark();
    EXPECT_THAT(reasonFor(scene, BackupMode::kRescan, Proof::kRelisting), HasSubstr("lost record 3"));
    sleepFor(2h);
    reasonFor(scene, BackupMode::kRescan, Proof::kLog);
    reasonFor(scene, BackupMode::kLog, Proof::kLog);
  });
}

TEST(Lustre, ARecordThatIsLostAtTheVeryEndIsAGap) {
  playOnLustre([](Scene& scene, MemoryFilesystem&, MemoryLustre& lustre) {
    scene.night(BackupMode::kFull);
    lustre.loss_share = 1;
    scene.create(kRoot, "unlogged");
    EXPECT_EQ(scene.night(BackupMode::kRescan).info.files, 1);
  });
}

// The change goes with its record, which no cut has reached.
TEST(Lustre, ACrashThatUndoesWhatTheWalkHasSeenIsAGap) {
  playOnLustre([](Scene& scene, MemoryFilesystem& fs, MemoryLustre& lustre) {
    const ObjectId file = scene.create(kRoot, "file");
    bool renamed = false;
    bool crashed = false;
    fs.before_call = [&](std::string_view call) {
      if (call == "list" && !std::exchange(renamed, true))
        lustre.unlogged([&] { fs.rename({kRoot, "file"}, {kRoot, "undone"}); });
      if (call != "end" || !renamed || std::exchange(crashed, true)) return;
      lustre.unlogged([&] { fs.rename({kRoot, "undone"}, {kRoot, "file"}); });
      lustre.restart(1);
    };
    EXPECT_EQ(scene.rows(BackupMode::kFull).backlinks[file], named({"file"}));
    EXPECT_TRUE(crashed);
  });
}

TEST(Lustre, ACrashThatUndoesRecordsAfterTheLastNightsFirstCutIsAGap) {
  playOnLustre([](Scene& scene, MemoryFilesystem& fs, MemoryLustre& lustre) {
    const ObjectId file = scene.create(kRoot, "file");
    scene.night(BackupMode::kFull);
    fs.chgrp(file);
    scene.during("refreshing", [&] { lustre.mark(); });
    scene.night(BackupMode::kLog);
    lustre.rollBack(0, 1);
    EXPECT_THAT(reasonFor(scene, BackupMode::kRescan, Proof::kLog), HasSubstr("gap"));
  });
}

TEST(Lustre, AMigratedTreeIsNotReadAgain) {
  playOnLustre([](Scene& scene, MemoryFilesystem& fs, MemoryLustre&) {
    const ObjectId top = scene.mkdir(kRoot, "top");
    std::vector<ObjectId> files = scene.fill(top, 10);
    files.push_back(fs.make({top, "large"}, FileType::kRegular, true));
    sleepFor(1h);
    scene.night(BackupMode::kFull);
    fs.migrate(top);
    for (const ObjectId file : files) fs.migrate(file);
    const Scene::Night night = scene.night(BackupMode::kLog);
    EXPECT_EQ(night.info.files, 11);
    EXPECT_EQ(counter(night.counters, "files_read"), 0);
  });
}

TEST(Lustre, AMigrationThatNeverEndsMakesOneSnapshotPartial) {
  playOnLustre([](Scene& scene, MemoryFilesystem& fs, MemoryLustre&) {
    const ObjectId top = scene.mkdir(kRoot, "top");
    scene.fill(top, 3);
    scene.night(BackupMode::kFull);
    fs.before_call = [&](std::string_view call) {
      if (call == "end") fs.migrate(top);
    };
    const SnapshotRows rows(scene.repository, scene.night(BackupMode::kLog, Verdict::kPartial).info);
    EXPECT_EQ(std::ranges::count(rows.notes, Place{kRoot, "top"}, &Note::place), 1);
    fs.before_call = [](std::string_view) {};
    EXPECT_EQ(scene.night(BackupMode::kLog).info.files, 3);
  });
}

}  // namespace
}  // namespace sheaf
