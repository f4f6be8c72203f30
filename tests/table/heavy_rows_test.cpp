// Rows of megabytes in many layers.

#include <malloc.h>

#include "table/block_runs.h"
#include "table/fixture.h"

namespace sheaf {
namespace {

size_t bytesInUse() { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; }

TEST(HeavyRows, ACursorHoldsFewOfThem) {
  simulate(1, [] {
    constexpr uint64_t kLayers = 64;
    WatchedStore store;
    Sealer sealer(testKey());
    BufferedSink sink("run");
    Table table;
    std::map<Bytes, std::pair<size_t, char>> expected;
    for (uint64_t layer = 1; layer <= kLayers; ++layer) {
      SegmentWriter writer(sealer, sink);
      const auto add = [&](const Bytes& key, size_t size) {
        writer.add({.key = key, .value = Bytes(size, static_cast<char>(layer)), .stamp = layer});
        expected[key] = {size, static_cast<char>(layer)};
      };
      add(fmt::format("a{}", layer), kMiB);
      add("b, in all layers", kMiB);
      add(fmt::format("c{}", layer), 1);
      add(fmt::format("d{}", layer), kMiB);
      append(table, writer.finish());
    }
    sink.storeIn(store);
    for (const std::string_view way : {"by pages", "whole", "located"}) {
      SegmentCache cache(store, sealer, kMiB);
      TableReader reader(cache, table);
      const size_t before = bytesInUse();
      Cursor rows = way == "by pages" ? reader.scan({})
                    : way == "whole"  ? reader.scanWhole({}, Deletions::kHide)
                                      : scanBlocks(cache, table, {}, locateBlocks(cache, table, {KeyRange{}})[0]);
      for (const auto& [key, value] : expected) {
        ASSERT_TRUE(rows.row() && rows.row()->key == key && rows.row()->value == Bytes(value.first, value.second));
        ASSERT_LT(bytesInUse(), before + kLayers / 4 * kMiB);
        rows.next();
      }
      EXPECT_EQ(rows.row(), nullptr);
    }
  });
}

}  // namespace
}  // namespace sheaf
