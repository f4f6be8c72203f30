#include "engine/merge.h"

#include "engine/cache/page_cache.h"
#include "engine/excerpt.h"
#include "engine/local.h"
#include "engine/merge_task.h"
#include "engine/partition.h"
#include "support/memory_spill_file.h"
#include "table/model.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

class IdleWorker : public Worker {
  size_t width() const override { return 8; }
  void run(const Task& /*task*/, Step& /*step*/) override { FAIL(); }
};

// Runs the tasks that it is given, and then merges table 0 down to a depth.
struct Merger : Program {
  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override {
    stage.tasks = std::exchange(first, {});
    if (SegmentCache* cache = std::exchange(folds_with, nullptr)) folds += planFold(stage, *cache, 0, hidden_stamp);
    stage.last = stage.tasks.empty() && !planMerge(stage, 0, depth, if_whole, hidden_stamp);
    addExcerpt(stage.tasks, excerpt, wanted);
    passes += stage.last ? 0 : 1;
  }
  std::unique_ptr<Worker> makeWorker(const Stage& /*stage*/, ObjectSink& /*sink*/) override {
    return std::make_unique<IdleWorker>();
  }

  void run(Model& model) {
    Services services{randomName(), model.sealer, model.cache};
    last = runLocally(*this, {.stamp = 10, .tables = {{0, model.table}}}, services, model.store);
    model.table = last.tables[0];
    EXPECT_LE(overlapDepth(model.table), depth);
  }

  size_t depth = 1;
  Deletions if_whole = Deletions::kShow;
  uint64_t hidden_stamp = UINT64_MAX;
  std::vector<Task> first;
  SegmentCache* folds_with = nullptr;  // once, before the merges
  ExcerptTables excerpt{.covered = 1, .rows = 2};
  Table wanted;
  Stage last;
  int passes = 0;
  int folds = 0;
};

void expectUnchanged(Model& model, Deletions deletions) {
  TableReader reader(model.cache, model.table);
  EXPECT_TRUE(Model::readAll(reader.scan({}, deletions)) == model.expected({}, deletions));
}

TEST(Merge, ChangesNoListingAndRevivesNothing) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] {
      Model model(seed);
      for (int layer = 0; layer < 12; ++layer) model.addRandomLayer(2 << model.random() % 13, 30000);
      Merger merger;
      merger.depth = 1 + seed % 4;
      merger.if_whole = seed % 3 == 0 ? Deletions::kHide : Deletions::kShow;
      merger.run(model);
      expectUnchanged(model, merger.if_whole);
      EXPECT_EQ(merger.passes, 1);
    });
  }
}

TEST(Merge, ChangesNoListingThroughLists) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] {
      const SmallTables small({.segment_bytes = size_t{64} << seed % 4, .list_length = 2 + seed % 5});
      Model model(seed);
      Merger merger;
      merger.depth = 1 + seed % 4;
      for (int night = 0; night < 4; ++night) {
        for (uint64_t layers = 1 << model.random() % 9; layers > 0; --layers) {
          model.addRandomLayer(1 + model.random() % (2 + 300 / layers / layers), 3000);
          if (model.random() % 8 == 0) model.gather();
        }
        merger.run(model);
        expectUnchanged(model, Deletions::kShow);
      }
    });
  }
}

