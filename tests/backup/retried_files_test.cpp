// Backlogs that still come before the day's changes in a short night.

#include <gtest/gtest-spi.h>

#include "backup/night.h"

namespace sheaf {
namespace {

// A known issue: they count among the changed objects, which come before the new names.
TEST(RetriedFiles, WaitBehindTheDaysNewFiles) {
  bool is_saved = false;
  onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId project = makeFiles(filesystem, {kRoot, "project"}, 200);
    const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
    filesystem.failing = [&](ObjectId id) { return id != project && filesystem.holds(project, id); };
    sleepFor(1h);
    EXPECT_EQ(site.backUp().info.errors, 200);
    filesystem.failing = [](ObjectId) { return false; };
    const ObjectId thesis = filesystem.make({home, "thesis"}, FileType::kRegular);
    is_saved = SnapshotRows(site.repository, Night(site, {.begin = 100}).run([] {})).contents.contains(thesis);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_saved), "is_saved");
}

// A known issue: a rescan that was cut in a new directory goes on there, and takes no new look at the rest.
TEST(NewData, DelaysNoEditOfTheNextDayWithoutALog) {
  bool are_saved = true;
  for (uint64_t calls = 100; calls < 400; calls += 50) {
    onSite(1, {.logged = false, .page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      const Place thesis{makeFiles(filesystem, {kRoot, "home"}, 1), "0"};
      sleepFor(1h);
      backUp(site);
      makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "drop"}, 100), "data"}, 500);
      for (int night = 0; night < 3; ++night) {
        filesystem.write(filesystem.at(thesis));
        sleepFor(24h);
        const SnapshotRows rows(site.repository, Night(site, {.begin = calls}).run([] { sleepFor(1s); }));
        const MemoryFilesystem::Object& file = *filesystem.find(filesystem.at(thesis));
        const bool is_saved = rows.contents.at(rows.at({"home", "0"})) ==
                              MemoryFilesystem::contents(filesystem.at(thesis), file.version, file.attributes.size);
        EXPECT_TRUE(is_saved || night > 0);
        are_saved &= is_saved;
      }
    });
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_saved), "are_saved");
}

}  // namespace
}  // namespace sheaf
