// Nights over a catalog of many segments.

#include "backup/fixture.h"
#include "repository/sealed_object.h"
#include "repository/segments.h"
#include "store/forwarding.h"
#include "table/fixture.h"
#include "table/lists.h"

namespace sheaf {
namespace {

constexpr TableShape kListed{.segment_bytes = 96, .list_length = 32};
constexpr TableShape kFlat{.segment_bytes = 96, .list_length = 1 << 20};

void grow(MemoryFilesystem& filesystem, int directories) {
  for (int i = 0; i < directories; ++i) makeFiles(filesystem, {kRoot, fmt::format("d{}", i)}, 50);
  sleepFor(1h);
}

std::set<std::string> objectsOf(MemorySite& site, const SnapshotInfo& info) {
  std::set<std::string> objects;
  for (const auto& [id, table] : site.repository.load(info).tables) {
    forEachObject(*site.store, site.repository.sealer(), table,
                  [&](const Segment& each) { objects.insert(each.object); });
  }
  return objects;
}

size_t entriesOf(MemorySite& site, const SnapshotInfo& info) {
  const Snapshot snapshot = site.repository.load(info);
  return snapshot.tables.at(kNamesTable).size() + snapshot.tables.at(kObjectsTable).size();
}

TEST(ListedCatalog, TheStoreHoldsWhatTheManifestNamesTwiceAndNoMore) {
  onSite(1, {.logged = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const SmallTables small(kListed);
    grow(filesystem, 40);
    const SnapshotInfo info = backUp(site).info;
    const std::set<std::string> objects = objectsOf(site, info);
    ASSERT_GT(objects.size(), 1500);
    EXPECT_LT(entriesOf(site, info), objects.size() / 16);
    EXPECT_THAT(listKeys(*site.store, stored::kSegments.folder()), testing::UnorderedElementsAreArray(objects));
    EXPECT_EQ(listKeys(*site.store, twinKey(stored::kSegments.folder())).size(), objects.size());
  });
}

struct CountingStore final : ForwardingStore {
  using ForwardingStore::ForwardingStore;
  Bytes get(const std::string& key) override {
    ++reads;
    return inner_.get(key);
  }
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    ++reads;
    return inner_.getRange(key, offset, size);
  }
  size_t reads = 0;
};

TEST(ListedCatalog, PublishingReadsListsAndMendsWhatAListingLacks) {
  onSite(1, {.logged = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const SmallTables small(kListed);
    grow(filesystem, 40);
    const SnapshotInfo info = backUp(site).info;
    const Snapshot snapshot = site.repository.load(info);
    CountingStore counting(*site.store);
    completeSegments(counting, site.repository.sealer(), snapshot);
    EXPECT_LT(counting.reads, objectsOf(site, info).size() / 16);

    const Segment list = *std::ranges::find_if(snapshot.tables.at(kNamesTable), &Segment::isList);
    const std::string member = readList(*site.store, site.repository.sealer(), list).at(1).object;
    site.store->remove({list.object, twinKey(member)});
    backUp(site);
    EXPECT_EQ(site.store->get(list.object), site.store->get(twinKey(list.object)));
    EXPECT_EQ(site.store->get(member), site.store->get(twinKey(member)));
    site.store->remove({member, twinKey(member)});
    EXPECT_THAT(errorOf([&] { completeSegments(counting, site.repository.sealer(), snapshot); }).what(),
                testing::StartsWith(member + " is missing"));
  });
}

// As those of earlier releases.
TEST(ListedCatalog, AFlatOneGetsListsInItsNextNightAndKeepsItsSegments) {
  onSite(1, {.logged = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const SmallTables small(kFlat);
    grow(filesystem, 40);
    const SnapshotInfo flat = backUp(site).info;
    tableShape() = kListed;
    const MemorySite::Night night = backUp(site);
    EXPECT_EQ(counter(night.counters, "bytes_read"), 0);
    EXPECT_LT(entriesOf(site, night.info), entriesOf(site, flat) / 16);
    const std::set<std::string> kept = objectsOf(site, night.info);
    const Snapshot before = site.repository.load(flat);
    for (const TableId id : {kNamesTable, kObjectsTable}) {
      for (const Segment& segment : before.tables.at(id))
        ASSERT_TRUE(segment.object.empty() || kept.contains(segment.object));
    }
    const Snapshot next = site.repository.load(backUp(site).info);
    EXPECT_TRUE(next.tables.at(kObjectsTable) == site.repository.load(night.info).tables.at(kObjectsTable));
  });
}

TEST(ListedCatalog, NightsOfEveryKindKeepThePromises) {
  for (const uint64_t seed : seeds(12)) {
    onSite(seed, {.logged = seed % 3 != 0}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const SmallTables small({.segment_bytes = size_t{48} << seed % 3, .list_length = 2 + seed % 3});
      site.repeat_share = 0.1;
      for (int night = 0; night < 12; ++night) {
        for (int i = 0; i < (night == 0 ? 150 : 15); ++i) filesystem.change(night == 0 ? kGrowingMix : kEvenMix);
        sleepFor(1h);
        site.parameters.rescan = night == 7;
        site.parameters.full = night == 9;
        backUp(site);
      }
    });
  }
}

}  // namespace
}  // namespace sheaf
