// A program that shows what the engine did with each task. Every entry stores some bytes that tell
// which attempt wrote them. A second stage reads them all back, and copies them to another table.

#include <absl/cleanup/cleanup.h>

#include "base/warnings.h"
#include "engine/merge.h"
#include "engine/partition.h"
#include "engine/timing.h"
#include "repository/contents.h"
#include "sim/own_programs.h"

namespace sheaf::sim {
namespace {

enum Kind : uint8_t { kWrite, kCopy };
constexpr TableId kWritten = 0;
constexpr TableId kCopied = 1;

struct Shape {
  uint64_t entries = 0;
  uint64_t fan_out = 0;
  uint64_t width = 0;
  uint64_t row_padding = 0;  // so that some segments are too large to be inlined
  int64_t task_ns = 0;
  std::optional<uint64_t> stuck_entry;  // its task hangs, the first time that it runs
  bool outlives_ledger = false;
  int64_t stall_ns = 0;  // the lead's process stands still so long whenever it plans
};

struct Range {
  uint64_t from = 0;
  uint64_t to = 0;
  Bytes plan;  // the state of its stage, which differs each time that it is planned
};

struct Written {
  uint64_t attempt = 0;
  ContentRef contents;
  Bytes padding;
};

class TallyWorker final : public Worker {
 public:
  TallyWorker(const Shape& shape, Store& store, Services& services, const Stage& stage, ObjectSink& sink)
      : shape_(shape),
        plan_(stage.state),
        writer_(services.sealer, sink),
        reader_(store, services.sealer),
        written_(services.cache, tableOf(stage.tables, kWritten)) {}

  size_t width() const override { return shape_.width; }
  void flush(Step& /*step*/) override { writer_.flush(); }
  // The walkers here die through no fault of their tasks.
  void salvage(const Task& task, Step& step) override { run(task, step); }

  void run(const Task& task, Step& step) override {
    World& world = SimProcess::current()->world;
    const auto [from, to, plan] = decode<Range>(task.state);
    if (plan != plan_) world.complain("a task has run in a stage that was not its own");
    if (from == shape_.stuck_entry && world.seen["stuck task"]++ == 0) Signal().wait();
    if (task.kind == kWrite) {
      const uint64_t attempt = randomNumber();
      step.put(kWritten, keyOfEntry(from),
               encode(Written{attempt, writer_.add(encode(attempt)), randomBytes(shape_.row_padding)}));
      step.count("files_read");
    } else {
      const std::optional<Bytes> row = written_.get(keyOfEntry(from));
      if (!row) fail(Fault::kFailed, "entry {} is missing", from);
      step.put(kCopied, keyOfEntry(from), reader_.read(decode<Written>(*row).contents));
      step.count("copied");
    }
    const uint64_t share = (to - from) / shape_.fan_out + 1;
    for (uint64_t next = from + 1; next < to; next += share) {
      step.spawn(makeTask(task.kind, Range{next, std::min(next + share, to), plan}));
    }
    // Last, so that a task which fails has a half-filled step to throw away.
    sleepFor(world.spread(Duration(shape_.task_ns / 8), Duration(shape_.task_ns)));
    visit(world, kSource);
  }

 private:
  const Shape& shape_;
  Bytes plan_;
  ContentWriter writer_;
  ContentReader reader_;
  TableReader written_;
};

class Tally final : public Program {
 public:
  Tally(Store& store, const Shape& shape, Services& services) : store_(store), shape_(shape), services_(services) {}

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override {
    visit(SimProcess::current()->world, kSource);
    if (shape_.stall_ns > 0) {
      SimProcess::current()->pause(Duration(shape_.stall_ns));
      yield();
    }
    stage.outlives_ledger = shape_.outlives_ledger;
    stage.working_tables = {kWritten};
    stage.state = encode(now().time_since_epoch().count());
    if (stage.name.empty()) {
      stage.name = "write";
      stage.tasks = {makeTask(kWrite, Range{0, shape_.entries, stage.state})};
    } else if (stage.name == "copy") {
      stage.state = encode(stage.tables);
      stage.last = true;
    } else if (planMerge(stage, kWritten, 3)) {
      stage.name = "merge";
    } else {
      stage.name = "copy";
      const uint64_t half = shape_.entries / 2;
      stage.tasks = {makeTask(kCopy, Range{0, half, stage.state}),
                     makeTask(kCopy, Range{half, shape_.entries, stage.state})};
    }
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return std::make_unique<TallyWorker>(shape_, store_, services_, stage, sink);
  }

