// The real windows, their relay and their control, on a fake clock, against a server of a few slots.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "base/driver.h"
#include "engine/allowance.h"
#include "engine/run_clock.h"

namespace sheaf {
namespace {

constexpr Meter kServer = meterOfServer(0);

struct Scene {
  size_t walkers = 16;
  size_t wanted = 256;  // requests of all walkers at once
  double load = 0.5;    // the users' share of the capacity. They all arrive once the run has warmed up.
  bool surges = false;  // or they are there from the start, with 1.6 and 0.4 times that for a second each
  size_t slots = 9;
  Duration service = 1500us;
  Duration network = 50us;  // the walkers' least round trip. It is up to twice that, and now and then ten times.
  int64_t spells = 23;      // of 40 ms. It is ten times in one of so many.
  Duration gusts{};         // a further delay of up to so much, which changes every 70 ms
  Pace pace = Pace::kUsual;
  bool mounted = false;  // a call then makes three requests, and each waits as long again on its own machine
  bool has_counters = true;
  Duration skew{};      // of each further machine's clock, after the lead has told it the time
  Duration lateness{};  // a starved server stands still for up to so long, again and again
  // Soon after the start and until then, requests take half as long again with no queue, as new directories do.
  Duration slow_opening{};
  // From the users' arrival on:
  int slowdown = 1;
  size_t hung_calls = 0;
  Duration store{};  // a walker waits so long after each request
  Duration warm_up = 4s;
  Duration measured = 6s;
  uint64_t seed = 1;
};

struct Seen {
  Duration users_p99{};
  double share = 0;   // of what the users leave
  double window = 0;  // at the end
};

double uniform() { return static_cast<double>(randomNumber() >> 11) * 0x1p-53; }
Duration times(Duration span, double factor) { return std::chrono::duration_cast<Duration>(span * factor); }

class Site {
 public:
  explicit Site(const Scene& scene) : scene_(scene), walkers_(scene.walkers), slots_(scene.slots) {}

  Seen run() {
    Group fibers;
    for (Walker& walker : walkers_) {
      walker.end.notify = [] {};
      relay_.add(walker.end);
      walker.throttle.shareWindows(std::vector<WindowShare>(), scene_.pace == Pace::kGreedy);
      if (scene_.mounted && scene_.has_counters) walker.throttle.countBy([this] { return counters_; });
      fibers.spawn([this, &walker] { report(walker); });
      for (size_t i = 0; i < 1 + scene_.wanted / scene_.walkers; ++i) fibers.spawn([this, &walker] { work(walker); });
    }
    fibers.spawn([this] { control(); });
    if (scene_.lateness > 0s) fibers.spawn([this] { starve(); });
    fibers.spawn([this] {
      for (;; sleepFor(70ms)) gust_ = times(scene_.gusts, std::pow(uniform(), 3));
    });
    if (scene_.surges) fibers.spawn([this] { useServer(); });
    sleepFor(scene_.warm_up);
    is_warm_ = true;
    walkers_served_ = 0;
    delays_.clear();
    if (!scene_.surges) fibers.spawn([this] { useServer(); });
    sleepFor(scene_.measured);
    std::ranges::sort(delays_);
    const auto capacity = static_cast<double>(scene_.slots * scene_.measured / service());
    return {delays_[delays_.size() * 99 / 100], walkers_served_ / (capacity - static_cast<double>(delays_.size())),
            static_cast<double>(control_.share(1, 1).requests) / WindowShare::kUnit};
  }

 private:
  struct Walker {
    Throttle throttle;
    CreditRelay::Walker end;
  };

  Duration service() const { return scene_.service * (is_warm_ ? scene_.slowdown : 1); }

  Duration book() {
    Instant& free_at = slots_[next_slot_++ % slots_.size()];
    free_at = std::max(free_at, now()) + service();
    return free_at - now();
  }

  void ask() {
    const Instant sent = now();
    const bool stalled = now().time_since_epoch() / 40ms % scene_.spells == 0;
    sleepFor(book() + scene_.network * (stalled ? 10 : 1) + times(scene_.network, uniform()) + gust_);
    if (sent > began_ + 100ms && sent < began_ + scene_.slow_opening) sleepFor(scene_.service / 2);
    if (now() < runs_again_at_) sleepFor(runs_again_at_ - now());
    ++walkers_served_;
    ++counters_.metadata[0].count;
    counters_.metadata[0].time += now() - sent;
  }

