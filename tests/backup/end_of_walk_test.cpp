// How often a first backup reads its catalog once the walk is over.

#include "backup/catchup/flatten.h"
#include "backup/fixture.h"
#include "repository/sealed_object.h"
#include "table/fixture.h"
#include "table/lists.h"

namespace sheaf {
namespace {

// Deals the rows of the walk out to layers, as many walkers would have.
void scatterWalk(MemorySite& site) {
  site.before_planning = [&site](Stage& stage, Services& services) {
    if (stage.state.empty() || decode<BackupState>(stage.state).cursor.row != "walk/tree/turns") return;
    for (const TableId id : {kNamesTable, kObjectsTable}) {
      std::array<RowBuffer, 6> layers;
      TableReader table(services.cache, std::exchange(stage.tables[id], {}));
      for (Cursor rows = table.scan({}, Deletions::kShow); rows.row(); rows.next())
        layers[site.filesystem.random() % layers.size()].add(*rows.row());
      BufferedSink sink(services.run);
      for (RowBuffer& layer : layers) append(stage.tables[id], layer.drain(services.sealer, sink));
      sink.storeIn(*site.store);
    }
  };
}

// The bytes that each row's stages read, with the planning that follows them.
struct BytesByRow {
  explicit BytesByRow(MemorySite& site) {
    site.before_stage = [this](const Stage& stage) {
      read[std::exchange(row, decode<BackupState>(stage.state).cursor.row)] += takeTraffic().bytes_read;
    };
  }

  uint64_t from(std::string_view prefix) {
    read[row] += takeTraffic().bytes_read;
    uint64_t sum = 0;
    for (const auto& [name, bytes] : read) sum += name.starts_with(prefix) ? bytes : 0;
    return sum;
  }

