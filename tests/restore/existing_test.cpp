// Restores into targets that hold something, lose something, or cannot hold everything.

#include <gtest/gtest-spi.h>

#include "restore/scene.h"

namespace sheaf {
namespace {

using restoring::Decision;
using restoring::Entering;
using restoring::Match;
using restoring::Origin;

constexpr auto kKept = RestoreRemark::kKept;
constexpr auto kInexact = RestoreRemark::kInexact;

TEST(RestoreRules, OnAFile) {
  struct Row {
    Overwrite rule;
    int64_t found_mtime;
    restoring::Evidence evidence;
    Decision decision;
  };
  constexpr Origin kForeign = Origin::kForeign;
  constexpr Origin kOwn = Origin::kUnfinished;
  const std::vector<Row> rows{
      {Overwrite::kNever, 5, {kForeign, true}, Decision::kCompare},
      {Overwrite::kNever, 5, {kForeign, true, true}, Decision::kCompare},
      {Overwrite::kAlways, 5, {kForeign, true}, Decision::kCompare},
      {Overwrite::kAlways, 5, {kForeign, true, true}, Decision::kReplace},
      {Overwrite::kNever, 5, {kForeign, true, false, Match::kSame}, Decision::kAccept},
      {Overwrite::kNever, 5, {kForeign, true, false, Match::kTorn}, Decision::kKeep},
      {Overwrite::kNever, 5, {kForeign, true, false, Match::kUnreadable}, Decision::kKeep},
      {Overwrite::kIfNewer, 5, {kForeign, true, false, Match::kDifferent}, Decision::kKeep},
      {Overwrite::kIfChanged, 5, {kForeign, true, false, Match::kDifferent}, Decision::kReplace},
      {Overwrite::kIfNewer, 4, {kForeign}, Decision::kReplace},
      {Overwrite::kIfNewer, 6, {kForeign}, Decision::kKeep},
      {Overwrite::kNever, 5, {kOwn}, Decision::kCompare},
      {Overwrite::kNever, 6, {kOwn}, Decision::kKeep},
      {Overwrite::kNever, 5, {kOwn, false, false, Match::kTorn}, Decision::kReplace},
      {Overwrite::kNever, 5, {kOwn, true, false, Match::kDifferent}, Decision::kKeep},
      {Overwrite::kNever, 5, {kOwn, true, false, Match::kUnreadable}, Decision::kReplace},
      {Overwrite::kNever, 5, {kOwn, false, false, Match::kUnreadable}, Decision::kKeep},
  };
  const Attributes saved{.type = FileType::kRegular, .size = 9, .mtime = {5}};
  for (const Row& row : rows) {
    const Attributes found{.type = FileType::kRegular, .size = 9, .mtime = {row.found_mtime}};
    EXPECT_EQ(decideOnFile(row.rule, saved, found, row.evidence), row.decision) << "row " << &row - rows.data();
  }
  EXPECT_EQ(restoring::decideOnFile(Overwrite::kAlways, saved, {.type = FileType::kDirectory}, {.dear_to_read = true}),
            Decision::kKeep);
}

TEST(RestoreRules, OnADirectory) {
  struct Row {
    Overwrite rule;
    uint32_t owner, mode;
    restoring::DirectoryFacts facts;
    Entering entering;
  };
  const std::vector<Row> rows{
      {Overwrite::kNever, 7, 0755, {0}, Entering::kAsForeign},
      {Overwrite::kNever, 0, 0755, {9}, Entering::kAsForeign},
      {Overwrite::kNever, 0, 01700, {0}, Entering::kAsForeign},
      {Overwrite::kNever, 0, 01700, {.on_record = true}, Entering::kAsUnfinished},
      {Overwrite::kNever, 0, 03700, {.on_record = true}, Entering::kAsUnfinished},
      {Overwrite::kNever, 8, 01700, {.on_record = true}, Entering::kStayOut},
      {Overwrite::kNever, 7, 01700, {7}, Entering::kAsForeign},
      {Overwrite::kNever, 7, 01700, {.own_user = 7, .recent = true}, Entering::kReopen},
      {Overwrite::kAlways, 8, 0755, {0}, Entering::kTakeOver},
      {Overwrite::kAlways, 8, 0755, {0, /*whole=*/false}, Entering::kStayOut},
      {Overwrite::kNever, 7, 0500, {7}, Entering::kReopen},
      {Overwrite::kNever, 7, 0500, {0}, Entering::kAsForeign},
  };
  for (const Row& row : rows) {
    EXPECT_EQ(decideOnDirectory(row.rule, {.mode = 0500, .uid = 7}, {.mode = row.mode, .uid = row.owner}, row.facts),
              row.entering)
        << "row " << &row - rows.data();
  }
}

// The file "d/a", whose other name is "d/b", and the file "d/c". It is restored once.
void withRestoredFiles(const std::function<void(Scene&)>& body, const std::function<void(Scene&)>& arrange = {}) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    simulate(
        [&] {
          Scene scene;
          const ObjectId directory = scene.make(kRoot, "d", FileType::kDirectory);
          scene.site.filesystem.link(scene.make(directory, "a", FileType::kRegular, seed % 2 == 0), {directory, "b"});
          scene.make(directory, "c", FileType::kRegular, seed % 2 == 0);
          scene.backUp();
          if (arrange) arrange(scene);
          scene.restore();
          body(scene);
        },
        seed);
  }
}

