// What is written behind a private directory during the catch-up must not show at the open path that it has left.

#include "catchup/scene.h"
#include "repository/damage.h"
#include "repository/sealed_object.h"
#include "support/memory_lustre.h"

namespace sheaf {
namespace {

// A saved file in /open/project/sub, which has been written since.
struct Project {
  Project(Scene& scene, bool large) : scene(scene), file(filesystem.make({sub, "file"}, FileType::kRegular, large)) {
    filesystem.chmod(closed, 0700);
    sleepFor(1h);
    saved = scene.rows(BackupMode::kFull).contents.at(file);
    filesystem.write(file);
    sleepFor(1h);
  }

  // The file is written again after `change`, once the cuts are taken.
  SnapshotRows night(const std::function<void(Project&)>& change) {
    scene.during("refreshing", [&] {
      change(*this);
      filesystem.write(file);
    });
    return scene.rows(BackupMode::kLog);
  }
  bool isHeldBackIn(const SnapshotRows& rows) const {
    return rows.contents.at(file) == saved && rows.notes.size() == 1 && rows.notes[0].reason == Note::kBusy;
  }
  bool isSavedIn(const SnapshotRows& rows) const {
    const MemoryFilesystem::Object& live = *filesystem.find(file);
    return rows.contents.at(file) == MemoryFilesystem::contents(file, live.version, live.attributes.size) &&
           rows.records.at(file).attributes == live.attributes && rows.notes.empty();
  }
  void moveTo(ObjectId directory) { filesystem.rename({open, "project"}, {directory, "project"}); }

  Scene& scene;
  MemoryFilesystem& filesystem = scene.filesystem;
  const ObjectId closed = scene.mkdir(kRoot, "closed");
  const ObjectId other = scene.mkdir(kRoot, "other");
  const ObjectId open = scene.mkdir(kRoot, "open");
  const ObjectId project = scene.mkdir(open, "project");
  const ObjectId sub = scene.mkdir(project, "sub");
  const ObjectId file;
  Contents saved;
};

using Changes = std::map<std::string, std::function<void(Project&)>>;

void playEach(const Changes& changes, const std::function<void(Project&, const SnapshotRows&)>& check) {
  for (const auto& change : changes) {
    for (const bool large : {false, true}) {
      SCOPED_TRACE(change.first + (large ? ", large" : ""));
      play([&](Scene& scene, MemoryFilesystem&) {
        Project project(scene, large);
        check(project, project.night(change.second));
        scene.night(BackupMode::kLog);
      });
    }
  }
}

TEST(Guard, FilesThatTheNightHasNotReadAreNotLookedUpInTheCatalog) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    const std::vector<ObjectId> files = scene.fill(kRoot, 4000);
    sleepFor(1h);
    const Snapshot base = scene.repository.load(scene.night(BackupMode::kFull).info);
    filesystem.write(files[0]);
    sleepFor(1h);
    std::string last;
    std::optional<uint64_t> read;
    scene.before_stage = [&](const Stage& stage) {
      const std::string row = decode<BackupState>(stage.state).cursor.row;
      const uint64_t bytes = takeTraffic().bytes_read;
      if (std::exchange(last, row) == "catch-up/guard") read = bytes;
      for (size_t i = 20; row == "catch-up/objects" && i < files.size(); i += 20) filesystem.write(files[i]);
    };
    scene.night(BackupMode::kLog);
    EXPECT_LT(read.value(), storedBytes(base.tables.at(kObjectsTable)) / 10);
  });
}

TEST(Guard, AFileThatIsWrittenBehindAPrivateDirectoryKeepsItsLastVersion) {
  const Changes hiding{{"an ancestor moves", [](Project& p) { p.moveTo(p.closed); }},
                       {"into a newborn", [](Project& p) { p.moveTo(p.scene.mkdir(p.closed, "new")); }},
                       {"out of the source",
                        [](Project& p) {
                          p.filesystem.chmod(kTop, 0700);
                          p.moveTo(kTop);
                        }},
                       {"in two steps",
                        [](Project& p) {
                          p.moveTo(p.other);
                          p.filesystem.rename({kRoot, "other"}, {p.closed, "other"});
                        }},
                       {"into one that is closed then",
                        [](Project& p) {
                          p.moveTo(p.other);
                          p.filesystem.chmod(p.other, 0750);
                        }},
                       {"an ancestor is closed", [](Project& p) { p.filesystem.chmod(p.project, 0700); }},
                       {"it moves", [](Project& p) { p.filesystem.rename({p.sub, "file"}, {p.closed, "file"}); }},
                       {"it is linked and unlinked", [](Project& p) {
                          p.filesystem.link(p.file, {p.closed, "file"});
                          p.filesystem.remove({p.sub, "file"});
                        }}};
  playEach(hiding, [](Project& project, const SnapshotRows& rows) {
    EXPECT_EQ(rows.at({"open", "project", "sub", "file"}), project.file);
    EXPECT_TRUE(project.isHeldBackIn(rows));
  });
}

