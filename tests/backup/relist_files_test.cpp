// The names and contents of files that move while there is no log.

#include "backup/watch.h"

namespace sheaf {
namespace {

TEST_P(MountsWithIds, OneRotationStoresEveryLogOnce) {
  for (int call = 0; call < 20; ++call) {
    onSite(call, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId logs = makeFiles(filesystem, {kRoot, "logs"}, 8);
      const auto night = backUpWith(site, GetParam(), call, [&] { rotate(filesystem, logs, 8); });
      EXPECT_EQ(night.info.verdict, Verdict::kComplete);
      const SnapshotRows rows(site.repository, night.info);
      for (const auto& [name, id] : filesystem.find(logs)->children) EXPECT_EQ(rows.at({"logs", name}), id);
    });
  }
}

TEST_P(MountsWithIds, AFileIsReadUnderTheNameThatIsLeft) {
  for (int call = 0; call < 40; ++call) {
    onSite(call, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::array places{Place{makeFiles(filesystem, {kRoot, "a"}, 1), "x"},
                              Place{makeFiles(filesystem, {kRoot, "b"}, 1), "x"}};
      const ObjectId file = filesystem.make(places[0], FileType::kRegular, call % 4 < 2);
      filesystem.link(file, places[1]);
      const auto night = backUpWith(site, GetParam(), call, [&] { saveByRename(filesystem, places[call % 2]); });
      const SnapshotRows rows(site.repository, night.info);
      EXPECT_TRUE(rows.contents.contains(file));
      EXPECT_TRUE(rows.backlinks.at(file).contains(places[1 - call % 2]));
      EXPECT_EQ(night.info.files, 4);
    });
  }
}

// The walk sees a link under two names, and the directory of the first is gone before a pass can correct that.
TEST(Mounts, ALinkIsNotDoubledByADirectoryThatNoPassReaches) {
  for (int call = 0; call < 60; ++call) {
    onSite(call % 2, {.logged = false, .page_entries = 64, .width = 1},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             const std::array<Bytes, 2> names{call % 2 == 0 ? "a" : "b", call % 2 == 0 ? "b" : "a"};
             const Place from{makeFiles(filesystem, {kRoot, names[0]}, 2), "link"};
             const Place to{makeFiles(filesystem, {kRoot, names[1]}, 2), "link"};
             filesystem.link(filesystem.make({kRoot, "file"}, FileType::kRegular), from);
             const auto night = backUpWith(site, Ids::kStable, call / 2, [&] {
               filesystem.rename(from, to);
               filesystem.rename({kRoot, names[0]}, {MemoryFilesystem::kTop, "gone"});
             });
             EXPECT_LE(night.info.files, 6);
           });
  }
}

TEST(Mounts, LinksThatComeAndGoCostAFileNoNameThatStays) {
  for (uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    onSite(seed, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "still"}, 1), "0"});
      const std::array busy{makeFiles(filesystem, {kRoot, "a"}, 1), makeFiles(filesystem, {kRoot, "z"}, 1)};
      if (seed % 2 == 0) site.backUp();
      filesystem.before_call = [&](std::string_view) {
        if (filesystem.random() % 4 != 0) return;
        const Place place{busy[filesystem.random() % 2], "link"};
        filesystem.at(place) ? filesystem.remove(place) : filesystem.link(file, place);
      };
      EXPECT_EQ(SnapshotRows(site.repository, site.backUp().info).at({"still", "0"}), file);
    });
  }
}

TEST_P(MountsWithIds, AMovedNameOfAFileThatHadTwoLinksIsStoredOnce) {
  for (int call = 0; call < 60; ++call) {
    onSite(call, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      std::array<Place, 3> places;
      for (int i = 0; i < 3; ++i) places.at(i) = {makeFiles(filesystem, {kRoot, std::to_string(i)}, 0), "moved"};
      std::ranges::shuffle(places, filesystem.random);
      places[2].name = "removed";
      const ObjectId file = filesystem.make(places[0], FileType::kRegular);
      filesystem.link(file, places[2]);
      const auto night = backUpWith(site, GetParam(), call / 3, [&] {
        filesystem.remove(places[2]);
        filesystem.rename(places[0], places[1]);
      });
      const std::set<Place> stored = SnapshotRows(site.repository, night.info).backlinks.at(file);
      EXPECT_EQ(std::ranges::count(stored, "moved", &Place::name), 1);
    });
  }
}

// It moves to and fro during the passes, and once more while its names are looked up. Just before, its file loses or
// gains a second link.
TEST_P(MountsWithIds, ANameOfALinkedFileThatMovesBetweenTwoLookupsIsStoredOnce) {
  for (int seed = 0; seed < 400; ++seed) {
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const bool gains = seed >= 200;
      std::array<Place, 2> places;
      for (int i = 0; i < 2; ++i) places.at(i) = {makeFiles(filesystem, {kRoot, std::to_string(i)}, 0), "moved"};
      const ObjectId file = filesystem.make(places[0], FileType::kRegular);
      if (!gains) filesystem.link(file, {kRoot, "other"});
      site.make_source = [&](MemoryFilesystem& mounted) { return makeMountedSource(mounted, GetParam()); };
      std::optional<int> calls_left;
      site.before_stage = [&](const Stage& stage) {
        if (stage.name != "settling" || calls_left) return;
        if (gains) filesystem.link(file, {kRoot, "other"});
        if (!gains) filesystem.remove({kRoot, "other"});
        calls_left = seed % 20;
      };
      filesystem.before_call = [&](std::string_view) {
        if (calls_left ? (*calls_left)-- != 0 : filesystem.random() % 2 == 0) return;
        filesystem.rename(places[0], places[1]);
        std::swap(places[0], places[1]);
      };
      const SnapshotInfo info = site.backUp().info;
      const std::set<Place> stored = SnapshotRows(site.repository, info).backlinks[file];
      EXPECT_LE(std::ranges::count(stored, "moved", &Place::name), 1);
      // It may have dodged every listing, or every reading.
      EXPECT_TRUE(!stored.empty() || info.skipped > 0 || info.verdict != Verdict::kComplete);
    });
  }
}

TEST(Mounts, AChangedFileThatOnlyAPassMeetsIsRead) {
  onSite(5, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 1);
    const ObjectId file = filesystem.at({closed, "0"});
    site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kStable); };
    const SnapshotRows before(site.repository, site.backUp().info);
    filesystem.write(file);
    filesystem.failing = [&](ObjectId id) { return id == closed; };
    const Place added{kRoot, "added"};
    site.before_stage = [&](const Stage& stage) {
      if (stage.name == "list again" && !filesystem.at(added)) filesystem.link(file, added);
    };
    const SnapshotRows after(site.repository, site.backUp().info);
    EXPECT_NE(after.contents.at(after.at({"added"})), before.contents.at(before.at({"closed", "0"})));
  });
}

}  // namespace
}  // namespace sheaf
