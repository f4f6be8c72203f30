// What is written behind a closed directory during the catch-up must not show at the open path that it has left.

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
  // Whether its present bytes are saved, for its owner alone, and listed so.
  bool isClosedIn(const SnapshotRows& rows) const {
    const MemoryFilesystem::Object& live = *filesystem.find(file);
    return rows.contents.at(file) == MemoryFilesystem::contents(file, live.version, live.attributes.size) &&
           (rows.records.at(file).attributes.mode & 077) == 0 && rows.notes.size() == 1 &&
           rows.notes[0].reason == Note::kClosed;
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

TEST(Guard, AFileThatIsWrittenBehindAClosedDirectoryIsClosedToOthers) {
  const Changes hiding{{"an ancestor moves", [](Project& p) { p.moveTo(p.closed); }},
                       {"into a newborn", [](Project& p) { p.moveTo(p.scene.mkdir(p.closed, "new")); }},
                       {"out of the source", [](Project& p) { p.moveTo(kTop); }},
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
    EXPECT_TRUE(project.isClosedIn(rows));
  });
}

TEST(Guard, NoClockOpensASecretOrCostsAnUntouchedFile) {
  for (const int64_t lag : {-1'000'000, -60, 0, 60, 1'000'000}) {
    for (const bool is_written : {false, true}) {
      play([&](Scene& scene, MemoryFilesystem& filesystem) {
        filesystem.options.clock_lag = lag;
        Project project(scene, false);
        filesystem.openForWriting(project.file);
        filesystem.write(project.file);
        scene.during("refreshing", [&] {
          project.moveTo(project.closed);
          if (is_written) filesystem.write(project.file);
        });
        EXPECT_TRUE(project.isClosedIn(scene.rows(BackupMode::kLog))) << lag << " " << is_written;
      });
    }
  }
}

TEST(Guard, AFileWhoseOwnerIsShutOutTooIsSavedAsRoots) {
  const auto test = [](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    ASSERT_NE(filesystem.find(project.file)->attributes.uid, filesystem.find(project.closed)->attributes.uid);
    filesystem.chmod(project.file, 04777);
    scene.during("refreshing", [&] {
      project.moveTo(project.closed);
      filesystem.write(project.file);
    });
    const SnapshotRows rows = scene.rows(BackupMode::kLog);
    EXPECT_TRUE(project.isClosedIn(rows));
    const Attributes& saved = rows.records.at(project.file).attributes;
    EXPECT_EQ(std::pair(saved.uid, saved.mode), std::pair(0U, 0700U));
    scene.night(BackupMode::kLog);
  };
  play(test, {.owners = 100});
}

// A record of its own shows that the file has changed during the run.
void hideAndChange(Project& project) {
  project.moveTo(project.closed);
  project.filesystem.setXattrs(project.file, {{"user.title", "secret"}});
}

// Damage is reported by id. So a damaged copy may stay under its own id, as for any file that cannot be read.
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
      const SnapshotRows rows = project.night(hideAndChange);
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
        hideAndChange(project);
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

TEST(Guard, NewRightsLeaveNoFileOutAndWiderOnesCloseNone) {
  for (const uint32_t mode : {0700, 0770}) {
    play([&](Scene& scene, MemoryFilesystem& filesystem) {
      Project project(scene, false);
      filesystem.chmod(project.project, mode == 0700 ? 0770 : 0700);
      scene.night(BackupMode::kLog);
      filesystem.write(project.file);
      const SnapshotRows rows = project.night([&](Project& p) {
        filesystem.chmod(p.project, mode);
        filesystem.chmod(p.file, 0775);
      });
      EXPECT_TRUE(mode == 0700 ? project.isClosedIn(rows) : rows.notes.empty()) << mode;
    });
  }
}

TEST(Guard, NorDoesOneWithinAClosedHome) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    filesystem.chmod(project.open, 0700);
    const ObjectId archive = scene.mkdir(project.open, "archive");
    EXPECT_THAT(project.night([&](Project& p) { p.moveTo(archive); }).notes, testing::IsEmpty());
  });
}

TEST(Guard, AWriteThatNoRecordTellsOfShowsByItsTime) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    MemoryLustre lustre(filesystem);
    for (int record = 0; record < 2; ++record) lustre.mark();
    scene.parameters.reader = MemoryLustre::kUser;
    Project project(scene, false);
    filesystem.openForWriting(project.file);
    const SnapshotRows rows = project.night([](Project& p) {
      p.moveTo(p.closed);
      sleepFor(1s);
    });
    EXPECT_TRUE(project.isClosedIn(rows));
  });
}

TEST(Guard, AlsoIfItsWritersClockIsDaysBehind) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    MemoryLustre lustre(filesystem);
    for (int record = 0; record < 2; ++record) lustre.mark();
    scene.parameters.reader = MemoryLustre::kUser;
    filesystem.options.clock_lag = 1'000'000;
    Project project(scene, false);
    filesystem.openForWriting(project.file);
    EXPECT_TRUE(project.isClosedIn(project.night([](Project& p) { p.moveTo(p.closed); })));
  });
}

