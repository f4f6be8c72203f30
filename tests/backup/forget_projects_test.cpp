// What a policy keeps for the sake of a project.

#include "backup/night.h"
#include "repository/damage.h"
#include "upkeep/forget/forget.h"

namespace sheaf {
namespace {

std::vector<uint64_t> keepLast(MemorySite& site) {
  forget(site.repository, {.policy = {{1}}, .force = true});
  std::vector<uint64_t> sequences;
  for (const SnapshotInfo& info : site.repository.snapshots()) sequences.push_back(info.sequence);
  return sequences;
}

void reportDamagedCatalog(MemorySite& site) {
  std::optional catalog = ObjectId{};
  reportDamage(site.repository, site.parameters.name, [&] { return std::exchange(catalog, std::nullopt); });
}

TEST(ForgetProjects, AfterADamagedCatalogAnUnreadableFileKeepsTheSnapshotThatHasIt) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "project"}, 3), "0"});
    backUp(site);
    backUp(site);
    reportDamagedCatalog(site);
    filesystem.failing = [&](ObjectId id) { return id == file; };
    for (int night = 0; night < 3; ++night) {
      sleepFor(24h);
      const SnapshotInfo info = Night(site, {}).run([] {});
      EXPECT_THAT(keepLast(site), testing::ElementsAre(2, info.sequence));
    }
    filesystem.failing = [](ObjectId) { return false; };
    backUp(site);
    EXPECT_THAT(keepLast(site), testing::ElementsAre(6));
  });
}

TEST(ForgetProjects, ALastingErrorKeepsNoCompleteSnapshot) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "project"}, 3), "0"});
    backUp(site);
    filesystem.write(file);
    filesystem.failing = [&](ObjectId id) { return id == file; };
    const SnapshotInfo info = Night(site, {}).run([] {});
    EXPECT_THAT(keepLast(site), testing::ElementsAre(2));
    EXPECT_TRUE(SnapshotRows(site.repository, info).contents.contains(file));
  });
}

TEST(ForgetProjects, OneThatHasLostMostOfItsFilesIsTold) {
  onSite(1, {.page_entries = 4096}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "stays"}, 1100);
    makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "falls"}, 1), "data"}, 1000);
    Night(site, {}).run([] {});
    filesystem.rename({filesystem.at({kRoot, "falls"}), "data"}, {MemoryFilesystem::kTop, "away"});
    Night(site, {}).run([] {});
    EXPECT_THAT(forget(site.repository, {.policy = {{1}}}).warnings, testing::ElementsAre(testing::HasSubstr("falls")));
  });
}

}  // namespace
}  // namespace sheaf
