// Markers, and nights from a log whose patterns have changed.

#include "backup/night.h"

namespace sheaf {
namespace {

Bytes drawPattern(std::mt19937_64& random) {
  Bytes pattern = random() % 4 == 0 ? "!" : "";
  for (uint64_t left = 1 + random() % 3; left > 0; --left)
    pattern += std::array{"/a", "/b", "/c", "/d", "/*", "/**/b"}.at(random() % (pattern.size() < 2 ? 5 : 6));
  return pattern + (random() % 4 == 0 ? "/" : "");
}

TEST(NewRules, AnchoredOnesNeedNoRescan) {
  for (const uint64_t seed : seeds(150)) {
    onSite(seed, {.page_entries = 64, .hides_types = seed % 3 == 0},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             std::mt19937_64& random = filesystem.random;
             std::vector<Bytes>& patterns = site.parameters.excludes;
             change(filesystem, kGrowingMix, 200);
             if (seed % 4 == 0) patterns = {"c"};
             backUp(site);
             for (int night = 0; night < 6; ++night) {
               const bool removes = random() % 3 == 0 && !patterns.empty() && patterns.back() != "c";
               if (removes) patterns.pop_back();
               const Bytes pattern = drawPattern(random);
               if (!removes && std::ranges::count(patterns, pattern) == 0)
                 patterns.insert(patterns.begin() + static_cast<ptrdiff_t>(random() % (patterns.size() + 1)), pattern);
               change(filesystem, kEvenMix, static_cast<int>(random() % 20));
               const bool is_busy = random() % 3 == 0;
               filesystem.before_call = [&](std::string_view) {
                 change(filesystem, kEvenMix, is_busy && random() % 8 == 0);
               };
               EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
               filesystem.before_call = [](std::string_view) {};
             }
           });
  }
}

TEST(NewRules, CostOnlyWhatTheyMatch) {
  onSite(1, {.page_entries = 64}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "large"}, 500);
    makeFiles(filesystem, {kRoot, "small"}, 5);
    site.parameters.excludes = {"/small"};
    backUp(site);
    site.parameters.excludes = {};
    const MemorySite::Night night = backUp(site);
    EXPECT_EQ(night.info.files, 505);
    EXPECT_LT(night.operations, 30);
    site.parameters.excludes = {"0"};
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kRescan);
  });
}

TEST(Markers, LeaveOutTheirDirectoryForAsLongAsTheyAreThere) {
  for (const bool logged : {false, true}) {
    onSite(1, {.logged = logged}, [](MemorySite& site, MemoryFilesystem& filesystem) {
      const auto files = [&] { return Night(site, {}).run([] {}).files; };
      site.parameters.markers = {".skip", ".nobackup"};
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 3);
      makeFiles(filesystem, {directory, "below"}, 2);
      makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "e"}, 1), ".skip"}, 0);
      EXPECT_EQ(files(), 6);
      const ObjectId marker = filesystem.make({directory, ".nobackup"}, FileType::kRegular);
      EXPECT_EQ(files(), 2);
      filesystem.write(marker, /*resize=*/true);
      filesystem.make({directory, "new"}, FileType::kRegular);
      EXPECT_EQ(files(), 2);
      filesystem.rename({directory, ".nobackup"}, {directory, ".skip"});
      EXPECT_EQ(files(), 2);
      filesystem.remove({directory, ".skip"});
      EXPECT_EQ(files(), 7);
    });
  }
}

}  // namespace
}  // namespace sheaf
