// Restores into real simfs servers, one of which loses power at some step and is back at once.

#include "restore/scene.h"
#include "simfs/virtual_cluster.h"
#include "target/simfs/simfs.h"

namespace sheaf {
namespace {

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

 private:
  std::unique_ptr<Target> open() { return openSimfsTarget({"simfs://mds0:1"}, std::nullopt, cluster_); }

  void attempt() {
    Repository& repository = scene_.site.repository;
    const std::unique_ptr<Store> scratch = makeMemoryStore();
    SegmentCache cache(*scratch, repository.sealer());
    Services services{randomName(), repository.sealer(), cache};
    RestoreSelection selection(repository.sealer(), *scratch, services.run);
    RestoreParameters parameters{.snapshot = scene_.info};
    parameters.places.top = kRoot;
    const std::shared_ptr<Target> target = open();
    prepareTarget(repository, *target, parameters);
    removeEarlierStaging(*target, parameters);
    const auto program = makeRestoreProgram(repository, parameters, services, [&] { return open(); });
    runLocally(*program, selection.startStage(), services, *scratch);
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
};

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
        for (uint64_t passed = 0; passed <= step; ++passed) {
          for (const auto size = file_size(journal); file_size(journal) == size;) sleepFor(100us);
        }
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

INSTANTIATE_TEST_SUITE_P(Server, TargetPowerCut, testing::Values(0, 1));

}  // namespace
}  // namespace sheaf
