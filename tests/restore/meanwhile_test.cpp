// Users work in the target while it is being restored.

#include <fmt/format.h>

#include "restore/scene.h"

namespace sheaf {
namespace {

TEST(RestoreRules, OnACtime) {
  constexpr int64_t kDay = int64_t{24} * 3600;
  const auto changed = [](int64_t ctime, int64_t now) { return restoring::hasChangedSince({100}, {ctime}, {now}); };
  EXPECT_FALSE(changed(99, 200));
  EXPECT_FALSE(changed(100, 200));
  EXPECT_TRUE(changed(101, 200));
  EXPECT_TRUE(changed(101, -9 * kDay)) << "this machine's clock is behind";
  EXPECT_TRUE(changed(kDay, 200)) << "the writer's clock is ahead";
  EXPECT_TRUE(changed(90 * kDay, 99 * kDay)) << "a long stop";
  EXPECT_FALSE(changed(90 * kDay, 200));
}

TEST(RestoreRules, OnADirectoryThatIsHalfFinished) {
  const Attributes before{.mode = 0777, .uid = 1, .xattrs = {{"a", "1"}, {"b", "1"}}};
  const Attributes saved{.mode = 02750, .uid = 2, .xattrs = {{"b", "2"}, {"c", "2"}}};
  const auto changed = [&](const Attributes& found) { return restoring::wasChangedByOthers(before, saved, found); };
  EXPECT_FALSE(changed(before));
  EXPECT_FALSE(changed(saved));
  EXPECT_FALSE(changed({.mode = 0750, .uid = 2, .xattrs = {{"b", "1"}}}));
  EXPECT_TRUE(changed({.mode = 0700, .uid = 1, .xattrs = before.xattrs}));
  EXPECT_TRUE(changed({.mode = 0777, .uid = 3, .xattrs = before.xattrs}));
  EXPECT_TRUE(changed({.mode = 0777, .uid = 1, .xattrs = {{"a", "1"}}}));
  EXPECT_TRUE(changed({.mode = 0777, .uid = 1, .xattrs = {{"a", "1"}, {"b", "1"}, {"d", ""}}}));
}

using Change = void (*)(MemoryTarget::Object&);
const std::vector<Change> kChanges{
    [](MemoryTarget::Object& object) { object.attributes.mode = 0511; },
    [](MemoryTarget::Object& object) { object.attributes.gid = 4711; },
    [](MemoryTarget::Object& object) { object.attributes.xattrs.push_back({"~acl", "closed"}); },
    // The rest are for files. The last leaves no trace but its ctime.
    [](MemoryTarget::Object& object) { object.attributes.mtime = {-5}; },
    [](MemoryTarget::Object& object) { MemoryTarget::addData({{{0, 1}}, "?"}, object.data); },
};

// The target has the same names, with other modes.
void ruin(Scene& scene, bool large) {
  const ObjectId directory = scene.make(kRoot, "d", FileType::kDirectory);
  scene.site.filesystem.link(scene.make(directory, "linked", FileType::kRegular, large), {directory, "other"});
  scene.make(directory, "plain", FileType::kRegular, large);
  scene.make(directory, "untouched");
  scene.backUp();
  scene.restore();
  for (auto& [id, object] : scene.target->objects) object.attributes.mode ^= 2;
  scene.overwrite = Overwrite::kIfChanged;
}

TEST(RestoreMeanwhile, AChangeBeforeAnyStageIsKeptAndNamed) {
  for (uint64_t seed = 1; seed <= 400 && !HasFailure(); ++seed) {
    simulate(
        [&] {
          const auto draw = [](const auto& all, size_t most = SIZE_MAX) {
            return all[randomNumber() % std::min(all.size(), most)];
          };
          const std::string stage =
              draw(std::array{"directories", "planning", "files", "links", "checking", "attributes", "looking"});
          const std::vector<Bytes> path =
              draw(std::vector<std::vector<Bytes>>{{}, {"d"}, {Bytes("d"), "linked"}, {Bytes("d"), "plain"}});
          const Change change = draw(kChanges, path.size() < 2 ? 3 : SIZE_MAX);
          SCOPED_TRACE(fmt::format("seed {}: /{} before {}", seed, fmt::join(path, "/"), stage));
          Scene scene;
          ruin(scene, /*large=*/seed % 8 == 0);
          std::optional<MemoryTarget::Object> left;
          scene.before_stage = [&](Repeating&, const std::string& name) {
            if (name != stage || left) return;
            change(scene.at(path));
            scene.target->touch(scene.idOf(path));
            left = scene.at(path);
          };
          scene.restore();
          if (path.size() < 2) left.value().attributes.mtime = scene.at(path).attributes.mtime;
          EXPECT_TRUE(scene.at(path).attributes == left.value().attributes && scene.at(path).data == left.value().data);
          EXPECT_THAT(scene.remarks, testing::Contains(Pair(RestoreRemark::kKept, path.empty() ? "" : path.back())));
          EXPECT_FALSE(isComplete({.may_keep = true}, scene.counters));
          EXPECT_FALSE(scene.causes.contains("untouched"));
        },
        seed);
  }
}

// The directory is first closed to those whom the saved one shuts out, and gets the rest in the end. A sync lies before
// each of the two, and may take any time.
TEST(RestoreMeanwhile, AChmodDuringAnySyncIsKeptAndNamed) {
  int syncs = 0;
  for (bool has_come = true; has_come; ++syncs) {
    simulate([&] {
      Scene scene;
      scene.site.filesystem.chmod(scene.make(kRoot, "d", FileType::kDirectory), 0750);
      scene.backUp();
      scene.restore();
      scene.overwrite = Overwrite::kIfChanged;
      scene.repeats_tasks = false;
      scene.target->how.commits_apart = true;
      ++scene.at({"d"}).attributes.gid;
      scene.at({"d"}).attributes.mode = 0777;
      std::string stage;
      int left = syncs;
      scene.before_stage = [&](Repeating&, const std::string& name) { stage = name; };
      scene.target->during_sync = [&] {
        if (stage.empty() || stage == "looking" || stage == "closing" || stage == "sorting" || left-- != 0) return;
        scene.at({"d"}).attributes.mode = 0511;
        scene.target->touch(scene.idOf({"d"}));
      };
      scene.restore();
      has_come = left < 0;
      if (!has_come) return;
      EXPECT_EQ(scene.at({"d"}).attributes.mode, 0511U) << "sync " << syncs;
      EXPECT_THAT(scene.remarks, testing::Contains(Pair(RestoreRemark::kKept, "d"))) << "sync " << syncs;
    });
  }
  EXPECT_GT(syncs, 3);
}

TEST(RestoreMeanwhile, AFileThatIsTakenAwayAsItAppearsIsMadeOnceInEachPass) {
  simulate([] {
    Scene scene;
    while (scene.site.filesystem.find(scene.make(kRoot, "taken"))->attributes.size == 0)
      scene.site.filesystem.remove({kRoot, "taken"});
    scene.backUp();
    scene.repeats_tasks = false;
    scene.target->how = {};
    int deliveries = 0;
    scene.target->before_call = [&] {
      sleepFor(1us);
      if (!scene.at({}).children.contains("taken")) return;
      scene.target->erase(MemoryTarget::kRoot, "taken");
      ++deliveries;
    };
    scene.restore();
    EXPECT_EQ(deliveries, 2);
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kFailed, "taken")));
  });
}

