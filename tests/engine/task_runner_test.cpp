// One walker's choice among its tasks, in virtual time.

#include "engine/task_runner.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/driver.h"
#include "base/retry.h"

namespace sheaf {
namespace {

constexpr Meter kSlow = meterOfServer(0);
constexpr Meter kQuick = meterOfServer(1);
constexpr size_t kTasksOfEach = 200;
constexpr size_t kLargeTaskBytes = 256 * kKiB;

// What is written can be read back.
struct DeafDaemon final : Stream {
  size_t read(char* out, size_t capacity) override {
    const size_t size = written.copy(out, capacity, taken);
    taken += size;
    return size;
  }
  void write(ByteView bytes) override {
    if (is_recording) written += bytes;
  }

  bool is_recording = false;
  Bytes written;
  size_t taken = 0;
};

struct Calls {
  Meter server = 0;
  Bytes padding;
};

constexpr uint8_t kSpawned = 1;
Meter meterOf(const Task& task) { return task.kind == kSpawned ? kSlow : decode<Calls>(task.state).server; }

// Each task makes one call, to its server.
class Calling final : public Program {
 public:
  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override { stage.last = true; }
  std::unique_ptr<Worker> makeWorker(const Stage& /*stage*/, ObjectSink& /*sink*/) override {
    return std::make_unique<Caller>(*this);
  }

  size_t width = 32;
  size_t walkers_in_pool = 1;
  bool foresees = true;  // the server of a task
  size_t padding = 0;
  std::optional<Task> first;
  Duration slow_call = 10ms;
  Duration slow_refuses_for{};
  Duration spawned_fail_for{};
  std::optional<Meter> spawning;  // each task for this server spawns a large one for the slow
  size_t spawned_bytes = kLargeTaskBytes;
  size_t spawned_each = 1;
  size_t most_spawned = 0;  // that waited at once
  std::vector<Meter> answered;
  size_t most_at_slow = 0;
  size_t tries = 0;
  bool others_may_reach = false;

 private:
  struct Caller final : Worker {
    explicit Caller(Calling& program) : program(program) {}
    size_t width() const override { return program.width; }
    Throttle* throttle() override { return &windows; }
    Meter serverOf(const Task& task) const override { return program.foresees ? meterOf(task) : kByteMeter; }
    void run(const Task& task, Step& step) override {
      ++program.tries;
      const Meter server = meterOf(task);
      if (server == kSlow && now() < began + program.slow_refuses_for) fail(Fault::kUnavailable, "it is down");
      if (task.kind == kSpawned && now() < began + program.spawned_fail_for) fail(Fault::kUnavailable, "it is down");
      const auto call = [&] {
        program.most_at_slow = std::max(program.most_at_slow, windows.window(kSlow).inFlight());
        sleepFor(server == kSlow ? program.slow_call : 10ms);
      };
      windows.window(server).run([](const auto& timed) { timed(); }, call);
      program.answered.push_back(server);
      if (task.kind == kSpawned) --spawned;
      if (task.kind == kSpawned || server != program.spawning) return;
      for (size_t i = 0; i < program.spawned_each; ++i)
        step.spawn(makeTask(kSpawned, Bytes(program.spawned_bytes, 'x')));
      program.most_spawned = std::max(program.most_spawned, spawned += program.spawned_each);
    }

