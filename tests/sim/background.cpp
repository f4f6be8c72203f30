// A program that sends background tasks. They copy a table, which the stages beside them overwrite and merge away.

#include "base/warnings.h"
#include "engine/deadline.h"
#include "engine/merge.h"
#include "engine/stage_table.h"
#include "sim/own_programs.h"

namespace sheaf::sim {
namespace {

enum Kind : uint8_t { kWrite, kRewrite, kBackground };
constexpr TableId kValues = 0;
constexpr TableId kCopies = 1;
constexpr Meter kServer = meterOfServer(0);
constexpr size_t kPadding = 600;  // so that segments are objects, which can be removed

// What becomes of the first background tasks.
enum class Fate : uint8_t { kAwaited, kGivenUp, kReplaced };

struct Range {
  uint64_t from = 0;
  uint64_t to = 0;
  Bytes ballast;
};

struct Copy {
  uint64_t stamp = 0;  // of the background tasks
  uint64_t attempt = 0;
  uint8_t writer = 0;  // the kind of task whose value it has seen
};

// What all processes of a seed share.
struct Scene {
  uint64_t entries = 0;
  uint64_t fan_out = 3;
  size_t width = 2;
  Duration task_time{};
  Duration background_time{};
  Duration planning_time{};  // while the background tasks are out
  Fate fate = Fate::kAwaited;
  bool outlives_ledger = false;
  std::optional<uint64_t> poison;  // the background task for this entry kills its walker
  size_t ballast = 0;              // of each background task that another has spawned
  uint64_t ballast_committed = 0;

  // If a kind has requests, its tasks make so many of a server with one queue, `kAtOnce` at a time.
  static constexpr size_t kAtOnce = 256;
  static constexpr Duration kService = 500us;
  std::map<Kind, size_t> requests;
  bool has_one_rewriter = false;  // that stage is a chain, which stays with one walker
  Instant server_free_at;
  std::map<Kind, std::vector<Instant>> served;

  std::optional<Instant> planning_began;
  std::optional<Instant> rewriting_began;
  uint64_t background_tasks_begun = 0;
  // Until the lead notices a lost ledger, a refused shard is dealt again at once. Such starts cost no work.
  static constexpr Duration kFalseStart = 100ms;
  uint64_t false_starts = 0;
  std::map<uint64_t, Instant> last_start;
  Signal background_began;
};

class BackgroundWorker final : public Worker {
 public:
  BackgroundWorker(Scene& scene, Store& store, Services& services, const Stage& stage)
      : scene_(scene), store_(store), services_(services), stage_(stage) {}

  size_t width() const override { return scene_.width; }
  void windDown(WindDown level) override { winds_down_ = level != WindDown::kNone; }
  Throttle* throttle() override { return &throttle_; }

  void run(const Task& task, Step& step) override {
    const auto kind = static_cast<Kind>(task.kind);
    const auto range = decode<Range>(task.state);
    if ((kind == kBackground) != (stage_.background_tasks == BackgroundTasks::kSent))
      world_.complain("a task has run in the wrong lane");
    if (kind == kBackground && winds_down_) return step.count("dropped", range.to - range.from);
    if (kind == kBackground) {
      ++scene_.background_tasks_begun;
      const auto [last, is_first] = scene_.last_start.try_emplace(range.from, now());
      scene_.false_starts += !is_first && now() - std::exchange(last->second, now()) < Scene::kFalseStart ? 1 : 0;
      scene_.background_began.notifyAll();
    }
    if (kind == kBackground && range.from == scene_.poison) {
      SimProcess::current()->kill();
      yield();
    }
    spawnRest(kind, range, step);
    kind == kBackground ? copy(range.from, step)
                        : step.put(kValues, keyOfEntry(range.from), char(kind) + randomBytes(kPadding));
    if (scene_.requests.contains(kind)) return ask(kind);
    const Duration longest = kind == kBackground ? scene_.background_time : scene_.task_time;
    sleepFor(world_.spread(longest / 8, longest));
    visit(world_, kSource);
  }

  void salvage(const Task& task, Step& step) override {
    const auto range = decode<Range>(task.state);
    // Other walkers die through no fault of their tasks.
    if (task.kind != kBackground || range.from != scene_.poison) return run(task, step);
    spawnRest(kBackground, range, step);
    step.count("dropped");
  }

