// What a cut night has of things that moved.

#include <gtest/gtest-spi.h>

#include "backup/night.h"

namespace sheaf {
namespace {

// The walk misses it and drops it. The catch-up meets it as new, and closes after each number of calls.
TEST(MovedInACutNight, ADirectoryThatDodgesTheWalkKeepsItsFiles) {
  int cut = 0;
  Verdict verdict = Verdict::kIncomplete;
  for (uint64_t calls = 0; verdict == Verdict::kIncomplete; ++calls) {
    onSite(1, {.logged = true, .persistent = false, .width = 1, .lists_ids = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId deep = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "home"}, 0), "deep"}, 0);
      const ObjectId project = makeFiles(filesystem, {deep, "project"}, 4);
      makeFiles(filesystem, {makeFiles(filesystem, {project, "below"}, 3), "further"}, 2);
      sleepFor(1h);
      const SnapshotRows before(site.repository, backUp(site).info);

      Night night(site, {.begin = UINT64_MAX - 1});
      bool moved = false;
      uint64_t later_calls = 0;
      filesystem.failing = [&](ObjectId id) {
        if (id == deep && !std::exchange(moved, true)) filesystem.rename({deep, "project"}, {kRoot, "project"});
        return false;
      };
      const SnapshotInfo info = night.run([&] {
        if (night.row.starts_with("catch-up") && later_calls++ == calls) night.closeNow();
      });
      ASSERT_TRUE(moved);
      verdict = info.verdict;
      const SnapshotRows rows(site.repository, info);
      cut += verdict == Verdict::kIncomplete && rows.at({"project"});
      EXPECT_TRUE(rows.contents == before.contents) << calls << " calls: " << rows.contents.size() << " files";
      EXPECT_EQ(backUp(site).info.files, 9);
    });
  }
  EXPECT_GT(cut, 0);
}

// A known issue, so this is expected to fail.
TEST(MovedInACutNight, WhatIsWrittenAtANewPlaceIsNotKeptOpenAtTheOld) {
  int kept = 0;
  int open = 0;
  for (uint64_t calls = 0; calls < 30; ++calls) {
    onSite(1, {.logged = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId file = filesystem.make({kRoot, "draft"}, FileType::kRegular);
      sleepFor(1h);
      const SnapshotRows before(site.repository, backUp(site).info);
      const ObjectId deep = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "private"}, 0), "deep"}, 0);
      filesystem.rename({kRoot, "draft"}, {deep, "draft"});
      filesystem.write(file);
      const SnapshotRows rows(site.repository, Night(site, {.begin = calls}).run([] {}));
      if (rows.at({"draft"}) != file) return;
      ++kept;
      open += rows.contents.at(file) != before.contents.at(file) && (rows.records.at(file).attributes.mode & 077) != 0;
    });
  }
  EXPECT_GT(kept, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(open, 0), "open");
}

}  // namespace
}  // namespace sheaf
