// A large file that takes more than one night.

#include "backup/night.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

constexpr uint64_t kChunks = 40;
const uint64_t kBytes = MemoryFilesystem::contents({}, 0, kChunks* kChunkBytes).bytes.size();

ObjectId makeHuge(MemoryFilesystem& filesystem) {
  const ObjectId id = filesystem.make({kRoot, "huge"}, FileType::kRegular, true);
  const_cast<MemoryFilesystem::Object*>(filesystem.find(id))->attributes.size = kChunks * kChunkBytes;
  return id;
}

// Returns the bytes that it has read.
uint64_t shortNight(MemorySite& site) {
  Night night(site, {.begin = 20});
  EXPECT_EQ(night.run([] {}).verdict, Verdict::kIncomplete);
  EXPECT_GT(counter(night.counters, "bytes_read"), 0);
  return counter(night.counters, "bytes_read");
}

TEST(Unfinished, AnErrorCostsNoChunkThatWasRead) {
  for (const int failures : {1, 1000}) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId huge = makeHuge(filesystem);
      uint64_t read = shortNight(site);
      filesystem.failing = [&, calls = 0](ObjectId id) mutable {
        calls += id == huge;
        return id == huge && calls > 8 && calls <= 8 + failures;
      };
      read += counter(site.backUp().counters, "bytes_read");
      filesystem.failing = [](ObjectId) { return false; };
      EXPECT_EQ(read + counter(backUp(site).counters, "bytes_read"), kBytes);
    });
  }
}

TEST(Unfinished, ChunksThatTheStoreHasLostAreReadAgain) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeHuge(filesystem);
    shortNight(site);
    site.store->remove(listKeys(*site.store, "packs/"));
    const uint64_t read = shortNight(site);
    EXPECT_EQ(read + counter(backUp(site).counters, "bytes_read"), kBytes);
  });
}

}  // namespace
}  // namespace sheaf
