// A log that does not tell which file a rename has replaced, as fanotify's may not.

#include <gtest/gtest-spi.h>

#include "catchup/scene.h"

namespace sheaf {
namespace {

// Known issue: the file is neither stored nor listed.
TEST(HiddenVictims, AFileThatIsReplacedJustAfterItsOtherLinkHasBeenLetInIsStored) {
  play(
      [](Scene& scene, MemoryFilesystem& filesystem) {
        const ObjectId file = scene.create(kRoot, "draft");
        filesystem.link(file, {scene.mkdir(kRoot, "excluded"), "link"});
        scene.parameters.excludes = {"/excluded/link"};
        scene.before_stage = [&, step = 0](const Stage& stage) mutable {
          if (step == 0 && stage.name == "walk") {
            ++step;
            filesystem.rename({kRoot, "draft"}, {kRoot, "file"});
          } else if (step == 1 && stage.name == "refreshing") {
            ++step;
            filesystem.rename({kRoot, "excluded"}, {kRoot, "included"});
            scene.create(kTop, "other");
            filesystem.rename({kTop, "other"}, {kRoot, "file"});
            filesystem.logs[0].records.rbegin()[1].from.reset();
          }
        };
        const Scene::Night night = scene.backUp();
        EXPECT_NONFATAL_FAILURE(EXPECT_EQ(night.broken, ""), "is missing");
      },
      {.servers = 1, .persistent = false, .hides_victims = true});
}

}  // namespace
}  // namespace sheaf
