#include <ranges>

#include "table/block_runs.h"
#include "table/model.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

void fillRandomly(Model& model, uint64_t keys) {
  for (uint64_t layers = model.random() % 7; layers > 0; --layers) {
    model.addRandomLayer(model.random() % (2 << model.random() % 13), keys);
  }
}

KeyRange randomRange(Model& model, uint64_t keys) {
  return {model.random() % 3 == 0 ? Bytes() : model.randomKey(keys),
          model.random() % 3 == 0 ? Bytes() : model.randomKey(keys)};
}

std::vector<Bytes> randomKeys(Model& model, uint64_t keys) {
  std::set<Bytes> drawn;
  for (uint64_t count = 2 << model.random() % 10; count > 0; --count) drawn.insert(model.randomKey(keys));
  return {drawn.begin(), drawn.end()};
}

void expectSeeksAgree(Model& model, Cursor cursor, const Model::Cells& expected, const std::vector<Bytes>& targets) {
  auto place = expected.begin();
  for (const Bytes& target : targets) {
    cursor.seek(target);
    if (place != expected.end() && place->first < target) place = expected.lower_bound(target);
    if (place != expected.end() && model.random() % 3 == 0) {
      ++place;
      cursor.next();
    }
    ASSERT_EQ(cursor.row() == nullptr, place == expected.end());
    if (cursor.row() != nullptr) {
      ASSERT_TRUE(cursor.row()->key == place->first && Model::cellOf(*cursor.row()) == place->second);
    }
  }
}

void expectJoinAgrees(Model& model, TableReader& reader, Deletions deletions, uint64_t keys) {
  const std::vector<Bytes> planned = randomKeys(model, keys);
  KeyRange range = prefixRange(planned[0]);
  for (const Bytes& key : planned) {
    const Bytes end = prefixRange(key).to;
    if (!range.to.empty()) range.to = end.empty() ? end : std::max(range.to, end);
  }
  const Model::Cells expected = model.expected(range, deletions);
  expectSeeksAgree(model, reader.scanKeys(planned, deletions), expected, planned);
  // The plan only saves requests.
  expectSeeksAgree(model, reader.scanKeys(planned, deletions), expected, randomKeys(model, keys));
}

void expectLocatedBlocksAgree(Model& model, uint64_t keys) {
  Table segments;
  forEachSegment(model.store, model.sealer, model.table, [&](Segment each) { segments.push_back(std::move(each)); });
  std::vector<KeyRange> ranges{{}};
  for (const Bytes& cut : randomKeys(model, keys) | std::views::take(5)) {
    if (cut.empty()) continue;
    ranges.back().to = cut;
    ranges.push_back({cut});
  }
  const std::vector<std::vector<BlockRun>> runs = locateBlocks(model.cache, segments, ranges);
  for (size_t i = 0; i < ranges.size(); ++i) {
    SegmentCache cold(model.store, model.sealer);
    const Table inputs = overlapping(segments, ranges[i]);
    const Model::Cells expected = model.expected(ranges[i], Deletions::kShow);
    const uint64_t before = model.store.reads;
    EXPECT_TRUE(Model::readAll(scanBlocks(cold, inputs, ranges[i], runs[i])) == expected);
    EXPECT_LE(model.store.reads - before, inputs.size());
    expectSeeksAgree(model, scanBlocks(cold, inputs, ranges[i], runs[i]), expected, randomKeys(model, keys));
  }
}

void expectAgreement(Model& model, uint64_t keys) {
  expectLocatedBlocksAgree(model, keys);
  TableReader reader(model.cache, model.table);
  parallelFor(6, 6, [&](size_t i) {
    const Deletions deletions = i % 2 == 0 ? Deletions::kHide : Deletions::kShow;
    const KeyRange range = randomRange(model, keys);
    const Model::Cells expected = model.expected(range, deletions);
    EXPECT_TRUE(Model::readAll(i < 3 ? reader.scan(range, deletions) : reader.scanWhole(range, deletions)) == expected);
    expectSeeksAgree(model, reader.scan(range, deletions), expected, randomKeys(model, keys));
    expectJoinAgrees(model, reader, deletions, keys);
    if (i == 3) reader.expectScatteredLookups();
    const Bytes key = model.randomKey(keys);
    const auto cell = model.cells.find(key);
    const bool present = cell != model.cells.end() && cell->second.present;
    EXPECT_EQ(reader.get(key), present ? std::optional(cell->second.value) : std::nullopt);
  });
}

