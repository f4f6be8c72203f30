// A restore while a server of its target is down.

#include "restore/scene.h"

namespace sheaf {
namespace {

constexpr size_t kFiles = 40;

void fill(Scene& scene) {
  const ObjectId directory = scene.make(kRoot, "d", FileType::kDirectory);
  for (size_t i = 0; i < kFiles; ++i) scene.make(directory, std::to_string(i));
  scene.backUp();
}

TEST(TargetOutage, FilesThatMeetItWaitForTheNextRoundAndCountOnce) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const auto test = [&] {
      Scene scene(seed);
      fill(scene);
      int rounds = 0;
      scene.before_stage = [&](Repeating&, const std::string& name) { rounds += name == "files" ? 1 : 0; };
      // By chance, a task that is run twice could meet the outage only in the run that is lost.
      uint64_t writes = seed;
      scene.target->may_take_room = [&] {
        if (rounds == 1 && ++writes % 4 == 0) fail(Fault::kUnavailable, "a data server is down");
        return true;
      };
      scene.restore();
      scene.expectEqual();
      EXPECT_EQ(rounds, 2);
      EXPECT_EQ(counter(scene.counters, "files"), kFiles);
      EXPECT_TRUE(scene.remarks.empty());
    };
    simulate(test, seed);
  }
}

}  // namespace
}  // namespace sheaf