TEST(RestoreOver, ItsOwnResultWritesNothing) {
  withRestoredFiles([](Scene& scene) {
    const auto before = scene.target->objects;
    scene.restore();
    EXPECT_THAT(scene.remarks, IsEmpty());
    EXPECT_EQ(counter(scene.counters, "files"), 3);
    EXPECT_EQ(counter(scene.counters, "files_written"), 0);
    EXPECT_TRUE(scene.target->objects == before);
  });
}

TEST(RestoreOver, RottenBytesOrDataInAHoleAreKeptOrReplaced) {
  for (const bool last_byte : {false, true}) {
    withRestoredFiles([&](Scene& scene) {
      MemoryTarget::Object& file = scene.at({"d", "c"});
      MemoryTarget::addData({{{last_byte ? file.attributes.size - 1 : file.attributes.size / 2, 1}}, "?"}, file.data);
      scene.restore();
      EXPECT_THAT(scene.remarks, ElementsAre(Pair(kKept, "c")));
      EXPECT_EQ(scene.causes["c"], "contents");
      scene.overwrite = Overwrite::kIfChanged;
      scene.restore();
      EXPECT_THAT(scene.remarks, IsEmpty());
      scene.expectEqual();
    });
  }
}

TEST(RestoreOver, ALostNameComesBackAsALink) {
  for (const char* lost : {"a", "b"}) {
    for (const bool selected : {false, true}) {
      withRestoredFiles([&](Scene& scene) {
        const ObjectId file = scene.idOf({"d", "a"});
        scene.target->erase(scene.idOf({"d"}), lost);
        scene.restore(selected ? std::vector{Bytes("d/") + lost} : std::vector<Bytes>());
        EXPECT_THAT(scene.remarks, IsEmpty());
        EXPECT_EQ(scene.idOf({"d", lost}), file);
        EXPECT_THAT(scene.namesIn({"d"}), ElementsAre("a", "b", "c"));
        EXPECT_EQ(counter(scene.counters, "files"), selected ? 1 : 3);
      });
    }
  }
}

// One file with a name in each of so many directories.
void linkEverywhere(Scene& scene, int directories) {
  const ObjectId file = scene.make(scene.make(kRoot, "0", FileType::kDirectory), "f");
  for (int i = 1; i < directories; ++i) {
    scene.site.filesystem.link(file, {scene.make(kRoot, std::to_string(i), FileType::kDirectory), "f"});
  }
  scene.backUp();
}

TEST(RestoreInto, PathsInOrderShareTheirFilesHoweverManyNamesThoseHave) {
  for (const int directories : {24, 1500}) {
    simulate([&] {
      Scene scene;
      linkEverywhere(scene, directories);
      scene.wishes.order = {std::to_string(directories - 1), std::to_string(directories - 2)};
      scene.restore();
      EXPECT_THAT(scene.remarks, IsEmpty());
      scene.expectEqual();
    });
  }
}

TEST(RestoreOver, PathsInOrderStillShareAFileThatIsReplaced) {
  simulate([] {
    Scene scene;
    linkEverywhere(scene, 2);
    scene.restore();
    scene.at({"0", "f"}).attributes.mode ^= 1;
    scene.wishes.order = {"0"};
    scene.overwrite = Overwrite::kIfChanged;
    scene.restore();
    EXPECT_THAT(scene.remarks, IsEmpty());
    scene.expectEqual();
  });
}

TEST(RestoreOver, ANameThatIsLostAmongManyOthersIsBroughtBack) {
  withRestoredFiles([](Scene& scene) {
    for (int i = 0; i < 10'100; ++i) scene.target->add(scene.idOf({"d"}), std::to_string(i), {});
    scene.before_stage = [&, done = false](Repeating&, const std::string& name) mutable {
      if (name == "checking" && !std::exchange(done, true)) scene.target->erase(scene.idOf({"d"}), "c");
    };
    scene.restore();
    EXPECT_THAT(scene.namesIn({"d"}), testing::Contains("c"));
  });
}

TEST(RestoreOver, ASplitLinkIsRemarkedOnOrMended) {
  withRestoredFiles([](Scene& scene) {
    MemoryTarget::Object copy = scene.at({"d", "b"});
    copy.names = 1;
    scene.target->erase(scene.idOf({"d"}), "b");
    scene.target->add(scene.idOf({"d"}), "b", copy);
    scene.restore();
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(kKept, "b")));
    EXPECT_EQ(scene.causes["b"], "link");
    scene.overwrite = Overwrite::kIfChanged;
    scene.restore();
    scene.expectEqual();
  });
}