  void call() {
    if (is_warm_ && hung_++ < scene_.hung_calls) Signal().wait();
    for (int i = 0; i < 3; ++i) {
      ask();
      sleepFor(times(scene_.service, 2 * uniform()));
    }
  }

  void work(Walker& walker) {
    Window& window = walker.throttle.window(kServer);
    for (;; sleepFor(is_warm_ ? times(scene_.store, 2 * uniform()) : 0s)) {
      if (scene_.mounted) {
        const auto body = [this] { call(); };
        window.run([](const auto& timed) { timed(); }, body);
        continue;
      }
      window.awaitRoom(1);
      window.noteSent();
      const Instant sent = now();
      ask();
      window.noteAnswered(sent, now(), now() - sent);
    }
  }

  void useServer() {
    while (true) {
      delays_.push_back(book());
      const double surge = !scene_.surges ? 1 : now().time_since_epoch() / 1s % 2 == 0 ? 1.6 : 0.4;
      sleepFor(times(service(), -std::log1p(-uniform()) / (surge * scene_.load * static_cast<double>(scene_.slots))));
    }
  }

  void starve() {
    while (true) {
      runs_again_at_ = now() + times(scene_.lateness, std::pow(uniform(), 3));
      sleepFor(runs_again_at_ - now() + times(scene_.lateness, uniform() / 2));
    }
  }

  void report(Walker& walker) {
    for (sleepFor(times(kWindowTick, uniform()));; sleepFor(walker.throttle.untilReport()))
      relay_.hear(walker.end, walker.throttle.takeDelays());
  }

  // What it hears is a tick old.
  void control() {
    for (std::vector<Delays> heard(kServer + 1);; sleepFor(kWindowTick)) {
      const Delays delays = std::exchange(heard, relay_.delays().take())[kServer];
      heard.resize(kServer + 1);
      control_.hear(delays);
      control_.tick({scene_.pace, between({}, wallClock()), 4 * kWindowTick, 0, delays.walkers, delays.held_back});
      WindowShare share = control_.share(delays.walkers, walkers_.size());
      share.ranks = delays.walkers;
      share.reads_counters = true;
      relay_.shareWindows({share, share}, wallClock());
      int64_t index = 0;
      for (Walker& walker : walkers_) {
        std::vector<WindowShare> shares = relay_.windowsOf(walker.end);
        shares[kServer].clock_us += index++ * scene_.skew / 1us;
        walker.throttle.shareWindows(std::move(shares));
      }
    }
  }

  Scene scene_;
  Signal asked_;
  CreditRelay relay_{asked_};
  WindowControl control_;
  std::deque<Walker> walkers_;
  std::vector<Instant> slots_;
  size_t next_slot_ = 0;
  Instant began_ = now();
  Instant runs_again_at_;
  Duration gust_{};
  ClientCounters counters_{std::vector<RoundTrips>(1)};
  bool is_warm_ = false;
  size_t hung_ = 0;
  std::vector<Duration> delays_;
  double walkers_served_ = 0;
};

Seen play(const Scene& scene) {
  Seen seen;
  runFibers(*makeVirtualDriver(scene.seed), [&] { seen = Site(scene).run(); });
  return seen;
}

// The users' p99 over that without a run.
double harm(Scene scene, const Seen& seen) {
  scene.walkers = 0;
  return toSeconds(seen.users_p99) / toSeconds(play(scene).users_p99);
}

TEST(Window, UsersHardlyNoticeAndMostOfWhatIsSpareIsTaken) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    std::mt19937_64 random(seed);
    const Scene scene{.walkers = size_t{1} << random() % 6,
                      .load = 0.05 * static_cast<double>(1 + random() % 10),
                      .slots = 8 + random() % 24,
                      .service = 1500us + random() % 3000 * 1us,
                      .mounted = seed % 2 == 0,
                      .seed = seed};
    const Seen seen = play(scene);
    EXPECT_LT(harm(scene, seen), 3) << "seed " << seed;
    EXPECT_GT(seen.share, scene.mounted ? 0.6 : 0.75) << "seed " << seed;
  }
}

