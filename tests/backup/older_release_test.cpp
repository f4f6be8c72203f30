// The nights that follow a snapshot of release 0.3.0.

#include "backup/night.h"

namespace sheaf {
namespace {

// Publishes the newest snapshot again, without what that release did not write.
void passForOlder(MemorySite& site) {
  Snapshot snapshot = site.repository.load(*site.repository.head(site.parameters.name));
  snapshot.facts.revision = 0;
  snapshot.info.id = randomName();
  ++snapshot.info.sequence;
  site.repository.publish(site.repository.stageManifest(snapshot));
}

TEST(OlderRelease, TheFirstNightFindsTheNamesThatItsNightsHaveMissed) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    backUp(site);
    passForOlder(site);
    filesystem.log_elsewhere = [](const std::vector<Change>&) {};
    makeFiles(filesystem, {kRoot, "missed"}, 1);
    filesystem.log_elsewhere = nullptr;
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kRescan);
    EXPECT_EQ(backUp(site).info.mode, BackupMode::kLog);
  });
}

}  // namespace
}  // namespace sheaf
