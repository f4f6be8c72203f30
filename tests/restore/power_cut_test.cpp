// Restores into real simfs servers, one of which loses power at some step and is back at once.

#include "restore/scene.h"
#include "simfs/virtual_cluster.h"
#include "target/simfs/simfs.h"

namespace sheaf {
namespace {

// Reading the servers' clocks takes a real network, and these all have the same.
class WithOneClock final : public Target {
 public:
  explicit WithOneClock(std::unique_ptr<Target> inner) : inner_(std::move(inner)) {}

  Habits habits() const override {
    Habits habits = inner_->habits();
    habits.has_many_clocks = false;
    return habits;
  }
  Handle root() const override { return inner_->root(); }
  void forward(const Handle& veil) override { inner_->forward(veil); }
  std::unique_ptr<TargetObject> open(const Handle& handle, FileType type) override {
    return inner_->open(handle, type);
  }
  void sync() override { inner_->sync(); }
  Throttle& throttle() override { return inner_->throttle(); }

 private:
  std::unique_ptr<Target> inner_;
};

class PowerCutScene {
 public:
  PowerCutScene(simfs::VirtualCluster& cluster, uint64_t seed) : cluster_(cluster), scene_(seed) {
    const ObjectId top = scene_.make(kRoot, "top", FileType::kDirectory);
    for (const ObjectId parent : {kRoot, top, scene_.make(top, "d", FileType::kDirectory)}) {
      for (int i = 0; i < 3; ++i) scene_.make(parent, std::to_string(i), FileType::kRegular, /*large=*/i == 0);
    }
    scene_.site.filesystem.link(scene_.site.filesystem.at({top, "1"}), {kRoot, "link"});
    scene_.backUp();
  }

  // As the command is given until it has a verdict. Returns how often it was stopped.
  int restore() {
    int stops = 0;
    while (faultOf([&] { attempt(); }) && ++stops < 3) continue;
    return stops;
  }

  void expectEqual() {
    const std::unique_ptr<Target> target = open();
    expectEqual(kRoot, *target->open(target->root(), FileType::kDirectory));
  }

  // Directories that still have the mode that a restore makes them with.
  int unfinished() {
    const std::unique_ptr<Target> target = open();
    int count = 0;
    std::unique_ptr<TargetObject> directory = target->open(target->root(), FileType::kDirectory);
    for (const char* name : {"top", "d"}) {
      if (directory) directory = directory->lookUp(name);
      if (directory && directory->status().mode == 01700) ++count;
    }
    return count;
  }

  // Of what was restored, it opens the directories and writes to the file with two names. Restores then overwrite.
  void spoil() {
    const std::unique_ptr<Target> target = open();
    const std::unique_ptr<TargetObject> root = target->open(target->root(), FileType::kDirectory);
    const std::unique_ptr<TargetObject> top = root->lookUp("top");
    top->lookUp("d")->adjust({.owner = 0, .mode = 0777});
    top->lookUp("d")->remove("2", FileType::kRegular);
    for (TargetObject* directory : {root.get(), top.get()}) directory->adjust({.mode = 0777});
    const std::unique_ptr<TargetObject> file = root->lookUp("link");
    file->write({{{0, 7}}, "damaged"}, 7);
    file->close();
    target->sync();
    sleepFor(3s);
    overwrite_ = Overwrite::kIfChanged;
  }

  void prepare(Target& target) {
    RestoreParameters parameters{.snapshot = scene_.info};
    parameters.places.top = kRoot;
    prepareTarget(scene_.site.repository, target, parameters);
  }

  std::function<void(const std::string& stage)> before_stage = [](const std::string&) {};

 private:
  std::unique_ptr<Target> open() {
    std::unique_ptr<Target> target = openSimfsTarget({"simfs://mds0:1"}, std::nullopt, cluster_);
    return overwrite_ == Overwrite::kNever ? std::move(target) : std::make_unique<WithOneClock>(std::move(target));
  }

  void attempt() {
    Repository& repository = scene_.site.repository;
    const std::unique_ptr<Store> scratch = makeMemoryStore();
    SegmentCache cache(*scratch, repository.sealer());
    Services services{randomName(), repository.sealer(), cache};
    RestoreSelection selection(repository.sealer(), *scratch, services.run);
    RestoreParameters parameters{.snapshot = scene_.info, .overwrite = overwrite_};
    parameters.places.top = kRoot;
    const std::shared_ptr<Target> target = open();
    if (overwrite_ != Overwrite::kNever) {
      sleepFor(2s);
      parameters.record = recordInTarget(*target, parameters).value_or(parameters.record);
      parameters.began = parameters.record.since;
    }
    prepareTarget(repository, *target, parameters);
    removeEarlierStaging(*target, parameters);
    Repeating program(makeRestoreProgram(repository, parameters, services, [&] { return open(); }));
    program.repeats_tasks = false;
    program.before_stage = std::ref(before_stage);
    runLocally(program, selection.startStage(), services, *scratch);
  }