 private:
  void spawnRest(Kind kind, const Range& range, Step& step) const {
    const uint64_t fan_out = kind == kRewrite && scene_.has_one_rewriter ? 1 : scene_.fan_out;
    const uint64_t share = (range.to - range.from) / fan_out + 1;
    for (uint64_t next = range.from + 1; next < range.to; next += share)
      step.spawn(makeTask(
          kind, Range{next, std::min(next + share, range.to), Bytes(kind == kBackground ? scene_.ballast : 0, 0)}));
  }

  // Through a cache of its own, so that it misses a segment that has been removed.
  void copy(uint64_t entry, Step& step) {
    SegmentCache cache(store_, services_.sealer);
    const Bytes value = TableReader(cache, tableOf(stage_.tables, kValues)).get(keyOfEntry(entry)).value();
    step.put(kCopies, keyOfEntry(entry),
             encode(Copy{stage_.stamp, randomNumber(), static_cast<uint8_t>(value.front())}));
    step.count("copied");
  }

  void ask(Kind kind) {
    parallelFor(scene_.requests.at(kind), Scene::kAtOnce, [&](size_t) {
      throttle_.take(kServer);
      const auto call = [&] {
        scene_.server_free_at = std::max(scene_.server_free_at, now()) + Scene::kService;
        scene_.served[kind].push_back(scene_.server_free_at);
        sleepFor(scene_.server_free_at - now() + 200us);
      };
      throttle_.window(kServer).run([](const auto& timed) { timed(); }, call);
    });
  }

  Scene& scene_;
  Store& store_;
  Services& services_;
  const Stage& stage_;
  World& world_ = SimProcess::current()->world;
  Throttle throttle_;
  bool winds_down_ = false;
};

struct Planning {
  Stage& stage;
  StageCursor& cursor;
  Scene& scene;

  bool merge(std::span<const TableId> tables) const {
    return std::ranges::any_of(tables, [this](TableId table) { return planMerge(stage, table, 1); });
  }
};

template <Kind kKind>
void planAll(Planning& run) {
  const uint64_t half = kKind == kRewrite && run.scene.has_one_rewriter ? 0 : run.scene.entries / 2;
  if (half > 0) run.stage.tasks.push_back(makeTask(kKind, Range{0, half}));
  run.stage.tasks.push_back(makeTask(kKind, Range{half, run.scene.entries}));
}

void planRewriting(Planning& run) {
  run.scene.planning_began = now();
  sleepFor(run.scene.planning_time);
  run.scene.rewriting_began = now();
  planAll<kRewrite>(run);
}

template <Fate kFate>
bool hasFate(Planning& run) {
  return run.scene.fate == kFate;
}

void requireUnseen(Planning& run) {
  if (run.stage.tables.contains(kCopies) || counter(run.stage.counters, "copied") > 0)
    fail(Fault::kFailed, "a stage sees the work of errands that it has not awaited");
}

std::span<const StageRow<Planning>> rows() {
  // clang-format off
  static const std::vector<StageRow<Planning>> kRows = {
    {.id = "write", .shown = "write", .plan = planAll<kWrite>},
    {.id = "send", .shown = "errands", .plan = planAll<kBackground>, .background_tasks = BackgroundTasks::kSent},
    {.id = "rewrite", .shown = "rewrite", .plan = planRewriting},
    {.id = "merge", .shown = "merge", .reads = {kValues}, .finish = requireUnseen},
    {.id = "give up", .due = hasFate<Fate::kGivenUp>, .plan = [](Planning& run) { run.stage.background_tasks = BackgroundTasks::kNone; }},
    {.id = "replace", .shown = "errands", .due = hasFate<Fate::kReplaced>, .plan = planAll<kBackground>, .background_tasks = BackgroundTasks::kSent},
    {.id = "write again", .shown = "write", .plan = planAll<kWrite>, .finish = requireUnseen},
    {.id = "await", .shown = "await", .background_tasks = BackgroundTasks::kAwaited},
    {.id = "merge copies", .shown = "merge", .reads = {kCopies}},
    {.id = "end", .shown = "end", .plan = [](Planning& run) { run.stage.last = true; }},
  };
  // clang-format on
  return kRows;
}

class Sender final : public Program {
 public:
  Sender(Scene& scene, Store& store, Services& services) : scene_(scene), store_(store), services_(services) {}

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override {
    StageCursor cursor = stage.state.empty() ? StageCursor() : decode<StageCursor>(stage.state);
    Planning run{stage, cursor, scene_};
    stage.outlives_ledger = scene_.outlives_ledger;
    StageDriver(rows(), run).advance();
    stage.state = stage.last ? encode(tableOf(stage.tables, kCopies)) : encode(cursor);
  }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& /*sink*/) override {
    return std::make_unique<BackgroundWorker>(scene_, store_, services_, stage);
  }
  void conclude(const Stage& last) override { store_.put(resultKey(services_.run), last.state); }