TEST(Merge, AnExcerptAnswersAsTheTableDoesAlsoAfterLaterWrites) {
  uint64_t asked = 0;
  uint64_t covered = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] {
      const SmallTables small({.segment_bytes = size_t{256} << seed % 5, .list_length = 4U << seed % 3 * 3});
      Model model(seed);
      const size_t key_bytes = seed % 2 == 0 ? 8 : 0;
      const auto addLayer = [&](int rows, uint64_t stamp) {
        // Some layers overlap no other, and a few keys have too many rows to be copied.
        const uint64_t first = model.random() % 3 == 0 ? model.random() % 4000 : 0;
        while (rows-- > 0) {
          const uint64_t number = seed % 10 == 0 && rows % 2 == 0 ? 700 : first + model.random() % 1000;
          const Bytes key = Model::numberKey(number) + Model::numberKey(model.random() % (number == 700 ? 4000 : 3));
          const bool deleted = model.random() % 5 == 0;
          model.add({key, deleted ? Bytes() : randomBytes(20), stamp, deleted});
        }
        model.drain();
      };
      for (uint64_t layer = 0; layer < 8; ++layer) addLayer(400, 1 + layer % 3);
      model.gather();
      std::set<Bytes> keys;
      while (keys.size() < 300)
        keys.insert(Model::numberKey(model.random() % 1200) + (key_bytes ? "" : Model::numberKey(model.random() % 3)));
      if (key_bytes > 0) keys.insert(Model::numberKey(700));
      RowBuffer wanted;
      for (const Bytes& key : keys) wanted.add({key});
      Merger merger;
      merger.if_whole = Deletions::kHide;
      merger.hidden_stamp = 0;
      merger.excerpt.key_bytes = key_bytes;
      merger.wanted = wanted.drain(model.sealer, model.sink);
      model.sink.storeIn(model.store);
      merger.run(model);
      addLayer(300, merger.last.stamp + 1);
      merger.last.tables[0] = model.table;

      TableReader table(model.cache, model.table);
      Excerpt excerpt(model.cache, merger.last.tables, merger.excerpt);
      ExcerptJoin join(table, excerpt, {keys.begin(), keys.end()});
      for (const Bytes& key : keys) {
        std::map<Bytes, Bytes> found;
        for (Cursor& rows = join.seek(key); rows.row() && rows.row()->key.starts_with(key); rows.next())
          found.emplace(rows.row()->key, rows.row()->value);
        std::map<Bytes, Bytes> due;
        for (auto cell = model.cells.lower_bound(key); cell != model.cells.end() && cell->first.starts_with(key);
             ++cell) {
          if (cell->second.present) due.emplace(cell->first, cell->second.value);
        }
        ASSERT_TRUE(found == due);
      }
      asked += keys.size();
      covered += Model::readAll(excerpt.covered.scan({})).size();
    });
  }
  EXPECT_GT(covered, asked * 3 / 4);
}

// What many shards leave after a walk: each has layers all over the table.
void walk(Model& model, int shards, int layers, int rows) {
  Table all;
  for (int shard = 0; shard < shards; ++shard) {
    for (int layer = 0; layer < layers; ++layer) {
      for (int i = 0; i < rows; ++i) model.add({Model::numberKey(model.random()), randomBytes(40), 1});
      model.drain();
    }
    model.gather();
    std::ranges::move(std::exchange(model.table, {}), std::back_inserter(all));
  }
  model.table = all;
}

// What shards leave that have merged most of their layers.
TEST(Merge, TheFirstOfTwoPassesLeavesTheLargeLayersThoughTheSmallAreMore) {
  simulate(1, [] {
    Model model(1);
    for (int layer = 0; layer < 140; ++layer) {
      for (int rows = layer < 40 ? 400 : 40; rows > 0; --rows)
        model.add({Model::numberKey(model.random()), randomBytes(40), 1});
      model.drain();
    }
    model.store.bytes_written = 0;
    Merger merger;
    merger.run(model);
    EXPECT_EQ(merger.passes, 2);
    EXPECT_LT(model.store.bytes_written, storedBytes(model.table) * 5 / 4);
  });
}

TEST(Merge, TheFirstOfTwoPassesTakesAllCrumbs) {
  simulate(1, [] {
    Model model(1);
    for (int layer = 0; layer < 100; ++layer) {
      for (int rows = layer < 20 ? 2000 : 40; rows > 0; --rows)
        model.add({Model::numberKey(model.random()), randomBytes(40), 1});
      model.drain();
    }
    Stage stage{.tables = {{0, model.table}}};
    ASSERT_TRUE(planMerge(stage, 0, 1));
    EXPECT_EQ(stage.tables[0].size(), 20);
  });
}

// With tiny segments, it is a first walk of a billion files.
TEST(Merge, ALargeTableIsRewrittenOnceThoughItIsDeeperThanTheFanIn) {
  simulate(1, [] {
    const SmallTables small({.segment_bytes = 2 * kKiB});
    Model model(1);
    model.store.request_cost = 256;
    for (int layer = 0; layer < 900; ++layer) {
      for (int rows = layer < 150 ? 600 : 20; rows > 0; --rows)
        model.buffer.add({Model::numberKey(model.random()), randomBytes(40), 1});
      model.drain();
    }
    model.gather();
    ASSERT_TRUE(hasList(model.table));
    const uint64_t rows = rowCount(model.table);
    model.store.bytes_written = 0;
    Merger merger;
    merger.run(model);
    EXPECT_EQ(rowCount(model.table), rows);
    EXPECT_LT(model.store.bytes_written, storedBytes(model.table) * 5 / 4);
  });
}

