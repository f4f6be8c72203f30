// What an unproved night keeps of the last snapshot (backup/keep/kept.h, strays.cpp).

#include <gtest/gtest-spi.h>

#include "backup/night.h"
#include "backup/watch.h"

namespace sheaf {
namespace {

class KeptSubtrees : public testing::TestWithParam<Ids> {
 protected:
  SnapshotRows backUpUnproved(MemorySite& site) {
    site.filesystem.before_call = [&](std::string_view) { site.filesystem.chgrp(kRoot); };
    const SnapshotInfo info = site.backUp().info;
    site.filesystem.before_call = [](std::string_view) {};
    EXPECT_EQ(info.verdict, Verdict::kPartial);
    EXPECT_EQ(info.errors, 0);
    return {site.repository, info};
  }
};
INSTANTIATE_TEST_SUITE_P(Ids, KeptSubtrees, testing::Values(Ids::kByPath, Ids::kStable));

TEST_P(KeptSubtrees, StayForThreeUnprovedNights) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId below = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "tree"}, 1), "below"}, 1);
    filesystem.make({below, "large"}, FileType::kRegular, true);
    mount(site, GetParam());
    const SnapshotRows first(site.repository, site.backUp().info);
    filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
    for (int night = 0; night < 3; ++night) {
      const SnapshotRows rows = backUpUnproved(site);
      EXPECT_EQ(rows.names, first.names);
      EXPECT_EQ(rows.contents, first.contents);
      const auto keeps = [&](const Note& note) { return note.id == rows.at({"tree"}) && note.error == ENOENT; };
      EXPECT_EQ(std::ranges::count_if(rows.notes, keeps), 1);
    }
    EXPECT_THAT(backUpUnproved(site).names, testing::IsEmpty());
  });
}

TEST_P(KeptSubtrees, IncludeTheFilesOfADirectoryThatLeftBeforeItWasListed) {
  for (int call = 0; call < 12; ++call) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      makeFiles(filesystem, {kRoot, "tree"}, 2);
      mount(site, GetParam());
      const SnapshotRows first(site.repository, site.backUp().info);
      int calls = 0;
      filesystem.before_call = [&](std::string_view) {
        filesystem.chgrp(kRoot);
        if (calls++ == call) filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
      };
      EXPECT_EQ(SnapshotRows(site.repository, site.backUp().info).contents, first.contents) << call;
    });
  }
}

TEST(KeptSubtree, NoRenameCostsALastCopyWhereverTheRunCloses) {
  for (const uint64_t seed : seeds(400)) {
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<ObjectId> directories = growTree(filesystem, kRoot, 8, 16);
      mount(site, Ids::kStable);
      const SnapshotRows first(site.repository, site.backUp().info);
      int renames = 0;
      // These are read after all names are known, so a run can close in its walk with no name pending.
      for (const auto& [id, record] : first.records) {
        if (record.data == ObjectRecord::kChunked) filesystem.write(id);
      }
      const uint64_t begin = 1 + filesystem.random() % 200;
      const SnapshotInfo info = Night(site, {.begin = begin, .loses_source = seed % 2 == 0}).run([&] {
        if (filesystem.random() % 6 != 0) return;
        const Place place = *filesystem.find(directories[1 + filesystem.random() % 8])->places.begin();
        filesystem.rename(place, {place.parent, fmt::format("r{}", ++renames)});
      });
      const SnapshotRows rows(site.repository, info);
      for (const auto& [id, contents] : first.contents) EXPECT_TRUE(rows.contents.contains(id)) << id.low;
    });
    if (HasFailure()) return;
  }
}

TEST_P(KeptSubtrees, GoOnTheFirstProvedNight) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    makeFiles(filesystem, {kRoot, "tree"}, 1);
    mount(site, GetParam());
    site.backUp();
    filesystem.rename({kRoot, "tree"}, {MemoryFilesystem::kTop, "tree"});
    EXPECT_TRUE(backUpUnproved(site).at({"tree", "0"}));
    const SnapshotRows rows(site.repository, site.backUp().info);
    EXPECT_THAT(rows.names, testing::IsEmpty());
    EXPECT_THAT(rows.notes, testing::IsEmpty());
  });
}

