// A night of many jobs while one server of the source is down, and nothing else is wrong.

#include <absl/cleanup/cleanup.h>

#include "backup/program.h"
#include "sim/simulation.h"
#include "support/memory_source.h"

namespace sheaf::sim {
namespace {

constexpr Duration kPatience = 40s;
// For the work itself, which takes a few seconds, and for the pauses between tries.
constexpr Duration kSlack = 20s;

// As on a mount, which cannot be asked whether its servers answer.
class Unasking final : public Program {
 public:
  explicit Unasking(std::unique_ptr<Program> backup) : backup_(std::move(backup)) {}
  Resumption mayResume(ByteView begun, const Stage& stage) override { return backup_->mayResume(begun, stage); }
  void advance(Stage& stage) override { backup_->advance(stage); }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return backup_->makeWorker(stage, sink);
  }
  void conclude(const Stage& last) override { backup_->conclude(last); }

 private:
  std::unique_ptr<Program> backup_;
};

// A call to the server fails after `delay`. The night may take `extra` longer for that.
void loseServer(Simulation& simulation, Duration delay = {}, Duration extra = {}, bool is_mount = false) {
  World& world = simulation.world;
  MemoryFilesystem filesystem(world.below(UINT64_MAX), {});
  for (uint64_t left = world.between(10, 60); left > 0; --left) filesystem.change(kGrowingMix);
  filesystem.before_call = [&](std::string_view) { visit(world, kSource); };
  simulation.cluster.jobs_each = world.between(1, delay > 0s ? 2 : 6);

  std::vector<std::unique_ptr<Source>> sources;
  Group jobs;
  const auto back_up = [&] {
    BackupParameters parameters{
        .name = "site", .location = "/site", .identity = "memory", .reader = "sheaf", .started = wallClock()};
    parameters.has_deadline = true;
    parameters.patience_ms = kPatience / 1ms;
    const Run run = simulation.cluster.drive(
        jobs, kBackupKind, encode(parameters), [&](auto& repository, ByteView bytes, auto& services) {
          sources.push_back(makeMemorySource(filesystem));
          auto backup = makeBackup(repository, *sources.back(), decode<BackupParameters>(bytes), services);
          return is_mount ? std::make_unique<Unasking>(std::move(backup)) : std::move(backup);
        });
    return decode<BackupState>(run.result).result.verdict;
  };
  if (delay > 0s || world.chance(0.5)) back_up();
  for (uint64_t left = world.between(1, 20); left > 0; --left) filesystem.change(kGrowingMix);
  if (delay > 0s) {
    // Not the root's, or the question whether the rest answers would be delayed too.
    filesystem.metadata_server_down = (filesystem.serverOf(MemoryFilesystem::kRoot) + 1) % 3;
    filesystem.is_down_for_caller = [delay] { return sleepFor(delay), true; };
  } else if (world.chance(0.7)) {
    filesystem.data_server_down = world.below(4);
  } else {
    filesystem.metadata_server_down = world.below(3);
  }
  const Instant began = now();
  if (back_up() == Verdict::kComplete) return;
  ++world.seen["server given up"];
  const Duration length = now() - began;
  if (length > kPatience + kSlack) ++world.seen["long wait"];
  if (length < kPatience || length > kPatience + kSlack + extra)
    fail(Fault::kFailed, "the night took {:.0f} s, with a patience of {} s", toSeconds(length), kPatience / 1s);
}

// Without `patience` it has no deadline.
void backUpWhole(Simulation& simulation, MemoryFilesystem& filesystem, Duration patience) {
  BackupParameters parameters{
      .name = "site", .location = "/site", .identity = "memory", .reader = "sheaf", .started = wallClock()};
  parameters.has_deadline = patience > 0s;
  parameters.patience_ms = patience / 1ms;
  std::vector<std::unique_ptr<Source>> sources;
  Group jobs;
  Run run;
  const auto make = [&](auto& repository, ByteView bytes, auto& services) {
    sources.push_back(makeMemorySource(filesystem));
    return makeBackup(repository, *sources.back(), decode<BackupParameters>(bytes), services);
  };
  if (!within(30min, [&] { run = simulation.cluster.drive(jobs, kBackupKind, encode(parameters), make); }))
    fail(Fault::kFailed, "the night does not end");
  if (decode<BackupState>(run.result).result.verdict != Verdict::kComplete)
    fail(Fault::kFailed, "the snapshot is not complete, though other machines reach the server");
}

void loseLinks(Simulation& simulation, Node links) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  cluster.walkers_each = 1;
  MemoryFilesystem filesystem(world.below(UINT64_MAX), {.width = 1});
  for (uint64_t left = world.between(60, 200); left > 0; --left) filesystem.change(kGrowingMix);
  const auto cut_off = static_cast<Node>(world.below(cluster.machines));
  std::optional<size_t>& down = world.chance(0.5) ? filesystem.data_server_down : filesystem.metadata_server_down;
  down = world.below(3);
  filesystem.is_down_for_caller = [&, from = now() + world.spread(10ms, 20s)] {
    const Node place = (SimProcess::current()->machine + cluster.machines - cut_off) % cluster.machines;
    return place < links && now() >= from && ++world.seen["lost link"] > 0;
  };
  filesystem.before_call = [&](std::string_view) {
    sleepFor(world.spread(50ms, 400ms));
    visit(world, kSource);
  };
  backUpWhole(simulation, filesystem, world.between(2000, 10'000) * 1ms);
}

// A chain of directories, each with so many more. Shards stay small, so machines often ask for new work.
void growComb(MemoryFilesystem& filesystem, int teeth) {
  ObjectId link = MemoryFilesystem::kRoot;
  for (int level = 0; level < 15; ++level, link = filesystem.make({link, "next"}, FileType::kDirectory)) {
    for (int tooth = 0; tooth < teeth; ++tooth) {
      const ObjectId directory = filesystem.make({link, std::to_string(tooth)}, FileType::kDirectory);
      for (int file = 0; file < 8; ++file) filesystem.make({directory, std::to_string(file)}, FileType::kRegular);
    }
  }
}

void freezeServer(Simulation& simulation, bool is_mount) {
  constexpr Duration kTry = 4s;
  simulation.cluster.machines = static_cast<Node>(simulation.world.between(16, 18));
  simulation.cluster.checkpoint_interval_ms = kDefaultCheckpointInterval / 1ms;
  loseServer(simulation, kTry, simulation.cluster.machines * (kTry + kRollCall), is_mount);
}

}  // namespace

void outageWorkload(Simulation& simulation) { loseServer(simulation); }

void frozenServerWorkload(Simulation& simulation) { freezeServer(simulation, /*is_mount=*/false); }

void frozenServerOfMountWorkload(Simulation& simulation) { freezeServer(simulation, /*is_mount=*/true); }

void restartThenLostLinkWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  cluster.machines = static_cast<Node>(world.between(2, 3));
  cluster.walkers_each = 1;
  cluster.checkpoint_interval_ms = kDefaultCheckpointInterval / 1ms;
  MemoryFilesystem filesystem(world.below(UINT64_MAX), {.width = 1});
  growComb(filesystem, 6 * cluster.machines);
  filesystem.before_call = [&](std::string_view) {
    sleepFor(world.spread(100ms, 200ms));
    visit(world, kSource);
  };
  Group nemesis;
  nemesis.spawn([&] {
    const size_t server = (filesystem.serverOf(MemoryFilesystem::kRoot) + 1) % 3;
    sleepFor(world.spread(5s, 10s));
    filesystem.metadata_server_down = server;
    sleepFor(5s);
    filesystem.metadata_server_down.reset();
    sleepFor(world.spread(4s, 20s));
    filesystem.is_down_for_caller = [&, cut_off = static_cast<Node>(world.below(cluster.machines))] {
      return SimProcess::current()->machine == cut_off && ++world.seen["lost link"] > 0;
    };
    filesystem.metadata_server_down = server;
  });
  backUpWhole(simulation, filesystem, 10s);
}

