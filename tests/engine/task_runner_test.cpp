// One walker's choice among its tasks, in virtual time.

#include "engine/task_runner.h"

#include <gtest/gtest.h>

#include "base/driver.h"

namespace sheaf {
namespace {

constexpr Meter kSlow = meterOfServer(0);
constexpr Meter kQuick = meterOfServer(1);
constexpr size_t kTasksOfEach = 200;

struct DeafDaemon final : Stream {
  size_t read(char* /*out*/, size_t /*capacity*/) override { return 0; }
  void write(ByteView /*bytes*/) override {}
};

// Each task makes one call, to the server that its state names.
class Calling final : public Program {
 public:
  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override { stage.last = true; }
  std::unique_ptr<Worker> makeWorker(const Stage& /*stage*/, ObjectSink& /*sink*/) override {
    return std::make_unique<Caller>(answered);
  }

  std::vector<Meter> answered;

 private:
  struct Caller final : Worker {
    explicit Caller(std::vector<Meter>& answered) : answered(answered) {}
    size_t width() const override { return 32; }
    Throttle* throttle() override { return &windows; }
    Meter serverOf(const Task& task) const override { return decode<Meter>(task.state); }
    void run(const Task& task, Step& /*step*/) override {
      const auto call = [] { sleepFor(10ms); };
      windows.window(serverOf(task)).run([](const auto& timed) { timed(); }, call);
      answered.push_back(serverOf(task));
    }

    std::vector<Meter>& answered;
    Throttle windows;
  };
};

TEST(TaskRunner, PassesOverTheTasksOfAServerThatLagsAndDoesThemLater) {
  runFibers(*makeVirtualDriver(1), [] {
    const std::unique_ptr<Store> store = makeMemoryStore();
    Sealer sealer{{Bytes(32, 'k')}};
    SegmentCache cache(*store, sealer);
    Services services{randomName(), sealer, cache};
    DeafDaemon stream;
    DaemonConnection daemon{FrameStream(stream), SharedBufferPool()};
    daemon.setup.report_interval_ms = 1000;
    Calling program;
    TaskRunner runner(daemon, program, services, {});

    // The slow server takes one call at a time.
    WalkerOrder order{.windows = {{}, {}, {.holds = false}}};
    for (uint64_t i = 0; i < 2 * kTasksOfEach; ++i)
      order.tasks.push_back({2 * i + 1, makeTask(0, i % 2 == 0 ? kSlow : kQuick)});
    runner.obey(std::move(order));
    race({[&] { runner.run(); }, [] { sleepFor(1min); }});

    ASSERT_EQ(program.answered.size(), 2 * kTasksOfEach);
    const auto early = std::span(program.answered).first(kTasksOfEach + kTasksOfEach / 2);
    EXPECT_EQ(std::ranges::count(early, kQuick), kTasksOfEach);
  });
}

}  // namespace
}  // namespace sheaf
