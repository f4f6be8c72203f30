#include "sim/cluster.h"

#include <absl/cleanup/cleanup.h>

#include "base/retry.h"
#include "engine/walker.h"
#include "runner/open.h"
#include "store/forwarding.h"
#include "support/memory_spill_file.h"

namespace sheaf::sim {
namespace {

constexpr Node kMaxMachines = 5;
constexpr uint32_t kMaxWalkers = 3;

ProgramFactory factoryOf(const MakeProgram& make, Repository& repository) {
  return [&make, &repository](const std::string&, ByteView parameters, Services& services) {
    return make(repository, parameters, services);
  };
}

// The store as a cache sees it.
class PagedStore final : public ForwardingStore {
 public:
  PagedStore(World& world, Store& store, size_t page_bytes)
      : ForwardingStore(store), world_(world), page_bytes_(page_bytes) {}

  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    ++world_.seen["cache"];
    return inner_.getRange(key, offset, size);
  }
  size_t requestCostBytes() const override { return page_bytes_; }

 private:
  World& world_;
  size_t page_bytes_;
};

// It may be small or missing, stand still, fail, and give wrong bytes.
std::unique_ptr<SpillFile> makeBadDisk(World& world, size_t page_bytes) {
  auto file = std::make_unique<MemorySpillFile>(world.pick(std::array{0, 3, 20, 100'000}) * page_bytes);
  file->wait = [&world] { sleepFor(world.spread(10us, world.chance(0.002) ? 5s : 2ms)); };
  file->spoil = [&world](std::optional<Bytes>& bytes) {
    if (world.chance(0.05)) {
      bytes->at(world.below(bytes->size())) ^= 1;
      ++world.seen["wrong bytes from a cache"];
    }
    if (world.chance(0.02)) bytes.reset();
  };
  return file;
}

class Walker final : public Process {
 public:
  Walker(World& world, Servers& servers, const MakeProgram& make, std::string name)
      : process_(world, SimProcess::current()->machine, std::move(name)) {
    auto [near, far] = makeStreams(world, process_.machine, process_.machine);
    stream_ = std::move(near);
    process_.start([&servers, &make, daemon = std::shared_ptr<Stream>(std::move(far))] {
      Repository repository(servers.store, servers.ledger, servers.key);
      runWalker(*daemon, servers.store, repository.sealer(), factoryOf(make, repository));
    });
  }

  Stream& stream() override { return *stream_; }
  bool stop() override {
    process_.kill();
    return false;
  }

 private:
  std::unique_ptr<Stream> stream_;
  SimProcess process_;
};

}  // namespace

const OldRepository& oldRelease() {
  static const OldRepository kOld("release-0.2.0");
  return kOld;
}

struct Cluster::Drive {
  Servers& servers;
  MakeProgram make;
  Run run;
  Signal ended;
  uint64_t files_acknowledged = 0;
  uint64_t earlier_losses = 0;  // of the ledger
};

class Cluster::JobHost final : public Host {
 public:
  JobHost(Cluster& cluster, Drive& drive)
      : cluster_(cluster), drive_(drive), paged_(cluster.world, drive.servers.store, cluster.page_bytes_) {}

  std::unique_ptr<Process> startWalker() override {
    SimProcess::current()->checkAlive();
    const std::string name = fmt::format("walker{}.{}", SimProcess::current()->machine, ++cluster_.processes_);
    return std::make_unique<Walker>(cluster_.world, drive_.servers, drive_.make, name);
  }

  Network& network() override { return cluster_.network_; }

  std::optional<CachePlace> cachePlace() override {
    if (cluster_.page_bytes_ == 0) return std::nullopt;
    return CachePlace{paged_, makeBadDisk(cluster_.world, cluster_.page_bytes_)};
  }

  void notify(const Notice& notice) override {
    World& world = cluster_.world;
    if (notice.kind == Notice::kWarning) world.trace("warns: {}", notice.message);
    if (notice.kind == Notice::kSteal) ++world.seen["steal"];
    if (notice.kind == Notice::kSlow) ++world.seen["slow job"];
    if (notice.kind == Notice::kSlow) world.trace("hears that {} is slow", notice.job);
    if (notice.kind == Notice::kTakeover) ++world.seen["takeover"];
    if (notice.of_background_tasks && notice.kind == Notice::kSteal) ++world.seen["errands stolen"];
    if (notice.of_background_tasks && notice.kind == Notice::kTakeover) ++world.seen["errands taken over"];
    if (notice.kind == Notice::kCheckpoint && !notice.of_background_tasks) {
      // Nobody but an extra slot commits one shard between two checkpoints of another.
      std::vector<std::string>& shards = last_shards_[notice.job];
      if (shards.size() > 1 && notice.shard != shards.back() && notice.shard == shards.end()[-2])
        ++world.seen["two shards at once"];
      shards.push_back(notice.shard);
    }
    if (counter(notice.counters, "files_read") <= drive_.files_acknowledged) return;
    drive_.files_acknowledged = counter(notice.counters, "files_read");
    world.trace("{} files are acknowledged", drive_.files_acknowledged);
  }

 private:
  Cluster& cluster_;
  Drive& drive_;
  PagedStore paged_;
  std::map<std::string, std::vector<std::string>> last_shards_;  // by job
};

Cluster::Cluster(World& world)
    : Servers(world),
      world(world),
      machines(static_cast<Node>(world.between(1, kMaxMachines))),
      mirror(world),
      checkpoint_interval_ms(world.spread(50ms, 2s) / 1ms),
      network_(world),
      page_bytes_(world.pick(std::array{0, 0, 256, 4096})) {
  world.usual_latency = world.spread(200us, 10ms);
  for (Node machine = 0; machine < machines; ++machine) {
    world.skew_seconds[machine] = static_cast<int64_t>(world.below(600)) - 300;
  }
}

bool Cluster::runProcess(Servers& servers, Node machine, const char* role,
                         const std::function<void(Repository&, Workspace&)>& body) {
  while (now() < down_until_[machine]) sleepFor(down_until_[machine] - now());
  bool finished = false;
  SimProcess process(world, machine, fmt::format("{}{}.{}", role, machine, ++processes_));
  process.start([&] {
    Repository repository(servers.store, servers.ledger, servers.key);
    Workspace workspace{servers.store, servers.ledger, repository.sealer()};
    try {
      body(repository, workspace);
      finished = true;
    } catch (const Error& error) {
      if (error.fault() != Fault::kNoSpace && error.fault() != Fault::kUnavailable) throw;
      world.trace("exits: {}", error.what());
    }
  });
  process.wait();
  return finished;
}

void Cluster::commandIn(Servers& servers, const std::function<void(Repository&, Workspace&)>& body) {
  while (!runProcess(servers, static_cast<Node>(world.below(machines)), "command", body))
    sleepFor(world.spread(10ms, 1s));
}

Run Cluster::driveIn(Servers& servers, Group& jobs, const std::string& kind, const Bytes& parameters,
                     MakeProgram make) {
  const auto drive = std::make_shared<Drive>(servers, std::move(make));
  Run& run = drive->run;
  drive->earlier_losses = ledger_losses_;
  commandIn(servers, [&](Repository& repository, Workspace& workspace) {
    RunRequest request{kind, kind.substr(0, kind.find('-')), parameters};
    request.outlives_ledger = outlives_ledger || request.kind == "backup";
    request.limits.operations = most_operations;
    const OpenedRun opened = openOrResume(workspace, request, factoryOf(drive->make, repository));
    if (opened.resumed) ++world.seen["resumed by a command"];
    run = opened.run;
  });
  world.trace("the {} run {} is open", kind, run.id);
  for (Node machine = 0; machine < machines; ++machine) {
    const uint32_t count = jobs_each + (machine + 1 == machines ? more_jobs_on_last : 0);
    for (uint32_t job = 0; job < count; ++job) {
      jobs.spawn([this, machine, drive] {
        if (machine == latecomer) sleepFor(300ms);
        keepJob(machine, *drive);
      });
    }
  }
  drive->ended.await([&] { return !run.live(); });
  world.trace("the {} run {} has ended", kind, run.id);
  const uint64_t files = counter(run.counters, "files_read");
  if (run.state == Run::kClosed && files + files_withdrawn < drive->files_acknowledged) {
    fail(Fault::kFailed, "{} files were acknowledged, and the run ended with {}", drive->files_acknowledged, files);
  }
  return run;
}

void Cluster::repeatCommand(Repository& repository, Workspace& workspace, Drive& drive) {
  Run& run = drive.run;
  if (repeat_command) repeat_command(repository);
  struct NewRunWanted {};
  try {
    RunRequest request{run.name, run.kind, run.parameters, [](NewRun&) { throw NewRunWanted(); }};
    request.outlives_ledger = outlives_ledger || request.kind == "backup";
    if (openOrResume(workspace, request, factoryOf(drive.make, repository)).run.id == run.id) return;
  } catch (const NewRunWanted&) {  // NOLINT(bugprone-empty-catch): judged below
  }
  const std::optional<Run> latest = findRun(drive.servers.records, run.name);
  if (given_up.contains(run.id) && run.live()) {
    run.state = Run::kAborted;
    drive.ended.notifyAll();
  }
  if (!run.live() || (latest && latest->id == run.id && !latest->live())) return;
  if (!tolerate(Fault::kNotFound, [&] { drive.servers.truth.findSnapshot(run.id); }))
    return world.complain("the run has begun anew");
  run.state = Run::kClosed;
  run.counters = decided_with[run.id];
  drive.ended.notifyAll();
}

// By what the simulator has done and seen, and not by Sheaf's own checks.
bool Cluster::hasTrueCause(const Error& error, const Drive& drive, Instant job_began) const {
  // It loses its objects and its place at any moment.
  if (given_up.contains(drive.run.id)) return true;
  const std::string_view message = error.what();
  if (message == "the run has ended, and another has taken its place") return !drive.run.live();
  if (message.starts_with("the ledger no longer knows this run")) return ledger_losses_ > drive.earlier_losses;
  constexpr std::string_view kTooOld = "the ledger is older than the store: it does not know snapshot ";
  if (!message.starts_with(kTooOld) || !had_lost_head) return false;
  return had_lost_head(message.substr(kTooOld.size(), message.find('.') - kTooOld.size()), job_began);
}

void Cluster::putLedgerBack(const SimLedger::Copy& earlier) {
  ++ledger_losses_;
  ledger.putBack(earlier);
}

void Cluster::keepJob(Node machine, Drive& drive) {
  if (machine > 0 && !walkers_each && world.chance(0.3)) sleepFor(world.spread(1ms, 3s));
  while (drive.run.live()) {
    runProcess(drive.servers, machine, "job", [&](Repository& repository, Workspace& workspace) {
      std::optional<Run> ended;
      const Instant began = now();
      try {
        ended = runJob(workspace, repository, drive);
      } catch (const Error& error) {
        if (!hasTrueCause(error, drive, began)) throw;
        world.trace("fails: {}", error.what());
        if (drive.run.live()) repeatCommand(repository, workspace, drive);
        return;
      }
      if (!ended || !drive.run.live()) return;
      if (ended->live() || (!given_up.contains(ended->id) &&
                            encode(*ended) != encode(findRun(drive.servers.records, ended->name).value()))) {
        world.complain("a job has told of an end that the ledger does not have");
      }
      drive.run = *ended;
      drive.ended.notifyAll();
    });
    if (drive.run.live()) sleepFor(world.spread(10ms, 4s));
  }
}

std::optional<Run> Cluster::runJob(Workspace& workspace, Repository& repository, Drive& drive) {
  const SimProcess& process = *SimProcess::current();
  const JobOptions options{.name = process.name,
                           .walkers = walkers_each.value_or(world.between(1, kMaxWalkers)),
                           .listen = ":0",
                           .advertised_hosts = {std::to_string(process.machine)},
                           .watches = process.machine < 2,
                           .checkpoint_interval_ms = checkpoint_interval_ms,
                           .machine = static_cast<uint64_t>(process.machine),
                           .drives = driven};
  const ProgramFactory factory = factoryOf(drive.make, repository);
  const Run run = drive.run;
  JobHost host(*this, drive);
  Job job(workspace, run, options, host, factory);
  jobs_.push_back(&job);
  const absl::Cleanup unlist = [&] { std::erase(jobs_, &job); };
  return job.run();
}

void Cluster::takeDown(Node machine, Duration duration) {
  down_until_[machine] = std::max(down_until_[machine], now() + duration);
}

void Cluster::losePowerOfStores() {
  store.losePower();
  mirror.store.losePower();
}

void Cluster::interrupt() {
  if (!jobs_.empty()) world.pick(jobs_)->stop(world.chance(0.3));
}

}  // namespace sheaf::sim
