// Nights of a still tree that are told to close at random moments.

#include "backup/night.h"
#include "support/dropped_names.h"

namespace sheaf {
namespace {

Bytes droppedByShortNights(uint64_t seed) {
  Bytes dropped;
  onSite(seed, {.names = 4 + seed % 5}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    std::mt19937_64& random = filesystem.random;
    change(filesystem, kGrowingMix, 20 + random() % 40);
    std::optional<SnapshotRows> last;
    for (int number = 0; number < 5 && dropped.empty(); ++number) {
      Night::Plan plan{.begin = random() % 60};
      plan.hurry = plan.begin + (random() % 2 == 0 ? 0 : random() % 20);
      const SnapshotInfo info = Night(site, plan).run([] {});
      const SnapshotRows rows(site.repository, info);
      if (last) dropped = droppedName(filesystem, *last, rows);
      last = rows;
      change(filesystem, kEvenMix, random() % 20);
    }
  });
  return dropped;
}

TEST(ShortNightNames, NoneThatWasSavedAndIsStillThereIsDropped) {
  const char* wanted = std::getenv("SHEAF_SEEDS");
  for (uint64_t seed = 0; seed < (wanted ? std::stoull(wanted) : 300); ++seed)
    EXPECT_EQ(droppedByShortNights(seed), "") << seed;
}

}  // namespace
}  // namespace sheaf
