// An untouched tree becomes complete, whatever the length of its nights.

#include <gtest/gtest-spi.h>

#include "backup/night.h"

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

// A known issue, so this is expected to fail: each night begins the listing anew.
TEST(NightsThatGain, EndCompleteThoughOneListingTakesLongerThanANight) {
  Verdict verdict = Verdict::kIncomplete;
  onSite(1, {.logged = false, .cookies = Cookies::kSaved, .page_entries = 1, .width = 1},
         [&](MemorySite& site, MemoryFilesystem& filesystem) {
           makeFiles(filesystem, {kRoot, "wide"}, 100);
           backUp(site);
           for (int nights = 0; nights < 20 && verdict != Verdict::kComplete; ++nights) {
             sleepFor(24h);
             verdict = Night(site, {60, 60}).run([] { sleepFor(1s); }).verdict;
           }
         });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, Verdict::kComplete), "kComplete");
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

}  // namespace
}  // namespace sheaf