TEST(Merge, APlanFollowsListsAndALookupReadsOne) {
  simulate(1, [] {
    const SmallTables small({.segment_bytes = 96, .list_length = 32});
    Model model(1);
    walk(model, 20, 10, 100);
    const uint64_t segments = segmentCount(model.table);
    ASSERT_GE(segments, 10000);
    EXPECT_LT(model.table.size(), segments / 16);
    Merger merger;
    merger.run(model);
    EXPECT_LE(merger.passes, 4);
    EXPECT_LT(model.table.size(), segments / 16);
    expectUnchanged(model, Deletions::kShow);

    SegmentCache cold(model.store, model.sealer);
    model.store.reads = 0;
    EXPECT_TRUE(TableReader(cold, model.table).get(model.cells.rbegin()->first));
    EXPECT_EQ(model.store.reads, 2);
  });
}

TEST(Merge, AChangeLeavesTheListsOfOtherKeys) {
  simulate(1, [] {
    const SmallTables small({.segment_bytes = 96, .list_length = 16});
    Model model(1);
    walk(model, 1, 1, 2000);
    Merger().run(model);
    const Table before = model.table;
    const Bytes key = std::next(model.cells.begin(), 1000)->first;
    model.add({key, "new", 2});
    model.drain();
    EXPECT_EQ(rowCount(newerThan(model.table, 1)), 1);
    model.store.bytes_written = 0;
    Merger().run(model);
    const auto isKept = [&](const Segment& list) {
      return std::ranges::count(model.table, list.object, &Segment::object);
    };
    EXPECT_EQ(std::ranges::count_if(before, isKept), before.size() - 1);
    EXPECT_LT(model.store.bytes_written, 4 * kKiB);
    expectUnchanged(model, Deletions::kShow);
  });
}

TEST(Merge, TakesTwoPassesOverAVeryDeepTableAndDropsDeletionsInTheLast) {
  simulate(1, [] {
    Model model(1);
    for (int layer = 0; layer < 1500; ++layer) model.addRandomLayer(30, 5000);
    Merger merger;
    merger.if_whole = Deletions::kHide;
    merger.run(model);
    EXPECT_EQ(merger.passes, 2);
    TableReader reader(model.cache, model.table);
    EXPECT_TRUE(Model::readAll(reader.scan({}, Deletions::kShow)) == model.expected({}, Deletions::kHide));
  });
}

TEST(Merge, KeepsTheDeletionsThatAnAuditHasYetToSee) {
  simulate(1, [] {
    Model model(1);
    for (int layer = 0; layer < 3; ++layer) model.addRandomLayer(300, 500);
    Merger merger;
    merger.if_whole = Deletions::kHide;
    merger.hidden_stamp = 1;
    merger.run(model);
    std::erase_if(model.cells, [](const auto& cell) { return !cell.second.present && cell.second.stamp <= 1; });
    expectUnchanged(model, Deletions::kShow);
  });
}

TEST(Merge, LeavesLargeFlatParts) {
  simulate(1, [] {
    Model model(1);
    for (const uint64_t start : {0, 5000, 100000, 200000, 205000}) {
      for (uint64_t i = 0; i < 10000; ++i) model.add({Model::numberKey(start + i), randomBytes(50)});
      model.drain();
    }
    const std::string flat = model.table.at(2).object;
    Merger().run(model);
    EXPECT_EQ(std::ranges::count(model.table, flat, &Segment::object), 1);
    expectUnchanged(model, Deletions::kShow);
  });
}

TEST(Merge, AYearOfNightsCostsAFewRewritesOfItsChanges) {
  simulate(1, [] {
    Model model(1);
    constexpr uint64_t kKeys = 200000;
    for (uint64_t i = 0; i < kKeys; ++i) model.add({Model::numberKey(i), randomBytes(30)});
    model.drain();
    const Segment base = model.table.at(0);
    uint64_t changed = 0;
    model.store.bytes_written = 0;
    for (uint64_t night = 1; night <= 365; ++night) {
      const uint64_t before = model.store.bytes_written;
      for (int i = 0; i < 200; ++i) model.add({Model::numberKey(model.random() % kKeys), randomBytes(30), night});
      model.drain();
      changed += model.store.bytes_written - before;
      Merger merger;
      merger.depth = 6;
      merger.run(model);
    }
    EXPECT_LT(model.store.bytes_written, 7 * changed);
    EXPECT_EQ(std::ranges::count(model.table, base), 1);
    expectUnchanged(model, Deletions::kShow);
  });
}

