// What it costs when a tree that the catalog has dropped is met again.

#include "backup/fixture.h"
#include "backup/run/table_ids.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

// The bytes that the night reads, with caches that hold next to nothing, as in a large catalog.
uint64_t costOfReturn(int directories) {
  uint64_t bytes = 0;
  onSite(1, {.page_entries = 64}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId tree = filesystem.make({kRoot, "tree"}, FileType::kDirectory);
    // The ids in each directory lie far apart, as they do with several servers.
    std::vector<ObjectId> all;
    all.reserve(directories);
    for (int i = 0; i < directories; ++i) all.push_back(makeFiles(filesystem, {tree, std::to_string(i)}, 1, 200));
    for (const ObjectId directory : all) filesystem.make({directory, randomName()}, FileType::kRegular);
    makeFiles(filesystem, {kRoot, "rest"}, 10 * directories, 200);
    backUp(site);
    const ObjectId closed = filesystem.make({kRoot, "closed"}, FileType::kDirectory);
    filesystem.rename({kRoot, "tree"}, {closed, "tree"});
    filesystem.failing = [&](ObjectId id) { return id == closed; };
    EXPECT_TRUE(hasRows(site.repository.load(site.backUp().info).tables, kLostObjectsTable));
    filesystem.failing = [](ObjectId) { return false; };
    site.before_planning = [](Stage&, Services& services) {
      SegmentCache::State& cache = services.cache.state();
      cache.blocks = LoadingCache<Block>(64 * kKiB);
      cache.pages = LoadingCache<Page>(16 * kKiB);
    };
    takeTraffic();
    beforeRow(site, "seal", [&] { bytes = takeTraffic().bytes_read; });
    backUp(site);
  });
  return bytes;
}

TEST(ReturningTree, ReadsInProportionToItsSize) { EXPECT_LT(costOfReturn(2000), 6 * costOfReturn(500)); }

}  // namespace
}  // namespace sheaf
