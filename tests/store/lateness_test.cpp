#include "store/http/lateness.h"

#include <gtest/gtest.h>

#include "base/driver.h"

namespace sheaf {
namespace {

const HttpRequest kRead{.method = "GET", .when_late = WhenLate::kGoesAgain};
const HttpRequest kPart{.method = "PUT", .weight = 8 * kMiB, .when_late = WhenLate::kGoesAgain};
const HttpRequest kCompletion{.method = "POST", .once = true};

// The numbers outlast a test, so each has endpoints of its own.
void withFourEndpoints(const std::function<void(Lateness&)>& body) {
  static int tests = 0;
  std::vector<std::string> endpoints;
  for (const char name : {'a', 'b', 'c', 'd'}) endpoints.push_back(name + std::to_string(++tests));
  runFibers(*makeVirtualDriver(1), [&] {
    Lateness lateness(endpoints);
    body(lateness);
  });
}

void beLate(Lateness& lateness, size_t endpoint, const HttpRequest& request, int times = 3) {
  for (int i = 0; i < times; ++i) lateness.noteLate(endpoint, request);
}

TEST(Lateness, FollowsTheMedianOfEachKind) {
  withFourEndpoints([](Lateness& lateness) {
    EXPECT_EQ(lateness.limitsOf(kRead).left, Duration::max());
    for (int i = 0; i < 100; ++i) {
      lateness.noteAnswer(0, kRead, i % 4 == 0 ? 5s : 30ms, false);
      lateness.noteAnswer(0, kPart, 2s, false);
    }
    EXPECT_EQ(lateness.limitsOf(kRead).left, 500ms);
    EXPECT_GT(lateness.limitsOf(kPart).late, 8s);
    for (int i = 0; i < 5; ++i) lateness.noteAnswer(0, kRead, 1s, true);
    EXPECT_GT(lateness.limitsOf(kRead).left, 1s);
  });
}

TEST(Lateness, OnlyAnswersPayForRepeats) {
  withFourEndpoints([](Lateness& lateness) {
    int repeats = 0;
    for (int i = 0; i < 1600; ++i) {
      sleepFor(1s);
      lateness.noteAnswer(0, kRead, 10ms, false);
      while (lateness.payForRepeat(kRead)) ++repeats;
    }
    EXPECT_EQ(repeats, 102);
    for (int i = 0; i < 1600; ++i) lateness.noteAnswer(0, kRead, 10ms, false);
    for (repeats = 0; lateness.payForRepeat(kPart);) ++repeats;
    EXPECT_EQ(repeats, 3);
  });
}

TEST(Lateness, AnEndpointRestsForLongerEachTime) {
  withFourEndpoints([](Lateness& lateness) {
    beLate(lateness, 1, kPart, 2);
    EXPECT_FALSE(lateness.resting(kPart)[1]);
    lateness.noteAnswer(1, kRead, 10ms, false);
    for (const Duration rest : {5s, 10s, 20s}) {
      beLate(lateness, 1, kPart, 1);
      sleepFor(rest - 1s);
      EXPECT_EQ(lateness.resting(kRead), std::vector({false, true, false, false}));
      sleepFor(2s);
      EXPECT_FALSE(lateness.resting(kPart)[1]);
    }
    EXPECT_TRUE(lateness.resting(kCompletion)[1]);
    lateness.noteAnswer(1, kPart, 10ms, false);
    EXPECT_FALSE(lateness.resting(kCompletion)[1]);
  });
}

TEST(Lateness, NoneRestsAndNothingGoesAgainIfMostAreLate) {
  withFourEndpoints([](Lateness& lateness) {
    for (size_t endpoint = 0; endpoint < 3; ++endpoint) beLate(lateness, endpoint, kPart);
    EXPECT_EQ(lateness.resting(kCompletion), std::vector(4, false));
    EXPECT_FALSE(lateness.payForRepeat(kCompletion));
    EXPECT_TRUE(lateness.payForRepeat(kRead));
    sleepFor(2s);
    EXPECT_TRUE(lateness.payForRepeat(kCompletion));
  });
}

}  // namespace
}  // namespace sheaf
