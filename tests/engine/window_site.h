#pragma once

// The real windows, their relay and their control, on a fake clock, against a server of a few slots.

#include <algorithm>
#include <cmath>
#include <numbers>
#include <queue>

#include "base/driver.h"
#include "engine/allowance.h"
#include "engine/run_clock.h"

namespace sheaf::window_site {

constexpr Meter kServer = meterOfServer(0);

struct Scene {
  size_t runs = 1;  // each has so many walkers, and a lead of its own
  size_t walkers = 16;
  size_t wanted = 256;  // requests of all walkers at once
  double load = 0.5;    // the users' share of the capacity. They all arrive once the run has warmed up.
  bool surges = false;  // or they are there from the start, with 1.6 and 0.4 times that for a second each
  size_t slots = 9;
  Duration service = 1500us;
  double unevenness = 0;    // of the service times: the standard deviation of their logarithms
  Duration sorts{};         // the run's requests take once to twice the service, which changes after each such span
  Duration network = 50us;  // the walkers' least round trip. It is up to twice that, and now and then ten times.
  double jitter = 0;        // of that round trip: the standard deviation of its logarithm
  bool crowds = false;      // it doubles between a tenth and half of the wanted requests, as packets queue in the hosts
  int64_t spells = 23;      // of 40 ms. It is ten times in one of so many.
  Duration gusts{};         // a further delay of up to so much, which changes every 70 ms
  Pace pace = Pace::kUsual;
  bool mounted = false;  // a call then makes three requests, and each waits as long again on its own machine
  bool has_counters = true;
  bool greets = true;   // and so times the way
  Duration skew{};      // of each further machine's clock, after the lead has told it the time
  Duration lateness{};  // a starved server stands still for up to so long, again and again
  // Soon after the start and until then, requests take half as long again with no queue, as new directories do.
  Duration slow_opening{};
  // From the users' arrival on:
  int slowdown = 1;
  Duration sickness{};  // as `gusts`, but mostly long: the server's host has lost its cores
  Duration slowdown_lasts = 24h;
  std::optional<Pace> later_pace;
  bool changes_lead = false;
  size_t hung_calls = 0;
  Duration store{};  // a walker waits so long after each request
  Duration warm_up = 4s;
  Duration measured = 6s;
  uint64_t seed = 1;
};

struct Seen {
  Duration users_p99{};
  double share = 0;           // of what the users leave
  double window = 0;          // at the end
  size_t most_in_flight = 0;  // of the runs' requests, from the very start
  size_t last_in_flight = 0;
};

inline double uniform() { return static_cast<double>(randomNumber() >> 11) * 0x1p-53; }
inline double normal() { return std::sqrt(-2 * std::log1p(-uniform())) * std::cos(2 * std::numbers::pi * uniform()); }
inline Duration times(Duration span, double factor) { return std::chrono::duration_cast<Duration>(span * factor); }

// What one walker reports of a tick in which so many requests were in flight. `variance` is that of the
// delays' logarithms.
inline Delays evenDelays(Duration time, double in_flight, double delay_us, double variance = 0.3) {
  const double count = std::ceil(in_flight * (kWindowTick / 1us) / delay_us);
  const double log = std::log(delay_us);
  const auto sum = [count](double each) { return static_cast<uint64_t>(count * each * SliceSums::kUnit); };
  const SliceSums sums{.slice = time / kWindowTick,
                       .count = static_cast<uint64_t>(count),
                       .log_sum = sum(log),
                       .square_sum = sum(log * log + variance)};
  return {.slices = {sums}, .busy_us = static_cast<uint64_t>(count * delay_us), .walkers = 1};
}

class Site {
 public:
  explicit Site(const Scene& scene) : scene_(scene), runs_(scene.runs), slots_({}, std::vector<Instant>(scene.slots)) {}

  Seen run() {
    Group fibers;
    for (Run& run : runs_) {
      run.walkers.resize(scene_.walkers);
      for (Walker& walker : run.walkers) {
        walker.end.notify = [] {};
        run.relay.add(walker.end);
        walker.throttle.shareWindows(std::vector<WindowShare>());
        if (!scene_.mounted && scene_.greets) fibers.spawn([this, &walker] { sound(walker); });
        if (scene_.mounted && scene_.has_counters) walker.throttle.countBy([this] { return counters_; });
        fibers.spawn([&run, &walker] { report(run, walker); });
        for (size_t i = 0; i < 1 + scene_.wanted / scene_.walkers; ++i) fibers.spawn([this, &walker] { work(walker); });
      }
      fibers.spawn([this, &run] { control(run); });
    }
    if (scene_.sorts > 0s) {
      fibers.spawn([this] {
        for (;; sleepFor(scene_.sorts)) sort_ = 1 + uniform();
      });
    }
    if (scene_.lateness > 0s) fibers.spawn([this] { starve(); });
    fibers.spawn([this] {
      for (;; sleepFor(70ms))
        gust_ = times(scene_.gusts, std::pow(uniform(), 3)) +
                (is_warm_ && scene_.sickness > 0s && uniform() < 0.7 ? times(scene_.sickness, uniform()) : 0s);
    });
    if (scene_.surges) fibers.spawn([this] { useServer(); });
    sleepFor(scene_.warm_up);
    is_warm_ = true;
    slow_until_ = now() + scene_.slowdown_lasts;
    scene_.pace = scene_.later_pace.value_or(scene_.pace);
    if (scene_.changes_lead) runs_.front().control = {};
    walkers_busy_ = users_busy_ = {};
    delays_.clear();
    if (!scene_.surges && scene_.load > 0) fibers.spawn([this] { useServer(); });
    sleepFor(scene_.measured);
    std::ranges::sort(delays_);
    const Duration spare = static_cast<int64_t>(scene_.slots) * scene_.measured - users_busy_;
    return {delays_.empty() ? 0s : delays_[delays_.size() * 99 / 100], toSeconds(walkers_busy_) / toSeconds(spare),
            static_cast<double>(runs_.front().control.share(1, 1).requests) / WindowShare::kUnit, most_in_flight_,
            in_flight_};
  }

