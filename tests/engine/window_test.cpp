// The real window and its control, on a fake clock, against a server of a few slots.

#include <fmt/format.h>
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

enum class Mode : uint8_t { kTight, kLoose, kNone };

struct Scene {
  size_t walkers = 0;
  double load = 0.5;  // the users' share of the capacity
  Mode mode = Mode::kTight;
  Duration network = 50us;  // the walkers' least round trip. It is up to twice that, and now and then ten times.
  Duration service = kService;
  size_t wanted = 256;  // requests of all walkers at once
  bool surges = false;  // the users' load is 1.6 and 0.4 times that, for a second each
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
    if (scene_.mode != Mode::kNone) fibers.spawn([this] { control(); });
    for (Window& window : windows_) {
      window.noteNetwork(scene_.network);
      for (size_t i = 0; i < 1 + scene_.wanted / scene_.walkers; ++i) {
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
    const uint64_t capacity = kSlots * kMeasured / scene_.service;
    return {delays_[delays_.size() * 99 / 100],
            static_cast<double>(walkers_served_) / static_cast<double>(capacity - users_served_)};
  }

 private:
  Duration book(uint64_t& served) {
    ++served;
    Instant& free_at = *std::ranges::min_element(slots_);
    free_at = std::max(free_at, now()) + scene_.service;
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
      const double surge = !scene_.surges ? 1 : now().time_since_epoch() / 1s % 2 == 0 ? 1.6 : 0.4;
      sleepFor(std::chrono::duration_cast<Duration>(scene_.service * gaps / (surge * scene_.load * kSlots)));
    }
  }

  void control() {
    for (WindowControl control;; sleepFor(2 * kWindowTick)) {
      for (Window& window : windows_) control.hear(window.takeDelays());
      control.tick(scene_.mode == Mode::kLoose, 0);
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
    EXPECT_GT(play({1000, load, Mode::kNone}).users_p99, 50 * alone);
  }
}

TEST(Window, TheLooseOneKeepsTheQueueShortAndTakesAllThatIsSpare) {
  for (const size_t walkers : {1, 64}) {
    for (const Duration network : {Duration(50us), Duration(3ms)}) {
      const Outcome outcome = play({walkers, 0.5, Mode::kLoose, network, kService, 2048, /*surges=*/true});
      EXPECT_LT(outcome.users_p99, 200ms) << walkers << " walkers";
      EXPECT_GT(outcome.share, 0.9) << walkers << " walkers";
    }
  }
}

TEST(Window, TheLooseOneKeepsASlowServerBusy) { EXPECT_GT(play({64, 0.01, Mode::kLoose, 50us, 30ms, 512}).share, 0.9); }

// The figures of journal/the-loose-window.md.
TEST(Window, DISABLED_Rivals) {
  for (const Duration service : {kService, kService / 10}) {
    for (const auto& [load, surges, network] : {std::tuple(0.01, false, Duration(50us)),
                                                {0.01, false, 3ms},
                                                {0.5, false, 50us},
                                                {0.5, true, 50us},
                                                {0.5, true, 3ms}}) {
      const Duration alone = play({0, load, Mode::kNone, network, service, 0, surges}).users_p99;
      fmt::print("{} us, load {}, surges {}, network {} us:", service / 1us, load, surges, network / 1us);
      for (const Mode mode : {Mode::kNone, Mode::kLoose, Mode::kTight}) {
        const Outcome outcome = play({64, load, mode, network, service, 8192, surges});
        fmt::print("  {:.1f}x {:.0f}%", toSeconds(outcome.users_p99) / toSeconds(alone), 100 * outcome.share);
      }
      fmt::print("\n");
    }
  }
}

TEST(Window, AnUnevenNetworkIsNotTakenForAQueue) {
  EXPECT_GT(play({.walkers = 64, .load = 0.25, .network = 3ms}).share, 0.6);
}

}  // namespace
}  // namespace sheaf