  void conclude(const Stage& last) override { store_.put(resultKey(services_.run), last.state); }

 private:
  Store& store_;
  Shape shape_;
  Services& services_;
};

// The attempt that was committed for each entry. There can be only one.
class Acknowledged {
 public:
  explicit Acknowledged(Cluster& cluster) : cache_(cluster.truth.store(), cluster.truth.sealer()) {}

  void add(const Table& written) {
    for (const Segment& segment : written) {
      if (!read_.insert(segment.object + segment.inlined).second) continue;
      forEach({segment}, [this](const Row& row) {
        const uint64_t attempt = decode<Written>(row.value).attempt;
        committed_at_.emplace(row.key, now());
        if (attempts_.emplace(row.key, attempt).first->second == attempt) return;
        fail(Fault::kFailed, "entry {} was committed, and then done again", row.key);
      });
    }
  }

  void checkCopies(const Table& copied, uint64_t entries) {
    std::map<Bytes, uint64_t> copies;
    forEach(copied, [&](const Row& row) { copies.emplace(row.key, decode<uint64_t>(row.value)); });
    if (copies.size() != entries) fail(Fault::kFailed, "the run ended with {} of {} entries", copies.size(), entries);
    if (is_partial_ ? !std::ranges::includes(copies, attempts_) : copies != attempts_)
      fail(Fault::kFailed, "the run ended with other entries than were committed");
  }

  // What was committed since `time` may be done again.
  void forgetSince(Instant time) {
    std::erase_if(attempts_, [&](const auto& entry) { return committed_at_.at(entry.first) >= time; });
    is_partial_ = true;
  }
  size_t size() const { return attempts_.size(); }

 private:
  void forEach(const Table& table, const std::function<void(const Row&)>& visit) {
    TableReader reader(cache_, table);
    for (Cursor cursor = reader.scan({}); cursor.row() != nullptr; cursor.next()) visit(*cursor.row());
  }

  SegmentCache cache_;
  std::set<Bytes> read_;
  std::map<Bytes, uint64_t> attempts_;
  std::map<Bytes, Instant> committed_at_;
  bool is_partial_ = false;
};

// Runs the program inside `around`, and checks what it leaves.
void tally(
    Simulation& simulation, const Shape& shape, const std::function<void(const std::function<void()>&)>& around,
    const std::function<void(Acknowledged&)>& beside = [](Acknowledged&) {}) {
  Cluster& cluster = simulation.cluster;
  cluster.outlives_ledger = shape.outlives_ledger;
  Acknowledged acknowledged(cluster);
  simulation.monitor.committed = [&](const Checkpoint& checkpoint) {
    acknowledged.add(tableOf(checkpoint.results.tables, kWritten));
  };
  Run run;
  Group jobs;
  around([&] {
    Group other;
    other.spawn([&] { beside(acknowledged); });
    run = cluster.drive(jobs, "tally", encode(shape),
                        [](Repository& repository, ByteView parameters, Services& services) {
                          return std::make_unique<Tally>(repository.store(), decode<Shape>(parameters), services);
                        });
  });
  const auto tables = decode<Tables>(durableResult(simulation, run));
  acknowledged.checkCopies(tableOf(tables, kCopied), shape.entries);
  for (const char* name : {"files_read", "copied"}) {
    const uint64_t counted = counter(run.counters, name);
    if (counted != shape.entries) fail(Fault::kFailed, "{} is {} for {} entries", name, counted, shape.entries);
  }
}

// Delays what the machine exchanges with the source, the store or everybody; or makes its requests to the source queue.
void hobble(Cluster& cluster, Node machine, Duration lag) {
  World& world = cluster.world;
  if (world.chance(0.4)) {
    world.trace("FAULT machine {} sends one request in {:.2f} s", machine, toSeconds(lag));
    world.gap[{machine, kSource}] = lag;
    return;
  }
  const Node only = world.pick(std::array{kSource, kStore, machine});
  world.trace("FAULT machine {} lags by {:.2f} s towards {}", machine, toSeconds(lag), only);
  for (Node other = kSource; other < cluster.machines; ++other) {
    if (only == machine || only == other) world.lag[{machine, other}] = world.lag[{other, machine}] = lag;
  }
}

// One machine has four of the five jobs, and `turn_slow` is called as they begin.
void requireSmallCostOfLargeMachine(Simulation& simulation, Node latecomer, const std::function<void()>& turn_slow) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  cluster.walkers_each = 2;
  cluster.checkpoint_interval_ms = kDefaultCheckpointInterval / 1ms;
  const Shape shape{.entries = world.between(100, 400), .fan_out = 10, .width = 8, .task_ns = 100'000'000};
  Duration took{};
  const auto timed = [&](const auto& work) {
    const Instant started = now();
    work();
    took = now() - started;
  };
  cluster.machines = 1;
  tally(simulation, shape, timed);
  const Duration alone = took;
  cluster.machines = 2;
  cluster.more_jobs_on_last = 3;
  cluster.latecomer = latecomer;
  world.later(world.spread(100ms, 1s), turn_slow);
  tally(simulation, shape, timed);
  if (took > alone + 20s) fail(Fault::kFailed, "a slow machine cost {:.1f} s", toSeconds(took - alone));
}

}  // namespace