TEST(Table, AgreesWithAMap) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] {
      Model model(seed);
      const uint64_t keys = 4 << model.random() % 14;
      fillRandomly(model, keys);
      expectAgreement(model, keys);
    });
  }
}

TEST(Table, AgreesWithAMapThroughLists) {
  int listed = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] {
      const SmallTables small({.segment_bytes = size_t{64} << seed % 5, .list_length = 2 + seed % 4});
      Model model(seed);
      const uint64_t keys = 32 << model.random() % 8;
      for (int shard = 0; shard < 3; ++shard) {
        for (uint64_t layers = model.random() % 7; layers > 0; --layers)
          model.addRandomLayer(model.random() % 200, keys);
        model.gather();
      }
      listed += std::ranges::any_of(model.table, &Segment::isList);
      expectAgreement(model, keys);
    });
  }
  EXPECT_GT(listed, 40);
}

// Rows 0, 2, 4 ... in several segments.
Table writeLarge(Model& model, uint64_t rows) {
  SegmentWriter writer(model.sealer, model.sink);
  for (uint64_t i = 0; i < rows; ++i) writer.add({Model::numberKey(2 * i), randomBytes(100), 1});
  Table table = writer.finish();
  model.sink.storeIn(model.store);
  return table;
}

TEST(Table, ReadsLittleForOneKeyAndMuchAtOnceForMany) {
  simulate(1, [] {
    Model model(1);
    constexpr uint64_t kRows = 440000;
    const Table table = writeLarge(model, kRows);
    ASSERT_EQ(table.size(), 6);
    EXPECT_EQ(overlapDepth(table), 1);
    WatchedStore& store = model.store;
    store.request_cost = kMiB;
    SegmentCache cache(store, model.sealer);
    TableReader reader(cache, table);

    EXPECT_TRUE(reader.get(Model::numberKey(kRows)));
    EXPECT_EQ(store.reads, 2);
    EXPECT_LT(store.bytes_read, kMiB);

    const auto join = [&](uint64_t stride) {
      store.reads = store.bytes_read = 0;
      Cursor cursor = reader.scan({});
      for (uint64_t i = 1; i < kRows; i += stride) {
        cursor.seek(Model::numberKey(2 * i - 1));
        ASSERT_EQ(cursor.row()->key, Model::numberKey(2 * i));
      }
    };
    join(kRows / 10);
    EXPECT_LE(store.reads, 13);
    EXPECT_LT(store.bytes_read, 6 * kMiB);
    for (const uint64_t stride : {1, 300}) {
      join(stride);
      EXPECT_LT(store.reads, 40);
    }

    // Lookups and short scans that follow each other, as an audit's do, share their requests.
    store.reads = 0;
    for (uint64_t i = 0; i < kRows; i += 1000) {
      EXPECT_TRUE(reader.get(Model::numberKey(2 * i)));
      EXPECT_EQ(Model::readAll(reader.scan({Model::numberKey(2 * i), Model::numberKey(2 * i + 2000)})).size(), 1000);
    }
    EXPECT_LT(store.reads, 90);
  });
}

// 45 MB in a store whose requests are dear and take 20 ms, and nothing of it in the cache.
struct FarTable {
  static constexpr uint64_t kRows = 400000;

  FarTable() {
    model.store.request_cost = kMiB;
    model.store.before = [](auto, auto&) { sleepFor(20ms); };
  }

  // Returns how many requests waited for each other.
  int64_t join(uint64_t from, uint64_t to, uint64_t stride) {
    SegmentCache cache(model.store, model.sealer);
    TableReader reader(cache, table);
    std::vector<Bytes> keys;
    for (uint64_t i = from; i < to; i += stride) keys.push_back(Model::numberKey(2 * i));
    model.store.reads = model.store.bytes_read = 0;
    const Instant began = now();
    Cursor cursor = reader.scanKeys(keys);
    for (const Bytes& key : keys) {
      cursor.seek(key);
      EXPECT_EQ(cursor.row()->key, key);
    }
    return (now() - began) / 20ms;
  }

  Model model{1};
  Table table = writeLarge(model, kRows);
};