 private:
  struct Walker {
    Throttle throttle;
    CreditRelay::Walker end;
  };
  struct Run {
    Signal asked;
    CreditRelay relay{asked};
    WindowControl control;
    std::deque<Walker> walkers;
  };

  Duration meanService() const { return scene_.service * (now() < slow_until_ ? scene_.slowdown : 1); }
  Duration drawService() const {
    const double spread = scene_.unevenness;
    return spread == 0 ? meanService() : times(meanService(), std::exp(spread * normal() - spread * spread / 2));
  }

  // Returns how long the answer takes.
  Duration book(Duration service) {
    const Instant ends = std::max(slots_.top(), now()) + service;
    slots_.pop();
    slots_.push(ends);
    return ends - now();
  }

  Duration drawWay() const {
    const bool stalled = now().time_since_epoch() / 40ms % scene_.spells == 0;
    const double crowd =
        std::clamp(10.0 * static_cast<double>(in_flight_) / static_cast<double>(scene_.wanted), 1.0, 5.0);
    const double way = ((stalled ? 10 : 1) + uniform()) * std::exp(scene_.jitter * normal());
    return times(scene_.network, way * (scene_.crowds ? (crowd + 3) / 4 : 1)) + gust_;
  }

  void sound(Walker& walker) const {
    for (Window& window = walker.throttle.window(kServer);; window.awaitSounding()) {
      const Instant sent = now();
      sleepFor(drawWay());
      if (now() < runs_again_at_) sleepFor(runs_again_at_ - now());
      window.noteWay(now() - sent);
    }
  }

  void ask() {
    const Instant sent = now();
    const Duration service = times(drawService(), sort_);
    most_in_flight_ = std::max(most_in_flight_, ++in_flight_);
    const Duration way = drawWay();
    sleepFor(book(service) + way);
    --in_flight_;
    if (sent > began_ + 100ms && sent < began_ + scene_.slow_opening) sleepFor(scene_.service / 2);
    if (now() < runs_again_at_) sleepFor(runs_again_at_ - now());
    walkers_busy_ += service;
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
      const Duration service = drawService();
      users_busy_ += service;
      delays_.push_back(book(service));
      const double surge = !scene_.surges ? 1 : now().time_since_epoch() / 1s % 2 == 0 ? 1.6 : 0.4;
      sleepFor(
          times(meanService(), -std::log1p(-uniform()) / (surge * scene_.load * static_cast<double>(scene_.slots))));
    }
  }

  void starve() {
    while (true) {
      runs_again_at_ = now() + times(scene_.lateness, std::pow(uniform(), 3));
      sleepFor(runs_again_at_ - now() + times(scene_.lateness, uniform() / 2));
    }
  }

  static void report(Run& run, Walker& walker) {
    for (sleepFor(times(kWindowTick, uniform()));; sleepFor(walker.throttle.untilReport()))
      run.relay.hear(walker.end, walker.throttle.takeDelays());
  }

  // What it hears is a tick old.
  void control(Run& run) {
    for (std::vector<Delays> heard(kServer + 1);; sleepFor(kWindowTick)) {
      const Delays delays = std::exchange(heard, run.relay.delays().take())[kServer];
      heard.resize(kServer + 1);
      run.control.hear(delays);
      run.control.tick({scene_.pace, between({}, wallClock()), 4 * kWindowTick, 0, delays.walkers, delays.held_back});
      WindowShare share = run.control.share(delays.walkers, run.walkers.size());
      share.ranks = delays.walkers;
      share.reads_counters = true;
      run.relay.shareWindows({share, share}, wallClock());
      int64_t index = 0;
      for (Walker& walker : run.walkers) {
        std::vector<WindowShare> shares = run.relay.windowsOf(walker.end);
        shares[kServer].clock_us += index++ * scene_.skew / 1us;
        walker.throttle.shareWindows(std::move(shares));
      }
    }
  }

  Scene scene_;
  std::deque<Run> runs_;
  std::priority_queue<Instant, std::vector<Instant>, std::greater<>> slots_;  // when each is free
  double sort_ = 1;
  Instant began_ = now();
  Instant runs_again_at_;
  Instant slow_until_;
  Duration gust_{};
  ClientCounters counters_{std::vector<RoundTrips>(1)};
  bool is_warm_ = false;
  size_t in_flight_ = 0;
  size_t most_in_flight_ = 0;
  size_t hung_ = 0;
  std::vector<Duration> delays_;
  Duration walkers_busy_{};
  Duration users_busy_{};
};

inline Seen play(const Scene& scene) {
  Seen seen;
  runFibers(*makeVirtualDriver(scene.seed), [&] {
    sleepFor(times(1h, uniform()));  // so that dips fall at any time
    seen = Site(scene).run();
  });
  return seen;
}

// The users' p99 over that without a run.
inline double harm(Scene scene, const Seen& seen) {
  scene.walkers = 0;
  return toSeconds(seen.users_p99) / toSeconds(play(scene).users_p99);
}

}  // namespace sheaf::window_site
