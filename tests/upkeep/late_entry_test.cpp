// A lead is paused between making its snapshot the head and listing it. The ledger goes back, and the run ends anew.

#include <gtest/gtest-spi.h>

#include "upkeep/site.h"

namespace sheaf {
namespace {

// A known issue: it is expected to fail. Of two entries, their random names decide which counts.
TEST(Publishing, AnEntryThatLandsLateChangesNoSnapshot) {
  bool has_changed = false;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    simulate(seed, [&] {
      Site site;
      const SnapshotInfo lost = site.stage();
      SnapshotInfo reported;
      site.store.before = [&](std::string_view call, const std::string& key) {
        if (call != "put" || !stored::kSnapshots.has(key) || !reported.id.empty()) return;
        site.ledger->remove("heads/home");
        reported = site.repository.stageManifest(site.repository.load(lost));
        site.repository.publish(reported);
      };
      site.repository.publish(lost);
      has_changed |= site.repository.findSnapshot(lost.id).manifest != reported.manifest;
    });
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_changed), "has_changed");
}

}  // namespace
}  // namespace sheaf
