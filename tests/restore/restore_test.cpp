#include "restore/restore.h"

#include <gmock/gmock.h>

#include "base/driver.h"
#include "engine/local.h"
#include "restore/memory_target.h"
#include "support/memory_site.h"

namespace sheaf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr ObjectId kRoot = MemoryFilesystem::kRoot;

// Runs some tasks twice, and loses the first result, as a crash does.
class Repeating final : public Program {
 public:
  explicit Repeating(std::unique_ptr<Program> inner) : inner_(std::move(inner)) {}
  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override { inner_->advance(stage); }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return std::make_unique<RepeatingWorker>(inner_->makeWorker(stage, sink));
  }

 private:
  struct RepeatingWorker final : Worker {
    explicit RepeatingWorker(std::unique_ptr<Worker> inner) : inner(std::move(inner)) {}
    size_t width() const override { return inner->width(); }
    void run(const Task& task, Step& step) override {
      Step lost(step.stamp());
      if (randomNumber() % 3 == 0) inner->run(task, lost);
      inner->run(task, step);
    }
    std::unique_ptr<Worker> inner;
  };

  std::unique_ptr<Program> inner_;
};

struct Scene {
  explicit Scene(uint64_t seed = 1, const MemoryFilesystem::Options& options = {.page_entries = 500})
      : site(seed, options) {}

  void backUp() { info = site.backUp().info; }

  void restore(const std::vector<Bytes>& paths = {}) {
    const std::unique_ptr<Store> scratch = makeMemoryStore();
    Sealer& sealer = site.repository.sealer();
    SegmentCache cache(*scratch, sealer);
    Services services{randomName(), sealer, cache};
    RestoreSelection selection(sealer, *scratch, services.run);
    for (const Bytes& path : paths) selection.add(path);
    Repeating program(makeRestoreProgram(site.repository, {.snapshot = info, .root = target->root()}, services,
                                         [&] { return target; }));
    const Stage last = runLocally(program, selection.startStage(), services, *scratch);
    EXPECT_THAT(target->cleared_workshops, ElementsAre(Workshop::kFiles, Workshop::kLinks));
    counters = last.counters;
    remarks.clear();
    forEachRemark(cache, last.state, [&](const RestoreRemark& r) { remarks.emplace_back(r.kind, r.place.name); });
  }

  void expectEqual(ObjectId saved, ObjectId made) {
    const auto [known, first] = twins.emplace(saved, made);
    ASSERT_EQ(known->second, made) << "names of one file are not linked";
    if (!first) return;
    const MemoryFilesystem::Object& object = *site.filesystem.find(saved);
    const MemoryTarget::Object& copy = target->objects.at(made);
    EXPECT_TRUE(copy.attributes == object.attributes);
    MemoryTarget::Data data;
    if (object.attributes.type == FileType::kRegular) {
      MemoryTarget::addData(MemoryFilesystem::contents(saved, object.version, object.attributes.size), data);
    }
    EXPECT_EQ(copy.data, data);
    ASSERT_EQ(copy.children.size(), object.children.size());
    for (const auto& [name, id] : object.children) expectEqual(id, copy.children.at(name));
  }

  std::vector<Bytes> namesIn(const std::vector<Bytes>& path = {}) const {
    ObjectId id = MemoryTarget::kRoot;
    for (const Bytes& name : path) id = target->objects.at(id).children.at(name);
    std::vector<Bytes> names;
    for (const auto& [name, child] : target->objects.at(id).children) names.push_back(name);
    return names;
  }

  ObjectId make(ObjectId parent, const Bytes& name, FileType type = FileType::kRegular, bool large = false) {
    return site.filesystem.make({parent, name}, type, large);
  }

  MemorySite site;
  SnapshotInfo info;
  std::shared_ptr<MemoryTarget> target = std::make_shared<MemoryTarget>();
  Counters counters;
  std::vector<std::pair<RestoreRemark::Kind, Bytes>> remarks;
  std::map<ObjectId, ObjectId> twins;
};

void simulate(const std::function<void()>& body, uint64_t seed = 1) { runFibers(*makeVirtualDriver(seed), body); }

TEST(Restore, EqualsTheSourceAfterSeveralNightsThoughTasksRunTwice) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate(
        [&] {
          Scene scene(seed, {.names = 8, .large_share = 0.1, .page_entries = 8});
          for (const ChurnMix& mix : {kGrowingMix, kEvenMix, kEvenMix}) {
            for (int i = 0; i < 80; ++i) scene.site.filesystem.change(mix);
            scene.backUp();
          }
          scene.restore();
          scene.expectEqual(kRoot, MemoryTarget::kRoot);
          EXPECT_THAT(scene.remarks, IsEmpty());
          EXPECT_FALSE(scene.target->made_in_finished);
          EXPECT_EQ(counter(scene.counters, "files"), scene.info.files);
          EXPECT_EQ(counter(scene.counters, "directories"), scene.info.directories);
        },
        seed);
  }
}

TEST(Restore, LargeDirectoriesAndLinkGroupsSpanBatches) {
  simulate([] {
    Scene scene;
    const ObjectId linked = scene.make(kRoot, "linked");
    for (int i = 0; i < 17000; ++i) {
      scene.make(kRoot, fmt::format("file{}", i));
      scene.site.filesystem.link(linked, {kRoot, fmt::format("link{}", i)});
    }
    scene.backUp();
    scene.restore();
    scene.expectEqual(kRoot, MemoryTarget::kRoot);
    EXPECT_EQ(counter(scene.counters, "files"), 34001);
  });
}

