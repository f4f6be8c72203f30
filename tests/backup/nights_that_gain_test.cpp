// An untouched tree becomes complete, whatever the length of its nights.

#include <gtest/gtest-spi.h>

#include "backup/night.h"
#include "backup/run/table_ids.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kWithoutLog{.logged = false, .page_entries = 64, .width = 1};

TEST(NightsThatGain, EndCompleteThoughTheirPassesNeverFit) {
  for (uint64_t calls = 30; calls < 120; calls += 3) {
    onSite(calls, kWithoutLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      for (int number = 0; number < 6; ++number) makeFiles(filesystem, {kRoot, std::to_string(number)}, 1);
      sleepFor(1h);
      backUp(site);
      Verdict verdict = Verdict::kIncomplete;
      for (int nights = 0; nights < 4 && verdict != Verdict::kComplete; ++nights) {
        sleepFor(24h);
        Night night(site, {.begin = calls, .hurry = calls});
        const auto between_calls = [&] {
          const bool passes = night.row.starts_with("relist");
          sleepFor(passes ? 100s : 1s);
          if (passes) night.closeNow();
        };
        verdict = night.run(between_calls).verdict;
      }
      EXPECT_EQ(verdict, Verdict::kComplete);
    });
  }
}

// Until one is complete. Returns the last.
SnapshotInfo shortNights(MemorySite& site, int most, const std::function<void(int)>& by_day) {
  SnapshotInfo info;
  for (int night = 0; night < most; ++night) {
    by_day(night);
    sleepFor(24h);
    info = Night(site, {60, 60}).run([] { sleepFor(1s); });
    site.parameters.rescan = false;
    if (info.verdict == Verdict::kComplete) break;
  }
  return info;
}

TEST(NightsThatGain, EndCompleteThoughOneListingTakesLongerThanANight) {
  for (int scene = 0; scene < 24; ++scene) {
    const Cookies::Kind cookies = scene % 2 == 0 ? Cookies::kSaved : Cookies::kComputed;
    onSite(scene, {.logged = scene % 4 >= 2, .cookies = cookies, .page_entries = 1, .width = 1},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             const ObjectId wide = makeFiles(filesystem, {kRoot, "wide"}, 100);
             for (const char* name : {"a", "b", "c"}) filesystem.make({wide, name}, FileType::kRegular);
             backUp(site);
             site.parameters.rescan = true;
             const SnapshotInfo info = shortNights(site, 20, [&](int night) {
               if (night != scene / 4) return;
               for (const Bytes name : {"a", "b", "c"}) filesystem.rename({wide, name}, {wide, "new " + name});
             });
             EXPECT_EQ(info.verdict, Verdict::kComplete);
             EXPECT_EQ(SnapshotRows(site.repository, info).names,
                       SnapshotRows(site.repository, site.backUp().info).names);
             EXPECT_EQ(info.files, 103);
             EXPECT_FALSE(hasRows(site.repository.load(info).tables, kKeptPagesTable));
             backUp(site);
           });
  }
}

TEST(NightsThatGain, MissNoNameIfAListingGetsAnotherOrderBetweenThem) {
  for (int scene = 0; scene < 8; ++scene) {
    const Cookies::Kind cookies = scene % 2 == 0 ? Cookies::kSaved : Cookies::kComputed;
    onSite(scene, {.cookies = cookies, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      makeFiles(filesystem, {kRoot, "wide"}, 100);
      backUp(site);
      site.parameters.rescan = true;
      const SnapshotInfo info = shortNights(site, 20, [&](int night) {
        if (night == 1 + scene / 2) filesystem.options.cookie_salt = "repaired";
      });
      EXPECT_EQ(info.verdict, Verdict::kComplete);
      EXPECT_EQ(info.files, 100);
    });
  }
}

// A stated limit, so this is expected to fail: each change makes the listing begin anew.
TEST(NightsThatGain, EndThoughSuchADirectoryChangesEveryDay) {
  uint64_t pending = 1;
  onSite(1, {.cookies = Cookies::kSaved, .page_entries = 1, .width = 1},
         [&](MemorySite& site, MemoryFilesystem& filesystem) {
           const ObjectId wide = makeFiles(filesystem, {kRoot, "wide"}, 100);
           backUp(site);
           site.parameters.rescan = true;
           const auto add = [&](int night) {
             filesystem.make({wide, "new " + std::to_string(night)}, FileType::kRegular);
           };
           pending = shortNights(site, 20, add).pending;
         });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pending, 0), "pending");
}

TEST(NightsThatGain, CallNoDirectoryHiddenThatHasMovedBeforeTheRescanCameToIt) {
  for (uint64_t calls = 0; calls < 60; ++calls) {
    onSite(calls, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId lab = makeFiles(filesystem, {kRoot, "lab"}, 100);
      makeFiles(filesystem, {lab, "data"}, 100);
      backUp(site);
      site.parameters.rescan = true;
      ASSERT_EQ(Night(site, {.begin = 20}).run([] {}).verdict, Verdict::kIncomplete);
      site.parameters.rescan = false;
      Night night(site, {.begin = 30});
      const SnapshotInfo info = night.run([&] {
        if (night.calls() == calls) filesystem.rename({lab, "data"}, {kRoot, "data"});
        if (night.calls() == calls + 10 && calls > 0) filesystem.rename({kRoot, "data"}, {kRoot, "moved"});
      });
      for (const Note& note : SnapshotRows(site.repository, info).notes) EXPECT_NE(note.reason, Note::kHidden);
      backUp(site);
    });
  }
}

TEST(NightsThatGain, AFullBackupWhoseScanOutlastsTheNightSavesTheDaysEdits) {
  bool is_saved = true;
  onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    std::vector<ObjectId> edited;
    for (const char* name : {"a", "b", "c"})
      edited.push_back(filesystem.at({makeFiles(filesystem, {kRoot, name}, 100), "50"}));
    sleepFor(1h);
    backUp(site);
    for (const ObjectId id : edited) filesystem.write(id);
    site.parameters.full = true;
    const SnapshotRows rows(site.repository, Night(site, {.begin = 100}).run([] {}));
    for (const ObjectId id : edited) is_saved &= rows.records.at(id).version == filesystem.find(id)->version;
  });
  EXPECT_TRUE(is_saved);
}

TEST(NightsThatGain, ReadEachPendingFileOnceBesideAScan) {
  for (const bool full : {false, true}) {
    onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId data = makeFiles(filesystem, {kRoot, "data"}, 200);
      sleepFor(1h);
      backUp(site);
      for (const auto& [name, id] : filesystem.find(data)->children) filesystem.write(id);
      sleepFor(1h);
      Night cut(site, {.begin = 50});
      ASSERT_GT(cut.run([] {}).pending, 100);
      (full ? site.parameters.full : site.parameters.rescan) = true;
      Night night(site, {.begin = 100'000});
      EXPECT_EQ(night.run([] {}).verdict, Verdict::kComplete);
      EXPECT_EQ(counter(night.counters, "files_read"), full ? 200 : 200 - counter(cut.counters, "files_read"));
    });
  }
}

// A known issue: a scan counts as ended once all is listed, so the next begins while files are still pending.
TEST(NightsThatGain, EndCompleteThoughEachAsksForARescan) {
  bool is_complete = false;
  onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "wide"}, 200);
    sleepFor(1h);
    backUp(site);
    is_complete = shortNights(site, 12, [&](int) { site.parameters.rescan = true; }).verdict == Verdict::kComplete;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
}

}  // namespace
}  // namespace sheaf
