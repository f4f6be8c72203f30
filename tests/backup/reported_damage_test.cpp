// Damage that has been reported counts until sound contents have replaced it, and no longer.

#include "backup/night.h"
#include "repository/damage.h"

namespace sheaf {
namespace {

void report(MemorySite& site, std::optional<ObjectId> id) {
  reportDamage(site.repository, site.parameters.name, [&] { return std::exchange(id, std::nullopt); });
}

TEST(ReportedDamage, AFileOfSeveralNightsIsStoredAgainOnce) {
  onSite(1, {.width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId id = filesystem.make({kRoot, "huge"}, FileType::kRegular, true);
    const_cast<MemoryFilesystem::Object*>(filesystem.find(id))->attributes.size = 40 * kChunkBytes;
    backUp(site);
    report(site, id);
    int nights = 1;
    while (Night(site, {.begin = 30}).run([] {}).pending > 0) ASSERT_LT(++nights, 10);
    EXPECT_GT(nights, 1);
    EXPECT_EQ(counter(backUp(site).counters, "bytes_read"), 0);
  });
}

TEST(ReportedDamage, ARunThatIsOpenMeanwhileIsNotComplete) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId id = filesystem.make({kRoot, "file"}, FileType::kRegular, true);
    backUp(site);
    filesystem.make({kRoot, "new"}, FileType::kRegular);
    beforeRow(site, "catch-up", [&] { report(site, id); });
    const SnapshotInfo info = site.backUp().info;
    EXPECT_EQ(info.verdict, Verdict::kPartial);
    EXPECT_EQ(lackOf(SnapshotRows(site.repository, info).notes.at(0)).word, "damaged");
    EXPECT_EQ(counter(backUp(site).counters, "files_read"), 1);
  });
}

TEST(ReportedDamage, ALateReportOfTheCatalogForbidsComplete) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    backUp(site);
    filesystem.make({kRoot, "new"}, FileType::kRegular);
    beforeRow(site, "catch-up", [&] { report(site, ObjectId{}); });
    EXPECT_EQ(site.backUp().info.verdict, Verdict::kPartial);
  });
}

}  // namespace
}  // namespace sheaf