 private:
  Scene& scene_;
  Store& store_;
  Services& services_;
};

void forEachCopy(Cluster& cluster, const Table& table, const std::function<void(ByteView, const Copy&)>& visit) {
  SegmentCache cache(cluster.truth.store(), cluster.truth.sealer());
  TableReader reader(cache, table);
  for (Cursor rows = reader.scan({}); rows.row(); rows.next()) visit(rows.row()->key, decode<Copy>(rows.row()->value));
}

// Runs the program inside `around`, checks what it leaves, and returns how many background tasks were dropped.
uint64_t send(Simulation& simulation, Scene& scene, const std::function<void(const std::function<void()>&)>& around) {
  Cluster& cluster = simulation.cluster;
  cluster.outlives_ledger = scene.outlives_ledger;
  std::map<std::pair<uint64_t, Bytes>, uint64_t> attempts;
  const auto requireOnce = [&](ByteView key, const Copy& copy) {
    if (attempts.emplace(std::pair(copy.stamp, key), copy.attempt).first->second == copy.attempt) return;
    if (simulation.monitor.is_watching) fail(Fault::kFailed, "errand {} was committed, and then done again", key);
  };
  simulation.monitor.committed = [&](const Checkpoint& checkpoint) {
    for (const Segment& segment : tableOf(checkpoint.results.tables, kCopies))
      forEachCopy(cluster, {segment}, requireOnce);
    for (const Task& task : checkpoint.tasks)
      scene.ballast_committed += task.kind == kBackground ? decode<Range>(task.state).ballast.size() : 0;
  };
  Run run;
  Group jobs;
  around([&] {
    run = cluster.drive(jobs, "errands", {}, [&](Repository& repository, ByteView, Services& services) {
      return std::make_unique<Sender>(scene, repository.store(), services);
    });
  });
  uint64_t copies = 0;
  forEachCopy(cluster, decode<Table>(durableResult(simulation, run)), [&](ByteView key, const Copy& copy) {
    requireOnce(key, copy);
    if (copy.writer != (scene.fate == Fate::kReplaced ? kRewrite : kWrite))
      fail(Fault::kFailed, "errand {} has not seen the table as it was sent", key);
    ++copies;
  });
  const uint64_t dropped = counter(run.counters, "dropped");
  if (copies != counter(run.counters, "copied") ||
      copies + dropped != (scene.fate == Fate::kGivenUp ? 0 : scene.entries))
    fail(Fault::kFailed, "{} rows, {} counted and {} dropped", copies, counter(run.counters, "copied"), dropped);
  return dropped;
}

uint64_t sendBeside(Simulation& simulation, Scene& scene, const std::function<void()>& beside) {
  return send(simulation, scene, [&](const auto& work) {
    race({work, [&] {
            beside();
            sleepFor(20min);
            simulation.world.complain("the run does not end");
          }});
  });
}

// The share of the server's capacity, or of `rate`, that tasks of a kind have had.
double shareOf(const Scene& scene, Kind kind, Instant from, Instant to, double rate) {
  const auto count = std::ranges::count_if(scene.served.at(kind), [&](Instant at) { return at >= from && at < to; });
  return static_cast<double>(count) / (toSeconds(to - from) * rate);
}

}  // namespace

void backgroundTasksWorkload(Simulation& simulation) {
  World& world = simulation.world;
  drawTinySegments(world);
  Scene scene{.entries = world.between(2, 40),
              .fan_out = world.pick(std::array{2U, 3U, 100U}),
              .width = world.between(1, 4),
              .task_time = world.spread(10ms, 300ms),
              .background_time = world.spread(20ms, 4s),
              .fate = world.pick(std::array{Fate::kAwaited, Fate::kAwaited, Fate::kGivenUp, Fate::kReplaced}),
              .outlives_ledger = world.chance(0.3)};
  const uint64_t dropped = send(simulation, scene, [&](const auto& work) { simulation.nemesis.harass(work); });
  if (dropped > 0) fail(Fault::kFailed, "{} errands were dropped", dropped);
}

void backgroundTasksWithoutLedgerWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  const WarningListener listener([&](const std::string& message) { world.trace("warns: {}", message); });
  const Duration interval = drawFrequentResumePoints(cluster);
  Scene scene{.entries = 100, .task_time = world.spread(10ms, 1s), .outlives_ledger = true};
  scene.background_time = interval * cluster.machines;
  std::optional<uint64_t> begun_before;
  sendBeside(simulation, scene, [&] {
    const auto awaitBackgroundTasks = [&](uint64_t count) {
      scene.background_began.await([&] { return scene.background_tasks_begun > count; });
    };
    const uint64_t lost_at = world.between(1, scene.entries - 1);
    awaitBackgroundTasks(world.below(lost_at));
    const SimLedger::Copy old = drawLedgerCopy(cluster);
    awaitBackgroundTasks(lost_at);
    loseLedger(simulation, old);
    begun_before = scene.background_tasks_begun;
    scene.false_starts = 0;
  });
  // A lost ledger costs about one interval, in which each of a machine's two tasks runs some three background tasks.
  if (begun_before > 70 && scene.background_tasks_begun - *begun_before - scene.false_starts >= scene.entries)
    fail(Fault::kFailed, "all errands were done again");
  if (begun_before > 70) ++world.seen["errands kept"];
}

void largeBackgroundTasksWorkload(Simulation& simulation) {
  Scene scene{.entries = 60, .fan_out = 1, .width = 1, .task_time = 10ms, .ballast = 4 * kMiB};
  const Duration interval = simulation.cluster.checkpoint_interval_ms * 1ms;
  scene.background_time = 4 * interval;
  const Instant began = now();
  sendBeside(simulation, scene, [] {});
  // There are two chains, and each may be stolen once.
  const uint64_t allowed = 2 * ((now() - began) / interval * kMiB + 3 * scene.ballast);
  if (scene.ballast_committed == 0 || scene.ballast_committed > allowed)
    fail(Fault::kFailed, "the errands' checkpoints had {} bytes, not {}", scene.ballast_committed, allowed);
}

void cutBackgroundTasksWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Scene scene{.entries = 60, .width = 1, .task_time = 10ms, .background_time = 20s};
  if (world.chance(0.5)) {
    scene.background_time = 100ms;
    scene.poison = world.below(scene.entries);
    ++world.seen["poison"];
    if (sendBeside(simulation, scene, [] {}) != 1) fail(Fault::kFailed, "not just one errand was salvaged");
    return;
  }
  Instant closed_at;
  const uint64_t dropped = sendBeside(simulation, scene, [&] {
    scene.background_began.await([&, due = world.between(1, 20)] { return scene.background_tasks_begun >= due; });
    Workspace& records = simulation.cluster.records;
    changeDeadline(records, findRun(records, "errands").value().id,
                   [](Deadline& terms) { terms.closes_at_once = true; });
    closed_at = now();
    ++world.seen["deadline"];
  });
  if (dropped == 0 || now() - closed_at > scene.background_time + 10s)
    fail(Fault::kFailed, "errands went on for {:.0f} s after the order to wind down", toSeconds(now() - closed_at));
}

void backgroundPriorityWorkload(Simulation& simulation) {
  World& world = simulation.world;
  Cluster& cluster = simulation.cluster;
  world.usual_latency = 200us;
  cluster.walkers_each = world.between(1, 2);
  Scene scene{.entries = 40, .fan_out = 10, .width = 1, .task_time = 1ms, .planning_time = 4s};
  scene.requests = {{kRewrite, 512}, {kBackground, 512}};
  scene.has_one_rewriter = world.chance(0.3);
  double rate = 1 / toSeconds(Scene::kService);
  if (world.chance(0.4)) {
    rate /= 2;
    cluster.most_operations = static_cast<uint64_t>(rate);
    ++world.seen["cap"];
  }
  sendBeside(simulation, scene, [] {});

  const Instant planning = scene.planning_began.value() + 1s;
  const Instant rewriting = scene.rewriting_began.value();
  const Instant rewritten = scene.served.at(kRewrite).back();
  const double alone = shareOf(scene, kBackground, planning, rewriting, rate);
  const double stage = shareOf(scene, kRewrite, rewriting + 1s, rewritten - 1s, rate);
  const double beside = shareOf(scene, kBackground, rewriting + 1s, rewritten - 1s, rate);
  world.trace("errands get {:.2f} alone, and {:.2f} beside a stage that gets {:.2f}, on {} walkers{}", alone, beside,
              stage, cluster.machines * *cluster.walkers_each, scene.has_one_rewriter ? " of which one has work" : "");
  if (std::max(alone, stage + beside) > 1.05) fail(Fault::kFailed, "the lanes have passed the cap");
  if (std::min(alone, stage + beside) < 0.9) fail(Fault::kFailed, "errands have left the server idle");
  if (stage < 0.85) fail(Fault::kFailed, "errands have left the stage only {:.2f} of the server", stage);
}

}  // namespace sheaf::sim
