// Small tasks that spawn large ones, as the rolling rescan's do, while the server of the large ones is down.

#include "sim/simulation.h"

namespace sheaf::sim {
namespace {

enum Kind : uint8_t { kScan, kCheck };
constexpr uint64_t kScans = 240;
constexpr uint64_t kChecksOfAScan = 16;
constexpr size_t kCheckBytes = 64 * kKiB;
constexpr size_t kWidth = 32;
constexpr size_t kScansAtOnce = 4;

Task makeScans(uint64_t count) { return makeTask(kScan, count, kWidth / kScansAtOnce); }

struct Outage {
  Duration after{};  // the first check
  Duration lasts{};
  std::optional<Instant> began;
};

class Checker final : public Worker {
 public:
  explicit Checker(Outage& outage) : outage_(outage) {}

  size_t width() const override { return kWidth; }

  void run(const Task& task, Step& step) override {
    sleepFor(world_.spread(20ms, 300ms));
    if (task.kind == kScan) {
      if (const auto left = decode<uint64_t>(task.state); left > 1) step.spawn(makeScans(left - 1));
      for (uint64_t i = 0; i < kChecksOfAScan; ++i) step.spawn(makeTask(kCheck, Bytes(kCheckBytes, 0)));
      return;
    }
    if (!outage_.began) outage_.began = now() + outage_.after;
    if (now() >= *outage_.began && now() < *outage_.began + outage_.lasts) fail(Fault::kUnavailable, "it is down");
    step.count("checked");
  }

 private:
  Outage& outage_;
  World& world_ = SimProcess::current()->world;
};

class Checking final : public Program {
 public:
  Checking(Outage& outage, uint64_t chains) : outage_(outage), chains_(chains) {}

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override {
    stage.last = std::exchange(stage.name, "check") == "check";
    if (!stage.last) stage.tasks.assign(chains_, makeScans(kScans / chains_));
  }
  std::unique_ptr<Worker> makeWorker(const Stage& /*stage*/, ObjectSink& /*sink*/) override {
    return std::make_unique<Checker>(outage_);
  }

 private:
  Outage& outage_;
  uint64_t chains_;
};

}  // namespace

void heapWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  cluster.walkers_each = world.between(1, 3);
  cluster.checkpoint_interval_ms = 2000;
  Outage outage{.after = world.spread(1ms, 500ms), .lasts = world.spread(10s, 20s)};
  // With few, some walkers and jobs have only checks, and keep asking the others for work.
  const uint64_t chains = world.pick(std::array<uint64_t, 4>{1, 2, 4, kScans});
  size_t most = 0;
  simulation.monitor.committed = [&](const Checkpoint& checkpoint) {
    size_t bytes = 0;
    for (const Task& task : checkpoint.tasks) bytes += task.state.size();
    most = std::max(most, bytes);
  };
  Group jobs;
  const Run run = cluster.drive(
      jobs, "check", {}, [&](Repository&, ByteView, Services&) { return std::make_unique<Checking>(outage, chains); });
  simulation.monitor.committed = [](const Checkpoint&) {};
  if (counter(run.counters, "checked") != kScans * kChecksOfAScan) fail(Fault::kFailed, "not all checks have run");
  world.trace("{} machines of {} walkers, {} chains: a shard held {} MiB", cluster.machines, *cluster.walkers_each,
              chains, most / kMiB);
  // A full walker, with what it runs and what that spawns. As much again may be on its way to another.
  const size_t for_a_walker = 2 * (8 * kMiB + (kWidth + kScansAtOnce * kChecksOfAScan) * kCheckBytes);
  if (most > *cluster.walkers_each * for_a_walker) fail(Fault::kFailed, "a shard held {} MiB of tasks", most / kMiB);
  if (most > 8 * kMiB) ++world.seen["full walker"];
}

}  // namespace sheaf::sim
