// How the files of a restore are shared out, where a directory takes its names one by one.

#include "repository/sealed_object.h"
#include "restore/plan.h"
#include "restore/scene.h"
#include "support/failing_reads.h"

namespace sheaf {
namespace {

using restoring::TaskKind;

// The usual files come first in the catalog.
void makeTree(Scene& scene, int usual, int huge) {
  for (int i = 0; i < usual / 10; ++i) {
    const ObjectId directory = scene.make(kRoot, fmt::format("d{}", i), FileType::kDirectory);
    for (int j = 0; j < 10; ++j) scene.make(directory, std::to_string(j));
  }
  const ObjectId directory = scene.make(kRoot, "huge", FileType::kDirectory);
  for (int i = 0; i < huge; ++i) scene.make(directory, std::to_string(i));
  scene.backUp();
}

TEST(HugeDirectory, ItsTasksAreManyAndLightAndRunFirst) {
  simulate([] {
    Scene scene;
    makeTree(scene, 500, 3000);
    scene.target->how.huge_names = 20;
    std::vector<Task> planned;
    scene.after_planning = [&](const Stage& stage) {
      if (stage.name == "files" && planned.empty()) planned = stage.tasks;
    };
    scene.restore();
    scene.expectEqual();
    const auto is_usual = [](const Task& task) { return task.kind == static_cast<uint8_t>(TaskKind::kMakeFiles); };
    // A walker runs its newest task first.
    EXPECT_TRUE(std::ranges::is_partitioned(planned, is_usual));
    EXPECT_GE(planned.size() - std::ranges::count_if(planned, is_usual), 3);
    EXPECT_LE(8 * planned.back().weight, planned.front().weight);
  });
}

TEST(HugeDirectory, NoTaskOutlastsTheCallsThatItHasBegun) {
  for (const size_t huge_names : {size_t{20}, SIZE_MAX}) {
    simulate([&] {
      Scene scene;
      makeTree(scene, 0, 1000);
      scene.target->how.huge_names = huge_names;
      Budget lock(1);
      scene.target->before_call = [&] {
        const Budget::Lease turn = lock.take();
        sleepFor(20ms);
      };
      Duration longest{};
      scene.after_task = [&](const Stage& stage, Duration took) {
        if (stage.name == "files") longest = std::max(longest, took);
      };
      scene.restore();
      scene.expectEqual();
      // A batch of them takes over a minute.
      EXPECT_LT(longest, 15s);
    });
  }
}

TEST(LargeTree, DirectoriesThatLieFarApartInTheCatalogAreFetchedSideBySide) {
  simulate([] {
    constexpr int kDirectories = 40;
    constexpr Duration kRead = 1s;
    const SmallTables small({.segment_bytes = 1});
    Scene scene;
    for (int i = 0; i < kDirectories; ++i) scene.make(scene.make(kRoot, std::to_string(i), FileType::kDirectory), "f");
    scene.backUp();
    WatchedStore store;
    for (const std::string& key : listKeys(*scene.site.store, "")) store.put(key, scene.site.store->get(key));
    store.before = [&](std::string_view /*call*/, const std::string& /*key*/) { sleepFor(kRead); };
    Repository repository(store, *scene.site.ledger, testKey());
    scene.repository = &repository;
    scene.repeats_tasks = false;
    Duration last{};
    scene.after_task = [&](const Stage& stage, Duration took) {
      if (stage.name == "directories") last = took;
    };
    scene.restore();
    scene.expectEqual();
    EXPECT_LT(last, kDirectories * kRead / 2);
  });
}

}  // namespace
}  // namespace sheaf
