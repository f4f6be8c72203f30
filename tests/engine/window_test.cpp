#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "window_site.h"

namespace sheaf::window_site {
namespace {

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
    EXPECT_GT(seen.share, scene.mounted ? 0.75 : 0.85) << "seed " << seed;
  }
}

TEST(Window, AnIdleServerIsKeptFull) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    std::mt19937_64 random(seed);
    const Scene scene{.walkers = size_t{1} << random() % 6,
                      .load = 0,
                      .slots = 8 + random() % 56,
                      .service = 1500us + random() % 6000 * 1us,
                      .unevenness = 0.3 * static_cast<double>(random() % 3),
                      .mounted = seed % 2 == 0,
                      .warm_up = 2s,
                      .measured = 3s,
                      .seed = seed};
    EXPECT_GT(play(scene).share, 0.9) << "seed " << seed;
  }
}

TEST(Window, AQuickServerIsKeptFullAndItsUsersWaitUnderTwoMilliseconds) {
  for (const auto& [slots, service] : {std::pair(32UL, 150us), std::pair(6UL, 80us), std::pair(12UL, 400us)}) {
    const Seen seen =
        play({.wanted = 1024, .load = 0.01, .slots = slots, .service = service, .warm_up = 1s, .measured = 500ms});
    EXPECT_LT(seen.users_p99, 2ms) << slots << " slots";
    EXPECT_GT(seen.share, 0.95) << slots << " slots";
  }
}

TEST(Window, SeparateRunsTogetherAddLittleMoreThanOne) {
  for (const bool mounted : {false, true}) {
    const Scene scene{.runs = 3, .mounted = mounted, .warm_up = 6s};
    const Seen seen = play(scene);
    EXPECT_LT(harm(scene, seen), 3);
    EXPECT_GT(seen.share, 0.75);
  }
}

// As on 35 virtual machines, where the run's own packets double the round trip of servers that are nearly idle.
TEST(Window, ANetworkThatSlowsDownUnderLoadIsNotTakenForAQueue) {
  Scene scene{.walkers = 32,
              .wanted = 128,
              .load = 0,
              .slots = 32,
              .service = 150us,
              .network = 1500us,
              .jitter = 0.65,
              .crowds = true,
              .measured = 2s};
  for (; scene.seed <= 3; ++scene.seed) {
    scene.pace = Pace::kGreedy;
    const double most = play(scene).share;
    scene.pace = Pace::kUsual;
    EXPECT_GT(play(scene).share, 0.9 * most) << "seed " << scene.seed;
  }
}

TEST(Window, AnEvenNetworkThatSlowsDownUnderLoadIsNotTakenForAQueue) {
  Scene scene{.walkers = 32,
              .wanted = 1024,
              .load = 0,
              .slots = 64,
              .service = 150us,
              .network = 2ms,
              .crowds = true,
              .spells = INT64_MAX,
              .pace = Pace::kGreedy,
              .warm_up = 2s,
              .measured = 1s};
  const double most = play(scene).share;
  scene.pace = Pace::kUsual;
  EXPECT_GT(play(scene).share, most * 2 / 3);
}

// Open: journal/bugs/engine/users-beside-a-quick-server.md.
TEST(Window, UsersBesideAQuickServerHardlyNoticeAFarRun) {
  const Scene scene{.wanted = 1024,
                    .load = 0.1,
                    .slots = 6,
                    .service = 150us,
                    .network = 3ms,
                    .spells = INT64_MAX,
                    .warm_up = 2s,
                    .measured = 1s};
  const double times_as_long = harm(scene, play(scene));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(times_as_long, 2.5), "times_as_long");
  EXPECT_LT(times_as_long, 30);
}

TEST(Window, TheQueueAtAQuickServerDoesNotGrowWithTheWay) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    std::mt19937_64 random(seed);
    const Seen seen = play({.walkers = size_t{2} << random() % 6,
                            .wanted = 2048,
                            .load = 0.05 * static_cast<double>(1 + random() % 3),
                            .slots = 2 + random() % 6,
                            .service = 100us + random() % 120 * 1us,
                            .network = 1ms + random() % 9000 * 1us,
                            .spells = INT64_MAX,
                            .warm_up = 3s,
                            .measured = 1s,
                            .seed = seed});
    EXPECT_LT(seen.users_p99, 8ms) << "seed " << seed;
    EXPECT_GT(seen.share, 0.85) << "seed " << seed;
  }
}

// Open: journal/bugs/engine/a-network-that-stalls.md.
TEST(Window, ANetworkThatOftenStallsLeavesNoServerIdle) {
  for (const Duration service : {Duration(150us), Duration(1500us)}) {
    Scene scene{.wanted = 1024, .load = 0.01, .slots = 6, .service = service, .network = 3ms, .lateness = 40ms};
    const double share = play(scene).share;
    scene.pace = Pace::kGreedy;
    const double of_greedy = share / play(scene).share;
    EXPECT_NONFATAL_FAILURE(EXPECT_GT(of_greedy, 0.9), "of_greedy");
    EXPECT_GT(of_greedy, 0.5);
  }
}

TEST(Window, ASlowServerGetsNoLongerQueueForBeingFar) {
  Scene scene{.load = 0, .network = 10ms, .spells = INT64_MAX, .measured = 1s};
  const double window = play(scene).window;
  scene.greets = false;
  EXPECT_EQ(window, play(scene).window);
}