TEST(Window, HoldsAThousandWalkersToAFewRequests) {
  const Scene scene{.walkers = 1000, .warm_up = 3s, .measured = 4s};
  const Seen seen = play(scene);
  EXPECT_LT(harm(scene, seen), 3);
  EXPECT_GT(seen.share, 0.6);
}

TEST(Window, AnUnevenNetworkIsNotTakenForAQueue) {
  EXPECT_GT(play({.load = 0.25, .network = 3ms}).share, 0.7);
  EXPECT_GT(play({.walkers = 64, .load = 0.25, .network = 3ms, .spells = 5}).share, 0.7);
  EXPECT_GT(play({.load = 0.25, .network = 3ms, .mounted = true}).share, 0.55);
}

// As between virtual machines on busy hosts. Calls take 60 ms there, so the window is judged only once a second.
TEST(Window, GustsOfDelayDoNotKeepItSmall) {
  double share = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed)
    share +=
        play({.load = 0.25, .network = 10ms, .gusts = 30ms, .mounted = true, .warm_up = 15s, .seed = seed}).share / 4;
  EXPECT_GT(share, 0.4);
}

TEST(Window, AStartThatSlowerRequestsHaveEndedIsTakenUpAgain) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const Scene scene{.walkers = 6,
                      .wanted = 2048,
                      .load = 0.01,
                      .slots = 1024,
                      .service = 10ms,
                      .slow_opening = 300ms,
                      .warm_up = 3s,
                      .measured = 500ms,
                      .seed = seed};
    EXPECT_GT(play(scene).share, 0.75) << "seed " << seed;
  }
}

TEST(Window, AQuickServerIsKeptFullUnlessTheRunIsGentle) {
  Scene scene{.load = 0.01, .slots = 2, .service = 400us, .warm_up = 2s, .measured = 2s};
  EXPECT_GT(play(scene).share, 0.98);
  scene.pace = Pace::kGentle;
  EXPECT_LT(play(scene).share, 0.95);
}

TEST(Window, TheStepsForADeadlineWinBackTheSpeed) {
  for (const bool mounted : {false, true}) {
    EXPECT_GT(play({.pace = Pace::kBrisk, .mounted = mounted}).share, 0.85);
    const Scene hard{.pace = Pace::kHard, .mounted = mounted};
    const Seen seen = play(hard);
    EXPECT_GT(seen.share, 0.97);
    EXPECT_LT(harm(hard, seen), 8);
  }
}

TEST(Window, AGreedyOneTakesAllAndStillKeepsTheQueueShort) {
  for (const Duration network : {Duration(50us), Duration(3ms)}) {
    const Seen seen = play({.wanted = 2048, .network = network, .pace = Pace::kGreedy});
    EXPECT_LT(seen.users_p99, 200ms);
    EXPECT_GT(seen.share, 0.95);
  }
}

TEST(Window, AGreedyOneDoesSoAmongSurgesOfUsers) {
  for (const size_t walkers : {1, 64}) {
    for (const Duration network : {Duration(50us), Duration(3ms)}) {
      const Seen seen = play({.walkers = walkers,
                              .wanted = 2048,
                              .surges = true,
                              .network = network,
                              .spells = 5,
                              .pace = Pace::kGreedy,
                              .warm_up = 3s});
      EXPECT_LT(seen.users_p99, 200ms) << walkers << " walkers";
      EXPECT_GT(seen.share, 0.9) << walkers << " walkers";
    }
  }
}

TEST(Window, AGreedyOneKeepsASlowServerBusy) {
  EXPECT_GT(play({.walkers = 64, .wanted = 512, .load = 0.01, .service = 30ms, .pace = Pace::kGreedy}).share, 0.9);
}

TEST(Window, AMountWithoutCountersIsSteeredByItsCalls) {
  const Scene scene{.mounted = true, .has_counters = false};
  const Seen seen = play(scene);
  EXPECT_LT(harm(scene, seen), 6);
  EXPECT_GT(seen.share, 0.8);
}