  void expectEqual(ObjectId id, TargetObject& copy) {
    const MemoryFilesystem::Object& saved = *scene_.site.filesystem.find(id);
    const Attributes held = copy.status();
    EXPECT_EQ(held.mode, saved.attributes.mode);
    if (saved.attributes.type == FileType::kRegular) {
      ASSERT_EQ(held.size, saved.attributes.size);
      forEachSpan(MemoryFilesystem::contents(id, saved.version, held.size), [&](uint64_t offset, ByteView bytes) {
        EXPECT_EQ(copy.read({offset, 2 * bytes.size()}), Bytes(bytes) + Bytes(bytes.size(), '\0'));
      });
      return;
    }
    size_t names = 0;
    copy.list([&](ByteView) { return ++names > 0; });
    EXPECT_EQ(names, saved.children.size());
    for (const auto& [name, child] : saved.children) {
      const std::unique_ptr<TargetObject> found = copy.lookUp(name);
      ASSERT_TRUE(found) << name;
      expectEqual(child, *found);
    }
  }

  simfs::VirtualCluster& cluster_;
  Scene scene_;
  Overwrite overwrite_ = Overwrite::kNever;
};

void awaitGrowth(const std::filesystem::path& journal, uint64_t times) {
  for (uint64_t passed = 0; passed < times; ++passed) {
    for (const auto size = file_size(journal); file_size(journal) == size;) sleepFor(100us);
  }
}

// The parameter is the server. The cut comes when its journal has grown so many times.
class TargetPowerCut : public testing::TestWithParam<size_t> {};

TEST_P(TargetPowerCut, AfterAnyChangeLeavesTheRestoreIdentical) {
  int stops = 0;
  bool was_cut = true;
  for (uint64_t step = 0; std::exchange(was_cut, false); step += GetParam() == 0 ? 2 : 1) {
    simfs::VirtualCluster::run({.seed = step, .metadata_servers = 1, .data_servers = 1}, [&](auto& cluster) {
      PowerCutScene scene(cluster, step);
      Group cut;
      cut.spawn([&, journal = cluster.journal(GetParam())] {
        awaitGrowth(journal, step + 1);
        was_cut = true;
        cluster.cutPower(GetParam());
      });
      stops += scene.restore();
      cut.cancel();
      for (const size_t server : {0, 1}) cluster.cutPower(server);
      SCOPED_TRACE(step);
      scene.expectEqual();
    });
  }
  EXPECT_GT(stops, 2);
}

// A note on one server must not be lost while the change that it explains stays on the other.
TEST_P(TargetPowerCut, OfOneOfTwoMetadataServersLeavesNoStepOfARepairToBeTakenForAUsers) {
  bool was_cut = true;
  for (uint64_t step = 0; std::exchange(was_cut, false); ++step) {
    simfs::VirtualCluster::run({.seed = step, .metadata_servers = 2, .data_servers = 1}, [&](auto& cluster) {
      PowerCutScene scene(cluster, step);
      scene.restore();
      scene.spoil();
      Group cut;
      cut.spawn([&] {
        awaitGrowth(cluster.journal(step % 2), step / 2 + 1);
        was_cut = true;
        cluster.cutPower(GetParam());
      });
      scene.restore();
      cut.cancel();
      SCOPED_TRACE(step);
      scene.expectEqual();
    });
  }
}

// Returns the stages that have begun. The server loses power before the one with that number.
std::vector<std::string> cutBeforeStage(size_t server, size_t step) {
  std::vector<std::string> stages;
  simfs::VirtualCluster::run({.metadata_servers = 1, .data_servers = 1}, [&](auto& cluster) {
    PowerCutScene scene(cluster, 1);
    scene.before_stage = [&](const std::string& stage) {
      if (stages.size() == step) cluster.cutPower(server);
      stages.push_back(stage);
    };
    scene.restore();
    for (const size_t each : {0, 1}) cluster.cutPower(each);
    scene.expectEqual();
  });
  return stages;
}

TEST_P(TargetPowerCut, BeforeEachStageLeavesTheRestoreIdentical) {
  const std::vector<std::string> usual = cutBeforeStage(GetParam(), SIZE_MAX);
  EXPECT_THAT(usual, testing::IsSupersetOf({"directories", "files", "publishing", "clearing"}));
  for (size_t step = 0; step < usual.size(); ++step) {
    SCOPED_TRACE(usual[step]);
    const std::vector<std::string> stages = cutBeforeStage(GetParam(), step);
    EXPECT_TRUE(step < stages.size() && stages[step] == usual[step]) << "no cut has come before it";
  }
}

INSTANTIATE_TEST_SUITE_P(Server, TargetPowerCut, testing::Values(0, 1));

// The mode would open the directory to its group, since the ACL that was set before it is lost.
TEST_P(TargetPowerCut, NoChangeIsMadeAfterIt) {
  simfs::VirtualCluster::run({.metadata_servers = 2, .data_servers = 1}, [](auto& cluster) {
    const std::unique_ptr<Target> target = openSimfsTarget({"simfs://mds0:1"}, std::nullopt, cluster);
    const std::unique_ptr<TargetObject> root = target->open(target->root(), FileType::kDirectory);
    const Attributes closed{.type = FileType::kDirectory, .mode = 0700, .layout = {.directory_stripes = 2}};
    const std::unique_ptr<TargetObject> directory = root->create("d", closed, {root.get(), "d"});
    target->sync();
    directory->adjust({.mark = "lost"});
    cluster.cutPower(GetParam());
    if (GetParam() == 1) directory->list([](ByteView) { return true; });
    EXPECT_THROW(directory->adjust({.mode = 0770}), TargetError);
    EXPECT_THROW(root->adjust({.mode = 0770}), TargetError);
    EXPECT_EQ(directory->status().mode, 0700);
    EXPECT_EQ(faultOf([&] { target->sync(); }), Fault::kUnavailable);
  });
}

TEST(TargetLoss, WhileItIsPreparedIsAnOutage) {
  simfs::VirtualCluster::run({.metadata_servers = 1, .data_servers = 1}, [](auto& cluster) {
    PowerCutScene scene(cluster, 1);
    const Attributes made{.type = FileType::kDirectory, .mode = 0755};
    const std::unique_ptr<Target> target = openSimfsTarget({"simfs://mds0:1/new"}, made, cluster);
    cluster.cutPower(0);
    EXPECT_EQ(faultOf([&] { scene.prepare(*target); }), Fault::kUnavailable);
  });
}

// As a mount shows it: the name is listed, and every call on it gives ENOENT.
TEST(TargetLoss, ANameWithoutAnObjectInTheStagingAreaIsLeftThere) {
  simulate([] {
    Scene scene;
    scene.make(kRoot, "file");
    scene.backUp();
    int calls = 0;
    scene.target->before_call = [&] {
      if (++calls > 20'000) fail(Fault::kFailed, "it goes round");
    };
    scene.before_stage = [&, planted = false](Repeating&, const std::string&) mutable {
      if (std::exchange(planted, true)) return;
      const Bytes top = scene.namesIn().front();
      for (const Bytes& area : scene.namesIn({top})) {
        if (!area.ends_with("-files")) continue;
        const ObjectId below = scene.target->add(scene.idOf({top, area}), "process", {{.type = FileType::kDirectory}});
        scene.target->objects.at(below).children["lost"] = {9, 9};
      }
    };
    scene.restore();
    EXPECT_THAT(scene.remarks, IsEmpty());
    ASSERT_THAT(scene.namesIn(), ElementsAre(testing::StartsWith(".sheaf-"), "file"));
    EXPECT_THAT(scene.namesIn({scene.namesIn().front()}), testing::Each(testing::StartsWith("damaged-")));
  });
}

// Its mark must not go if its mode and owner were lost, since nothing else tells the next attempt whose it is.
TEST(TargetLoss, OfOneOfTwoMetadataServersLeavesNoDirectoryUnfinished) {
  int unfinished = 0;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    simfs::VirtualCluster::run({.seed = seed, .metadata_servers = 2, .data_servers = 1}, [&](auto& cluster) {
      PowerCutScene scene(cluster, seed);
      Group cut;
      scene.before_stage = [&, is_due = true](const std::string& stage) mutable {
        if (stage != "attributes" || !std::exchange(is_due, false)) return;
        cut.spawn([&] {
          awaitGrowth(cluster.journal(seed % 2), 1 + seed / 2 % 2);
          sleepFor(seed / 4 * 50us);
          cluster.cutPower(seed % 2);
        });
      };
      EXPECT_LE(scene.restore(), 1);
      cut.cancel();
      unfinished += scene.unfinished();
    });
  }
  EXPECT_EQ(unfinished, 0);
}

}  // namespace
}  // namespace sheaf