void lostLinkWorkload(Simulation& simulation) {
  if (simulation.cluster.machines > 1) loseLinks(simulation, 1);
}

void lostRackWorkload(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  cluster.machines = static_cast<Node>(simulation.world.between(5, 10));
  cluster.driven = false;
  loseLinks(simulation, static_cast<Node>(simulation.world.between(4, cluster.machines - 1)));
}

void shortOutageWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  if (cluster.machines == 1) return;
  cluster.walkers_each = 1;
  cluster.checkpoint_interval_ms = kDefaultCheckpointInterval / 1ms;
  MemoryFilesystem filesystem(world.below(UINT64_MAX), {.width = 1});
  growComb(filesystem, 6 * cluster.machines);
  filesystem.before_call = [&](std::string_view) {
    sleepFor(world.spread(40ms, 80ms));
    visit(world, kSource);
  };
  std::set<Node> at_work;
  Signal committed;
  cluster.ledger.watchers.emplace_back([&](const std::string& key, Node sender) {
    if (!key.starts_with("shards/") || key.ends_with("/point")) return;
    if (readRecord<ShardRecord>(cluster.records, key).record.fenced) return;
    at_work.insert(sender);
    committed.notifyAll();
  });
  const absl::Cleanup unwatch = [&] { cluster.ledger.watchers.pop_back(); };
  const auto areAllAtWork = [&] { return std::ssize(at_work) == cluster.machines; };

  Group nemesis;
  nemesis.spawn([&] {
    committed.await(areAllAtWork);
    const auto struck = static_cast<Node>(world.between(1, cluster.machines));
    const Duration length = world.spread(3s, 20s);
    world.trace("FAULT {} machines lose a server for {:.1f} s", struck, toSeconds(length));
    filesystem.is_down_for_caller = [struck] { return SimProcess::current()->machine < struck; };
    filesystem.metadata_server_down = (filesystem.serverOf(MemoryFilesystem::kRoot) + 1) % 3;
    sleepFor(length);
    filesystem.metadata_server_down.reset();
    at_work.clear();
    if (!committed.awaitFor(10s, areAllAtWork)) world.complain("a machine stands idle, though its server is back");
    ++world.seen["recovery"];
  });
  backUpWhole(simulation, filesystem, world.chance(0.5) ? kPatience : 0s);
}

void wideOutageWorkload(Simulation& simulation) {
  simulation.cluster.machines = static_cast<Node>(simulation.world.between(8, 16));
  outageWorkload(simulation);
}

}  // namespace sheaf::sim
