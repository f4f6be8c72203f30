// The real window and its control, on a fake clock, against a server of a few slots.

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "base/driver.h"
#include "engine/window_control.h"

namespace sheaf {
namespace {

constexpr size_t kSlots = 9;
constexpr Duration kService = 1500us;
constexpr Duration kWarmUp = 3s;
constexpr Duration kMeasured = 6s;

struct Scene {
  size_t walkers = 0;
  double load = 0.5;  // the users' share of the capacity
  bool greedy = false;
  Duration network = 50us;  // the walkers' least round trip. It is up to twice that, and now and then ten times.
};

struct Outcome {
  Duration users_p99{};
  double share = 0;  // of what the users leave
};

class Site {
 public:
  explicit Site(const Scene& scene) : scene_(scene), windows_(scene.walkers) {}

  Outcome run() {
    Group fibers;
    fibers.spawn([this] { useServer(); });
    if (!scene_.greedy) fibers.spawn([this] { control(); });
    for (Window& window : windows_) {
      window.noteNetwork(scene_.network);
      for (size_t i = 0; i < 1 + 256 / scene_.walkers; ++i) {
        fibers.spawn([this, &window] {
          while (true) window.run([this] { sleepFor(book(walkers_served_) + roundTrip()); });
        });
      }
    }
    sleepFor(kWarmUp);
    delays_.clear();
    walkers_served_ = users_served_ = 0;
    sleepFor(kMeasured);
    std::ranges::sort(delays_);
    const uint64_t capacity = kSlots * kMeasured / kService;
    return {delays_[delays_.size() * 99 / 100],
            static_cast<double>(walkers_served_) / static_cast<double>(capacity - users_served_)};
  }

 private:
  Duration book(uint64_t& served) {
    ++served;
    Instant& free_at = *std::ranges::min_element(slots_);
    free_at = std::max(free_at, now()) + kService;
    return free_at - now();
  }

  Duration roundTrip() const {
    const int64_t spell = now().time_since_epoch() / 40ms;
    const bool stalled = spell % 5 == 0;
    return scene_.network * (stalled ? 10 : 1) + scene_.network * static_cast<int64_t>(randomNumber() % 100) / 100;
  }

  void useServer() {
    while (true) {
      delays_.push_back(book(users_served_));
      const double gaps = -std::log1p(-static_cast<double>(randomNumber() >> 11) * 0x1p-53);
      sleepFor(std::chrono::duration_cast<Duration>(kService * gaps / (scene_.load * kSlots)));
    }
  }

  void control() {
    for (WindowControl control;; sleepFor(2 * kWindowTick)) {
      for (Window& window : windows_) control.hear(window.takeDelays());
      control.tick(0);
      for (Window& window : windows_) window.setShare(control.share(windows_.size()));
    }
  }

  Scene scene_;
  std::deque<Window> windows_;
  std::array<Instant, kSlots> slots_{};
  std::vector<Duration> delays_;
  uint64_t users_served_ = 0;
  uint64_t walkers_served_ = 0;
};

Outcome play(const Scene& scene) {
  Outcome outcome;
  runFibers(*makeVirtualDriver(1), [&] { outcome = Site(scene).run(); });
  return outcome;
}

TEST(Window, UsersHardlyNoticeAndMostOfWhatIsSpareIsTaken) {
  for (const double load : {0.25, 0.5}) {
    const Duration alone = play({.load = load}).users_p99;
    for (const size_t walkers : {1, 64, 1000}) {
      const Outcome outcome = play({walkers, load});
      EXPECT_LT(outcome.users_p99, 3 * alone) << walkers << " walkers at a load of " << load;
      EXPECT_GT(outcome.share, 0.6) << walkers << " walkers at a load of " << load;
    }
    EXPECT_GT(play({1000, load, /*greedy=*/true}).users_p99, 50 * alone);
  }
}

TEST(Window, AnUnevenNetworkIsNotTakenForAQueue) {
  EXPECT_GT(play({.walkers = 64, .load = 0.25, .network = 3ms}).share, 0.6);
}

}  // namespace
}  // namespace sheaf
