// Where the files that the last night could not read come in a short night.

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

}  // namespace
}  // namespace sheaf
