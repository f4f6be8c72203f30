#include "base/fiber.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/blocking.h"
#include "base/budget.h"
#include "base/driver.h"
#include "base/error.h"
#include "base/network.h"

namespace sheaf {
namespace {

void simulate(const std::function<void()>& main) { runFibers(*makeVirtualDriver(1), main); }

TEST(Fiber, SleepersWakeInOrder) {
  std::vector<size_t> order;
  simulate([&] {
    parallelFor(3, 3, [&](size_t i) {
      sleepFor((3 - i) * 1h);
      order.push_back(i);
    });
  });
  EXPECT_EQ(order, (std::vector<size_t>{2, 1, 0}));
}

TEST(Fiber, FailureCancelsTheRestAndIsRethrown) {
  simulate([] {
    Signal never;
    Group group;
    group.spawn([&] { never.wait(); });
    group.spawn([] { fail(Fault::kFailed, "broken"); });
    EXPECT_THROW(group.wait(), Error);
    EXPECT_EQ(group.size(), 0U);
  });
}

TEST(Fiber, EachFiberKeepsItsOwnCaughtException) {
  simulate([] {
    parallelFor(4, 4, [](size_t i) {
      try {
        try {
          fail(Fault::kFailed, "{}", i);
        } catch (const Error&) {
          sleepFor(i * 1s);
          throw;
        }
      } catch (const Error& error) {
        EXPECT_EQ(error.what(), std::to_string(i));
      }
    });
  });
}

TEST(Fiber, WithinCancelsNestedFibers) {
  simulate([] {
    EXPECT_FALSE(within(1s, [] { parallelFor(2, 2, [](size_t) { sleepFor(1h); }); }));
    EXPECT_TRUE(within(1s, [] { sleepFor(1ms); }));
  });
}

TEST(Fiber, PausedDomainDoesNotRun) {
  simulate([] {
    Domain domain;
    bool woke = false;
    Group group;
    group.spawn([&] {
      domain.enter();
      sleepFor(2s);
      woke = true;
    });
    sleepFor(1s);
    domain.pause();
    sleepFor(1h);
    EXPECT_FALSE(woke);
    domain.resume();
    group.wait();
    EXPECT_TRUE(woke);
  });
}

TEST(Budget, CancelledWaiterLetsTheNextOneIn) {
  simulate([] {
    Budget budget(10);
    const Budget::Lease held = budget.take(6);
    Group group;
    group.spawn([&] { EXPECT_FALSE(within(1s, [&] { (void)budget.take(20); })); });
    sleepFor(1ms);
    const Budget::Lease small = budget.take(4);
    EXPECT_EQ(budget.used(), 10U);
    group.wait();
  });
}

TEST(SystemDriver, OffloadRunsElsewhereAndRethrows) {
  runFibers([] {
    const auto here = std::this_thread::get_id();
    parallelFor(200, 200, [&](size_t) { offload([&] { EXPECT_NE(std::this_thread::get_id(), here); }); });
    EXPECT_THROW(offload([] { fail(Fault::kFailed, "broken"); }), Error);
  });
}

TEST(SystemDriver, ACallIsOutOnlyWhileItsThreadSleeps) {
  runFibers([] {
    const auto calls = std::make_shared<BlockingCalls>();
    std::atomic<bool> spins = false;
    std::promise<void> answer;
    const std::future<void> answered = answer.get_future();
    const Instant began = now();
    Group group;
    group.spawn([&] {
      BlockingCalls::watch(calls);
      offload([&] {
        for (spins = true; spins;) std::this_thread::yield();
        answered.wait();
      });
    });
    while (!spins) sleepFor(1ms);
    // One that never gets its work done hangs too.
    const Duration out = calls->present();
    EXPECT_TRUE(out == 0s || now() - began > 5s);
    spins = false;
    while (calls->present() == 0s) sleepFor(1ms);
    answer.set_value();
    group.wait();
  });
}

TEST(SystemDriver, StreamsCarryMoreThanTheirBuffersBothWays) {
  runFibers([] {
    const auto listener = tcpNetwork().listen("127.0.0.1:0");
    const auto client = tcpNetwork().connect(fmt::format("127.0.0.1:{}", listener->port()));
    const auto server = listener->accept();
    const Bytes sent = randomBytes(16 * kMiB);
    parallelFor(4, 4, [&](size_t i) {
      Stream& stream = i < 2 ? *client : *server;
      if (i % 2 == 0) return stream.write(sent);
      Bytes received(sent.size(), '\0');
      stream.readExactly(received.data(), received.size());
      EXPECT_TRUE(received == sent);
    });
  });
}

}  // namespace
}  // namespace sheaf