TEST(Fold, ChangesNoListingAndRevivesNothing) {
  int folds = 0;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] {
      const SmallTables small({.segment_bytes = size_t{128} << seed % 5, .list_length = 2 + seed % 7});
      Model model(seed);
      Merger merger;
      merger.depth = 2 + seed % 3;
      for (uint64_t night = 1; night <= 12; ++night) {
        for (uint64_t rows = night == 1 ? 600 : model.random() % 150; rows > 0; --rows) {
          const bool deleted = model.random() % 3 == 0;
          model.add({model.randomKey(1000), randomBytes(deleted ? 0 : 30), night, deleted});
        }
        model.drain();
        merger.hidden_stamp = night - 1;
        merger.folds_with = &model.cache;
        merger.run(model);
        expectUnchanged(model, Deletions::kHide);
      }
      folds += merger.folds;
    });
  }
  EXPECT_GT(folds, 100);
}

// Each night changes 1% of the rows, all among the first half of the keys.
TEST(Fold, KeepsATableSmallAndNoNightRewritesMuchOfIt) {
  simulate(1, [] {
    const SmallTables small({.segment_bytes = 20 * kKiB, .list_length = 8});
    constexpr uint64_t kKeys = 40000;
    Model model(1);
    for (uint64_t i = 0; i < kKeys; ++i) model.add({Model::numberKey(i), randomBytes(30), 1});
    model.drain();
    const Table first = model.table;
    Merger merger;
    merger.depth = 4;
    uint64_t changed = 0;
    uint64_t written = 0;
    for (uint64_t night = 2; night < 120; ++night) {
      model.store.bytes_written = 0;
      for (uint64_t i = 0; i < kKeys / 100; ++i)
        model.add({Model::numberKey(model.random() % (kKeys / 2)), randomBytes(30), night});
      model.drain();
      changed += model.store.bytes_written;
      merger.run(model);
      merger.folds_with = &model.cache;
      merger.run(model);
      written += model.store.bytes_written;
      EXPECT_LT(model.store.bytes_written, storedBytes(first) / 3);
      EXPECT_LT(storedBytes(model.table), storedBytes(first) * 7 / 5);
    }
    EXPECT_LT(written, 8 * changed);
    std::set<std::string> objects;
    forEachSegment(model.store, model.sealer, model.table, [&](const Segment& each) { objects.insert(each.object); });
    for (const Segment& quiet : overlapping(first, {Model::numberKey(kKeys * 11 / 20)}))
      EXPECT_TRUE(objects.contains(quiet.object));
    expectUnchanged(model, Deletions::kShow);
  });
}

TEST(Merge, IsCheapInRequests) {
  simulate(1, [] {
    constexpr uint64_t kDrains = 512;
    Model model(1);
    model.store.request_cost = kMiB;
    for (uint64_t drain = 0; drain < kDrains; ++drain) {
      for (int i = 0; i < 500; ++i) model.buffer.add({Model::numberKey(model.random()), randomBytes(500)});
      model.drain();
    }
    const uint64_t mebibytes = model.store.bytes_written / kMiB;
    Merger groups;
    groups.depth = 8;
    groups.run(model);
    EXPECT_EQ(model.store.reads, kDrains);
    model.store.reads = model.store.bytes_read = 0;
    Merger().run(model);
    EXPECT_LT(model.store.reads, 3 * mebibytes);
    EXPECT_LT(model.store.bytes_read / kMiB, mebibytes * 11 / 10);
    uint64_t rows = 0;
    for (const Segment& segment : model.table) rows += segment.rows;
    EXPECT_EQ(rows, kDrains * 500);
  });
}

// A long stage of one shard, and the crumbs of the short stages before it. All sizes are a quarter of those on S3.
TEST(Merge, WhatAWalkLeavesIsReadAboutOnceAndInLargeRequests) {
  simulate(1, [] {
    const SmallTables small({.segment_bytes = 2 * kMiB});
    Model model(1);
    model.store.request_cost = 256 * kKiB;
    const auto addLayer = [&](int rows) {
      while (rows-- > 0) model.buffer.add({Model::numberKey(model.random()), randomBytes(500)});
      model.drain();
    };
    for (int checkpoint = 0; checkpoint < 54; ++checkpoint) {
      addLayer(1400);
      Tables tables = {{0, model.table}};
      Merger beside;
      beside.depth = SIZE_MAX;
      beside.first = takeTierMerges(tables);
      model.table = tables[0];
      beside.run(model);
    }
    for (int crumb = 0; crumb < 30; ++crumb) addLayer(40);
    const uint64_t bytes = storedBytes(model.table);
    model.store.reads = model.store.bytes_written = 0;
    Merger().run(model);
    EXPECT_EQ(rowCount(model.table), 54 * 1400 + 30 * 40);
    EXPECT_LT(model.store.reads, bytes / model.store.request_cost * 3 / 2);
    EXPECT_LT(model.store.bytes_written, bytes * 11 / 10);
  });
}

