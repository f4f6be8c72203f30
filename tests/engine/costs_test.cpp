#include "engine/costs.h"

#include <gtest/gtest.h>

#include "base/retry.h"
#include "engine/history.h"

namespace sheaf {
namespace {

TEST(Traffic, EachCallOfACountedStoreIsTakenOnce) {
  const auto store = countingTraffic(makeMemoryStore());
  takeTraffic();
  store->put("a/one", "12345");
  const auto upload = store->begin("a/two");
  upload->append("123");
  upload->commit();
  store->get("a/two");
  store->getRange("a/one", 1, 4);
  store->size("a/one");
  EXPECT_FALSE(tolerate(Fault::kNotFound, [&] { store->get("a/none"); }));
  store->list("a/", [](const Store::Entry&) {});
  store->remove({"a/one", "a/two"});
  makeMemoryStore()->put("a/uncounted", "1");
  const Traffic expected{.reads = 4, .bytes_read = 7, .writes = 2, .bytes_written = 8, .listings = 1, .removals = 2};
  EXPECT_EQ(takeTraffic(), expected);
  EXPECT_EQ(takeTraffic(), Traffic());
}

TEST(Costs, ComeOutOfCountersInOrderAndLeaveNothingBehind) {
  Costs costs;
  for (uint64_t i = 0; i < 12; ++i) costs.push_back({fmt::format("seal/{} (merge)", 20 - i), i, {i, 2, 0, 4, 5, 6}, i});
  const Counters own{{"bytes_read", 7}, {"files", 1}};
  Counters counters = own;
  packCosts(counters, costs);
  packTraffic(counters, {.reads = 1});
  packTraffic(counters, {.reads = 2, .removals = 3});
  EXPECT_EQ(unpackCosts(counters), costs);
  EXPECT_EQ(unpackTraffic(counters), (Traffic{.reads = 3, .removals = 3}));
  EXPECT_EQ(counters, own);
}

TEST(Costs, AHistoryWithoutThemKeepsItsPeriods) {
  const auto store = makeMemoryStore();
  Sealer sealer({Bytes(32, 'k')});
  const History periods{{.job = "a job"}};
  const std::string key = stored::kHistories.folder("old") + "x";
  store->put(key, sealer.seal(key, encode(periods)));
  const RunHistory old = loadHistory(*store, sealer, "old");
  EXPECT_EQ(encode(old.periods), encode(periods));
  EXPECT_TRUE(old.costs.empty());

  const Costs costs{{"walk", 1, {.writes = 2}}};
  saveHistory(*store, sealer, "new", {periods, costs});
  EXPECT_EQ(loadHistory(*store, sealer, "new").costs, costs);
}

}  // namespace
}  // namespace sheaf
