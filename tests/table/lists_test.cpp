#include "table/lists.h"

#include "engine/partition.h"
#include "repository/segments.h"
#include "table/model.h"
#include "table/roll.h"

namespace sheaf {
namespace {

constexpr TableShape kSmall{.segment_bytes = 64, .list_length = 8};

// One row in each segment. Every tenth is newer than the others.
void fill(Model& model, uint64_t rows) {
  for (uint64_t i = 0; i < rows; ++i) model.add({Model::numberKey(i), randomBytes(64), i % 10 == 0 ? 2U : 1U});
  model.drain();
  model.gather();
}

TEST(Lists, WhatIsNewerIsReadAlone) {
  simulate(1, [] {
    const SmallTables small(kSmall);
    Model model(1);
    fill(model, 200);
    ASSERT_TRUE(std::ranges::all_of(model.table, &Segment::isList));
    TableReader newer(model.cache, newerThan(model.table, 1));
    std::erase_if(model.cells, [](const auto& cell) { return cell.second.stamp == 1; });
    EXPECT_TRUE(Model::readAll(newer.scan({})) == model.cells);
    EXPECT_FALSE(newer.get(Model::numberKey(11)));
    EXPECT_EQ(newer.divide({}, 5, 100, 0).size(), 4);
  });
}

TEST(Lists, ACoarseDivisionReadsNone) {
  simulate(1, [] {
    const SmallTables small(kSmall);
    Model model(1);
    fill(model, 4000);
    TableReader reader(model.cache, model.table);
    model.store.reads = 0;
    EXPECT_EQ(reader.divide({}, 1, 16, 0).size(), 16);
    EXPECT_EQ(model.store.reads, 0);
    for (const KeyRange& range : reader.divide({}, 4, 1000, 0)) EXPECT_EQ(Model::readAll(reader.scan(range)).size(), 4);
  });
}

TEST(Lists, ADamagedOneIsNamedUnlessItsTwinServes) {
  simulate(1, [] {
    const SmallTables small(kSmall);
    Model model(1);
    fill(model, 100);
    const std::string key = model.table.at(3).object;
    const Bytes sound = model.store.get(key);
    const auto readAll = [&] {
      SegmentCache cold(model.store, model.sealer);
      EXPECT_TRUE(Model::readAll(TableReader(cold, model.table).scan({})) == model.cells);
    };
    model.store.flip(key, 20);
    EXPECT_EQ(segmentNamedBy(errorOf(readAll).what()), key);
    model.store.replace(key, model.store.get(model.table.at(4).object));
    EXPECT_EQ(errorOf(readAll).fault(), Fault::kDamaged);
    model.store.remove({key});
    EXPECT_EQ(errorOf(readAll).fault(), Fault::kDamaged);
    model.store.put(twinKey(key), sound);
    readAll();
  });
}

// Prune and merges go by what an entry says of its list.
TEST(Lists, AnEntryThatMisstatesItsListIsDamage) {
  simulate(1, [] {
    const SmallTables small(kSmall);
    Model model(1);
    fill(model, 100);
    for (const auto spoil : std::initializer_list<void (*)(Segment&)>{
             [](Segment& list) { list.last_key = list.first_key; }, [](Segment& list) { ++list.depth; },
             [](Segment& list) { --list.listed; }, [](Segment& list) { list.max_stamp = 0; }}) {
      Segment list = model.table.at(0);
      spoil(list);
      EXPECT_EQ(errorOf([&] { readList(model.store, model.sealer, list); }).fault(), Fault::kDamaged);
    }
  });
}

TEST(Lists, EveryObjectIsVisitedAndOneListingShowsThem) {
  simulate(1, [] {
    const SmallTables small(kSmall);
    Model model(1);
    fill(model, 300);
    model.store.page_keys = 100;
    const std::string cut = readList(model.store, model.sealer, model.table.at(1)).at(2).object;
    model.store.replace(cut, "short");
    std::set<std::string> stored;
    model.store.list(stored::kSegments.folder(), [&](const Store::Entry& entry) { stored.insert(entry.key); });
    Roll roll(model.store);
    forEachObject(model.store, model.sealer, newerThan(model.table, 0), [&](const Segment& segment) {
      EXPECT_EQ(stored.erase(segment.object), 1);
      EXPECT_EQ(roll.shows(segment.object, segment.objectSize()), segment.object != cut);
    });
    EXPECT_THAT(stored, testing::IsEmpty());
  });
}

struct PagedStore : WatchedStore {
  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    for (std::optional<std::string> after = ""; after;) after = listSome(folder, *after, page_keys, visit);
  }
};

TEST(Lists, TheUnnamedSegmentsOfALargeRunGoSideBySide) {
  simulate(1, [] {
    PagedStore store;
    Sealer sealer(testKey());
    Snapshot published{.info = {.id = randomName(), .mode = BackupMode::kLog}};
    const std::string folder = stored::kSegments.folder(published.info.id);
    const std::string named = folder + randomName();
    published.tables[0] = {{.object = named}};
    store.put(named, "rows");
    for (int i = 0; i < 1600; ++i) store.put(folder + randomName(), "rows");
    store.page_keys = 20;
    // So the clock counts the listings in a row.
    store.before = [](std::string_view call, const std::string&) { sleepFor(call == "list" ? 1s : 0s); };
    const Instant began = now();
    removeUnnamedSegments(store, sealer, published);
    EXPECT_LE((now() - began) / 1s, 12);
    EXPECT_EQ(store.sizeOf(folder), store.get(named).size());
  });
}

}  // namespace
}  // namespace sheaf