// What many shards leave that were too short to merge their layers.
TEST(Merge, ThroughTheRunsCacheManyLayersAreReadAndWrittenOnce) {
  simulate(1, [] {
    const SmallTables small({.segment_bytes = 2 * kMiB});
    Model model(1);
    model.store.request_cost = kMiB;
    for (int layer = 0; layer < 150; ++layer) {
      for (int i = 0; i < 300; ++i) model.buffer.add({Model::numberKey(model.random()), randomBytes(500)});
      model.drain();
    }
    PageCache pages(model.store, std::make_unique<MemorySpillFile>(0), model.table.at(0).object.substr(9, 16));
    model.cache.state().shared = &pages;
    const uint64_t bytes = storedBytes(model.table);
    model.store.bytes_written = 0;
    Stage stage{.tables = {{0, model.table}}, .merge_fan_in = mergeFanIn(model.cache)};
    ASSERT_TRUE(planMerge(stage, 0, 1));
    model.table = stage.tables[0];
    Merger merger;
    merger.first = stage.tasks;
    merger.run(model);
    EXPECT_EQ(rowCount(model.table), 150 * 300);
    EXPECT_EQ(model.store.reads, 150);
    EXPECT_LT(model.store.bytes_written, bytes * 11 / 10);
  });
}

// Each walker has stayed in one part of the keys.
TEST(Merge, FetchesSegmentsThatFollowEachOtherSideBySide) {
  for (const uint64_t rows : {100, 3000}) {
    simulate(1, [rows] {
      Model model(1);
      model.store.request_cost = kMiB;
      for (uint64_t layer = 0; layer < 120; ++layer) {
        for (uint64_t i = 0; i < rows; ++i)
          model.add({Model::numberKey(layer * rows + model.random() % (rows * 8)), randomBytes(40), layer + 1});
        model.drain();
      }
      model.store.before = [](std::string_view call, auto&) {
        if (call == "get") sleepFor(20ms);
      };
      const Instant began = now();
      Merger().run(model);
      EXPECT_LT((now() - began) / 20ms, 30);
      expectUnchanged(model, Deletions::kShow);
    });
  }
}

TEST(Merge, AGroupOfAHugeMergeTakesLargerPieces) {
  simulate(1, [] {
    const SmallTables small({.segment_bytes = 512 * kKiB});
    Model model(1);
    model.store.request_cost = 64 * kKiB;
    for (int layer = 0; layer < 64; ++layer) {
      for (int i = 0; i < 400; ++i) model.buffer.add({Model::numberKey(model.random()), randomBytes(500)});
      model.drain();
    }
    const Table layers = model.table;
    const auto readsAmong = [&](uint64_t groups) {
      Stage stage{.tables = {{0, layers}}};
      planMerge(stage, 0, 1);
      auto merge = decode<Merge>(stage.tasks.at(0).state);
      merge.whole_work *= groups;
      Merger merger;
      merger.first = {makeTask(kMergeKind, merge)};
      model.table = {};
      model.store.reads = 0;
      merger.run(model);
      EXPECT_EQ(rowCount(model.table), rowCount(layers));
      return model.store.reads;
    };
    EXPECT_LT(readsAmong(100), readsAmong(1) / 2);
  });
}

TEST(Merge, AShardStaysSmall) {
  simulate(1, [] {
    Model model(1);
    int merges = 0;
    for (int checkpoint = 0; checkpoint < 2000; ++checkpoint) {
      model.addRandomLayer(20, 100000);
      Tables tables = {{0, model.table}};
      Merger merger;
      merger.depth = SIZE_MAX;
      merger.first = takeTierMerges(tables);
      model.table = tables[0];
      if (merger.first.empty()) continue;
      ++merges;
      merger.run(model);
      EXPECT_LT(model.table.size(), 48);
    }
    EXPECT_THAT(merges, testing::AllOf(testing::Ge(120), testing::Le(140)));
    expectUnchanged(model, Deletions::kShow);
  });
}

}  // namespace
}  // namespace sheaf