TEST(Window, AServerThatTurnsSlowIsKeptBusyAndNotFlooded) {
  const Scene scene{.load = 0.1, .slowdown = 10, .measured = 20s};
  const Seen seen = play(scene);
  EXPECT_LT(harm(scene, seen), 3);
  EXPECT_GT(seen.share, 0.7);
}

TEST(Window, CallsThatHangDoNotStopTheOthers) {
  EXPECT_GT(play({.walkers = 1, .load = 0.03, .mounted = true, .hung_calls = 30, .measured = 10s}).share, 0.6);
}

TEST(Window, DoesNotGrowWhileTheRunWaitsForItsStore) {
  EXPECT_LT(play({.load = 0.03, .store = 500ms, .measured = 30s}).window, 100);
}

// As if each walker had been told another time. The swings then cancel out, and only the ceiling is left.
TEST(Window, WrongClocksDoNotLetItRunAway) {
  const Seen seen = play({.wanted = 2048, .skew = 57ms, .measured = 20s});
  EXPECT_LT(seen.users_p99, 60ms);
  EXPECT_GT(seen.share, 0.7);
}

// The server stands still for about half of the time.
TEST(Window, StallsOfACrowdedMachineDoNotWearItDown) {
  for (uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_GT(play({.load = 0.01, .lateness = 40ms, .measured = 15s, .seed = seed}).share, 0.4) << "seed " << seed;
}

TEST(Window, WalkersGoByTheLeadsClockAsItsQuickestOrdersTellIt) {
  runFibers(*makeVirtualDriver(1), [] {
    Signal asked;
    CreditRelay relay(asked);
    CreditRelay::Walker walker{.notify = [] {}};
    relay.add(walker);
    // A new lead may be behind the last one.
    for (const Duration ahead : {Duration(48h), Duration(1h)}) {
      for (int order = 0; order < 250; ++order) {
        const Time sent = later({}, now().time_since_epoch() + ahead);
        sleepFor(order % 10 == 0 ? 1ms : 30ms);
        relay.shareWindows({WindowShare()}, sent);
      }
      EXPECT_EQ(relay.windowsOf(walker).front().clock_us * 1us, ahead - 1ms);
    }
  });
}

// The figures of journal/the-swinging-window.md.
TEST(Window, DISABLED_Figures) {
  const std::vector<std::pair<const char*, Scene>> scenes{
      {"half", {.walkers = 64}},
      {"lone", {.walkers = 64, .load = 0.03}},
      {"one walker", {.walkers = 1}},
      {"1000 walkers", {.walkers = 1000}},
      {"wide", {.walkers = 64, .wanted = 1024, .slots = 64, .service = 6ms}},
      {"far", {.walkers = 64, .load = 0.25, .network = 3ms}},
      {"fast",
       {.walkers = 64, .wanted = 2048, .load = 0.01, .slots = 32, .service = 150us, .warm_up = 2s, .measured = 2s}},
      {"one slot", {.load = 0.01, .slots = 1, .service = 700us}},
      {"two slots", {.load = 0.01, .slots = 2, .service = 2ms}},
      {"mount", {.walkers = 64, .mounted = true}},
      {"mount, lone", {.walkers = 64, .load = 0.03, .mounted = true}},
      {"mount, wide", {.walkers = 64, .wanted = 1024, .slots = 64, .service = 6ms, .mounted = true}},
      {"mount, far", {.walkers = 64, .load = 0.25, .network = 3ms, .mounted = true}},
      {"no counters", {.walkers = 64, .mounted = true, .has_counters = false}},
      {"starved", {.wanted = 1024, .load = 0.01, .lateness = 40ms}},
      {"skew", {.skew = 57ms}},
      {"slowed", {.load = 0.1, .slowdown = 10, .measured = 20s}},
  };
  for (auto [name, scene] : scenes) {
    fmt::print("{:14}", name);
    for (const Pace pace : {Pace::kGentle, Pace::kUsual, Pace::kBrisk, Pace::kHard, Pace::kGreedy}) {
      ++scene.seed;
      scene.pace = pace;
      const Seen seen = play(scene);
      fmt::print("  {:5.1f}x {:.2f} w{:<4.0f}", harm(scene, seen), seen.share, seen.window);
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace sheaf
