// A log shows no writes, so a file that is held open must stay known through every night that does not follow the log.

#include "backup/night.h"
#include "backup/night/long_rescan.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

struct Scene {
  MemorySite& site;
  MemoryFilesystem& filesystem;
  std::vector<ObjectId> files;  // of the last log, which has no gap
  std::vector<ObjectId> held;

  void holdOne() {
    held.push_back(files.at(held.size()));
    filesystem.openForWriting(held.back());
  }
  Handover night(const Night::Plan& plan, const std::function<void(Night&)>& between_calls = [](Night&) {}) {
    sleepFor(24h);
    Night night(site, plan);
    return readHandover(site.repository.load(night.run([&] { between_calls(night); })));
  }
};

// After `nights`, writes through the handles must be saved from the log, and closed files must be forgotten.
void expectWritesSaved(const std::function<void(Scene&)>& nights) {
  onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    Scene scene{site, filesystem};
    for (int directory = 0; directory < 40; ++directory) {
      for (const auto& [name, id] :
           filesystem.find(makeFiles(filesystem, {kRoot, std::to_string(directory)}, 3))->children)
        if (filesystem.serverOf(id) == filesystem.logs.size() - 1) scene.files.push_back(id);
    }
    backUp(site);
    scene.holdOne();
    backUp(site);
    scene.holdOne();
    nights(scene);
    scene.holdOne();
    scene.night({});
    scene.night({});
    for (const ObjectId id : scene.held) filesystem.write(id);
    const SnapshotInfo info = Night(site, {}).run([] {});
    EXPECT_EQ(info.mode, BackupMode::kLog);
    const SnapshotRows rows(site.repository, info);
    for (const ObjectId& id : scene.held)
      EXPECT_EQ(rows.records.at(id).version, filesystem.find(id)->version) << "file " << &id - scene.held.data();
    for (const ObjectId id : scene.held) filesystem.close(id);
    EXPECT_TRUE(scene.night({}).tables.writers.empty());
  });
}

TEST(OpenWriters, AreKnownAfterARescanOfSeveralNightsWithoutTheLog) {
  expectWritesSaved([](Scene& scene) {
    for (int night = 0; night < 3; ++night) {
      scene.filesystem.dropReaders(0);
      scene.night({.begin = 100});
    }
    int nights = 0;
    do {
      ASSERT_LT(++nights, 12);
      scene.holdOne();
      // Its opening and its close are read by two nights.
      nights % 2 == 1 ? scene.filesystem.openForWriting(scene.held[0]) : scene.filesystem.close(scene.held[0]);
    } while (scene.night({.begin = 50}).rescan_progress.open || nights % 2 == 1);
    EXPECT_GT(nights, 2);
  });
}

TEST(OpenWriters, AreKnownAfterAGapInAnotherLog) {
  expectWritesSaved([](Scene& scene) { scene.filesystem.dropReaders(0); });
}

TEST(OpenWriters, AreKnownAfterARunHasStartedOverOrLostItsLog) {
  for (const bool closes : {false, true}) {
    for (const char* row : {"catch-up/read", "catch-up/objects", "catch-up/names"}) {
      SCOPED_TRACE(testing::Message() << row << (closes ? ", closing" : ""));
      expectWritesSaved([&](Scene& scene) {
        bool lost = false;
        scene.filesystem.make({kRoot, "new"}, FileType::kRegular);
        scene.night({.begin = closes ? 100'000 : UINT64_MAX}, [&](Night& night) {
          if (night.row != row || std::exchange(lost, true)) return;
          scene.holdOne();
          scene.filesystem.dropReaders(0);
          if (closes) night.closeNow();
        });
        EXPECT_TRUE(lost);
      });
    }
  }
}

TEST(OpenWriters, AreKnownSinceARegistrationWhoseRunLostItsSourceAtOnce) {
  expectWritesSaved([](Scene& scene) {
    for (const ObjectId id : std::exchange(scene.held, {})) scene.filesystem.close(id);
    scene.night({});
    scene.filesystem.dropReaders(scene.filesystem.logs.size() - 1);
    scene.night({.begin = 1, .loses_source = true});
  });
}

// The copies are all that is left of those records.
TEST(OpenWriters, AreKnownFromWhatAWalkHasCopiedAndCleared) {
  for (const bool closes : {false, true}) {
    SCOPED_TRACE(closes);
    expectWritesSaved([&](Scene& scene) {
      MemoryFilesystem::Log& log = scene.filesystem.logs.back();
      enum { kWalking, kOpened, kLost } step = kWalking;
      // With a deadline, --rescan would follow the log first.
      scene.site.parameters.excludes = {"new rule"};
      scene.night({.begin = closes ? 100'000 : UINT64_MAX, .copies_logs = true}, [&](Night& night) {
        if (night.row != "walk/tree" || step == kLost) return;
        sleepFor(1s);
        if (step == kWalking) {
          step = kOpened;
          scene.holdOne();
        } else if (step == kOpened && log.readers.at(scene.site.parameters.reader) == log.records.size()) {
          step = kLost;
          scene.filesystem.dropReaders(0);
          if (closes) night.closeNow();
        }
      });
      EXPECT_EQ(step, kLost);
    });
  }
}