TEST(Table, AJoinFetchesItsBlocksSideBySideAndNearOnesTogether) {
  simulate(1, [] {
    FarTable far;
    const WatchedStore& store = far.model.store;
    // Six indexes and a hundred blocks.
    EXPECT_LE(far.join(0, FarTable::kRows, 4000), 6);
    EXPECT_LE(store.reads, 106);
    EXPECT_LT(store.bytes_read, 2 * kMiB);
    // Every second block of a twentieth.
    EXPECT_EQ(far.join(0, FarTable::kRows / 20, 300), 2);
    EXPECT_EQ(store.reads, 2);
    EXPECT_LT(store.bytes_read, storedBytes(far.table) / 19);
    far.join(0, FarTable::kRows, 10);
    EXPECT_LT(store.reads, 40);
    EXPECT_LE(store.bytes_read, storedBytes(far.table));
  });
}

TEST(Table, AJoinBridgesWiderGapsWhereItNeedsMostOfWhatItFetches) {
  simulate(1, [] {
    FarTable far;
    uint64_t rows_in_gap = 96 * kKiB * FarTable::kRows / storedBytes(far.table);
    // Of every so many rows, the first are wanted. Returns the requests.
    const auto fetch = [&](uint64_t wanted) {
      std::vector<Bytes> keys;
      for (uint64_t i = 0; i < 10 * (wanted + rows_in_gap); ++i) {
        if (i % (wanted + rows_in_gap) < wanted) keys.push_back(Model::numberKey(2 * i));
      }
      SegmentCache cache(far.model.store, far.model.sealer);
      far.model.store.reads = 0;
      TableReader(cache, far.table).prefetch(keys);
      return far.model.store.reads;
    };
    EXPECT_GE(fetch(1), 10);
    EXPECT_LE(fetch(2 * rows_in_gap), 3);
    rows_in_gap *= 2;
    EXPECT_GE(fetch(rows_in_gap / 4), 10);
    EXPECT_LE(fetch(rows_in_gap / 2), 3);
  });
}

TEST(Table, AJoinBridgesWiderGapsIfAllJoinsTogetherAreDense) {
  simulate(1, [] {
    FarTable far;
    const uint64_t rows_in_gap = 96 * kKiB * FarTable::kRows / storedBytes(far.table);
    std::vector<Bytes> keys(10);
    for (uint64_t i = 0; i < keys.size(); ++i) keys[i] = Model::numberKey(2 * i * rows_in_gap);
    const auto requestsAmong = [&](uint64_t all_keys) {
      SegmentCache cache(far.model.store, far.model.sealer);
      TableReader reader(cache, far.table);
      reader.expectJoinsOf(all_keys);
      far.model.store.reads = 0;
      reader.prefetch(keys);
      return far.model.store.reads;
    };
    EXPECT_GE(requestsAmong(FarTable::kRows / 100), 10);
    EXPECT_EQ(requestsAmong(FarTable::kRows / 10), 2);
  });
}

TEST(Table, AJoinReadsAheadWhereTheRowsOfOneKeyGoOn) {
  simulate(1, [] {
    FarTable far;
    SegmentCache cache(far.model.store, far.model.sealer);
    TableReader reader(cache, far.table);
    // Those that differ in their last two bytes.
    EXPECT_EQ(Model::readAll(reader.scanKeys({Model::numberKey(0).substr(0, 6)})).size(), 32768);
    EXPECT_LT(far.model.store.reads, 10);
  });
}

TEST(Table, ScatteredLookupsFetchTheirBlocksUntilSeveralComeToOnePage) {
  simulate(1, [] {
    FarTable far;
    WatchedStore& store = far.model.store;
    SegmentCache cache(store, far.model.sealer);
    TableReader reader(cache, far.table);
    reader.expectScatteredLookups();
    for (uint64_t i = 0; i < FarTable::kRows; i += 8000) EXPECT_TRUE(reader.get(Model::numberKey(2 * i)));
    EXPECT_LE(store.reads, 56);
    EXPECT_LT(store.bytes_read, kMiB);
    store.reads = 0;
    for (uint64_t i = 0; i < 40000; i += 50) EXPECT_TRUE(reader.get(Model::numberKey(2 * i)));
    EXPECT_LE(store.reads, 4 * 9);

    std::vector<Bytes> keys;
    for (uint64_t i = 100500; i < FarTable::kRows; i += 3000) keys.push_back(Model::numberKey(2 * i));
    reader.prefetch(keys);
    store.reads = 0;
    for (const Bytes& key : keys) EXPECT_TRUE(reader.get(key));
    EXPECT_EQ(store.reads, 0);
  });
}

