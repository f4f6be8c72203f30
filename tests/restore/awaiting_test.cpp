#include "restore/awaiting.h"

#include <gtest/gtest.h>

#include "base/driver.h"

namespace sheaf::restoring {
namespace {

// A merge takes its segments out of the table, so later bundles would seem to be the first.
TEST(Awaiting, AStageThatMergesShowsNoWindow) {
  runFibers(*makeVirtualDriver(1), [] {
    const std::unique_ptr<Store> store = makeMemoryStore();
    Sealer sealer{{Bytes(32, 'k')}};
    SegmentCache cache(*store, sealer);
    Services services{randomName(), sealer, cache};
    BufferedSink sink;
    Stage stage;
    const auto addSegment = [&](const std::string& bundle) {
      RowBuffer rows;
      rows.add({bundle, encode(Store::Entry{bundle, 1}), 1});
      addTables(stage.tables, {{kAwaited, rows.drain(sealer, sink)}});
      sink.storeIn(*store);
    };
    addSegment("first");
    addSegment("later");
    EXPECT_EQ(recallWindow(cache, stage, 1).value().at(0).object.key, "first");

    for (int walker = 0; walker < 20; ++walker) addSegment("first");
    Progress progress;
    ASSERT_TRUE(Rounds(*store, services, 1).plan(stage, progress));
    stage.state = encode(progress);
    ASSERT_GE(stage.tasks.at(0).kind, kFirstEngineKind);
    EXPECT_FALSE(recallWindow(cache, stage, 1));
  });
}

}  // namespace
}  // namespace sheaf::restoring