    Calling& program;
    Throttle windows;
    const Instant began = now();
    size_t spawned = 0;
  };
};

// Runs so many tasks for each server in turn, for a minute.
void runInTurn(Calling& program, std::vector<WindowShare> windows) {
  runFibers(*makeVirtualDriver(1), [&] {
    const std::unique_ptr<Store> store = makeMemoryStore();
    Sealer sealer{{Bytes(32, 'k')}};
    SegmentCache cache(*store, sealer);
    Services services{randomName(), sealer, cache};
    DeafDaemon stream;
    DaemonConnection daemon{FrameStream(stream), SharedBufferPool()};
    daemon.setup.report_interval_ms = 1000;
    daemon.outages->obey({.others_may_reach = program.others_may_reach});
    daemon.setup.walkers = program.walkers_in_pool;
    TaskRunner runner(daemon, program, services, {});

    WalkerOrder order{.windows = std::move(windows)};
    for (uint64_t i = 0; i < 2 * kTasksOfEach; ++i)
      order.tasks.push_back({2 * i + 1, makeTask(0, Calls{i % 2 == 0 ? kSlow : kQuick, Bytes(program.padding, 0)})});
    if (program.first) order.tasks.push_back({4 * kTasksOfEach + 1, *program.first});
    runner.obey(std::move(order));
    race({[&] { runner.run(); }, [] { sleepFor(1min); }});
  });
}

constexpr WindowShare shareOf(uint64_t requests) {
  return {.requests = requests * static_cast<uint64_t>(WindowShare::kUnit)};
}
constexpr WindowShare kWide = shareOf(1000);

TEST(TaskRunner, PassesOverTheTasksOfAServerThatLagsAndDoesThemLater) {
  Calling program;
  runInTurn(program, {{}, shareOf(1), kWide});
  ASSERT_EQ(program.answered.size(), 2 * kTasksOfEach);
  const auto early = std::span(program.answered).first(kTasksOfEach + kTasksOfEach / 2);
  EXPECT_EQ(std::ranges::count(early, kQuick), kTasksOfEach);
}

TEST(TaskRunner, LargeTasksDoNotHeapUpForAServerThatLagsOrIsDown) {
  for (const bool is_down : {false, true}) {
    Calling program;
    program.spawning = kQuick;
    program.slow_refuses_for = is_down ? 30s : 0s;
    runInTurn(program, {{}, is_down ? kWide : shareOf(1), kWide});
    EXPECT_EQ(program.answered.size(), 3 * kTasksOfEach) << is_down;
    EXPECT_LE(program.most_spawned * kLargeTaskBytes, 8 * kMiB + 2 * program.width * kLargeTaskBytes) << is_down;
  }
}

// The rolling rescan's case: the tasks that were passed over are those that spawn.
TEST(TaskRunner, LargeTasksDoNotHeapUpWhileOneServerLagsAndAnotherIsDown) {
  Calling program;
  program.spawning = kSlow;
  program.spawned_fail_for = 30s;
  runInTurn(program, {{}, shareOf(1), kWide});
  EXPECT_EQ(program.answered.size(), 3 * kTasksOfEach);
  EXPECT_LE(program.most_spawned * kLargeTaskBytes, 8 * kMiB + 2 * program.width * kLargeTaskBytes);
}

// As in a walk while a metadata server is down: what fails is no larger than what spawns it.
TEST(TaskRunner, TasksOfAnySizeDoNotHeapUpForAServerThatIsDown) {
  for (const auto& [bytes, each] : {std::pair(32 * kKiB, 8UL), std::pair(size_t{0}, 512UL)}) {
    Calling program;
    program.spawning = kQuick;
    program.padding = program.spawned_bytes = bytes;
    program.spawned_each = each;
    program.spawned_fail_for = 500ms;
    program.width = 8;
    program.slow_call = 0s;
    runInTurn(program, {{}, kWide, kWide});
    EXPECT_EQ(program.answered.size(), (2 + each) * kTasksOfEach) << bytes;
    constexpr size_t kLeastMemoryOfATask = 100;
    EXPECT_LE(program.most_spawned, 8 * kMiB / (bytes + kLeastMemoryOfATask) + 2 * program.width * each) << bytes;
  }
}

TEST(TaskRunner, TheWalkersOfAPoolShareTheBoundOnWhatWaitsForAServer) {
  for (const size_t walkers : {8, 32}) {
    Calling program;
    program.walkers_in_pool = walkers;
    program.spawning = kQuick;
    program.spawned_bytes = 128 * kKiB;
    program.spawned_fail_for = 500ms;
    program.width = 2;
    program.slow_call = 0s;
    runInTurn(program, {{}, kWide, kWide});
    EXPECT_EQ(program.answered.size(), 3 * kTasksOfEach);
    EXPECT_LE(program.most_spawned, 24 * kMiB / walkers / program.spawned_bytes + 2 * program.width) << walkers;
  }
}

// Each try may spend credit that the other machines need.
TEST(TaskRunner, WhileOthersMayReachAServerOneTaskFindsOutWhenItIsBack) {
  Calling program;
  program.others_may_reach = true;
  program.slow_refuses_for = 50s;
  runInTurn(program, {{}, kWide, kWide});
  EXPECT_EQ(program.answered.size(), 2 * kTasksOfEach);
  EXPECT_LE(program.tries, 3 * kTasksOfEach + 51);
}

TEST(TaskRunner, SmallTasksGoOnInALongQueueWhileALargeOneWaitsForItsServer) {
  Calling program;
  program.spawned_fail_for = 24h;
  program.padding = 32 * kKiB;
  program.first = makeTask(kSpawned, Bytes(kLargeTaskBytes, 'x'));
  runInTurn(program, {{}, kWide, kWide});
  EXPECT_EQ(program.answered.size(), 2 * kTasksOfEach);
}

TEST(TaskRunner, TasksThatMeetAStalledServerMakeWayAndSendItNoMore) {
  Calling program;
  program.foresees = false;
  program.slow_call = 700ms;
  runInTurn(program, {{}, shareOf(2), shareOf(2)});
  EXPECT_EQ(std::ranges::count(program.answered, kQuick), kTasksOfEach);
  EXPECT_LT(std::ranges::count(program.answered, kSlow), kTasksOfEach);
  EXPECT_EQ(std::ranges::count(std::span(program.answered).first(kTasksOfEach * 5 / 4), kQuick), kTasksOfEach);
  EXPECT_LE(program.most_at_slow, 4U) << "its window, and as many that seem to hang";
}

TEST(TaskRunner, OnlySoManyTasksWaitForAServerThatIsDown) {
  Calling program;
  program.foresees = false;
  program.slow_call = 24h;
  program.width = 8;
  runInTurn(program, {{}, shareOf(2), shareOf(2)});
  EXPECT_LE(program.answered.size(), 10 * program.width);
}

// Its job deals out a part of what it has at a time.
TEST(TaskRunner, AWalkerWithRoomBesideItsLongTasksAsksForMoreOnce) {
  runFibers(*makeVirtualDriver(1), [&] {
    const std::unique_ptr<Store> store = makeMemoryStore();
    Sealer sealer{{Bytes(32, 'k')}};
    SegmentCache cache(*store, sealer);
    Services services{randomName(), sealer, cache};
    DeafDaemon stream;
    stream.is_recording = true;
    DaemonConnection daemon{FrameStream(stream), SharedBufferPool()};
    Calling program;
    program.slow_call = 24h;
    TaskRunner runner(daemon, program, services, {});
    WalkerOrder order;
    for (uint64_t i = 0; i < 3; ++i) order.tasks.push_back({2 * i + 1, makeTask(0, Calls{kSlow})});
    runner.obey(std::move(order));
    race({[&] { runner.run(); }, [] { sleepFor(2s); }});
    size_t requests = 0;
    FrameStream frames(stream);
    tolerate(Fault::kUnavailable, [&] {
      while (true) requests += decode<WalkerMessage>(frames.receive().record).running_dry;
    });
    EXPECT_EQ(requests, 1);
  });
}

// A known issue: it expects nothing of a task until one has ended. Behind a slow link, such a burst outlasts the night.
TEST(Intake, ANewWalkersFirstTasksKeepNearItsLimit) {
  runFibers(*makeVirtualDriver(1), [] {
    const Task task = makeTask(0, Calls{kQuick});
    // Each task will read 1 MiB.
    const auto startedBy = [&](Intake& intake) {
      intake.limitTo(4 * kMiB);
      int started = 0;
      for (; started < 64 && intake.admits(task, 1); ++started) intake.noteStart(task, 1);
      return started;
    };
    Intake experienced;
    experienced.noteRead(task, 1, kMiB);
    EXPECT_LE(startedBy(experienced), 8);
    Intake fresh;
    const int burst = startedBy(fresh);
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(burst, 8), "burst");
  });
}

}  // namespace
}  // namespace sheaf
