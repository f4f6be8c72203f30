// Without a remark, the target has the snapshot's links and privileges, and the snapshot lacks nothing.

#include "restore/scene.h"

namespace sheaf {
namespace {

constexpr auto kInexact = RestoreRemark::kInexact;

// "a/data" and "b/data", restored once.
void withTwoNames(bool one_file, bool large, const std::function<void(Scene&)>& body) {
  simulate([&] {
    Scene scene;
    const ObjectId file = scene.make(scene.make(kRoot, "a", FileType::kDirectory), "data", FileType::kRegular, large);
    const ObjectId other = scene.make(kRoot, "b", FileType::kDirectory);
    one_file ? void(scene.site.filesystem.link(file, {other, "data"})) : void(scene.make(other, "data"));
    scene.backUp();
    scene.restore();
    body(scene);
  });
}

TEST(RestoredLinks, ASoundOneIsNotSplit) {
  withTwoNames(/*one_file=*/true, /*large=*/true, [](Scene& scene) {
    scene.overwrite = Overwrite::kAlways;
    scene.restore({"a"});
    EXPECT_THAT(scene.remarks, IsEmpty());
    scene.expectEqual();
  });
}

TEST(RestoredLinks, OneThatIsSplitGetsARemark) {
  for (const bool is_missing : {false, true}) {
    withTwoNames(/*one_file=*/true, /*large=*/false, [&](Scene& scene) {
      scene.at({"b", "data"}).attributes.mode ^= 1;
      if (is_missing) scene.target->erase(scene.idOf({"a"}), "data");
      scene.overwrite = Overwrite::kIfChanged;
      scene.restore({"a"});
      EXPECT_THAT(scene.remarks, ElementsAre(Pair(kInexact, "data")));
      EXPECT_THAT(scene.causes["data"], testing::HasSubstr("b/data"));
    });
  }
}

TEST(RestoredLinks, FilesThatWereJoinedAreSeparatedOrGetARemark) {
  for (const Overwrite rule : {Overwrite::kNever, Overwrite::kIfChanged}) {
    for (const bool in_order : {false, true}) {
      withTwoNames(/*one_file=*/false, /*large=*/false, [&](Scene& scene) {
        scene.target->erase(scene.idOf({"b"}), "data");
        scene.at({"b"}).children["data"] = scene.idOf({"a", "data"});
        ++scene.at({"a", "data"}).names;
        scene.overwrite = rule;
        if (in_order) scene.wishes.order = {"a"};
        scene.restore(in_order ? std::vector<Bytes>() : std::vector<Bytes>{"a"});
        const bool is_separate = scene.idOf({"a", "data"}) != scene.idOf({"b", "data"});
        EXPECT_EQ(is_separate, rule != Overwrite::kNever);
        EXPECT_EQ(std::ranges::count(scene.remarks, std::pair(kInexact, Bytes("data"))), is_separate ? 0 : 1);
      });
    }
  }
}

TEST(RestoredGaps, NotesThatCannotBeReadAreARemark) {
  simulate([] {
    Scene scene;
    scene.make(kRoot, "file");
    scene.backUp();
    Repository& repository = scene.site.repository;
    Snapshot damaged = repository.load(scene.info);
    damaged.info.id = randomName();
    ++damaged.info.sequence;
    damaged.tables[kNotesTable] = {
        {.object = "segments/lost/0-0", .last_key = Bytes(40, '\xff'), .rows = 1, .size = 100, .index_size = 50}};
    repository.store().put("segments/lost/0-0", Bytes(100, '?'));
    scene.info = repository.stageManifest(damaged);
    repository.publish(scene.info);
    scene.restore();
    scene.expectEqual();
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kDamaged, ""), Pair(RestoreRemark::kDamaged, "file")));
  });
}

TEST(RestoredPrivileges, OfOneDirectoryDoNotGoToAnotherThatTheTargetSpellsAlike) {
  simulate([] {
    Scene scene;
    for (const char* name : {"same", "SAME"}) scene.make(scene.make(kRoot, name, FileType::kDirectory), toHex(name));
    scene.backUp();
    scene.target->folds_case = true;
    scene.restore();
    const Bytes made = scene.namesIn().at(0);
    EXPECT_THAT(scene.namesIn({made}), ElementsAre(toHex(made)));
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kFailed, testing::Ne(made))));
  });
}

TEST(RestoredUnderAQuota, ARepairNeedsRoomForOneFile) {
  for (const bool large : {false, true}) {
    simulate([&] {
      constexpr int kFiles = 5;
      Scene scene;
      for (int i = 0; i < kFiles; ++i) scene.make(kRoot, std::to_string(i), FileType::kRegular, large);
      scene.backUp();
      scene.restore();
      MemoryTarget& target = *scene.target;
      const auto used = [&] {
        return std::ranges::count_if(target.objects, [](const auto& each) { return !each.second.data.empty(); });
      };
      for (auto& [id, object] : target.objects) object.attributes.mode ^= 2;
      target.may_take_room = [&, most = used() + 1] { return used() < most; };
      scene.overwrite = Overwrite::kIfChanged;
      scene.restore();
      EXPECT_THAT(scene.remarks, IsEmpty());
      scene.expectEqual();
    });
  }
}

TEST(RestoredPrivileges, BelongToAFileThatNoWalkerHasFilled) {
  simulate([] {
    Scene scene;
    scene.site.filesystem.chmod(scene.make(kRoot, "program", FileType::kRegular, /*large=*/true), 04755);
    scene.backUp();
    std::map<ObjectId, MemoryTarget::Object> when_filled;
    scene.before_stage = [&](Repeating&, const std::string& name) {
      if (name == "publishing" && when_filled.empty()) when_filled = scene.target->objects;
    };
    scene.restore();
    scene.expectEqual();
    EXPECT_FALSE(when_filled.contains(scene.idOf({"program"})));
  });
}

}  // namespace
}  // namespace sheaf
