#include "engine/own_layers.h"

#include "engine/merge.h"
#include "engine/output.h"
#include "table/model.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

// Each task writes a layer's worth of rows all over table 0.
struct Scattering : Program {
  struct Writer : Worker {
    size_t width() const override { return 8; }
    void run(const Task& /*task*/, Step& step) override {
      for (int row = 0; row < 100; ++row) step.put(0, randomBytes(8), randomBytes(40));
    }
  };

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& /*stage*/) override {}
  std::unique_ptr<Worker> makeWorker(const Stage& /*stage*/, ObjectSink& /*sink*/) override {
    return std::make_unique<Writer>();
  }
};

struct OwnLayersTest : testing::Test {
  Tables run(Output& output, std::vector<Task> tasks) {
    while (!tasks.empty()) {
      const Task task = tasks.back();
      tasks.pop_back();
      std::ranges::move(output.run(task), std::back_inserter(tasks));
    }
    Results results = output.seal();
    for (const Object& object : output.takeObjects()) store.put(object.key, object.bytes);
    return std::move(results.tables);
  }

  Model::Cells rowsOf(const Table& table) {
    SegmentCache fresh(store, sealer);
    TableReader reader(fresh, table);
    return Model::readAll(reader.scan({}));
  }

  WatchedStore store;
  Sealer sealer{testKey()};
  SegmentCache cache{store, sealer};
  Services services{randomName(), sealer, cache};
  Scattering program;
  SharedBufferPool buffers;
  Stage stage;
};

TEST_F(OwnLayersTest, AWalkerMergesItsOwnWithNoReadAndOnlyDuringItsStage) {
  simulate(1, [&] {
    std::optional<Output> walker(std::in_place, program, stage, services, buffers);
    Output other(program, stage, services, buffers);
    Tables tables = run(other, {Task{}});
    const Table others = tables[0];
    std::vector<Task> merges;
    Table own;
    while (merges.empty()) {
      ASSERT_LT(own.size(), kLeastFanIn);
      const Tables reported = run(*walker, {Task{}});
      append(own, reported.at(0));
      addTables(tables, reported);
      Tables waiting;
      merges = takeOwnMerges(tables, writerOf(reported).value(), stage.merge_fan_in, waiting);
      EXPECT_TRUE(tables[0] == others);
      addTables(tables, waiting);
    }
    const Table merged = run(*walker, merges)[0];
    EXPECT_EQ(store.reads, 0);
    EXPECT_EQ(overlapDepth(merged), 1);
    EXPECT_TRUE(rowsOf(merged) == rowsOf(own));

    walker.reset();
    store.remove({own.back().object});
    SegmentCache::State& parts = cache.state();
    EXPECT_EQ(errorOf([&] { parts.fetch(own.back(), 0, 1); }).fault(), Fault::kDamaged);
  });
}

TEST_F(OwnLayersTest, WhereRequestsAreCheapTheyAreLeftToOneLargeMerge) {
  simulate(1, [&] {
    stage.merge_fan_in = mergeFanIn(store);
    Output walker(program, stage, services, buffers);
    Tables tables;
    for (int report = 0; report < 30; ++report) addTables(tables, run(walker, {Task{}}));
    Tables waiting;
    EXPECT_TRUE(takeOwnMerges(tables, writerOf(tables).value(), stage.merge_fan_in, waiting).empty());
    EXPECT_EQ(tables[0].size(), 30);
  });
}

}  // namespace
}  // namespace sheaf