void tallyWorkload(Simulation& simulation) {
  World& world = simulation.world;
  drawTinySegments(world);
  const Shape shape{.entries = world.between(2, 150),
                    .fan_out = world.pick(std::array{2U, 3U, 10U, 100U}),
                    .width = world.between(1, 4),
                    .row_padding = world.chance(0.5) ? 0U : 600U,
                    .task_ns = world.spread(20ms, 1s).count(),
                    .outlives_ledger = world.hasDearRequests()};
  simulation.cluster.driven = shape.entries % 4 != 0;
  tally(simulation, shape, [&](const auto& work) { simulation.nemesis.harass(work); });
}

void lostLedgerWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  const WarningListener listener([&](const std::string& message) { world.trace("warns: {}", message); });
  const Duration interval = drawFrequentResumePoints(cluster);
  Shape shape{.entries = 200, .fan_out = world.pick(std::array{3U, 10U}), .width = 2, .outlives_ledger = true};
  shape.row_padding = world.chance(0.5) ? 0 : 600;
  shape.task_ns = (25 * interval * cluster.machines * static_cast<int64_t>(shape.width) / 200).count();
  const auto strike = [&](Acknowledged& acknowledged) {
    sleepFor(world.spread(10ms, 8 * interval));
    const SimLedger::Copy old = drawLedgerCopy(cluster);
    sleepFor(3 * interval * static_cast<int64_t>(old.empty()) + world.spread(100ms, 12 * interval));
    if (!findRun(cluster.records, "tally").value_or(Run{}).live()) return;
    loseLedger(simulation, old);
    acknowledged.forgetSince(now() - 5 * interval);
    if (acknowledged.size() > 0) ++world.seen["work kept"];
    sleepFor(10min);
    world.complain("the run does not end");
  };
  tally(simulation, shape, [](const auto& work) { work(); }, strike);
}

void lostStageWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  const WarningListener listener([&](const std::string& message) { world.trace("warns: {}", message); });
  cluster.jobs_each = world.between(1, 3);
  const Shape shape{.entries = world.between(2, 40),
                    .fan_out = 3,
                    .width = 2,
                    .task_ns = world.spread(50ms, 3s).count(),
                    .outlives_ledger = true};
  std::vector<SimLedger::Copy> copies;
  Signal wrote;
  cluster.ledger.watchers.emplace_back([&](const std::string& key, Node) {
    if (!key.starts_with("shards/")) return;
    copies.push_back(cluster.ledger.copy());
    wrote.notifyAll();
  });
  const absl::Cleanup unwatch = [&] { cluster.ledger.watchers.pop_back(); };
  const auto loseCommits = [&](Acknowledged& acknowledged) {
    wrote.await([&] { return findRun(cluster.records, "tally").value_or(Run{}).stamp > 2; });
    wrote.await([&, due = copies.size() + world.below(4)] { return copies.size() >= due; });
    world.trace("FAULT the ledger goes back");
    ++world.seen["old ledger"];
    simulation.monitor.is_watching = false;
    cluster.putLedgerBack(copies[copies.size() - world.between(1, std::min<size_t>(copies.size(), 6))]);
    acknowledged.forgetSince(Instant::min());
    sleepFor(10min);
    world.complain("the run does not end");
  };
  tally(simulation, shape, [](const auto& work) { work(); }, loseCommits);
}

void stragglerWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  if (cluster.machines == 1) return;
  cluster.walkers_each = world.between(1, 3);
  if (world.chance(0.7)) cluster.checkpoint_interval_ms = kDefaultCheckpointInterval / 1ms;
  Shape shape{.fan_out = world.pick(std::array{1U, 2U, 3U, 10U}),
              .width = world.between(2, 32),
              .task_ns = world.spread(50ms, 300ms).count()};
  // Of a chain, nothing can be stolen.
  const uint64_t at_once = shape.fan_out == 1 ? 8 : shape.width * *cluster.walkers_each * cluster.machines;
  shape.entries = world.between(5, 30) * at_once;
  Duration took{};
  const auto timed = [&](const auto& work) {
    const Instant started = now();
    work();
    took = now() - started;
  };
  tally(simulation, shape, timed);
  if (world.seen.contains("slow job")) fail(Fault::kFailed, "a healthy job was taken for slow");
  const Duration share = took * cluster.machines / (cluster.machines - 1);
  const Duration lag = world.spread(50ms, 2s);
  world.later(world.spread(100ms, took),
              [&] { hobble(cluster, static_cast<Node>(world.below(cluster.machines)), lag); });
  tally(simulation, shape, timed);
  world.trace("took {:.1f} s, and {:.1f} s are due to the lost share", toSeconds(took), toSeconds(share));
  if (took > share + 20s) fail(Fault::kFailed, "a slow job cost {:.1f} s beyond its share", toSeconds(took - share));
}

void largeStragglerWorkload(Simulation& simulation) {
  requireSmallCostOfLargeMachine(simulation, 1,
                                 [&] { hobble(simulation.cluster, 1, simulation.world.spread(500ms, 2s)); });
}

void slowLeadWorkload(Simulation& simulation) {
  requireSmallCostOfLargeMachine(simulation, 0,
                                 [&] { simulation.world.lag[{1, kStore}] = simulation.world.lag[{kStore, 1}] = 2s; });
}

void lostSourceWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  if (cluster.machines == 1) return;
  const Shape shape{.entries = 600, .fan_out = world.pick(std::array{2U, 10U}), .width = 4, .task_ns = 200'000'000};
  tally(simulation, shape, [&](const auto& work) {
    world.later(world.spread(1ms, 1s), [&] {
      ++world.seen["lost source"];
      world.cut(static_cast<Node>(world.below(cluster.machines)), kSource, 24h);
    });
    if (!within(120s, work)) fail(Fault::kFailed, "the work stayed with a machine that has lost the source");
  });
}

void firewallWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  cluster.jobs_each = world.between(1, 3);
  cluster.walkers_each = 1;
  const bool all_closed = world.chance(0.3);
  const auto closed = static_cast<Node>(world.below(cluster.machines));
  for (Node machine = 0; machine < cluster.machines; ++machine) {
    if (all_closed || machine == closed) world.firewalled.insert(machine);
  }
  std::set<Node> workers;
  std::vector<Node> leads;
  cluster.ledger.watchers.emplace_back([&](const std::string& key, Node sender) {
    if (key.starts_with("shards/")) workers.insert(sender);
    if (key.starts_with("leads/") && (leads.empty() || leads.back() != sender)) leads.push_back(sender);
  });
  const absl::Cleanup unwatch = [&] { cluster.ledger.watchers.pop_back(); };
  const Shape shape{.entries = 150U * cluster.jobs_each, .fan_out = 10, .width = 1, .task_ns = 1'000'000'000};
  tally(simulation, shape, [](const auto& work) { work(); });
  if (leads.front() == closed && cluster.machines > 1) ++world.seen["lead behind a firewall"];
  if (std::ssize(leads) > cluster.machines + 1) fail(Fault::kFailed, "the lead has moved {} times", leads.size() - 1);
  if (!all_closed && std::ssize(workers) < cluster.machines) {
    fail(Fault::kFailed, "only {} of {} machines have worked", workers.size(), cluster.machines);
  }
}

