#include "engine/terms.h"

#include <gtest/gtest.h>

#include "base/driver.h"
#include "support/memory_network.h"

namespace sheaf {
namespace {

class SteppedDriver final : public Driver {
 public:
  Time wallClock() override {
    Time time = inner_->wallClock();
    time.seconds += step / 1s;
    return time;
  }
  Instant now() override { return inner_->now(); }
  void offload(const std::function<void()>& call) override { call(); }
  bool waitDescriptor(int /*fd*/, bool /*writing*/, std::optional<Duration> /*timeout*/) override { return false; }
  bool overdue() override { return false; }
  void poll(std::optional<Instant> deadline) override { inner_->poll(deadline); }

  Duration step{};

 private:
  std::unique_ptr<Driver> inner_ = makeVirtualDriver(1);
};

TEST(Terms, AClockThatIsSetBackGivesTheNightNoMoreTime) {
  SteppedDriver driver;
  runFibers(driver, [&] {
    const std::unique_ptr<Store> store = makeMemoryStore();
    const std::unique_ptr<Ledger> ledger = makeMemoryLedger();
    Sealer sealer{{Bytes(32, 'k')}};
    Workspace workspace{*store, *ledger, sealer};
    const sheaf::Run run = openRun(workspace, "name", "kind", {});
    MemoryNetwork network;
    const std::unique_ptr<Listener> listener = network.listen("lead:0");
    RunClock clock(run.started, /*keeps_time=*/true);
    Membership jobs(*listener, sealer, run.id, clock, [](Member*) {});
    Governor governor(jobs);
    Terms terms(workspace, run, clock, jobs, governor, [](std::string_view) { return 0; });
    const auto beginNight = [&] {
      changeDeadline(workspace, run.id, [](Deadline& deadline) {
        deadline.window = {wallClock(), later(wallClock(), 8h), /*winds_down=*/true};
      });
      terms.read();
    };

    beginNight();
    driver.step = -2h;
    sleepFor(1h);
    terms.read();
    EXPECT_EQ(std::chrono::round<std::chrono::minutes>(terms.timeLeft()), 7h);
    // Another command goes by the clock as it is now.
    beginNight();
    EXPECT_EQ(std::chrono::round<std::chrono::minutes>(terms.timeLeft()), 8h);
  });
}

}  // namespace
}  // namespace sheaf
