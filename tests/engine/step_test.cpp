#include "engine/step.h"

#include <gmock/gmock.h>

#include "base/driver.h"
#include "engine/merge_task.h"
#include "engine/optional_work.h"
#include "engine/output.h"
#include "store/store.h"

namespace sheaf {
namespace {

constexpr uint64_t kWrittenRows = 40'000;

// Its one task writes 40 MB, and then takes the first row back, which a value of the same stamp beats.
struct WritesMuch final : Program, Worker {
  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& /*stage*/) override {}
  std::unique_ptr<Worker> makeWorker(const Stage& /*stage*/, ObjectSink& /*sink*/) override {
    return std::make_unique<WritesMuch>();
  }
  size_t width() const override { return 1; }
  void run(const Task& task, Step& step) override {
    for (uint64_t i = 0; i < kWrittenRows; ++i) step.put(0, std::to_string(i), Bytes(1000, 'v'));
    step.erase(0, "0");
    if (task.state == "fails") fail(Fault::kUnavailable, "later");
  }
};

TEST(Step, HoldsFewOfATasksRowsAndTheyCountOnlyIfItEnds) {
  runFibers(*makeVirtualDriver(1), [] {
    const std::unique_ptr<Store> store = makeMemoryStore();
    Sealer sealer{{Bytes(32, 'k')}};
    SegmentCache cache(*store, sealer);
    Services services{randomName(), sealer, cache};
    WritesMuch program;
    SharedBufferPool buffers;
    Output output(program, {}, services, buffers);

    EXPECT_THROW(output.run({.state = "fails"}), Error);
    EXPECT_TRUE(output.seal().tables.empty());
    output.run({});
    EXPECT_LT(output.rowBytes(), 17 * kMiB);
    const Table table = output.seal().tables.at(0);
    for (const Object& object : output.takeObjects()) store->put(object.key, object.bytes);
    TableReader reader(cache, table);
    uint64_t rows = 0;
    for (Cursor cursor = reader.scan({}); cursor.row(); cursor.next()) ++rows;
    EXPECT_EQ(rows, kWrittenRows);
  });
}

TEST(Step, OnlyAnOptionalMergeIsGivenUpAndThatIsCounted) {
  runFibers(*makeVirtualDriver(1), [] {
    Stage stage{.tasks = {makeTask(kMergeKind, Merge{}), Task{}}};
    EXPECT_FALSE(givenUpMerge(stage.tasks[0]));
    makeMergesOptional(stage);
    EXPECT_FALSE(givenUpMerge(stage.tasks[1]));
    const std::unique_ptr<Store> store = makeMemoryStore();
    Sealer sealer{{Bytes(32, 'k')}};
    SegmentCache cache(*store, sealer);
    Services services{randomName(), sealer, cache};
    WritesMuch program;
    SharedBufferPool buffers;
    Output output(program, {}, services, buffers);
    output.run(givenUpMerge(stage.tasks[0]).value());
    EXPECT_EQ(counter(output.seal().counters, kGivenUpCounter), 1);
  });
}

}  // namespace
}  // namespace sheaf