static void loseMachineOnSlowStore(Simulation& simulation, bool outlives_ledger) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  if (cluster.machines == 1) return;
  cluster.walkers_each = world.between(1, 3);
  cluster.checkpoint_interval_ms = kDefaultCheckpointInterval / 1ms;
  const auto victim = static_cast<Node>(world.below(cluster.machines));
  std::set<std::string> held;  // its shards, until they have a successor
  std::optional<Instant> lost_at;
  cluster.ledger.watchers.emplace_back([&](const std::string& key, Node sender) {
    if (!key.starts_with("shards/") || key.ends_with("/point")) return;
    const ShardRecord record = readRecord<ShardRecord>(cluster.records, key).record;
    if (sender == victim && record.tasks > 0) held.insert(key);
    if (record.fenced || (sender == victim && record.tasks > 0) || held.erase(key) == 0 || !lost_at) return;
    ++world.seen["successor"];
  });
  const absl::Cleanup unwatch = [&] { cluster.ledger.watchers.pop_back(); };
  const uint64_t entries = uint64_t{150} * cluster.machines * *cluster.walkers_each;
  const Shape shape{.entries = entries,
                    .fan_out = 10,
                    .width = 4,
                    .row_padding = 600,
                    .task_ns = 500'000'000,
                    .outlives_ledger = outlives_ledger};
  const auto strike = [&] {
    const Duration queue = world.spread(250ms, 1s);
    for (Node machine = 0; machine < cluster.machines; ++machine) world.lag[{machine, kStore}] = queue;
    sleepFor(world.spread(5s, 15s));
    world.trace("FAULT machine {} is lost, with the store {:.2f} s behind", victim, toSeconds(queue));
    simulation.nemesis.cutPower(victim, 24h);
    lost_at = now();
    sleepFor(10s);
    if (!held.empty()) fail(Fault::kFailed, "a shard has had no successor within 10 s");
    world.lag.clear();
  };
  tally(simulation, shape, [&](const auto& work) {
    Group both;
    both.spawn(strike);
    both.spawn(work);
    both.wait();
  });
}

void takeoverWorkload(Simulation& simulation) { loseMachineOnSlowStore(simulation, /*outlives_ledger=*/false); }

void nightTakeoverWorkload(Simulation& simulation) { loseMachineOnSlowStore(simulation, /*outlives_ledger=*/true); }

void stallingLeadWorkload(Simulation& simulation) {
  World& world = simulation.world;
  const Shape shape{
      .entries = 20, .fan_out = 3, .width = 4, .task_ns = 20'000'000, .stall_ns = world.spread(5s, 20s).count()};
  simulation.cluster.jobs_each = 4;
  // So a lead learns that it has lost the role before it can store its plan.
  for (Node machine = 0; machine < simulation.cluster.machines; ++machine) world.lag[{machine, kStore}] = 400ms;
  tally(simulation, shape, [&](const auto& work) {
    if (!within(10min, work)) fail(Fault::kFailed, "no lead has kept its role for as long as it takes to plan");
  });
}

void stuckUnderCapWorkload(Simulation& simulation) {
  World& world = simulation.world;
  simulation.cluster.most_operations = 1000;
  const Shape shape{.entries = 20, .fan_out = 3, .width = 4, .task_ns = 20'000'000, .stuck_entry = world.below(20)};
  tally(simulation, shape, [&](const auto& work) {
    if (!within(60s, work)) fail(Fault::kFailed, "a stuck task had no successor within a minute");
  });
}

}  // namespace sheaf::sim