TEST(RestoreOver, WhatComesLateChangesNothing) {
  for (const Overwrite rule : {Overwrite::kNever, Overwrite::kAlways}) {
    withRestoredFiles([&](Scene& scene) {
      // Into directories of its own, and then into those that are there.
      for (const bool anew : {true, false}) {
        if (anew) scene.target = std::make_shared<MemoryTarget>();
        scene.overwrite = rule;
        int late_runs = 0;
        scene.before_stage = [&](Repeating& program, const std::string& name) {
          if (name != "checking" && name != "end") return;
          if (name == "end") scene.target->erase(scene.idOf({"d"}), "b");
          if (name == "end") scene.target->erase(scene.idOf({"d"}), "c");
          const auto before = scene.target->objects;
          for (const char* stage : {"files", "publishing", "substituting", "links"}) program.repeatLate(stage);
          if (name == "end") EXPECT_TRUE(scene.target->objects == before);
          if (name == "checking") EXPECT_EQ(scene.idOf({"d", "a"}), scene.idOf({"d", "b"}));
          ++late_runs;
        };
        scene.restore();
        EXPECT_THAT(scene.remarks, IsEmpty());
        EXPECT_EQ(late_runs, 2);
      }
    });
  }
}

TEST(RestoreInto, ADirectoryThatHasBeenHandedOverIsNotFinishedAgain) {
  withRestoredFiles([](Scene& scene) { EXPECT_EQ(scene.at({"d"}).attributes.mode, 0500); },
                    [](Scene& scene) {
                      scene.before_stage = [&](Repeating& program, const std::string& name) {
                        if (name != "end") return;
                        scene.at({"d"}).attributes.mode = 0500;
                        program.repeatLate("attributes");
                      };
                    });
}

TEST(RestoreInto, ATaskThatWakesAfterTheEndMakesNoDirectory) {
  withRestoredFiles([](Scene& scene) { EXPECT_THAT(scene.namesIn(), IsEmpty()); },
                    [](Scene& scene) {
                      scene.before_stage = [&](Repeating& program, const std::string& name) {
                        if (name != "end") return;
                        scene.target->erase(MemoryTarget::kRoot, "d");
                        sleepFor(1s);
                        program.repeatLate("directories");
                      };
                    });
}

// The task is paused in each of its first calls in turn.
size_t directoriesMadeByCallsUnderWay(bool checks_fences) {
  size_t late_directories = 0;
  for (int paused_call = 1; paused_call <= 5; ++paused_call) {
    simulate([&] {
      Scene scene;
      scene.target->how = {.checks_fences = checks_fences};
      scene.make(kRoot, "d", FileType::kDirectory);
      scene.backUp();
      Signal ended;
      Group late;
      int calls = 0;
      scene.before_stage = [&](Repeating& program, const std::string& name) {
        if (name == "checking") {
          scene.target->before_call = [&] { ++calls == paused_call ? ended.wait() : void(); };
          late.spawn([&] { program.repeatLate("directories"); });
          sleepFor(1s);
          calls = paused_call;
        }
        if (name != "end") return;
        scene.target->erase(MemoryTarget::kRoot, "d");
        ended.notifyAll();
        late.wait();
      };
      scene.restore();
      late_directories += scene.namesIn().size();
    });
  }
  return late_directories;
}