TEST(RestoreMeanwhile, ALargeFileIsLookedAtAgainBeforeItIsReplaced) {
  simulate([] {
    Scene scene;
    ruin(scene, /*large=*/true);
    const ObjectId theirs = scene.idOf({"d", "plain"});
    scene.before_stage = [&](Repeating&, const std::string& name) {
      if (name == "publishing") scene.target->touch(theirs);
    };
    scene.restore();
    EXPECT_EQ(scene.idOf({"d", "plain"}), theirs);
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kKept, "plain")));
  });
}

TEST(RestoreMeanwhile, AWriteBehindAnyReadingOfALinkedFileIsKept) {
  for (int reading = 1; reading <= 8; ++reading) {
    simulate([&] {
      Scene scene;
      ruin(scene, /*large=*/false);
      const ObjectId theirs = scene.idOf({"d", "linked"});
      int readings = 0;
      scene.target->after_read = [&](ObjectId file) {
        if (file != theirs || ++readings != reading) return;
        kChanges.back()(scene.target->objects.at(theirs));
        scene.target->touch(theirs);
      };
      scene.restore();
      EXPECT_EQ(scene.target->objects.contains(theirs), readings >= reading) << reading;
    });
  }
}

TEST(RestoreMeanwhile, ALargeFileThatIsPublishedTwiceKeepsAChangeInBetween) {
  simulate([] {
    Scene scene;
    ruin(scene, /*large=*/true);
    scene.before_stage = [&](Repeating& program, const std::string& name) {
      if (name != "substituting") return;
      scene.at({"d", "plain"}).attributes.mode = 0400;
      program.repeatLate("publishing");
    };
    scene.restore();
    EXPECT_EQ(scene.at({"d", "plain"}).attributes.mode, 0400);
  });
}