TEST_P(KeptSubtrees, LackWhatIsExcludedOrSeenElsewhere) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId tree = makeFiles(filesystem, {kRoot, "tree"}, 3);
    makeFiles(filesystem, {kRoot, "private"}, 1);
    mount(site, GetParam());
    site.backUp();
    site.parameters.excludes = {"private", "1"};
    filesystem.rename({tree, "2"}, {kRoot, "moved"});
    for (const char* name : {"tree", "private"}) filesystem.rename({kRoot, name}, {MemoryFilesystem::kTop, name});
    const SnapshotRows rows = backUpUnproved(site);
    EXPECT_TRUE(rows.at({"tree", "0"}));
    EXPECT_FALSE(rows.at({"tree", "1"}));
    EXPECT_EQ(static_cast<bool>(rows.at({"tree", "2"})), GetParam() == Ids::kByPath);
    EXPECT_FALSE(rows.at({"private"}));
  });
}

TEST_P(KeptSubtrees, HaveTheLinksThatAFileHasNotBeenSeenToLose) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId tree = makeFiles(filesystem, {kRoot, "tree"}, 2);
    const ObjectId other = makeFiles(filesystem, {kRoot, "other"}, 0);
    filesystem.link(filesystem.at({tree, "0"}), {kRoot, "0"});
    filesystem.link(filesystem.at({tree, "0"}), {other, "0"});
    filesystem.link(filesystem.at({tree, "1"}), {kRoot, "1"});
    mount(site, GetParam());
    site.backUp();
    filesystem.rename({tree, "1"}, {kRoot, "moved"});
    for (const char* name : {"tree", "other"}) filesystem.rename({kRoot, name}, {MemoryFilesystem::kTop, name});
    for (int night = 0; night < 2; ++night) {
      const SnapshotRows rows = backUpUnproved(site);
      for (const char* name : {"tree", "other"}) EXPECT_TRUE(rows.contents.contains(rows.at({name, "0"})));
      EXPECT_EQ(static_cast<bool>(rows.at({"tree", "1"})), GetParam() == Ids::kByPath);
    }
    EXPECT_EQ(SnapshotRows(site.repository, site.backUp().info).names.size(), 3);
  });
}

TEST_P(KeptSubtrees, ShowNothingThatALinkedFileHasGotElsewhere) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId open = makeFiles(filesystem, {kRoot, "open"}, 1);
    const ObjectId file = filesystem.at({open, "0"});
    filesystem.link(file, {MemoryFilesystem::kTop, "outside"});
    mount(site, GetParam());
    const SnapshotRows first(site.repository, site.backUp().info);
    filesystem.rename({open, "0"}, {makeFiles(filesystem, {kRoot, "private"}, 0), "0"});
    filesystem.remove({kRoot, "open"});
    filesystem.write(file);
    const SnapshotRows rows = backUpUnproved(site);
    ASSERT_TRUE(rows.at({"open"}));
    const ObjectId kept = rows.at({"open", "0"});
    EXPECT_TRUE(!kept || rows.contents.at(kept) == first.contents.at(kept));
  });
}

// A stated limit where ids cannot be opened. survivors_test.cpp has the other sources.
TEST(KeptSubtree, StaysIfItHasMovedIntoADirectoryThatCannotBeListed) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "project"}, 1), "0"});
    const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
    mount(site, Ids::kStable);
    site.backUp();
    filesystem.failing = [&](ObjectId id) { return id == closed; };
    filesystem.rename({kRoot, "project"}, {closed, "project"});
    sleepFor(1h);
    const SnapshotInfo info = site.backUp().info;
    EXPECT_EQ(info.verdict, Verdict::kPartial);
    const bool kept = SnapshotRows(site.repository, info).contents.contains(file);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(kept), "kept");
  });
}

TEST(Mounts, ADirectoryOfTheLastSnapshotThatDodgesEveryListingIsFoundByItsId) {
  for (const bool excluded : {false, true}) {
    onSite(2, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.excludes = {"private"};
      const ObjectId busy = makeFiles(filesystem, {kRoot, "busy"}, 1);
      const Place inside{makeFiles(filesystem, {kRoot, excluded ? "private" : "public"}, 0), "dodger"};
      const Place outside{MemoryFilesystem::kTop, "dodger"};
      const ObjectId dodger = makeFiles(filesystem, {kRoot, "dodger"}, 3);
      site.make_source = [](MemoryFilesystem& mounted) { return makeMountedSource(mounted, Ids::kOpenable); };
      site.backUp();
      filesystem.rename({kRoot, "dodger"}, outside);
      filesystem.before_call = [&](std::string_view call) {
        saveByRename(filesystem, {busy, "0"});
        if (call == "parentOf" && filesystem.at(outside)) filesystem.rename(outside, inside);
      };
      const SnapshotRows rows(site.repository, site.backUp().info);
      EXPECT_EQ(filesystem.at(inside), dodger);
      EXPECT_EQ(rows.contents.contains(filesystem.at({dodger, "0"})), !excluded);
    });
  }
}

}  // namespace
}  // namespace sheaf
