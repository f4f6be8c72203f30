// Projects that a night has finished, and that lack files all the same.

#include "backup/night.h"
#include "browse/projects.h"
#include "browse/skipped.h"

namespace sheaf {
namespace {

ProjectState stateAfter(MemorySite& site, const SnapshotInfo& info) {
  return stateOf(projectNamed(readProjects(site.repository, info), "lab").row);
}

TEST(LackingProjects, AFileThatIsBusyThreeNightsInARowIsALackUntilItIsSaved) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({makeFiles(filesystem, {kRoot, "lab"}, 1), "busy"}, FileType::kRegular, true);
    for (int night = 1; night <= 4; ++night) {
      const SnapshotInfo info = Night(site, {}).run([&] { filesystem.write(file); });
      EXPECT_EQ(info.verdict, Verdict::kComplete);
      EXPECT_EQ(stateAfter(site, info), night < 3 ? ProjectState::kProved : ProjectState::kInPart);
    }
    EXPECT_EQ(stateAfter(site, backUp(site).info), ProjectState::kProved);
  });
}

TEST(LackingProjects, ANightThatDoesNotComeToItDoesNotEndThatCount) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({makeFiles(filesystem, {kRoot, "lab"}, 1), "busy"}, FileType::kRegular, true);
    const auto write = [&] { filesystem.write(file); };
    for (int night = 1; night <= 2; ++night) Night(site, {}).run(write);
    Night cut(site, {.begin = 1'000'000});
    const SnapshotInfo info = cut.run([&] {
      write();
      if (cut.row == "catch-up/objects") cut.beginWindDown();
    });
    ASSERT_GT(info.pending, 0);
    EXPECT_EQ(counter(cut.counters, "files"), 0) << "what is pending is not saved";
    EXPECT_EQ(stateAfter(site, Night(site, {}).run(write)), ProjectState::kInPart);
  });
}

TEST(LackingProjects, SoIsOneThatIsMadeAnewEachDay) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId lab = makeFiles(filesystem, {kRoot, "lab"}, 1);
    for (int night = 1; night <= 3; ++night) {
      const ObjectId file = filesystem.make({lab, "new"}, FileType::kRegular, true);
      filesystem.rename({lab, "new"}, {lab, "busy"});
      const SnapshotInfo info = Night(site, {}).run([&] { filesystem.write(file); });
      EXPECT_EQ(stateAfter(site, info), night < 3 ? ProjectState::kProved : ProjectState::kInPart);
    }
  });
}

TEST(LackingProjects, OneWhoseFilesAreAllInLostIsNotSafeEvenUnderANewName) {
  onSite(1, {.logged = false, .page_entries = 64, .width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const ObjectId lab = makeFiles(filesystem, {kRoot, "lab"}, 0);
    makeFiles(filesystem, {lab, "study"}, 3);
    filesystem.rename({kRoot, "lab"}, {kRoot, "before"});
    backUp(site);
    filesystem.rename({kRoot, "before"}, {kRoot, "lab"});
    filesystem.rename({lab, "study"}, {makeFiles(filesystem, {lab, "archive"}, 0), "study"});
    Night night(site, {.begin = 1000});
    const SnapshotInfo info = night.run([&] {
      if (night.row == "walk/later") night.closeNow();
    });
    EXPECT_EQ(stateAfter(site, info), ProjectState::kInPart);
  });
}

TEST(LackingProjects, NoEarlierVersionIsSaidToBeKeptOfADirectoryThatWasNeverSaved) {
  for (uint64_t calls = 1; calls < 16; ++calls) {
    onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      for (const char* name : {"a", "b", "c"}) makeFiles(filesystem, {kRoot, name}, 1);
      SegmentCache cache(*site.store, site.repository.sealer());
      SnapshotReader snapshot(cache, site.repository.load(Night(site, {calls, calls}).run([] {})));
      forEachSkipped(snapshot, [](const SkippedName& skipped) {
        EXPECT_NE(skipped.kept, "old") << skipped.path;
        return true;
      });
    });
  }
}

}  // namespace
}  // namespace sheaf