TEST(RestoreMeanwhile, OldFilesInADirectoryThatIsMovedIntoPlaceAreKept) {
  for (const bool removed : {false, true}) {
    simulate([&] {
      Scene scene;
      ruin(scene, /*large=*/false);
      const ObjectId work = scene.target->add(MemoryTarget::kRoot, "work", {scene.at({"d"}).attributes});
      const ObjectId theirs = scene.target->add(work, "plain", {{.type = FileType::kRegular}});
      scene.before_stage = [&, done = false](Repeating&, const std::string& name) mutable {
        if (name != "files" || std::exchange(done, true)) return;
        std::swap(scene.at({}).children.at("d"), scene.at({}).children.at("work"));
        if (removed) scene.target->erase(MemoryTarget::kRoot, "work");
      };
      scene.restore();
      EXPECT_EQ(scene.idOf({"d", "plain"}), theirs);
      EXPECT_THAT(scene.remarks, testing::Contains(Pair(RestoreRemark::kKept, removed ? "plain" : "d")));
    });
  }
}

TEST(RestoreMeanwhile, SoAreThoseInOneThatIsMovedThereBeforeTheRestoreComes) {
  simulate([] {
    Scene scene;
    ruin(scene, /*large=*/false);
    const ObjectId work = scene.target->add(MemoryTarget::kRoot, "work", {scene.at({"d"}).attributes});
    const ObjectId theirs = scene.target->add(work, "plain", {{.type = FileType::kRegular}});
    scene.before_stage = [&, done = false](Repeating&, const std::string& name) mutable {
      if (name != "directories" || std::exchange(done, true)) return;
      std::swap(scene.at({}).children.at("d"), scene.at({}).children.at("work"));
      for (const ObjectId changed : {work, MemoryTarget::kRoot}) scene.target->touch(changed);
      scene.at({}).attributes.mtime = scene.target->open(scene.target->root(), FileType::kDirectory)->status().ctime;
    };
    scene.restore();
    EXPECT_EQ(scene.idOf({"d", "plain"}), theirs);
    EXPECT_THAT(scene.remarks, testing::Contains(Pair(RestoreRemark::kKept, "plain")));
  });
}

TEST(RestoreMeanwhile, AnUnfinishedDirectoryKeepsTheRightsThatItIsGiven) {
  const Xattr acl{"system.posix_acl_access", "closed"};
  for (const bool by_acl : {false, true}) {
    simulate([&] {
      Scene scene;
      scene.make(scene.make(kRoot, "d", FileType::kDirectory), "file");
      scene.backUp();
      scene.before_stage = [&](Repeating&, const std::string& name) {
        if (name == "checking" && by_acl) scene.at({"d"}).attributes.xattrs.push_back(acl);
        if (name == "checking" && !by_acl) scene.at({"d"}).attributes.mode = 0700;
      };
      scene.restore();
      const Attributes& found = scene.at({"d"}).attributes;
      EXPECT_EQ(found.mode, 0700);
      EXPECT_EQ(std::ranges::count(found.xattrs, acl), by_acl ? 1 : 0);
      EXPECT_FALSE(isMarked(found));
      // A second run of the task finds it finished, and sees only that it differs.
      EXPECT_THAT(scene.remarks, ElementsAre(Pair(testing::AnyOf(RestoreRemark::kKept, RestoreRemark::kInexact), "d")));
    });
  }
}

TEST(RestoreMeanwhile, ItsBeginningIsOnRecordUntilOnlyTheRootIsLeft) {
  for (const std::vector<Bytes>& paths : std::vector<std::vector<Bytes>>{{}, {"d"}}) {
    simulate([&] {
      Scene scene;
      ruin(scene, /*large=*/false);
      std::vector<std::string> without_record;
      scene.before_stage = [&](Repeating&, const std::string& name) {
        if (!recordInTarget(*scene.target, {})) without_record.push_back(name);
      };
      scene.restore(paths);
      EXPECT_THAT(without_record, ElementsAre("closing", "end"));
      EXPECT_THAT(scene.remarks, IsEmpty());
      scene.restore({"no such path"});
      EXPECT_THAT(scene.namesIn(), ElementsAre("d"));
    });
  }
}

TEST(RestoreMeanwhile, ItsOwnWorkCountsAsNoChange) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    simulate(
        [&] {
          Scene scene;
          ruin(scene, /*large=*/seed % 2 == 0);
          scene.restore();
          EXPECT_THAT(scene.remarks, IsEmpty());
          scene.expectEqual();
        },
        seed);
  }
}

}  // namespace
}  // namespace sheaf