TEST(Table, ManyLookupsShareTheFibersThatLoadTheirLayers) {
  simulate(1, [] {
    Model model(1);
    std::vector<Table> tables(24);
    for (Table& table : tables) {
      while (table.size() < 16) table.push_back(writeLarge(model, 1000).at(0));
    }
    const Bytes key = Model::readAll(TableReader(model.cache, {tables[0][0]}).scan({})).rbegin()->first;
    size_t waiting = 0;
    size_t most = 0;
    model.store.before = [&](auto, auto&) {
      most = std::max(most, ++waiting);
      sleepFor(20ms);
      --waiting;
    };
    SegmentCache cache(model.store, model.sealer);
    const auto lookUp = [&](size_t i) { EXPECT_TRUE(TableReader(cache, tables[i]).get(key)); };
    parallelFor(tables.size() - 1, tables.size(), lookUp);
    EXPECT_LT(std::exchange(most, 0), kLoadingFibers + tables.size());
    lookUp(tables.size() - 1);
    EXPECT_EQ(most, 16);
  });
}

TEST(Table, DividesEvenlyAndKeepsGroupsTogether) {
  simulate(1, [] {
    Model model(1);
    for (int layer = 0; layer < 20; ++layer) {
      for (int i = 0; i < 5000; ++i) model.add({Model::numberKey(model.random() % (1 << 24)), Bytes(40, 'v')});
      model.drain();
    }
    TableReader reader(model.cache, model.table);
    const KeyRange whole{Model::numberKey(1 << 22), {}};
    const std::vector<KeyRange> ranges = reader.divide(whole, 1000, 4, 7);
    ASSERT_EQ(ranges.size(), 4);
    Bytes next = whole.from;
    for (const KeyRange& range : ranges) {
      EXPECT_EQ(std::exchange(next, range.to), range.from);
      EXPECT_LE(range.to.size(), 7);
      EXPECT_NEAR(Model::readAll(reader.scan(range)).size(), 75000.0 / 4, 5000);
    }
    EXPECT_EQ(next, whole.to);
    EXPECT_EQ(reader.divide({}, 60000, 4, 0).size(), 1);
    EXPECT_EQ(reader.divide({}, 1000, 4, 5).size(), 1);
  });
}

TEST(Table, EveryKindOfDamageIsNamed) {
  simulate(1, [] {
    Model model(1);
    const Segment segment = writeLarge(model, 1000).at(0);
    const Bytes sound = model.store.get(segment.object);
    const auto expectDamage = [&] {
      SegmentCache cache(model.store, model.sealer);
      TableReader reader(cache, {segment});
      for (const Error& error : {errorOf([&] { Model::readAll(reader.scan({})); }),
                                 errorOf([&] { verifySegment(model.store, model.sealer, segment); })}) {
        EXPECT_EQ(error.fault(), Fault::kDamaged);
        EXPECT_THAT(error.what(), testing::HasSubstr(segment.object));
      }
      model.store.replace(segment.object, sound);
    };
    verifySegment(model.store, model.sealer, segment);
    const size_t index = segment.size - segment.index_size;
    for (size_t offset = 0; offset < segment.size; offset += offset + 5000 < index ? 5000
                                                             : offset < index      ? index - offset
                                                                                   : 1) {
      model.store.flip(segment.object, offset);
      expectDamage();
    }
    model.store.replace(segment.object, sound.substr(0, sound.size() - 1));
    expectDamage();
    model.store.replace(segment.object, model.store.get(writeLarge(model, 1000).at(0).object));
    expectDamage();
    model.store.remove({segment.object});
    expectDamage();
  });
}

TEST(Table, PrefixRangesCarry) {
  EXPECT_EQ(prefixRange("a\xff\xff").to, "b");
  EXPECT_EQ(prefixRange("\xff").to, "");
  EXPECT_EQ(prefixRange("a\x7f").to, "a\x80");
}

}  // namespace
}  // namespace sheaf
