#include "store/s3/unreadable.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/driver.h"
#include "base/warnings.h"
#include "store/fixtures.h"

namespace sheaf {
namespace {

HttpResponse refusal(long status, std::string_view code, std::string_view message = "") {
  return {status, fmt::format("<Error><Code>{}</Code><Message>{}</Message></Error>", code, message)};
}

const std::string kPack = "packs/a";
const HttpResponse kServed{200, R"({"Disks":[{"state":"ok"},{"state":"ok"}]})"};
const HttpResponse kNoQuorum = refusal(503, "SlowDownRead");

// Two endpoints, which serve all that `spoil` leaves alone. `what` is a key or a path.
using Spoil = std::function<HttpResponse(size_t endpoint, const std::string& what, uint64_t first)>;

UnreadableObjects over(const Spoil& spoil) {
  const auto read = [spoil](size_t endpoint, const std::string& key, const std::string& range) {
    return spoil(endpoint, key, std::stoull(range));
  };
  const auto get = [spoil](size_t endpoint, const std::string& target) { return spoil(endpoint, target, 0); };
  return UnreadableObjects({2, read, get});
}

std::optional<Duration> damagedAfter(UnreadableObjects objects, const std::string& key = kPack) {
  const WarningListener quiet([](const std::string&) {});
  std::optional<Duration> taken;
  runFibers(*makeVirtualDriver(1), [&] {
    const Instant began = now();
    if (faultOf([&] { objects.examine(key, 0, 999); }) == Fault::kDamaged) taken = now() - began;
  });
  return taken;
}

bool isDamaged(const Spoil& spoil, const std::string& key = kPack) {
  return damagedAfter(over(spoil), key).has_value();
}

Spoil only(const std::string& key, const HttpResponse& answer) {
  return [=](size_t, const std::string& what, uint64_t) { return what == key ? answer : kServed; };
}

TEST(UnreadableObjects, OneObjectThatCannotBeDecodedIsDamaged) {
  EXPECT_TRUE(isDamaged(only(kPack, kNoQuorum)));
  EXPECT_TRUE(isDamaged(only(kPack, refusal(500, "InternalError", "cause(xlMetaV2.Load version(3), CRC mismatch)"))));
  EXPECT_TRUE(isDamaged(only("config", kNoQuorum), "config"));
  EXPECT_TRUE(isDamaged([](size_t, const std::string& what, uint64_t first) {
    return what == kPack ? HttpResponse{.cut_after = 500 - first} : kServed;
  }));
}

TEST(UnreadableObjects, OnlyTheFirstVerdictOnAnObjectTakesLong) {
  runFibers(*makeVirtualDriver(1), [] {
    UnreadableObjects objects = over(only(kPack, kNoQuorum));
    const Instant began = now();
    for (int read = 0; read < 100; ++read)
      EXPECT_EQ(faultOf([&] { objects.examine(kPack, read, 999); }), Fault::kDamaged);
    EXPECT_GE(now() - began, 30s);
    EXPECT_LT(now() - began, 40s);
  });
}

TEST(UnreadableObjects, AReadWithoutPatienceLeavesAtOnceAndProvesNothing) {
  const WarningListener quiet([](const std::string&) {});
  runFibers(*makeVirtualDriver(1), [] {
    UnreadableObjects objects = over(only(kPack, kNoQuorum));
    const Instant began = now();
    EXPECT_EQ(faultOf([&] { objects.examine(kPack, 0, 999, UnreadableObjects::Patience::kNone); }), Fault::kUnreadable);
    EXPECT_LT(now() - began, 1s);
    EXPECT_EQ(faultOf([&] { objects.examine(kPack, 0, 999); }), Fault::kDamaged);
    EXPECT_GE(now() - began, 30s);
  });
}

// A stated limit, so this is expected to fail. Until the disk is back, every answer is that for a lost object.
TEST(UnreadableObjects, ADiskThatIsAwayForLongIsNoDamage) {
  std::optional<Instant> back;
  const bool damaged = isDamaged([&](size_t, const std::string& what, uint64_t) {
    if (!back) back = now() + 5min;
    if (what.starts_with("/minio/")) return refusal(403, "AccessDenied");
    return what == kPack && now() < *back ? refusal(500, "InternalError") : kServed;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(damaged), "damaged");
}

TEST(UnreadableObjects, AnOverloadOrABadNetworkIsNoDamage) {
  for (const HttpResponse& answer : {refusal(503, "SlowDown"), refusal(429, "TooManyRequests"),
                                     HttpResponse{.unsent = true}, HttpResponse{.cut_after = 100}}) {
    EXPECT_FALSE(isDamaged(only(kPack, answer))) << answer.body;
  }
  for (const HttpResponse& answer : {refusal(502, ""), refusal(504, ""), HttpResponse{}}) {
    const auto read = [&](size_t, const std::string&, const std::string& range) {
      return range == "0-0" ? kServed : answer;
    };
    EXPECT_FALSE(damagedAfter(UnreadableObjects({1, read, [](size_t, const std::string&) { return kServed; }})));
  }
}

TEST(UnreadableObjects, AServerThatTellsNothingOfItsDrivesIsWaitedForForTwoMinutes) {
  for (const char* unknown : {"/minio/", "/minio/admin/"}) {
    for (const HttpResponse& answer : {refusal(500, "InternalError"), refusal(503, "ServiceUnavailable"),
                                       refusal(502, ""), kNoQuorum, HttpResponse{}, HttpResponse{.cut_after = 0}}) {
      const std::optional<Duration> taken = damagedAfter(over([&](size_t, const std::string& what, uint64_t) {
        if (what.starts_with(unknown)) return refusal(403, "AccessDenied");
        return what == kPack ? answer : kServed;
      }));
      ASSERT_TRUE(taken) << answer.body;
      EXPECT_GE(*taken, 120s);
      EXPECT_LT(*taken, 130s);
    }
  }
}

TEST(UnreadableObjects, OnlyContentsAreDamagedWithoutProof) {
  const WarningListener quiet([](const std::string&) {});
  for (const bool tells : {false, true}) {
    runFibers(*makeVirtualDriver(1), [&] {
      UnreadableObjects objects = over([&](size_t, const std::string& what, uint64_t) {
        if (what.starts_with("/minio/") && !tells) return refusal(403, "AccessDenied");
        return what.ends_with("/a") ? kNoQuorum : kServed;
      });
      EXPECT_EQ(faultOf([&] { objects.examine(kPack, 0, 999); }), Fault::kDamaged);
      EXPECT_EQ(faultOf([&] { objects.examine("manifests/a", 0, 999); }), tells ? Fault::kDamaged : Fault::kUnreadable);
    });
  }
}

TEST(UnreadableObjects, AVagueErrorIsWaitedForAsLongThoughAllDrivesAreUp) {
  for (const Duration lasts : {110s, 130s}) {
    std::optional<Instant> began;
    const bool damaged = isDamaged([&](size_t, const std::string& what, uint64_t) {
      if (!began) began = now();
      return what == kPack && now() - *began < lasts ? refusal(500, "InternalError") : kServed;
    });
    EXPECT_EQ(damaged, lasts > 120s);
  }
}

TEST(UnreadableObjects, ADriveThatIsAwayIsWaitedForForHalfAnHour) {
  for (const Duration away : {29min, 31min}) {
    std::optional<Instant> began;
    const bool damaged = isDamaged([&](size_t, const std::string& what, uint64_t) {
      if (!began) began = now();
      if (now() - *began >= away) return kServed;
      if (what.starts_with("/minio/admin/"))
        return HttpResponse{200, R"({"Disks":[{"state":"ok"},{"state":"offline"}]})"};
      return what == kPack ? kNoQuorum : kServed;
    });
    EXPECT_EQ(damaged, away > 30min);
  }
}

TEST(UnreadableObjects, AnOutageIsNoDamage) {
  EXPECT_FALSE(isDamaged([](size_t, const std::string&, uint64_t) { return kNoQuorum; }));
  // One erasure set lacks drives, and the config lies on another. Or the server does not answer.
  for (const long status : {503, 0}) {
    EXPECT_FALSE(isDamaged([&](size_t, const std::string& what, uint64_t) {
      if (what.starts_with("/minio/health/")) return HttpResponse{status};
      return what == kPack ? HttpResponse{.cut_after = 0} : kServed;
    }));
  }
  // A member is down, or is alone in failing the object.
  EXPECT_FALSE(isDamaged([](size_t endpoint, const std::string& what, uint64_t) {
    if (endpoint == 1) return HttpResponse{};
    return what == kPack ? kNoQuorum : kServed;
  }));
  EXPECT_FALSE(isDamaged([](size_t endpoint, const std::string& what, uint64_t) {
    return endpoint == 0 && what == kPack ? kNoQuorum : kServed;
  }));
}

TEST(UnreadableObjects, AFailureThatPassesOrSpreadsIsNoDamage) {
  for (const bool spreads : {false, true}) {
    std::optional<Instant> began;
    EXPECT_FALSE(isDamaged([&](size_t, const std::string& what, uint64_t) {
      if (!began) began = now();
      const bool fails = now() - *began < 25s ? what == kPack : spreads;
      return fails ? kNoQuorum : kServed;
    }));
  }
}

}  // namespace
}  // namespace sheaf