void hide(Project& project) { project.moveTo(project.closed); }

// Damage is reported by id. So a damaged copy may stay under its own id, as for any file that cannot be read.
TEST(Guard, SoDoesOneWhoseSecondReadingFails) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    scene.parameters.rescan_seconds = 1;
    scene.before_stage = [&](const Stage& stage) {
      const std::string row = decode<BackupState>(stage.state).cursor.row;
      if (row == "catch-up/objects") {
        project.moveTo(project.closed);
        filesystem.write(project.file);
      }
      if (row == "catch-up/share") filesystem.failing = [&](ObjectId id) { return id == project.file; };
    };
    const SnapshotRows rows(scene.repository, scene.night(BackupMode::kLog, Verdict::kPartial).info);
    EXPECT_TRUE(rows.contents.at(project.file) == project.saved);
  });
}

TEST(Guard, ALastVersionThatIsDamagedStaysReportedUntilItIsStoredAgain) {
  for (const bool large : {false, true}) {
    play([&](Scene& scene, MemoryFilesystem&) {
      Project project(scene, large);
      const auto is_reported = [&] {
        SegmentCache cache(*scene.store, scene.repository.sealer());
        return TableReader(cache, scene.repository.damagedFiles(scene.parameters.name)).get(idKey(project.file));
      };
      std::optional<ObjectId> left = project.file;
      reportDamage(scene.repository, scene.parameters.name, [&] { return std::exchange(left, std::nullopt); });
      const SnapshotRows rows = project.night(hide);
      EXPECT_TRUE(rows.records.at(project.file).old);
      EXPECT_THAT(rows.notes, testing::ElementsAre(testing::Field(&Note::reason, Note::kBusy)));
      EXPECT_TRUE(is_reported());
      EXPECT_THAT(scene.rows(BackupMode::kLog).notes, testing::IsEmpty());
      EXPECT_FALSE(is_reported());
    });
  }
}

TEST(Guard, ALastVersionWhosePacksAreGoneIsGivenUp) {
  for (const bool large : {false, true}) {
    play([&](Scene& scene, MemoryFilesystem&) {
      Project project(scene, large);
      scene.store->remove(listKeys(*scene.store, "packs/"));
      std::optional<ObjectId> left = project.file;
      reportDamage(scene.repository, scene.parameters.name, [&] { return std::exchange(left, std::nullopt); });
      scene.during("refreshing", [&] {
        hide(project);
        scene.filesystem.write(project.file);
      });
      scene.may_fail_seal = true;
      const SnapshotInfo info = scene.backUp().info;
      EXPECT_EQ(info.verdict, Verdict::kPartial);
      EXPECT_EQ(SnapshotRows(scene.repository, info).records.at(project.file).data, ObjectRecord::kMissing);
      EXPECT_THAT(scene.rows(BackupMode::kLog).notes, testing::IsEmpty());
    });
  }
}

TEST(Guard, AMoveThatHidesNothingHoldsNothingBack) {
  const Changes harmless{
      {"to an open directory", [](Project& p) { p.moveTo(p.other); }},
      {"into an open newborn", [](Project& p) { p.moveTo(p.scene.mkdir(p.other, "new")); }},
      {"upwards", [](Project& p) { p.moveTo(kRoot); }},
      {"an ancestor stays open", [](Project& p) { p.filesystem.chmod(p.project, 0775); }},
      {"within its directory", [](Project& p) { p.filesystem.rename({p.sub, "file"}, {p.sub, "file.1"}); }}};
  playEach(harmless, [](Project&, const SnapshotRows& rows) { EXPECT_THAT(rows.notes, testing::IsEmpty()); });
}

TEST(Guard, NorDoesOneWithinAPrivateHome) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    filesystem.chmod(project.open, 0700);
    const ObjectId archive = scene.mkdir(project.open, "archive");
    EXPECT_THAT(project.night([&](Project& p) { p.moveTo(archive); }).notes, testing::IsEmpty());
  });
}

TEST(Guard, NorDoesOneBetweenDirectoriesOfOneGroup) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    for (const ObjectId directory : {project.open, project.other}) filesystem.chmod(directory, 02770);
    ASSERT_EQ(filesystem.find(project.open)->attributes.gid, filesystem.find(project.other)->attributes.gid);
    EXPECT_TRUE(project.isSavedIn(project.night([](Project& p) { p.moveTo(p.other); })));
  });
}

