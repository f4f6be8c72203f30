// Late moves by the ten thousand.

#include "backup/catchup/tasks.h"
#include "catchup/scene.h"

namespace sheaf {
namespace {

// Moves each name by day, so that the catch-up looks it up, and again just before it does.
void renameTwice(Scene& scene, const std::vector<Place>& places) {
  const auto renameAll = [&scene, places](const Bytes& from, const Bytes& to) {
    for (const Place& place : places)
      scene.filesystem.rename({place.parent, place.name + from}, {place.parent, place.name + to});
  };
  renameAll("", "x");
  scene.during("refreshing", [renameAll] { renameAll("x", "y"); });
  // Cuts from the run's first second would be taken again, and then no move would be late.
  scene.before_stage = [change = scene.before_stage](const Stage& stage) {
    if (stage.name == "reading logs") sleepFor(1s);
    change(stage);
  };
}

// Of many directories that move late: side by side, or `nested` in one another.
uint64_t settledByOneTask(bool nested) {
  uint64_t settled_at_once = 0;
  play([&](Scene& scene, MemoryFilesystem&) {
    std::vector<Place> places;
    for (size_t top = 0; places.size() < kMostArbitratedAtOnce * 5 / 4; ++top) {
      ObjectId parent = scene.mkdir(kRoot, std::to_string(top));
      for (int below = 0; below < (nested ? 10 : 100); ++below) {
        const ObjectId made = scene.mkdir(parent, places.emplace_back(Place{parent, std::to_string(below)}).name);
        if (nested) parent = made;
      }
    }
    scene.night(BackupMode::kFull);
    renameTwice(scene, places);
    scene.before_stage = [&, change = scene.before_stage](const Stage& stage) {
      change(stage);
      settled_at_once += rowCount(tableOf(stage.tables, inputOf(kCheckedDirectories)));
    };
    EXPECT_EQ(scene.rows(BackupMode::kLog).names.count({places[0].parent, "0x"}), 1);
  });
  return settled_at_once;
}

TEST(ManyMoves, NoOneTaskSettlesAllDirectories) { EXPECT_EQ(settledByOneTask(/*nested=*/false), 0); }

TEST(ManyMoves, NoOneTaskSettlesAllNestedDirectories) { EXPECT_EQ(settledByOneTask(/*nested=*/true), 0); }

TEST(ManyMoves, AFileKeepsAllOfItsLinks) {
  play(
      [](Scene& scene, MemoryFilesystem& fs) {
        const ObjectId file = scene.create(kRoot, "file");
        std::vector<Place> places;
        for (int link = 0; link < 500; ++link) fs.link(file, places.emplace_back(Place{kRoot, std::to_string(link)}));
        scene.night(BackupMode::kFull);
        renameTwice(scene, places);
        EXPECT_EQ(scene.rows(BackupMode::kLog).backlinks.at(file).size(), 501);
      },
      {.servers = 1});
}

}  // namespace
}  // namespace sheaf
