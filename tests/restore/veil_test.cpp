// A new tree is built out of sight, under its real names, and then moved to the root.

#include "restore/scene.h"

namespace sheaf {
namespace {

constexpr int kFiles = 5;

void withTree(const std::function<void(Scene&)>& test) {
  simulate([&] {
    Scene scene;
    const ObjectId below = scene.make(scene.make(kRoot, "top", FileType::kDirectory), "d", FileType::kDirectory);
    for (int i = 0; i < kFiles; ++i) scene.make(below, std::to_string(i));
    scene.backUp();
    test(scene);
  });
}

// Stops the restore before that stage, and loses its checkpoints.
void stopBefore(Scene& scene, const std::string& stage) {
  scene.before_stage = [&](Repeating&, const std::string& name) {
    if (name == stage) fail(Fault::kFailed, "stopped");
  };
  EXPECT_THROW(scene.restore(), Error);
  scene.before_stage = [](Repeating&, const std::string&) {};
}

std::vector<Bytes> pathOfVeil(const Scene& scene) {
  const Bytes top = scene.namesIn().at(0);
  const std::vector<Bytes> names = scene.namesIn({top});
  return {top, *std::ranges::find_if(names, [](const Bytes& name) { return name.find("-veil-") != Bytes::npos; })};
}

TEST(Veil, NoNameInSightLeadsToWhatALossOfPowerWouldTake) {
  withTree([](Scene& scene) {
    int looks = 0;
    scene.target->before_call = [&] {
      if (!scene.at({}).children.contains("top")) return;
      ++looks;
      const auto after = scene.target->afterLosingOnlyData();
      EXPECT_EQ(scene.at({"top", "d"}).children.size(), kFiles);
      for (const auto& [name, id] : scene.at({"top", "d"}).children)
        EXPECT_TRUE(after.at(id).data == scene.target->objects.at(id).data) << name;
    };
    scene.restore();
    scene.expectEqual();
    EXPECT_GT(looks, 0);
  });
}

void pauseInEachCall(const Target::Habits& how, const std::vector<Bytes>& order) {
  for (int paused_call = 1; paused_call <= 40; ++paused_call) {
    withTree([&](Scene& scene) {
      scene.target->how = how;
      scene.wishes.order = order;
      Signal ended;
      Group late;
      int calls = 0;
      std::map<ObjectId, MemoryTarget::Object> as_left;
      scene.before_stage = [&](Repeating& program, const std::string& name) {
        if (name == "clearing" && calls == 0) {
          scene.target->before_call = [&] { ++calls == paused_call ? ended.wait() : void(); };
          late.spawn([&] { program.repeatLate("files"); });
          sleepFor(1s);
          calls = paused_call;
        }
        if (name != "end") return;
        for (int i = 1; i < kFiles; ++i) scene.target->erase(scene.idOf({"top", "d"}), std::to_string(i));
        scene.at({"top", "d", "0"}).data = {{0, "a user's"}};
        as_left = scene.target->objects;
        ended.notifyAll();
        late.wait();
      };
      scene.restore();
      EXPECT_THAT(scene.remarks, IsEmpty());
      EXPECT_TRUE(scene.target->objects == as_left) << paused_call;
      EXPECT_GT(calls, paused_call);
    });
  }
}

TEST(Veil, ATaskThatIsPausedInAnyCallChangesNothingAfterTheEnd) {
  for (const Target::Habits& how : {Target::Habits{.veils = true},
                                    {.veils = true, .makes_files_in_veil = true},
                                    {.veils = true, .makes_files_in_veil = true, .checks_fences = true}}) {
    pauseInEachCall(how, {});
    pauseInEachCall(how, {"top/d"});
  }
}

TEST(Veil, ATaskThatWakesJustBeforeTheMoveRemovesNothing) {
  withTree([](Scene& scene) {
    int passes = 0;
    scene.before_stage = [&](Repeating& program, const std::string& name) {
      passes += name == "checking" ? 1 : 0;
      if (name == "publishing") program.repeatLate("files");
    };
    scene.restore();
    scene.expectEqual();
    EXPECT_EQ(passes, 1);
  });
}

// As a speculative copy does.
TEST(Veil, AFileThatAnotherRunReplacesWhileItIsMadeIsNoFailure) {
  withTree([](Scene& scene) {
    bool replaced = false;
    scene.target->before_call = [&] {
      for (auto& [id, object] : scene.target->objects) {
        if (!object.children.contains("0") || std::exchange(replaced, true)) continue;
        scene.target->erase(id, "0");
        scene.target->add(id, "0", {{.type = FileType::kRegular}});
        return;
      }
    };
    scene.repeats_tasks = false;
    int passes = 0;
    scene.before_stage = [&](Repeating&, const std::string& name) { passes += name == "checking" ? 1 : 0; };
    scene.restore();
    EXPECT_EQ(passes, 1);
    EXPECT_THAT(scene.remarks, IsEmpty());
    scene.expectEqual();
  });
}

TEST(Veil, EachListedPathAndEachNewTreeBesideItComesIntoSightWhole) {
  withTree([](Scene& scene) {
    const ObjectId top = scene.site.filesystem.at({kRoot, "top"});
    const std::vector<std::vector<Bytes>> trees{{"top", "d"}, {"top", "next"}, {"top", "rest"}, {"other"}};
    for (const std::vector<Bytes>& path : trees | std::views::drop(1)) {
      const ObjectId directory = scene.make(path.size() > 1 ? top : kRoot, path.back(), FileType::kDirectory);
      for (int i = 0; i < kFiles; ++i) scene.make(directory, std::to_string(i));
    }
    scene.backUp();
    scene.wishes.order = {"top/d", "top/next"};
    std::vector<Bytes> seen;
    scene.target->before_call = [&] {
      for (const std::vector<Bytes>& path : trees) {
        if (!scene.at({}).children.contains(path.front())) continue;
        if (path.size() > 1 && !scene.at({"top"}).children.contains(path.back())) continue;
        EXPECT_EQ(scene.at(path).children.size(), kFiles) << path.back();
        if (std::ranges::count(seen, path.back()) == 0) seen.push_back(path.back());
      }
    };
    scene.restore();
    EXPECT_THAT(scene.remarks, IsEmpty());
    scene.expectEqual();
    EXPECT_THAT(seen, ElementsAre("d", "next", testing::_, testing::_));
  });
}

TEST(Veil, AListedPathIsNotPutIntoADirectoryThatHasBeenReplaced) {
  withTree([](Scene& scene) {
    scene.wishes.order = {"top/d"};
    bool removed = false;
    scene.before_stage = [&](Repeating&, const std::string& name) {
      if (name == "clearing" && !std::exchange(removed, true)) scene.target->erase(MemoryTarget::kRoot, "top");
    };
    scene.restore();
    scene.expectEqual();
    EXPECT_EQ(scene.target->objects.size(), 3 + kFiles);
  });
}

TEST(Veil, WithoutAFenceForNewFilesNoneHasItsNameBeforeItIsWhole) {
  withTree([](Scene& scene) {
    scene.target->how.makes_files_in_veil = false;
    scene.target->before_call = [&] {
      for (const auto& [id, object] : scene.target->objects) {
        const auto file = object.children.find("0");
        if (file != object.children.end())
          EXPECT_THAT(scene.target->objects.at(file->second).data, testing::Not(IsEmpty()));
      }
    };
    scene.restore();
    EXPECT_THAT(scene.remarks, IsEmpty());
    scene.expectEqual();
  });
}

TEST(Veil, WhatIsMadeGoesIntoADirectoryThatHasTakenItsNameUnlessThatIsAnotherUsers) {
  for (const uint32_t owner : {0, 1000}) {
    withTree([&](Scene& scene) {
      ObjectId made;
      scene.before_stage = [&](Repeating&, const std::string& name) {
        if (name != "clearing" || made) return;
        std::vector<Bytes> path = pathOfVeil(scene);
        path.insert(path.end(), {"top", "d", "0"});
        made = scene.idOf(path);
        Attributes saved = scene.site.filesystem.find(scene.site.filesystem.at({kRoot, "top"}))->attributes;
        saved.uid = owner;
        const ObjectId below = scene.target->add(scene.target->add(MemoryTarget::kRoot, "top", {saved}), "d", {saved});
        scene.target->add(below, "own", {{.type = FileType::kRegular}});
      };
      scene.restore();
      EXPECT_THAT(scene.namesIn(), ElementsAre("top"));
      EXPECT_EQ(scene.namesIn({"top", "d"}).size(), owner == 0 ? kFiles + 1 : 1);
      if (owner == 0) EXPECT_EQ(scene.idOf({"top", "d", "0"}), made);
      EXPECT_EQ(scene.causes.contains("top"), owner != 0);
    });
  }
}

TEST(Veil, ARestoreThatStartsAnewKeepsWhatIsWholeAndReplacesTheRest) {
  withTree([](Scene& scene) {
    stopBefore(scene, "clearing");
    std::vector<Bytes> path = pathOfVeil(scene);
    path.insert(path.end(), {"top", "d", "0"});
    const ObjectId whole = scene.idOf(path);
    path.back() = "1";
    scene.at(path).data.clear();
    path.back() = "2";
    scene.at(path).attributes.mtime = {};
    scene.restore();
    EXPECT_THAT(scene.remarks, IsEmpty());
    scene.expectEqual();
    EXPECT_EQ(scene.idOf({"top", "d", "0"}), whole);
  });
}

TEST(Veil, ThatOfAnotherSnapshotIsRemovedHoweverDeepItIs) {
  withTree([](Scene& scene) {
    ObjectId deep = scene.make(kRoot, "gone", FileType::kDirectory);
    for (int level = 0; level < 30; ++level) deep = scene.make(deep, "d", FileType::kDirectory);
    scene.backUp();
    stopBefore(scene, "clearing");
    scene.site.filesystem.rename({kRoot, "gone"}, {MemoryFilesystem::kTop, "gone"});
    scene.backUp();
    scene.restore();
    scene.expectEqual();
    EXPECT_EQ(scene.target->objects.size(), 3 + kFiles);
  });
}

TEST(Veil, APartOfAFileThatCannotBeMadeAgainDoesNotComeIntoSight) {
  withTree([](Scene& scene) {
    stopBefore(scene, "clearing");
    std::vector<Bytes> path = pathOfVeil(scene);
    path.insert(path.end(), {"top", "d", "0"});
    scene.at(path).data.clear();
    scene.target->write_error = EIO;
    scene.restore();
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kFailed, "0")));
    EXPECT_THAT(scene.namesIn({"top", "d"}), ElementsAre("1", "2", "3", "4"));
  });
}

}  // namespace
}  // namespace sheaf
