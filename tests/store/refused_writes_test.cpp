#include "store/s3/refused_writes.h"

#include <gtest/gtest.h>

#include "base/driver.h"
#include "store/fixtures.h"

namespace sheaf {
namespace {

using Witness = RefusedWrites::Witness;

const HttpRequest kBegin{.weight = 1, .result = "begun"};
const HttpRequest kSmallPart{.weight = 100};
const HttpRequest kLargePart{.weight = 8 * kMiB};
const HttpRequest kCompletion{.weight = 1, .result = "completed"};

class RefusedWritesTest : public testing::Test {
 protected:
  // Whether the store then counts as full.
  bool refuse(const HttpRequest& write, const char* code = "InternalError", Duration taking = 5s) {
    const auto send = [&]() -> HttpResponse {
      sleepFor(taking);
      fail(Fault::kUnavailable, "cannot use the S3 store: {}", code);
    };
    return faultOf([&] { writes_.watch("packs/" + randomName(), write, send); }) == Fault::kNoSpace;
  }

  void accept(const std::string& key, const HttpRequest& write) {
    writes_.watch(key, write, [] { return HttpResponse{200}; });
  }

  // How long `step` must be repeated until it returns true, up to an hour.
  static Duration until(const std::function<bool()>& step) {
    Duration taken{};
    runFibers(*makeVirtualDriver(1), [&] {
      const Instant began = now();
      while (!step() && now() - began < 1h) sleepFor(1ms);
      taken = now() - began;
    });
    return taken;
  }

  std::set<Witness> answered_{Witness::kRead, Witness::kEmptyWrite};
  RefusedWrites writes_{[this](Witness witness) { return answered_.contains(witness); }};
};

TEST_F(RefusedWritesTest, WritesToOtherFoldersDoNotPutTheVerdictOff) {
  const Duration taken = until([&] {
    for (const HttpRequest& write : {kBegin, kLargePart, kCompletion}) accept("logs/a", write);
    return refuse(kBegin);
  });
  EXPECT_GE(taken, 90s);
  EXPECT_LT(taken, 100s);
}

TEST_F(RefusedWritesTest, NorDoOtherStepsAndWorkThatIsDoneAgainSlowly) {
  const Duration taken = until([&] {
    sleepFor(2min);
    for (const HttpRequest& write : {kBegin, kLargePart}) accept("packs/a", write);
    return refuse(kCompletion);
  });
  EXPECT_LT(taken, 40min);
}

TEST_F(RefusedWritesTest, NorDoSmallPartsOrAWitnessThatFailsNowAndThen) {
  int round = 0;
  const Duration taken = until([&] {
    accept("packs/a", kSmallPart);
    answered_ = ++round % 4 == 0 ? std::set<Witness>{} : std::set{Witness::kEmptyWrite};
    return refuse(kLargePart, "SlowDownWrite");
  });
  EXPECT_LT(taken, 80s);
}

TEST_F(RefusedWritesTest, AStoreThatTakesSuchAWriteNowAndThenIsNotFull) {
  int round = 0;
  const Duration taken = until([&] {
    if (++round % 10 == 0) accept("packs/a", kLargePart);
    return refuse(kLargePart);
  });
  EXPECT_GE(taken, 1h);
}

TEST_F(RefusedWritesTest, AnOutageDoesNotCountEvenOnceItHasEnded) {
  answered_.clear();
  int round = 0;
  const Duration taken = until([&] {
    if (++round == 31) answered_ = {Witness::kRead, Witness::kEmptyWrite};
    return refuse(kLargePart, "InternalError", 1min);
  });
  EXPECT_GE(taken, 30min + 90s);
  EXPECT_LT(taken, 35min);
}

TEST_F(RefusedWritesTest, AStoreThatTakesNoWriteAtAllIsWaitedForLonger) {
  answered_ = {Witness::kRead};
  const Duration taken = until([&] { return refuse(kBegin); });
  EXPECT_GE(taken, 15min);
  EXPECT_LT(taken, 16min);
}

TEST_F(RefusedWritesTest, ThrottlingAndOneLongWaitAreNoSign) {
  until([&] {
    EXPECT_FALSE(refuse(kLargePart, "InternalError", 10min));
    for (int round = 0; round < 100; ++round) {
      EXPECT_FALSE(refuse(kBegin, "SlowDown"));
      EXPECT_FALSE(refuse(kSmallPart, "SlowDownWrite"));
    }
    return true;
  });
}

}  // namespace
}  // namespace sheaf
