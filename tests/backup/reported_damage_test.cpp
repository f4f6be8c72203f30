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

// 200 files, which are all reported.
void makeDamagedFiles(MemorySite& site) {
  const auto files =
      site.filesystem.find(makeFiles(site.filesystem, {kRoot, "old"}, 200))->children | std::views::values;
  sleepFor(1h);
  backUp(site);
  for (const ObjectId id : files) report(site, id);
}

TEST(ReportedDamage, WaitsBehindTheDaysChangesAndIsReadOnce) {
  onSite(1, {.page_entries = 64, .width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId thesis = filesystem.make({kRoot, "thesis"}, FileType::kRegular);
    makeDamagedFiles(site);
    uint64_t read = 0;
    uint64_t edits = 0;
    for (SnapshotInfo info{.verdict = Verdict::kIncomplete}; info.verdict != Verdict::kComplete; ++edits) {
      ASSERT_LT(edits, 10);
      filesystem.write(thesis);
      // It is both damaged and changed.
      if (edits == 0) filesystem.write(filesystem.at({filesystem.at({kRoot, "old"}), "7"}));
      sleepFor(1h);
      Night night(site, {.begin = 100});
      info = night.run([] {});
      read += counter(night.counters, "files_read");
      const ObjectRecord record = SnapshotRows(site.repository, info).records.at(thesis);
      EXPECT_TRUE(!record.old && record.version == filesystem.find(thesis)->version) << "night " << edits;
    }
    EXPECT_GT(edits, 1);
    EXPECT_EQ(read, 200 + edits);
    EXPECT_TRUE(site.repository.damagedFiles(site.parameters.name).empty());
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