TEST(Guard, AlsoInARunThatReachesItsCutsAtOnce) {
  for (const bool is_written : {false, true}) {
    play([&](Scene& scene, MemoryFilesystem& filesystem) {
      MemoryLustre lustre(filesystem);
      for (int record = 0; record < 2; ++record) lustre.mark();
      scene.parameters.reader = MemoryLustre::kUser;
      Project project(scene, false);
      sleepFor(1100ms - Duration(wallClock().nanoseconds));
      filesystem.write(project.file);
      filesystem.openForWriting(project.file);
      sleepFor(100ms);
      scene.during("refreshing", [&] {
        project.moveTo(project.closed);
        if (is_written) filesystem.write(project.file);
      });
      EXPECT_TRUE(project.isClosedIn(scene.rows(BackupMode::kLog)));
    });
  }
}

TEST(Guard, AHiddenDirectoryShowsNoNewXattrs) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    const std::vector<Xattr> secret{{"user.title", "secret"}};
    scene.create(project.sub, "new");
    const SnapshotRows rows = project.night([&](Project& p) {
      p.moveTo(p.closed);
      filesystem.setXattrs(p.sub, secret);
    });
    EXPECT_THAT(rows.records.at(project.sub).attributes.xattrs, testing::IsEmpty());
    EXPECT_THAT(rows.notes, testing::Contains(testing::Field(&Note::reason, Note::kLacksAttributes)));
    EXPECT_EQ(scene.rows(BackupMode::kLog).records.at(project.sub).attributes.xattrs, secret);
  });
}

TEST(Guard, AFileThatIsOpenAtTheCutMayBeWritten) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    filesystem.openForWriting(project.file);
    EXPECT_TRUE(project.isClosedIn(project.night([](Project& p) { p.moveTo(p.closed); })));
  });
}

TEST(Guard, ACloseThatAGapHasSwallowedHoldsNoUntouchedFileBack) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    filesystem.openForWriting(project.file);
    scene.night(BackupMode::kLog);
    filesystem.dropReaders(0);
    scene.night(BackupMode::kRescan);
    filesystem.write(project.file);
    sleepFor(2s);
    scene.during("refreshing", [&] { project.moveTo(project.closed); });
    EXPECT_TRUE(project.isClosedIn(scene.rows(BackupMode::kLog)));
  });
}

TEST(Guard, AFileThatIsOpenAndWasLastWrittenJustBeforeTheRunIsSaved) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    filesystem.openForWriting(project.file);
    filesystem.write(project.file);
    sleepFor(2s);
    scene.during("refreshing", [&] {
      project.moveTo(project.closed);
      filesystem.openForWriting(project.file);
    });
    EXPECT_TRUE(project.isClosedIn(scene.rows(BackupMode::kLog)));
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
    EXPECT_TRUE(project.isClosedIn(scene.rows(BackupMode::kRescan)));
  };
  play(test, {.persistent = false});
}

TEST(Guard, WhatComesIntoADirectoryAfterThatHasLeftIsAbsentOrClosed) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    const ObjectId drop = scene.mkdir(project.sub, "drop");
    const ObjectId early = scene.create(drop, "early");
    scene.fill(scene.mkdir(kTop, "secrets"), 2);
    sleepFor(1h);
    const SnapshotRows rows = project.night([&](Project& p) {
      p.moveTo(p.closed);
      scene.create(drop, "born");
      filesystem.rename({kTop, "secrets"}, {drop, "secrets"});
    });
    EXPECT_TRUE(rows.contents.contains(early));
    EXPECT_FALSE(rows.names.contains({drop, "born"}));
    EXPECT_EQ(rows.records.at(rows.names.at({drop, "secrets"}).id).attributes.mode, 0700);
    scene.night(BackupMode::kLog);
  });
}

TEST(Guard, AFileThatHasOnlyGainedALinkKeepsItsModeAtANameThatCannotBeLookedUp) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    filesystem.link(project.file, {project.other, "link"});
    filesystem.failing = [&](ObjectId id) { return id == project.sub; };
    const SnapshotRows rows(scene.repository, scene.night(BackupMode::kLog, Verdict::kPartial).info);
    EXPECT_EQ(rows.records.at(project.file).attributes.mode, filesystem.find(project.file)->attributes.mode);
  });
}

TEST(Guard, ADirectoryWhoseOldNameCannotBeLookedUpIsClosedThereNightAfterNight) {
  play([](Scene& scene, MemoryFilesystem& filesystem) {
    Project project(scene, false);
    project.moveTo(project.closed);
    filesystem.write(project.file);
    filesystem.failing = [&](ObjectId id) { return id == project.open || id == project.closed; };
    for (int night = 0; night < 3; ++night) {
      const SnapshotRows rows(scene.repository, scene.night(BackupMode::kLog, Verdict::kPartial).info);
      EXPECT_EQ(rows.records.at(rows.at({"open", "project"})).attributes.mode, 0700) << night;
    }
    filesystem.failing = [](ObjectId) { return false; };
    scene.night(BackupMode::kLog);
  });
}

}  // namespace
}  // namespace sheaf
