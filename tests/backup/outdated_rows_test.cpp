// What short nights leave in the catalog, and the catch-up must not believe: a second name, or an old count of links.

#include "backup/night.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kOneCallAtATime{.page_entries = 64, .width = 1};

// During a gap `shelf` leaves `former`, which is then removed. The rescan meets it in `home`, and so it has two names
// while the catch-up looks for a place for `project`. Backlinks sort by the ids of their directories.
void moveBelowTwoNames(bool former_is_first, bool home_moves) {
  onSite(1, kOneCallAtATime, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    std::map<std::string, ObjectId> ids;
    for (const char* name : former_is_first ? std::array{"former", "home"} : std::array{"home", "former"})
      ids[name] = makeFiles(filesystem, {kRoot, name}, 0);
    const ObjectId shelf = makeFiles(filesystem, {ids["former"], "shelf"}, 0);
    const ObjectId project = makeFiles(filesystem, {shelf, "project"}, 2);
    sleepFor(1h);
    backUp(site);
    filesystem.rename({ids["former"], "shelf"}, {ids["home"], "shelf"});
    filesystem.dropReaders(0);
    ASSERT_EQ(Night(site, {.begin = 0}).run([] {}).verdict, Verdict::kIncomplete);

    sleepFor(24h);
    filesystem.remove({kRoot, "former"});
    Night night(site, {.begin = UINT64_MAX - 1});
    bool moved = false;
    const auto there_and_back = [&](const Place& place) {
      filesystem.rename(place, {place.parent, "aside"});
      filesystem.rename({place.parent, "aside"}, place);
    };
    filesystem.failing = [&](ObjectId id) {
      if (id != filesystem.at({project, "0"}) || std::exchange(moved, true)) return false;
      there_and_back({shelf, "project"});
      if (home_moves) there_and_back({kRoot, "home"});
      return false;
    };
    const SnapshotInfo info = night.run([] {});
    ASSERT_TRUE(moved);
    EXPECT_EQ(info.verdict, Verdict::kComplete);
    EXPECT_EQ(SnapshotRows(site.repository, info).at({"home", "shelf", "project"}), project);
  });
}

TEST(OutdatedRows, ADirectoryIsSettledBelowOneThatStillHasItsOldName) {
  for (const bool former_is_first : {true, false}) moveBelowTwoNames(former_is_first, false);
}

TEST(OutdatedRows, AlsoIfNeitherNameLeadsToTheRootYet) {
  for (const bool former_is_first : {true, false}) moveBelowTwoNames(former_is_first, true);
}

// A saved file, which gets a second name deep in a new tree while the log has a gap.
ObjectId linkDuringAGap(MemorySite& site, MemoryFilesystem& filesystem) {
  const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "near"}, 1), "0"});
  sleepFor(1h);
  backUp(site);
  ObjectId far = kRoot;
  for (int depth = 0; depth < 10; ++depth) far = makeFiles(filesystem, {far, "far"}, 0);
  filesystem.link(file, {far, "link"});
  filesystem.write(file);
  filesystem.dropReaders(0);
  sleepFor(24h);
  return file;
}

void expectItsCopyStays(MemorySite& site, const SnapshotInfo& info, ObjectId file) {
  EXPECT_TRUE(SnapshotRows(site.repository, info).copies().contains(file));
}

TEST(OutdatedRows, AFileThatLosesItsKnownNameIsNotDeletedUntilTheRescanHasEnded) {
  for (uint64_t calls = 0; calls < 60; ++calls) {
    onSite(calls, kOneCallAtATime, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId file = linkDuringAGap(site, filesystem);
      Night(site, {.begin = 0}).run([] {});
      sleepFor(24h);
      filesystem.remove({filesystem.at({kRoot, "near"}), "0"});
      filesystem.remove({kRoot, "near"});
      expectItsCopyStays(site, Night(site, {.begin = calls}).run([] {}), file);
      const Oracle oracle(filesystem);
      EXPECT_EQ(oracle.check(site.repository, Night(site, {.begin = UINT64_MAX - 1}).run([] {})), "");
    });
  }
}

TEST(OutdatedRows, NorIfItLosesItInTheFirstNightOfThatRescan) {
  for (uint64_t calls = 0; calls < 60; ++calls) {
    onSite(calls, {.page_entries = 64, .width = 1, .lists_ids = false},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             const ObjectId file = linkDuringAGap(site, filesystem);
             const Place known{filesystem.at({kRoot, "near"}), "0"};
             Night night(site, {.begin = calls});
             const SnapshotInfo info = night.run([&] {
               if (night.opened && filesystem.at(known)) filesystem.remove(known);
             });
             expectItsCopyStays(site, info, file);
             backUp(site);
           });
  }
}

}  // namespace
}  // namespace sheaf