TEST(OpenWriters, AreKnownFromWhatWalksHaveClearedThatWereGivenUp) {
  expectWritesSaved([](Scene& scene) {
    const MemoryFilesystem::Log& log = scene.filesystem.logs.back();
    scene.site.parameters.rescan = true;
    for (int runs = 0; runs < 2; ++runs) {
      const size_t held = scene.held.size();
      const auto giveUpOnceCleared = [&](Night& night) {
        if (night.row != "walk/tree") return;
        sleepFor(1s);
        if (scene.held.size() == held) scene.holdOne();
        if (log.readers.at(scene.site.parameters.reader) == log.records.size())
          night.after_stage = [] { fail(Fault::kFailed, "given up"); };
      };
      EXPECT_THROW(scene.night({.copies_logs = true}, giveUpOnceCleared), Error);
      scene.site.store->remove(listKeys(*scene.site.store, stored::kLogCopies.folder()));
      scene.holdOne();
    }
    scene.night({});
    EXPECT_THAT(listKeys(*scene.site.store, stored::kParameters.folder()), testing::IsEmpty());
    scene.site.parameters.rescan = false;
  });
}

TEST(OpenWriters, AreKnownFromWhatFollowsAGap) {
  expectWritesSaved([](Scene& scene) {
    scene.night({});
    MemoryFilesystem::Log& log = scene.filesystem.logs.back();
    scene.filesystem.chgrp(scene.files.back());
    log.readers.at(scene.site.parameters.reader) = log.records.size();
  });
}

TEST(OpenWriters, AFileThatIsWrittenUnseenAndLeavesItsNameLateIsNotStale) {
  for (const bool dies : {false, true}) {
    onSite(1, {.misses_opens = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.rescan_seconds = 86400;
      const ObjectId job = makeFiles(filesystem, {kRoot, "job"}, 1);
      const ObjectId file = filesystem.at({job, "0"});
      filesystem.openForWriting(file);
      sleepFor(100h);
      backUp(site);
      filesystem.write(file);
      sleepFor(1h);
      beforeRow(site, "catch-up/share",
                [&] { dies ? filesystem.remove({job, "0"}) : void(filesystem.rename({job, "0"}, {kRoot, "done"})); });
      const MemorySite::Night night = backUp(site);
      EXPECT_EQ(night.info.verdict, Verdict::kComplete);
      EXPECT_EQ(reasons(site, night), dies ? std::vector{Note::kVanished} : std::vector<Note::Reason>());
    });
  }
}

// Between the two cuts, it has no name in the catalog while all files are checked, and then gets its name back.
TEST(OpenWriters, NorIsOneThatIsRemovedOrLeavesTheRootAtAnyCall) {
  for (const bool dies : {false, true}) {
    bool has_left = true;
    for (int call = 0; has_left && !HasFailure(); ++call) {
      onSite(call, {.misses_opens = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        site.parameters.rescan_seconds = 86400;
        const ObjectId file = filesystem.make({kRoot, "log"}, FileType::kRegular);
        filesystem.openForWriting(file);
        sleepFor(100h);
        backUp(site);
        filesystem.write(file);
        sleepFor(1h);
        filesystem.before_call = [&, calls = 0](std::string_view) mutable {
          if (calls++ != call) return;
          dies ? filesystem.remove({kRoot, "log"})
               : void(filesystem.rename({kRoot, "log"}, {MemoryFilesystem::kTop, "log"}));
        };
        backUp(site);
        has_left = !filesystem.at({kRoot, "log"});
      });
    }
  }
}

// A new rule takes a name by its directory's old path, until the rules are applied again below what has moved.
TEST(OpenWriters, NorIsOneThatIsExcludedWhileAllFilesAreChecked) {
  for (const char* rule : {"/old/job/log", "/old/job", "/old/fresh"}) {
    SCOPED_TRACE(rule);
    onSite(1, {.misses_opens = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.rescan_seconds = 86400;
      const ObjectId top = filesystem.make({kRoot, "old"}, FileType::kDirectory);
      const ObjectId job = filesystem.make({top, "job"}, FileType::kDirectory);
      const ObjectId file = filesystem.make({job, "log"}, FileType::kRegular);
      filesystem.openForWriting(file);
      sleepFor(100h);
      backUp(site);
      filesystem.write(file);
      filesystem.rename({kRoot, "old"}, {kRoot, "new"});
      if (ByteView(rule).ends_with("fresh"))
        filesystem.rename({job, "log"}, {filesystem.make({top, "fresh"}, FileType::kDirectory), "log"});
      site.parameters.excludes = {rule};
      sleepFor(1h);
      EXPECT_EQ(backUp(site).info.files, 1);
    });
  }
}

TEST(OpenWriters, TheLookForThemBlamesNoDirectoryForTheFileThatHasTakenItsName) {
  onSite(1, {.misses_opens = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = 86400;
    site.parameters.patience_ms = 1000;
    const ObjectId job = makeFiles(filesystem, {kRoot, "job"}, 0);
    backUp(site);
    sleepFor(1h);
    beforeRow(site, "catch-up/share", [&] {
      filesystem.rename({kRoot, "job"}, {kRoot, "done"});
      filesystem.data_server_down = filesystem.make({kRoot, "job"}, FileType::kRegular).low % 4;
    });
    const SnapshotRows rows(site.repository, site.backUp().info);
    EXPECT_EQ(std::ranges::count(rows.notes, job, &Note::id), 0);
  });
}

}  // namespace
}  // namespace sheaf
