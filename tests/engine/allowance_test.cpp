// Throttles, each a few messages' delay away from a issuer, on a virtual clock.

#include "engine/allowance.h"

#include <gtest/gtest.h>

#include "base/driver.h"

namespace sheaf {
namespace {

constexpr Duration kDelay = 20ms;

class AllowanceTest : public testing::Test {
 protected:
  // A walker whose `width` fibers each spend `amount`, and then `pause`, for ever.
  void addWalker(Group& group, Meter meter, size_t width, uint64_t amount, Duration pause) {
    Throttle& throttle = throttles_.emplace_back();
    Account& account = accounts_.emplace_back();
    throttle.cap(true, true);
    group.spawn([&] {
      while (true) {
        const CreditRequest request = throttle.nextRequest();
        sleepFor(kDelay);
        account.wanted = request.wanted;
        mint_.takeBack(request.returned);
      }
    });
    for (size_t i = 0; i < width; ++i) {
      group.spawn([=, this, &throttle] {
        for (;; sleepFor(pause)) {
          throttle.take(meter, amount);
          spent_[meter] += static_cast<double>(amount);
        }
      });
    }
  }

  // What each meter spends a second, over the next 10.
  std::map<Meter, double> play(const Limits& limits) {
    std::vector<Account*> accounts;
    accounts.reserve(accounts_.size());
    for (Account& account : accounts_) accounts.push_back(&account);
    spent_.clear();
    for (const Instant end = now() + 10s; now() < end; sleepFor(kDelay)) {
      for (size_t i = 0; i < accounts.size(); ++i) throttles_[i].grant(std::exchange(accounts[i]->granted, {}));
      mint_.deal(limits, accounts);
    }
    for (auto& [meter, amount] : spent_) amount /= 10;
    return spent_;
  }

  void simulate(const std::function<void(Group&)>& body) {
    runFibers(*makeVirtualDriver(1), [&] {
      mint_ = {};
      Group group;
      body(group);
    });
  }

  std::deque<Throttle> throttles_;
  std::deque<Account> accounts_;
  CreditIssuer mint_;
  std::map<Meter, double> spent_;
};

TEST_F(AllowanceTest, WhatSlowWalkersLeaveGoesToTheOthers) {
  simulate([&](Group& group) {
    for (int slow = 0; slow < 30; ++slow) addWalker(group, meterOfServer(slow % 2), 1, 1, 1s);
    addWalker(group, meterOfServer(0), 64, 1, 1ms);
    addWalker(group, meterOfServer(1), 1, 1, 50us);
    for (const uint64_t cap : {2000, 20, 5000}) {
      play({cap});
      for (const auto& [meter, rate] : play({cap})) EXPECT_NEAR(rate / static_cast<double>(cap), 1, 0.05) << cap;
    }
  });
}

TEST_F(AllowanceTest, LargeReadsOfManyWalkersDoNotFallDueTogether) {
  simulate([&](Group& group) {
    for (int walker = 0; walker < 64; ++walker) addWalker(group, kByteMeter, 4, 4 * kMiB, 5ms);
    for (int window = 0; window < 8; ++window) EXPECT_NEAR(play({0, 10 * kMiB})[kByteMeter] / kMiB, 10, 0.5);
  });
}

// In a large run, idle jobs then steal nothing.
TEST_F(AllowanceTest, ACapIsUsedUpOnlyWhileEveryServerOrTheBytesAreWaitedFor) {
  simulate([&](Group& group) {
    addWalker(group, meterOfServer(0), 8, 1, 1ms);
    addWalker(group, meterOfServer(1), 1, 1, 100ms);
    const Limits limits{.operations_per_second = 100, .bytes_per_second = 100};
    play(limits);
    EXPECT_TRUE(mint_.scarce(Lane::kStage));
    EXPECT_FALSE(mint_.exhausted(Lane::kStage));
    for (const Meter meter : {meterOfServer(1), kByteMeter}) {
      std::optional<Group> more(std::in_place);
      addWalker(*more, meter, 8, 1, 1ms);
      play(limits);
      EXPECT_TRUE(mint_.exhausted(Lane::kStage)) << meter;
      more.reset();
      accounts_.back().wanted.clear();
      play(limits);
      EXPECT_FALSE(mint_.exhausted(Lane::kStage)) << meter;
    }
  });
}

TEST_F(AllowanceTest, LiftingTheCapFreesThoseWhoWait) {
  simulate([&](Group& group) {
    addWalker(group, kByteMeter, 1, kMiB, 1s);
    EXPECT_TRUE(play({0, 1}).empty());
    throttles_[0].cap(false, false);
    EXPECT_NEAR(play({})[kByteMeter] / kMiB, 1, 0.11);
  });
}

}  // namespace
}  // namespace sheaf
