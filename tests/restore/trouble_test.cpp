// What goes wrong in the target, and is no fault of one file.

#include "restore/scene.h"
#include "store/fixtures.h"

namespace sheaf {
namespace {

TEST(TargetTrouble, AClientThatIsCutOffStopsTheRestoreAndBlamesNoFile) {
  for (const auto& [error, fault] : {std::pair(ESHUTDOWN, Fault::kAway), {ETIMEDOUT, Fault::kUnavailable}}) {
    simulate([&] {
      Scene scene;
      scene.make(kRoot, "file");
      scene.backUp();
      scene.target->write_error = error;
      EXPECT_EQ(faultOf([&] { scene.restore(); }), fault);
      scene.target->write_error = 0;
      scene.restore();
      scene.expectEqual();
    });
  }
}

// Only that kind of error ends the walker at once. As a server's outage, it would put the file off.
TEST(TargetTrouble, AMountThatHasGoneIsNoServerOfOneFile) {
  simulate([&] {
    Scene scene;
    scene.make(kRoot, "file");
    scene.backUp();
    scene.target->may_take_room = []() -> bool { throw MountAway("gone"); };
    EXPECT_THROW(scene.restore(), MountAway);
  });
}

// On CephFS, a new directory in it would be a snapshot.
TEST(TargetTrouble, ADirectoryThatTheTargetHasAndDoesNotListIsNotEntered) {
  for (const bool is_listed : {false, true}) {
    simulate([&] {
      Scene scene;
      scene.make(scene.make(kRoot, ".snap", FileType::kDirectory), "etc", FileType::kDirectory);
      scene.backUp();
      scene.target->add(MemoryTarget::kRoot, ".snap", {{.type = FileType::kDirectory, .mode = 0755}});
      if (!is_listed) scene.target->unlisted_name = ".snap";
      scene.restore();
      EXPECT_EQ(scene.namesIn({".snap"}).size(), is_listed ? 1 : 0);
      EXPECT_EQ(scene.causes[".snap"] == "the target keeps that name for itself", !is_listed);
    });
  }
}

}  // namespace
}  // namespace sheaf
