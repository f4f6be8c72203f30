// Prune, check and copy over catalogs whose segments lie in lists.

#include "table/lists.h"

#include "upkeep/site.h"

namespace sheaf {
namespace {

constexpr TableShape kSmall{.segment_bytes = 128, .list_length = 4};
constexpr uint64_t kFiles = 100;

void publishListed(Site& site) {
  site.amend = [&](Snapshot& snapshot) {
    BufferedSink sink(site.run);
    for (auto& [id, table] : snapshot.tables) gatherLoose(table, site.repository.sealer(), sink);
    sink.storeIn(site.store);
  };
  site.publish();
}

void begin(Site& site) {
  for (uint64_t file = 0; file < kFiles; ++file) site.write(file, 500);
  publishListed(site);
}

Table latestEntries(Site& site) {
  return allEntries(site.repository.load(site.repository.findSnapshot("latest")).tables);
}

Segment aList(Site& site) {
  return site.repository.load(site.repository.findSnapshot("latest")).tables[kObjectsTable].at(2);
}

std::set<std::string> namedObjects(Site& site) {
  std::set<std::string> named;
  for (const SnapshotInfo& info : site.repository.snapshots()) {
    forEachObject(site.store, site.repository.sealer(), allEntries(site.repository.load(info).tables),
                  [&](const Segment& segment) { named.insert(segment.object); });
  }
  return named;
}

TEST(ListedUpkeep, PruneKeepsWhatListsName) {
  simulate(1, [] {
    const SmallTables small(kSmall);
    Site site;
    begin(site);
    site.changeSome(kFiles);
    publishListed(site);
    site.keepLast(1);
    site.prune();
    EXPECT_THAT(listKeys(site.store, stored::kSegments.folder()), testing::IsSupersetOf(namedObjects(site)));
    site.expectAllRestore();
    EXPECT_THAT(site.check(), testing::IsEmpty());
  });
}

TEST(ListedUpkeep, ALostListStopsPruneAndCheckNamesIt) {
  simulate(1, [] {
    const SmallTables small(kSmall);
    Site site;
    begin(site);
    const Segment list = aList(site);
    ASSERT_TRUE(list.isList());
    site.flipWithTwin(list.object, 20);
    const uint64_t stored = site.store.sizeOf(stored::kSegments.folder());
    EXPECT_THAT(decode<PruneResult>(site.prune().state).refusal, testing::HasSubstr(list.object));
    EXPECT_EQ(site.store.sizeOf(stored::kSegments.folder()), stored);
    EXPECT_THAT(site.check(), testing::Contains(testing::Field(&Problem::message, testing::HasSubstr(list.object))));
  });
}

TEST(ListedUpkeep, CheckReadsTheTwinOfAListedSegment) {
  simulate(1, [] {
    const SmallTables small(kSmall);
    Site site;
    begin(site);
    const std::string twin = twinKey(readList(site.store, site.repository.sealer(), aList(site)).at(1).object);
    site.store.flip(twin, 20);
    EXPECT_THAT(site.check(), testing::ElementsAre(testing::Field(&Problem::message, testing::HasSubstr(twin))));
  });
}

// As after merges, each snapshot has lists of its own, of nearly the same segments.
TEST(ListedUpkeep, CheckAndPruneReadASegmentOnceWhicheverListsNameIt) {
  const auto readsWith = [](size_t snapshots) {
    uint64_t reads = 0;
    simulate(1, [&] {
      const SmallTables small(kSmall);
      Site site;
      site.bundled = false;
      begin(site);
      const std::string member = readList(site.store, site.repository.sealer(), aList(site)).at(1).object;
      while (site.repository.snapshots().size() < snapshots) {
        site.amend = [&](Snapshot& snapshot) {
          BufferedSink sink(site.run);
          for (Segment& list : snapshot.tables[kObjectsTable]) {
            if (list.isList())
              list = writeList(readList(site.store, site.repository.sealer(), list), 0, site.repository.sealer(), sink);
          }
          sink.storeIn(site.store);
        };
        site.publish();
      }
      site.store.before = [&](std::string_view, const std::string& key) { reads += key.ends_with(member); };
      EXPECT_THAT(site.check(), testing::IsEmpty());
      site.prune();
    });
    return reads;
  };
  EXPECT_LE(readsWith(12), readsWith(3));
}

TEST(ListedUpkeep, ACopySharesListsAsItsOriginDoes) {
  simulate(1, [] {
    const SmallTables small(kSmall);
    Site origin;
    Site copy;
    begin(origin);
    origin.write(7, 500);
    publishListed(origin);
    copy.pull(origin);
    const Table before = latestEntries(copy);
    EXPECT_EQ(before.size(), latestEntries(origin).size());
    EXPECT_EQ(namedObjects(copy).size(), namedObjects(origin).size());

    origin.write(8, 500);
    publishListed(origin);
    EXPECT_LE(counter(copy.pull(origin), kSegmentsCopied), 4);
    EXPECT_THAT(latestEntries(copy), testing::IsSupersetOf(before));
    copy.keepLast(1);
    copy.prune();
    copy.expectAllRestore();
    EXPECT_THAT(copy.check(), testing::IsEmpty());
  });
}

}  // namespace
}  // namespace sheaf