// Idle servers, whose round trips all take 6 ms whatever their windows. After 4 s, the first one's dips show half of
// that, as when the other windows' dips unload the network. Returns its window 10 s later, over that before.
double partLeftByMisleadingDips(size_t servers) {
  constexpr double kDelayUs = 6000;
  constexpr double kWanted = 1000;
  std::vector<WindowControl> controls(servers);
  const auto window_of = [&](const WindowControl& control) {
    return std::min(static_cast<double>(control.share(1, 1).requests) / WindowShare::kUnit, kWanted);
  };
  const auto play_for = [&](Duration span, double part_in_dips) {
    for (const Instant end = now() + span; now() < end; sleepFor(kWindowTick)) {
      const Duration time = between({}, wallClock());
      const WindowControl::Bases typical = WindowControl::typicalBases(controls);
      for (WindowControl& control : controls) {
        const double part = control.share(1, 1).partAt(time);
        const double in_flight = window_of(control) * part;
        const double delay_us = kDelayUs * (part < 1 && &control == &controls.front() ? part_in_dips : 1);
        control.hear(evenDelays(time, in_flight, delay_us));
        control.tick({.time = time, .lag = 4 * kWindowTick, .walkers = 1, .held_back = 1, .typical = typical});
      }
    }
    return window_of(controls.front());
  };
  double left = 0;
  runFibers(*makeVirtualDriver(1), [&] {
    EXPECT_EQ(play_for(4s, 1), kWanted);
    left = play_for(10s, 0.5) / kWanted;
  });
  return left;
}

TEST(Window, MisleadingDipsLeaveWhatTheServerAnswersWithinTheAddedWait) { EXPECT_GT(partLeftByMisleadingDips(1), 0.1); }

TEST(Window, MisleadingDipsTakeNothingFromAServerThatIsAsQuickAsTheOthers) {
  EXPECT_GT(partLeftByMisleadingDips(3), 0.9);
}

// For 20 s the run has little for the server, whose delay meanwhile rises and falls for other reasons.
TEST(Window, AnIdleServerKeepsItsWindow) {
  runFibers(*makeVirtualDriver(1), [] {
    WindowControl control;
    const auto window = [&] { return static_cast<double>(control.share(1, 1).requests) / WindowShare::kUnit; };
    const auto play_for = [&](Duration span, double wanted, double most_delay_us) {
      for (const Instant end = now() + span; now() < end; sleepFor(kWindowTick)) {
        const Duration time = between({}, wallClock());
        const double part = control.share(1, 1).partAt(time);
        const double delay_us = part == 1 && time / 1s % 2 == 0 ? most_delay_us : 3000;
        control.hear(evenDelays(time, std::min(window() * part, wanted), delay_us));
        control.tick({.time = time, .lag = 4 * kWindowTick, .walkers = 1, .held_back = window() < wanted ? 1U : 0U});
      }
    };
    play_for(4s, 1000, 3000);
    play_for(20s, 10, 9000);
    play_for(1s, 10, 3000);
    EXPECT_GT(window(), 500);
  });
}

TEST(Window, ACutThatDoesNotLowerTheDelayIsUndone) {
  for (const Pace pace : {Pace::kUsual, Pace::kGreedy}) {
    const Scene scene{.wanted = 512,
                      .load = 0,
                      .slots = 256,
                      .network = 1ms,
                      .pace = pace,
                      .sickness = 80ms,
                      .warm_up = 500ms,
                      .measured = 20s};
    EXPECT_GT(play(scene).share, 0.1);  // a window of 32 gets under 0.03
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

TEST(Window, AQuickServerOfFewSlotsIsKeptFull) {
  EXPECT_GT(play({.load = 0.01, .slots = 2, .service = 400us, .warm_up = 2s, .measured = 2s}).share, 0.98);
}

TEST(Window, AGentleRunLeavesAQuickServerAShorterQueue) {
  Scene scene{.load = 0.01, .slots = 8, .service = 150us, .warm_up = 1s, .measured = 1s};
  const Duration usual = play(scene).users_p99;
  scene.pace = Pace::kGentle;
  EXPECT_LT(play(scene).users_p99, usual / 2);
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

// The server answers 400 requests a second, and the walkers have enough for half a minute.
constexpr Scene kSlowServer{.walkers = 48, .wanted = 12'000, .load = 0.03, .slots = 4, .service = 10ms, .warm_up = 8s};

TEST(Window, NeverOpensAsARunBeginsTurnsGreedyOrGetsANewLead) {
  for (const auto& [pace, changes_lead] :
       {std::pair(Pace::kGreedy, false), std::pair(Pace::kHard, false), std::pair(Pace::kGreedy, true)}) {
    Scene scene = kSlowServer;
    scene.pace = pace;
    scene.later_pace = Pace::kGreedy;
    scene.changes_lead = changes_lead;
    const Seen seen = play(scene);
    EXPECT_LT(seen.most_in_flight, 400) << static_cast<int>(pace) << changes_lead;
    EXPECT_GT(seen.share, 0.95) << static_cast<int>(pace) << changes_lead;
  }
}

TEST(Window, AGreedyOneTakesNoQueueOfItsOwnFromASlowSpell) {
  for (const int slowdown : {2, 6, 20}) {
    Scene scene = kSlowServer;
    scene.pace = Pace::kGreedy;
    scene.slowdown = slowdown;
    scene.slowdown_lasts = 6s;
    scene.measured = 40s;
    EXPECT_LT(play(scene).last_in_flight, 80) << "about 45 without the spell of " << slowdown;
  }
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

// As if each walker had been told another time. The dips then fill each other, and only the ceiling is left.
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

// One seed of the scenes in journal/a-short-queue.md, at each pace.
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
      {"heavy", {.walkers = 64, .load = 0.9}},
      {"three runs", {.runs = 3}},
      {"surges", {.wanted = 1024, .surges = true, .slots = 64, .service = 6ms}},
      {"gusts", {.load = 0.25, .network = 10ms, .gusts = 30ms, .mounted = true, .warm_up = 15s}},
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
}  // namespace sheaf::window_site