TEST(Restore, WideAndDeepTreesGoLevelByLevel) {
  simulate([] {
    Scene scene;
    std::vector<Bytes> leaves;
    for (int i = 0; i < 300; ++i) {
      Bytes path = fmt::format("d{}", i);
      ObjectId directory = scene.make(kRoot, path, FileType::kDirectory);
      for (int depth = 0; depth < 28; ++depth) {
        directory = scene.make(directory, "d", FileType::kDirectory);
        path += "/d";
      }
      scene.make(directory, "leaf");
      leaves.push_back(path + "/leaf");
    }
    scene.backUp();
    scene.restore();
    scene.expectEqual(kRoot, MemoryTarget::kRoot);

    scene.target = std::make_shared<MemoryTarget>();
    scene.twins.clear();
    leaves.emplace_back("d7/d/d/typo/d");
    scene.restore(leaves);
    scene.expectEqual(kRoot, MemoryTarget::kRoot);
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kNotFound, "d7/d/d/typo/d")));
    EXPECT_EQ(counter(scene.counters, "directories"), 300 * 29);
  });
}

TEST(Restore, SelectsPathsOnceHoweverTheyOverlap) {
  simulate([] {
    Scene scene;
    for (const char* name : {"a", "b", "c"}) {
      const ObjectId directory = scene.make(kRoot, name, FileType::kDirectory);
      scene.make(directory, "x");
      scene.make(directory, "y");
    }
    scene.backUp();
    scene.restore({"a/x", "/a/", "a/y", "./b/y", "b/y", "c/z", "c/x/below"});
    EXPECT_THAT(scene.namesIn(), ElementsAre("a", "b"));
    EXPECT_THAT(scene.namesIn({"a"}), ElementsAre("x", "y"));
    EXPECT_THAT(scene.namesIn({"b"}), ElementsAre("y"));
    EXPECT_THAT(scene.remarks,
                ElementsAre(Pair(RestoreRemark::kNotFound, "c/x/below"), Pair(RestoreRemark::kNotFound, "c/z")));
    EXPECT_EQ(counter(scene.counters, "files"), 3);
  });
}

TEST(Restore, OtherNamesGetTheContentsWhereTheFirstIsTaken) {
  for (const bool large : {false, true}) {
    simulate([&] {
      Scene scene;
      const ObjectId file = scene.make(kRoot, "a", FileType::kRegular, large);
      scene.site.filesystem.link(file, {kRoot, "b"});
      scene.site.filesystem.link(file, {kRoot, "c"});
      scene.backUp();
      auto& names = scene.target->objects.at(MemoryTarget::kRoot).children;
      const ObjectId other = names["a"] = scene.target->add({{.type = FileType::kFifo}});
      scene.restore();
      EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kKept, "a")));
      EXPECT_EQ(names.at("a"), other);
      EXPECT_FALSE(scene.target->made_among_links);
      EXPECT_EQ(counter(scene.counters, "files"), 2);
      scene.expectEqual(file, names.at("b"));
      scene.expectEqual(file, names.at("c"));
    });
  }
}

TEST(Restore, LostContentsLeaveNoNameAndTheRestRestores) {
  simulate([] {
    Scene scene;
    scene.make(kRoot, "large", FileType::kRegular, true);
    scene.site.filesystem.link(scene.make(kRoot, "small"), {kRoot, "twin"});
    scene.backUp();
    std::vector<std::string> packs;
    scene.site.store->list("packs/", [&](const Store::Entry& entry) { packs.push_back(entry.key); });
    scene.make(kRoot, "sound");
    scene.backUp();
    scene.site.store->remove(packs);
    scene.restore();
    EXPECT_THAT(scene.namesIn(), ElementsAre("sound"));
    EXPECT_THAT(scene.remarks,
                ElementsAre(Pair(RestoreRemark::kDamaged, "large"), Pair(RestoreRemark::kDamaged, "small"),
                            Pair(RestoreRemark::kDamaged, "twin")));
  });
}

TEST(Restore, AFailedWriteDiscardsTheFileAndAFullTargetStops) {
  simulate([] {
    Scene scene;
    scene.make(kRoot, "large", FileType::kRegular, true);
    scene.backUp();
    scene.target->write_error = EIO;
    scene.restore();
    EXPECT_THAT(scene.namesIn(), IsEmpty());
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kFailed, "large")));
    scene.target->write_error = ENOSPC;
    EXPECT_THAT([&] { scene.restore(); }, testing::Throws<Error>(testing::Property(&Error::fault, Fault::kNoSpace)));
  });
}

TEST(Restore, ReportsOldVersionsAndFilesThatWereNeverRead) {
  simulate([] {
    Scene scene;
    const ObjectId old = scene.make(kRoot, "old");
    scene.backUp();
    scene.site.filesystem.write(old);
    const ObjectId never = scene.make(kRoot, "never");
    scene.site.filesystem.failing = [&](ObjectId id) { return id == old || id == never; };
    scene.backUp();
    scene.restore();
    EXPECT_THAT(scene.namesIn(), ElementsAre("old"));
    EXPECT_THAT(scene.remarks, ElementsAre(Pair(RestoreRemark::kMissing, "never"), Pair(RestoreRemark::kOld, "old")));
  });
}

}  // namespace
}  // namespace sheaf