  std::string row;
  std::map<std::string, uint64_t> read;
};

Table catalogOf(MemorySite& site, const SnapshotInfo& info) {
  const Snapshot snapshot = site.repository.load(info);
  Table catalog = snapshot.tables.at(kNamesTable);
  append(catalog, snapshot.tables.at(kObjectsTable));
  return catalog;
}

void grow(MemoryFilesystem& filesystem, int directories) {
  for (int i = 0; i < directories; ++i) makeFiles(filesystem, {kRoot, fmt::format("d{}", i)}, 50);
  sleepFor(1h);
}

TEST(EndOfWalk, TheAuditLeavesEverySegmentAndListWithItsTwin) {
  for (const size_t list_length : {4, 256}) {
    onSite(1, {.logged = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const SmallTables small({.segment_bytes = 1024, .list_length = list_length});
      grow(filesystem, 40);
      scatterWalk(site);
      std::vector<std::string> twins;
      beforeRow(site, "seal/packs", [&] { twins = listKeys(*site.store, twinKey(stored::kSegments.folder())); });
      const Table catalog = catalogOf(site, backUp(site).info);
      ASSERT_EQ(hasList(catalog), list_length == 4);
      std::vector<std::string> due;
      forEachObject(*site.store, site.repository.sealer(), catalog, [&](const Segment& each) {
        due.push_back(twinKey(each.object));
        EXPECT_EQ(site.store->get(each.object), site.store->get(twinKey(each.object)));
      });
      EXPECT_THAT(twins, testing::UnorderedElementsAreArray(due));
    });
  }
}

// The store's copy of one segment is changed after the merge that wrote it.
TEST(EndOfWalk, TheAuditReadsWhatIsStoredAndMakesNoTwinOfWhatIsDamaged) {
  onSite(1, {.logged = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const SmallTables small({.segment_bytes = 1024});
    grow(filesystem, 40);
    std::string damaged;
    site.before_stage = [&](const Stage& stage) {
      if (decode<BackupState>(stage.state).cursor.row != "seal/audit") return;
      damaged = stage.tables.at(kNamesTable).at(3).object;
      Bytes bytes = site.store->get(damaged);
      bytes[40] ^= 1;
      site.store->remove({damaged});
      site.store->put(damaged, bytes);
    };
    EXPECT_THAT(errorOf([&] { site.backUp(); }).what(), testing::StartsWith(damaged));
    EXPECT_THAT(listKeys(*site.store, twinKey(stored::kSegments.folder())),
                testing::Not(testing::Contains(twinKey(damaged))));
    EXPECT_TRUE(site.repository.snapshots().empty());
  });
}

// Nothing need read it from the store again: the audit may have had it from the run's cache, hours ago.
TEST(EndOfWalk, ANightsSegmentThatRotsBeforeItHasItsTwinIsNotPublished) {
  for (const size_t list_length : {4, 256}) {  // a stage writes the twins, or the lead
    onSite(1, {.logged = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const SmallTables small({.segment_bytes = 1024, .list_length = list_length});
      grow(filesystem, 20);
      backUp(site);
      makeFiles(filesystem, {kRoot, "new"}, 200);
      std::string damaged;
      site.before_planning = [&](Stage& stage, Services& services) {
        if (!damaged.empty() || stage.state.empty() || decode<BackupState>(stage.state).cursor.row != "seal/packs")
          return;
        const Table own = writtenBy(stage.tables.at(kNamesTable), services.run);
        forEachObject(*site.store, services.sealer, own, [&](const Segment& each) {
          if (!each.isList() && !writtenBy({each}, services.run).empty()) damaged = each.object;
        });
        Bytes bytes = site.store->get(damaged);
        bytes[40] ^= 1;
        site.store->remove({damaged});
        site.store->put(damaged, bytes);
      };
      const Error error = errorOf([&] { site.backUp(); });
      EXPECT_THAT(error.what(), testing::StartsWith(damaged));
      EXPECT_THAT(listKeys(*site.store, twinKey(stored::kSegments.folder())),
                  testing::Not(testing::Contains(twinKey(damaged))));
      EXPECT_EQ(site.repository.snapshots().size(), 1);
    });
  }
}

TEST(EndOfWalk, WhatChangedMeanwhileIsNotLookedUpInTheCatalog) {
  onSite(1, {.logged = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const SmallTables small({.segment_bytes = 32 * kKiB});
    grow(filesystem, 400);
    scatterWalk(site);
    int calls = 0;
    filesystem.before_call = [&](std::string_view) {
      ++calls;
      if (calls % 100 == 0 && calls < 15000) filesystem.change(kEvenMix);
    };
    BytesByRow bytes(site);
    const MemorySite::Night night = backUp(site);
    const uint64_t catalog = storedBytes(catalogOf(site, night.info));
    ASSERT_GT(night.changes, 100);
    EXPECT_LT(bytes.from("catch-up/objects") + bytes.from("catch-up/names"), catalog / 4);
    EXPECT_LT(bytes.from("walk/flatten"), catalog * 3 / 2);
    EXPECT_LT(bytes.from("seal/audit"), catalog * 5 / 4);
  });
}

TEST(EndOfWalk, ChurnKeepsThePromisesWithExcerptsAndLeavesNoTwinOver) {
  int with_excerpt = 0;
  for (const uint64_t seed : seeds(20)) {
    onSite(seed, {.logged = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const SmallTables small({.segment_bytes = size_t{128} << seed % 4, .list_length = 4U << seed % 3 * 3});
      change(filesystem, kGrowingMix, 800);
      sleepFor(1h);
      scatterWalk(site);
      site.repeat_share = 0.1;
      int left = 30;
      filesystem.before_call = [&](std::string_view) {
        if (filesystem.random() % 40 == 0 && left-- > 0) filesystem.change(kEvenMix);
      };
      bool had_excerpt = false;
      site.before_stage = [&](const Stage& stage) {
        had_excerpt |= hasRows(stage.tables, kCoveredObjects);
        if (decode<BackupState>(stage.state).cursor.row == "walk/flatten") change(filesystem, kEvenMix, 5);
      };
      EXPECT_EQ(site.backUp().broken, "");
      with_excerpt += had_excerpt;
      EXPECT_EQ(listKeys(*site.store, twinKey(stored::kSegments.folder())).size(),
                listKeys(*site.store, stored::kSegments.folder()).size());
    });
  }
  EXPECT_GT(with_excerpt, std::ssize(seeds(20)) / 2);
}

}  // namespace
}  // namespace sheaf