// On a mount it is a stated limit, so the second is expected to fail.
TEST(RestoreInto, ACallThatIsUnderWayAtTheEndMakesNoDirectory) {
  EXPECT_EQ(directoriesMadeByCallsUnderWay(/*checks_fences=*/true), 0);
  const size_t late_directories = directoriesMadeByCallsUnderWay(/*checks_fences=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_directories, 0), "late_directories");
}

TEST(RestoreOver, AFileThatALateTaskReplacesGetsItsLinksAgain) {
  withRestoredFiles([](Scene& scene) {
    scene.at({"d", "a"}).attributes.mode ^= 1;
    scene.overwrite = Overwrite::kAlways;
    scene.before_stage = [&](Repeating& program, const std::string& name) {
      if (name == "substituting") EXPECT_EQ(scene.idOf({"d", "a"}), scene.idOf({"d", "b"}));
      if (name == "substituting" || name == "links") program.repeatLate("files");
    };
    scene.restore();
    EXPECT_THAT(scene.remarks, IsEmpty());
    scene.expectEqual();
  });
}

TEST(RestoreOver, NoNameEverLeadsToContentsThatAreNotSynced) {
  withRestoredFiles([](Scene& scene) {
    MemoryTarget& target = *scene.target;
    target.erase(scene.idOf({"d"}), "c");
    scene.at({"d", "a"}).attributes.mode ^= 1;
    target.sync();
    scene.overwrite = Overwrite::kIfChanged;
    target.before_call = [&] {
      const auto after = target.afterLosingOnlyData();
      for (const auto& [name, id] : scene.at({"d"}).children)
        EXPECT_TRUE(after.at(id).data == target.objects.at(id).data) << name;
    };
    scene.restore();
    scene.expectEqual();
  });
}

TEST(RestoreInto, WhatIsRemovedMeanwhileIsBroughtBack) {
  for (const std::vector<Bytes>& path : {std::vector<Bytes>{"d"}, {"d", "a"}, {"d", "c"}}) {
    int removals = 0;
    withRestoredFiles(
        [](Scene& scene) {
          EXPECT_THAT(scene.remarks, IsEmpty());
          EXPECT_EQ(counter(scene.counters, "files"), 3);
          scene.expectEqual();
        },
        [&](Scene& scene) {
          scene.before_stage = [&, done = false](Repeating&, const std::string& name) mutable {
            if (name != "links" || done) return;
            scene.target->erase(scene.idOf({path.begin(), path.end() - 1}), path.back());
            done = true;
            ++removals;
          };
        });
    EXPECT_EQ(removals, 8);
  }
}

TEST(RestoreInto, ATargetThatDistortsSaysSoOnceAndKnowsItsOwnFiles) {
  withRestoredFiles(
      [](Scene& scene) {
        for (int turn = 0; turn < 2; ++turn) {
          EXPECT_THAT(scene.remarks, ElementsAre(Pair(kInexact, "a"), Pair(kInexact, "c")));
          EXPECT_EQ(scene.causes["a"], "mtime, xattrs");
          scene.restore();
        }
      },
      [](Scene& scene) {
        scene.target->distort = [](Attributes& attributes) {
          if (attributes.type != FileType::kRegular) return;
          attributes.mtime = {1};
          attributes.xattrs = {{"user.added", ""}};
        };
      });
}

TEST(RestoreInto, ATargetWithoutLinksGetsCopies) {
  withRestoredFiles(
      [](Scene& scene) {
        for (int turn = 0; turn < 2; ++turn) {
          EXPECT_THAT(scene.remarks, ElementsAre(Pair(kInexact, "b")));
          EXPECT_EQ(scene.causes["b"], "link");
          EXPECT_EQ(scene.at({"d", "a"}).data, scene.at({"d", "b"}).data);
          scene.restore();
        }
      },
      [](Scene& scene) { scene.target->link_error = EPERM; });
}

TEST(RestoreInto, ATargetThatLinksOnlyWithinADirectoryGetsThoseLinks) {
  withRestoredFiles(
      [](Scene& scene) {
        EXPECT_THAT(scene.remarks, IsEmpty());
        scene.expectEqual();
      },
      [](Scene& scene) { scene.target->links_only_within_a_directory = true; });
}

TEST(RestoreInto, ATargetThatFoldsNamesIsNoSuccess) {
  for (const FileType type : {FileType::kRegular, FileType::kDirectory}) {
    simulate([&] {
      Scene scene;
      for (const char* name : {"same", "SAME"}) scene.make(kRoot, name, type);
      scene.backUp();
      scene.target->folds_case = true;
      scene.overwrite = Overwrite::kAlways;
      scene.restore();
      // The file that came first is later than the restore's beginning, so the other does not replace it.
      const auto kind = type == FileType::kRegular ? kKept : RestoreRemark::kFailed;
      EXPECT_THAT(scene.remarks, testing::Contains(testing::Key(kind)));
    });
  }
}

TEST(RestoreInto, AFileThatALossOfPowerHasTornIsMadeAgain) {
  withRestoredFiles([](Scene& scene) {
    scene.at({"d"}).attributes.mode = restoring::kUnfinishedMode;
    scene.at({"d"}).attributes.xattrs = {{kUnfinishedMark, "1"}};
    scene.at({"d", "c"}).data.clear();
    scene.at({"d", "a"}).data.clear();
    scene.at({"d", "a"}).attributes.size = 0;
    scene.restore();
    EXPECT_THAT(scene.remarks, IsEmpty());
    scene.expectEqual();
  });
}

}  // namespace
}  // namespace sheaf
