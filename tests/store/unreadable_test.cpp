#include "store/s3/unreadable.h"

#include <gtest/gtest.h>

#include "base/driver.h"
#include "store/fixtures.h"

namespace sheaf {
namespace {

HttpResponse refusal(long status, std::string_view code, std::string_view message = "") {
  return {status, fmt::format("<Error><Code>{}</Code><Message>{}</Message></Error>", code, message)};
}

const HttpResponse kServed{200};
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

bool isDamaged(const Spoil& spoil, const std::string& key = "a") {
  bool damaged = false;
  runFibers(*makeVirtualDriver(1),
            [&] { damaged = faultOf([&] { over(spoil).examine(key, 0, 999); }) == Fault::kDamaged; });
  return damaged;
}

Spoil only(const std::string& key, const HttpResponse& answer) {
  return [=](size_t, const std::string& what, uint64_t) { return what == key ? answer : kServed; };
}

TEST(UnreadableObjects, OneObjectThatCannotBeDecodedIsDamaged) {
  EXPECT_TRUE(isDamaged(only("a", kNoQuorum)));
  EXPECT_TRUE(isDamaged(only("a", refusal(500, "InternalError", "cause(xlMetaV2.Load version(3), CRC mismatch)"))));
  EXPECT_TRUE(isDamaged(only("config", kNoQuorum), "config"));
  EXPECT_TRUE(isDamaged([](size_t, const std::string& what, uint64_t first) {
    return what == "a" ? HttpResponse{.cut_after = 500 - first} : kServed;
  }));
}

TEST(UnreadableObjects, OnlyTheFirstVerdictOnAnObjectTakesLong) {
  runFibers(*makeVirtualDriver(1), [] {
    UnreadableObjects objects = over(only("a", kNoQuorum));
    const Instant began = now();
    for (int read = 0; read < 100; ++read)
      EXPECT_EQ(faultOf([&] { objects.examine("a", read, 999); }), Fault::kDamaged);
    EXPECT_GE(now() - began, 30s);
    EXPECT_LT(now() - began, 40s);
  });
}

TEST(UnreadableObjects, AnOverloadOrABadNetworkIsNoDamage) {
  for (const HttpResponse& answer : {refusal(503, "SlowDown"), refusal(500, "InternalError"), refusal(502, ""),
                                     refusal(429, "TooManyRequests"), HttpResponse{}, HttpResponse{.cut_after = 100}}) {
    EXPECT_FALSE(isDamaged(only("a", answer))) << answer.body;
  }
}

TEST(UnreadableObjects, AnOutageIsNoDamage) {
  EXPECT_FALSE(isDamaged([](size_t, const std::string&, uint64_t) { return kNoQuorum; }));
  // One erasure set lacks drives, and the config lies on another. Or the server does not tell.
  for (const long status : {503, 403}) {
    EXPECT_FALSE(isDamaged([&](size_t, const std::string& what, uint64_t) {
      if (what.starts_with("/minio/health/")) return HttpResponse{status};
      return what == "a" ? HttpResponse{.cut_after = 0} : kServed;
    }));
  }
  // A member is down, or is alone in failing the object.
  EXPECT_FALSE(isDamaged([](size_t endpoint, const std::string& what, uint64_t) {
    if (endpoint == 1) return HttpResponse{};
    return what == "a" ? kNoQuorum : kServed;
  }));
  EXPECT_FALSE(isDamaged([](size_t endpoint, const std::string& what, uint64_t) {
    return endpoint == 0 && what == "a" ? kNoQuorum : kServed;
  }));
}

TEST(UnreadableObjects, AFailureThatPassesOrSpreadsIsNoDamage) {
  for (const bool spreads : {false, true}) {
    std::optional<Instant> began;
    EXPECT_FALSE(isDamaged([&](size_t, const std::string& what, uint64_t) {
      if (!began) began = now();
      const bool fails = now() - *began < 25s ? what == "a" : spreads;
      return fails ? kNoQuorum : kServed;
    }));
  }
}

}  // namespace
}  // namespace sheaf