TEST(Guard, NoClockCostsAnUntouchedFile) {
  for (const bool persistent : {false, true}) {
    for (const int64_t lag : {-1'000'000, -60, 0, 60, 1'000'000}) {
      // A local disk has our own clock.
      if (!persistent && lag < 0) continue;
      const auto test = [&](Scene& scene, MemoryFilesystem& filesystem) {
        Project project(scene, false);
        filesystem.openForWriting(project.file);
        filesystem.options.clock_lag = lag;
        filesystem.write(project.file);
        filesystem.options.clock_lag = 0;
        sleepFor(persistent ? 0s : 1s);
        scene.during(persistent ? "refreshing" : "walk", [&] { hide(project); });
        EXPECT_TRUE(project.isSavedIn(scene.rows(persistent ? BackupMode::kLog : BackupMode::kRescan))) << lag;
      };
      play(test, {.persistent = persistent});
    }
  }
}

TEST(Guard, AnOpenOrACloseWithoutAWriteHoldsNothingBack) {
  for (const bool closes : {false, true}) {
    play([&](Scene& scene, MemoryFilesystem& filesystem) {
      Project project(scene, false);
      filesystem.openForWriting(project.file);
      filesystem.write(project.file);
      scene.during("refreshing", [&] {
        hide(project);
        closes ? filesystem.close(project.file) : filesystem.openForWriting(project.file);
      });
      EXPECT_TRUE(project.isSavedIn(scene.rows(BackupMode::kLog))) << closes;
    });
  }
}

TEST(Guard, NorDoesOneAfterTheLeadsClockHasJumped) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    filesystem.openForWriting(project.file);
    filesystem.write(project.file);
    sleepFor(60s);
    scene.leads_clock = [behind = 500]() mutable { return Time{wallClock().seconds - std::exchange(behind, 0)}; };
    scene.during("refreshing", [&] {
      hide(project);
      filesystem.close(project.file);
    });
    EXPECT_TRUE(project.isSavedIn(scene.rows(BackupMode::kLog)));
  });
}

TEST(Guard, AWriteInTheRunsFirstSecondShowsWhateverTheServersClock) {
  for (const int64_t lag : {-60, 0, 60}) {
    const auto test = [&](Scene& scene, MemoryFilesystem& filesystem) {
      Project project(scene, false);
      filesystem.write(project.file);
      EXPECT_TRUE(project.isHeldBackIn(project.night(hide))) << lag;
    };
    play(test, {.clock_lag = lag});
  }
}

TEST(Guard, ANightAfterAnIdleDayDoesNotWaitAndStillGuards) {
  const auto test = [](Scene& scene, MemoryFilesystem&) {
    Project project(scene, false);
    project.saved = scene.rows(BackupMode::kLog).contents.at(project.file);
    sleepFor(1h);
    const Instant began = now();
    EXPECT_TRUE(project.isHeldBackIn(project.night(hide)));
    EXPECT_LT(now() - began, 500ms);
  };
  // So the file is read again, though no record tells of it.
  play(test, {.all_recent = true});
}

TEST(Guard, ABusyDaysRecordsAreReadWhileTheFirstSecondPasses) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    const std::vector<ObjectId> files = scene.fill(project.other, 10);
    for (int write = 0; write < 2500; ++write) filesystem.write(files[write % files.size()]);
    filesystem.openForWriting(files[0]);
    const Instant began = now();
    scene.before_stage = [&](const Stage& stage) {
      const std::string row = decode<BackupState>(stage.state).cursor.row;
      if (row == "catch-up/read ahead") {
        sleepFor(800ms);
        filesystem.write(files[1]);
      }
      if (row != "catch-up/objects") return;
      hide(project);
      filesystem.write(project.file);
    };
    const SnapshotRows rows = scene.rows(BackupMode::kLog);
    EXPECT_TRUE(project.isHeldBackIn(rows));
    EXPECT_EQ(rows.records.at(files[1]).attributes, filesystem.find(files[1])->attributes);
    EXPECT_LT(now() - began, 1500ms);
    // Its open was counted.
    scene.before_stage = [](const Stage&) {};
    filesystem.write(files[0]);
    scene.night(BackupMode::kLog);
  });
}

void logABusyDay(Project& project) {
  const ObjectId file = project.scene.fill(project.other, 1)[0];
  for (int write = 0; write < 2500; ++write) project.filesystem.write(file);
}

