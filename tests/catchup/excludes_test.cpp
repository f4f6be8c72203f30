// Exclude rules and cache tags, where things move.

#include "backup/catchup/tasks.h"
#include "catchup/scene.h"

namespace sheaf {
namespace {

TEST(CatchUp, AppliesExcludeRulesAgainBelowADirectoryThatMoved) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.parameters.excludes = {"/scratch/*/out"};
    const ObjectId result = scene.create(scene.mkdir(scene.mkdir(scene.mkdir(kRoot, "scratch"), "job"), "out"), "r");
    EXPECT_EQ(scene.night(BackupMode::kFull).info.files, 0);
    fs.rename({kRoot, "scratch"}, {kRoot, "kept"});
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"kept", "job", "out", "r"}), result);
    fs.rename({kRoot, "kept"}, {kRoot, "scratch"});
    EXPECT_EQ(scene.night(BackupMode::kLog).info.files, 0);
  });
}

TEST(CatchUp, AppliesThemBelowADirectoryWhoseOnlyRowLiesInADetachedOne) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.parameters.excludes = {"/old/out"};
    const ObjectId job = scene.mkdir(kRoot, "old");
    const ObjectId result = scene.create(job, "out");
    const ObjectId gone = scene.mkdir(kRoot, "gone");
    scene.create(gone, "next");
    scene.night(BackupMode::kFull);
    fs.rename({kRoot, "old"}, {kRoot, "new"});
    fs.rename({kRoot, "gone"}, {kTop, "gone"});
    fs.remove({gone, "next"});
    scene.during("refreshing", [&] { fs.rename({kRoot, "new"}, {gone, "next"}); });
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"new", "out"}), result);
  });
}

TEST(CatchUp, AppliesThemBelowADirectoryThatIsSeenToMoveANightLater) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.parameters.excludes = {"/sick/old/out"};
    const ObjectId sick = scene.mkdir(kRoot, "sick");
    const ObjectId result = scene.create(scene.mkdir(sick, "old"), "out");
    scene.night(BackupMode::kFull);
    fs.rename({sick, "old"}, {sick, "new"});
    scene.deadly = [](const Task& task) { return task.kind == static_cast<uint8_t>(BackupTask::kLookUp); };
    scene.night(BackupMode::kLog, Verdict::kPartial);
    scene.deadly = [](const Task&) { return false; };
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"sick", "new", "out"}), result);
  });
}

TEST(CatchUp, AppliesThemBelowADirectoryThatIsFoundWhileItsOldNameCannotBeLookedUp) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.parameters.excludes = {"/sick/old/out"};
    const ObjectId sick = scene.mkdir(kRoot, "sick");
    const ObjectId result = scene.create(scene.mkdir(sick, "old"), "out");
    scene.night(BackupMode::kFull);
    fs.rename({sick, "old"}, {scene.mkdir(kRoot, "new"), "job"});
    scene.deadly = [](const Task& task) { return task.kind == static_cast<uint8_t>(BackupTask::kLookUp); };
    scene.night(BackupMode::kLog, Verdict::kPartial);
    scene.deadly = [](const Task&) { return false; };
    fs.failing = [&](ObjectId id) { return id == sick; };
    scene.night(BackupMode::kLog, Verdict::kPartial);
    fs.failing = [](ObjectId) { return false; };
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"new", "job", "out"}), result);
  });
}

TEST(CatchUp, ExcludesNothingByAPathThatNeverExisted) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.parameters.excludes = {"/b/job/out", "/*/job/tmp"};
    scene.create(kRoot, "b");
    scene.night(BackupMode::kFull);
    fs.remove({kRoot, "b"});
    const ObjectId parent = scene.mkdir(kRoot, "a");
    const ObjectId job = scene.mkdir(parent, "job");
    const ObjectId result = scene.create(job, "out");
    scene.create(job, "tmp");
    scene.during("refreshing", [&] {
      fs.rename({parent, "job"}, {scene.mkdir(kRoot, "c"), "job"});
      fs.rename({kRoot, "a"}, {kRoot, "b"});
    });
    const SnapshotRows rows = scene.rows(BackupMode::kLog);
    EXPECT_EQ(rows.at({"a", "job", "out"}), result);
    EXPECT_FALSE(rows.at({"a", "job", "tmp"}));
  });
}

TEST(CatchUp, IsPartialIfTheRoundsOfApplyingRulesRunOut) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.parameters.excludes = {"**/tmp/out"};
    std::vector<std::pair<ObjectId, ObjectId>> homes_and_outs;
    for (uint32_t i = 0; i <= kMostRuleRounds; ++i) {
      const ObjectId parent = scene.mkdir(kRoot, std::to_string(i));
      homes_and_outs.emplace_back(parent, scene.mkdir(scene.mkdir(parent, "tmp"), "out"));
    }
    scene.night(BackupMode::kFull);
    // Each is found only once the one before is no longer excluded.
    ObjectId last = kRoot;
    for (const auto& [parent, out] : homes_and_outs) fs.rename({parent, "tmp"}, {std::exchange(last, out), "kept"});
    EXPECT_EQ(scene.night(BackupMode::kLog, Verdict::kPartial).info.errors, 1);
    EXPECT_TRUE(scene.rows(BackupMode::kLog).records.contains(last));
  });
}

