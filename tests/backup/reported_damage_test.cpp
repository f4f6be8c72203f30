// Damage that has been reported counts until sound contents have replaced it, and no longer.

#include <gtest/gtest-spi.h>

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

constexpr MemoryFilesystem::Options kPagedWithoutLog{.logged = false, .page_entries = 64, .width = 1};

TEST(ReportedDamage, IsMendedByEachShortNightWithoutALog) {
  onSite(1, kPagedWithoutLog, [](MemorySite& site, MemoryFilesystem& /*filesystem*/) {
    mount(site, Trust::Ids::kStable);
    makeDamagedFiles(site);
    uint64_t read = 0;
    // A scan of the undamaged files takes nine such nights too.
    for (int nights = 1;; ++nights) {
      ASSERT_LE(nights, 9);
      sleepFor(24h);
      Night night(site, {60, 60});
      const SnapshotInfo info = night.run([] { sleepFor(1s); });
      read += counter(night.counters, "files_read");
      if (info.verdict == Verdict::kComplete) break;
    }
    EXPECT_EQ(read, 200);
    EXPECT_TRUE(site.repository.damagedFiles(site.parameters.name).empty());
  });
}

// In a night without a log that is long enough for the look.
bool savesEditBehindDamagedFiles(int damaged) {
  bool is_saved = false;
  onSite(1, kPagedWithoutLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const ObjectId old = makeFiles(filesystem, {kRoot, "old"}, 200);
    // Each takes calls of its own to read.
    for (const auto& [name, id] : filesystem.find(old)->children)
      const_cast<MemoryFilesystem::Object*>(filesystem.find(id))->attributes.size = 100 * kKiB;
    const ObjectId thesis = filesystem.make({makeFiles(filesystem, {old, "text"}, 0), "thesis"}, FileType::kRegular);
    sleepFor(1h);
    backUp(site);
    for (int number = 0; number < damaged; ++number) report(site, filesystem.at({old, std::to_string(number)}));
    filesystem.write(thesis);
    sleepFor(24h);
    const SnapshotRows rows(site.repository, Night(site, {.begin = 600}).run([] { sleepFor(1s); }));
    is_saved = rows.records.at(thesis).attributes.mtime == filesystem.find(thesis)->attributes.mtime;
  });
  return is_saved;
}

// A known issue: the walk reads each damaged file that it meets.
TEST(ReportedDamage, WaitsBehindTheDaysChangesWithoutALog) {
  EXPECT_TRUE(savesEditBehindDamagedFiles(0));
  const bool is_saved = savesEditBehindDamagedFiles(200);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_saved), "is_saved");
}

TEST(ReportedDamage, IsReadOnceBesideAScan) {
  for (const bool full : {false, true}) {
    onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& /*filesystem*/) {
      makeDamagedFiles(site);
      (full ? site.parameters.full : site.parameters.rescan) = true;
      Night night(site, {.begin = 100'000});
      EXPECT_EQ(night.run([] {}).verdict, Verdict::kComplete);
      EXPECT_EQ(counter(night.counters, "files_read"), 200);
    });
  }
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