TEST(Guard, ANightDoesNotWaitWhileTheLogStandsStill) {
  play([](Scene& scene, MemoryFilesystem&) {
    Project project(scene, false);
    logABusyDay(project);
    const Instant began = now();
    EXPECT_TRUE(project.isSavedIn(scene.rows(BackupMode::kLog)));
    EXPECT_LT(now() - began, 500ms);
  });
}

TEST(Guard, EarlyCutsAreTakenAgainIfAnythingIsLate) {
  play([](Scene& scene, MemoryFilesystem&) {
    Project project(scene, false);
    logABusyDay(project);
    const SnapshotRows rows = project.night(hide);
    EXPECT_EQ(rows.at({"closed", "project", "sub", "file"}), project.file);
    EXPECT_TRUE(project.isSavedIn(rows));
  });
}

TEST(Guard, AWriteThroughAnOlderHandleShowsByItsCloseAndItsTime) {
  for (const bool is_lustre : {false, true}) {
    play([&](Scene& scene, MemoryFilesystem& filesystem) {
      std::optional<MemoryLustre> lustre;
      if (is_lustre) {
        lustre.emplace(filesystem);
        for (int record = 0; record < 2; ++record) lustre->mark();
        scene.parameters.reader = MemoryLustre::kUser;
      }
      Project project(scene, false);
      filesystem.openForWriting(project.file);
      scene.during("refreshing", [&] {
        hide(project);
        filesystem.chgrp(project.file);
        sleepFor(1s);
        filesystem.write(project.file);
        filesystem.close(project.file);
      });
      EXPECT_TRUE(project.isHeldBackIn(scene.rows(BackupMode::kLog))) << is_lustre;
    });
  }
}

TEST(Guard, WhatIsBornInADirectoryAfterThatHasLeftHasNoContents) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    const ObjectId drop = scene.mkdir(project.sub, "drop");
    const ObjectId early = scene.create(drop, "early");
    sleepFor(1h);
    const SnapshotRows rows = project.night([&](Project& p) {
      hide(p);
      scene.create(drop, "born");
    });
    EXPECT_TRUE(rows.contents.contains(early));
    EXPECT_FALSE(rows.contents.contains(filesystem.at({drop, "born"})));
    scene.night(BackupMode::kLog);
  });
}

TEST(Guard, ItAsksOnceAboutADirectoryThatManyFilesHaveMovedTo) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    const ObjectId from = scene.mkdir(kRoot, "from");
    const std::vector<ObjectId> files = scene.fill(from, 40);
    sleepFor(1h);
    scene.night(BackupMode::kFull);
    for (const ObjectId file : files) filesystem.write(file);
    sleepFor(1h);
    bool guards = false;
    scene.before_stage = [&, moved = false](const Stage& stage) mutable {
      guards = decode<BackupState>(stage.state).cursor.row == "catch-up/guard";
      if (stage.name != "refreshing" || std::exchange(moved, true)) return;
      const ObjectId to = scene.mkdir(kRoot, "to");
      for (size_t i = 0; i < files.size(); ++i) {
        filesystem.rename({from, std::to_string(i)}, {to, std::to_string(i)});
        filesystem.write(files[i]);
      }
    };
    size_t calls = 0;
    filesystem.before_call = [&](std::string_view) { calls += guards ? 1 : 0; };
    scene.night(BackupMode::kLog);
    EXPECT_GT(calls, 0);
    EXPECT_LT(calls, files.size() / 2);
  });
}

TEST(Guard, ItHasNoStageInANightWithoutLateWrites) {
  play([](Scene& scene, MemoryFilesystem&) {
    Project project(scene, false);
    scene.before_stage = [&, moved = false](const Stage& stage) mutable {
      if (stage.name == "refreshing" && !std::exchange(moved, true)) hide(project);
      EXPECT_NE(decode<BackupState>(stage.state).cursor.row, "catch-up/guard");
    };
    EXPECT_TRUE(project.isSavedIn(scene.rows(BackupMode::kLog)));
  });
}

TEST(Guard, AWriteThroughAHandleThatIsOlderThanTheLogShowsByItsTime) {
  const auto test = [](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    filesystem.openForWriting(project.file);
    scene.before_stage = [&, moved = false](const Stage& stage) mutable {
      // This record has the catch-up read it again.
      if (stage.name == "walk") filesystem.chmod(project.file, 0644);
      if (stage.name != "refreshing" || std::exchange(moved, true)) return;
      project.moveTo(project.closed);
      sleepFor(1s);
      filesystem.write(project.file);
    };
    EXPECT_TRUE(project.isHeldBackIn(scene.rows(BackupMode::kRescan)));
  };
  play(test, {.persistent = false});
}

}  // namespace
}  // namespace sheaf