TEST(CatchUp, TakesNoDeadDirectoryForAFileThatTheRulesExclude) {
  play([](Scene& scene, MemoryFilesystem& fs) {
    scene.parameters.excludes = {"core", "!core/"};
    scene.night(BackupMode::kFull);
    const ObjectId doomed = scene.mkdir(kRoot, "core");
    const ObjectId child = scene.create(doomed, "child");
    scene.during("refreshing", [&] {
      fs.rename({doomed, "child"}, {kRoot, "child"});
      fs.remove({kRoot, "core"});
    });
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"core", "child"}), child);
  });
}

TEST(CatchUp, FollowsACacheTagThatIsRewrittenOrRemovedDuringTheWalk) {
  const auto test = [](Scene& scene, MemoryFilesystem& fs) {
    const Place place{scene.mkdir(kRoot, "cache"), Bytes(kCacheTagName)};
    const ObjectId tag = scene.create(place.parent, place.name);
    const ObjectId file = scene.create(place.parent, "file");
    EXPECT_FALSE(scene.rows(BackupMode::kFull).at({"cache", "file"}));
    fs.write(tag, true);
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"cache", "file"}), file);
    fs.write(tag, true);
    EXPECT_FALSE(scene.rows(BackupMode::kLog).at({"cache", "file"}));
    int lists = 0;
    fs.before_call = [&](std::string_view call) {
      if (call == "list" && ++lists == 2) fs.remove(place);
    };
    scene.parameters.full = true;
    EXPECT_EQ(scene.rows(BackupMode::kFull).at({"cache", "file"}), file);
  };
  play(test, {.tag_share = 1});
}

TEST(CatchUp, KeepsWhatLeftADirectoryBeforeThatBecameACache) {
  const auto test = [](Scene& scene, MemoryFilesystem& fs) {
    scene.night(BackupMode::kFull);
    const ObjectId build = scene.mkdir(kRoot, "build");
    const ObjectId file = scene.create(build, "file");
    scene.during("refreshing", [&] {
      fs.rename({build, "file"}, {kRoot, "file"});
      scene.create(build, Bytes(kCacheTagName));
    });
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"build", "file"}), file);
  };
  play(test, {.tag_share = 1});
}

TEST(CatchUp, HeedsNoCacheTagThatBecameValidAfterTheLastCut) {
  const auto test = [](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId build = scene.mkdir(kRoot, "build");
    const ObjectId tag = scene.create(build, Bytes(kCacheTagName));
    fs.write(tag, true);
    scene.night(BackupMode::kFull);
    const ObjectId file = scene.create(build, "file");
    scene.before_stage = [&](const Stage& stage) {
      if (stage.name == "refreshing" && fs.at({build, "file"})) fs.rename({build, "file"}, {kRoot, "file"});
      if (stage.name == "settling" && !fs.isCache(build)) fs.write(tag, true);
    };
    EXPECT_EQ(scene.rows(BackupMode::kLog).at({"build", "file"}), file);
  };
  play(test, {.tag_share = 1});
}

TEST(CatchUp, LooksAgainAtACacheTagThatCouldNotBeRead) {
  const auto test = [](Scene& scene, MemoryFilesystem& fs) {
    const ObjectId cache = scene.mkdir(kRoot, "cache");
    const ObjectId tag = scene.create(cache, Bytes(kCacheTagName));
    scene.create(cache, "file");
    int calls = 0;
    fs.failing = [&](ObjectId id) { return id == tag && ++calls == 1; };
    EXPECT_EQ(scene.backUp().info.files, 2);
    EXPECT_EQ(scene.night(BackupMode::kLog).info.files, 1);
  };
  play(test, {.tag_share = 1});
}

TEST(CatchUp, AppliesTheRulesToAKnownFileWhoseTypeCannotBeLookedUp) {
  const auto test = [](Scene& scene, MemoryFilesystem& fs) {
    scene.parameters.excludes = {"*.o"};
    const ObjectId file = scene.create(kRoot, "file");
    scene.night(BackupMode::kFull);
    fs.link(file, {scene.mkdir(kRoot, "new"), "file.o"});
    std::string_view last_call;
    fs.before_call = [&](std::string_view call) { last_call = call; };
    fs.failing = [&](ObjectId id) { return id != kRoot && last_call == "lookUp"; };
    EXPECT_EQ(scene.night(BackupMode::kLog).info.files, 1);
  };
  play(test, {.hides_types = true});
}

}  // namespace
}  // namespace sheaf
