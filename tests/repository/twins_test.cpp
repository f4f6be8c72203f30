#include "repository/twins.h"

#include "store/fixtures.h"
#include "table/fixture.h"

namespace sheaf {
namespace {

TEST(Twins, TheOnlyCopyThatCanBeReadIsChecked) {
  simulate(1, [] {
    const std::string key = "segments/run/a-1";
    for (const std::string& unreadable : {key, twinKey(key)}) {
      WatchedStore store;
      putWithTwin(store, key, "rotten");
      store.before = [&](auto, auto& asked) {
        if (asked == unreadable) fail(Fault::kUnreadable, "its disk is away");
      };
      const auto check = [](const Bytes& bytes) { fail(Fault::kDamaged, "it is {}", bytes); };
      EXPECT_STREQ(errorOf([&] { completePair(store, key, 0, check); }).what(), "it is rotten");
    }
  });
}

}  // namespace
}  // namespace sheaf
