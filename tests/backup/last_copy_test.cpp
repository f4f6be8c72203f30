// A name keeps its last good version until the file that has taken it is saved.

#include "backup/night.h"

namespace sheaf {
namespace {

constexpr ObjectId kTop = MemoryFilesystem::kTop;

TEST(LastCopy, AnUnreadableFileHasThatOfItsPathUntilItIsRead) {
  for (int variant = 0; variant < 8; ++variant) {
    const bool large = variant & 1;
    const bool whole_directory = variant & 2;
    onSite(variant, {.logged = variant < 4, .all_recent = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 0);
      const ObjectId saved = filesystem.make({directory, "f"}, FileType::kRegular, large);
      const SnapshotRows before(site.repository, backUp(site).info);
      const ObjectId staging = makeFiles(filesystem, {kTop, "new"}, 0);
      const ObjectId fresh = filesystem.make({staging, "f"}, FileType::kRegular, large);
      if (whole_directory) {
        filesystem.rename({kRoot, "d"}, {kTop, "old"});
        filesystem.rename({kTop, "new"}, {kRoot, "d"});
      } else {
        filesystem.rename({staging, "f"}, {directory, "f"});
      }
      filesystem.failing = [&](ObjectId id) { return id == fresh; };
      for (int night = 0; night < 2; ++night) {
        SnapshotRows rows(site.repository, backUp(site, Verdict::kPartial).info);
        EXPECT_TRUE(rows.records.at(rows.at({"d", "f"})).old);
        EXPECT_EQ(rows.contents[rows.at({"d", "f"})], before.contents.at(saved));
      }
      filesystem.failing = [](ObjectId) { return false; };
      backUp(site);
    });
  }
}

// Returns the new file, whose links have replaced the directory's three.
ObjectId replaceByLinks(MemoryFilesystem& filesystem, ObjectId directory) {
  const ObjectId fresh = filesystem.make({kTop, "fresh"}, FileType::kRegular, true);
  for (const char* name : {"0", "1", "large"}) {
    filesystem.link(fresh, {kTop, name});
    filesystem.rename({kTop, name}, {directory, name});
  }
  return fresh;
}

TEST(LastCopy, EachLinkOfAnUnreadableFileHasThatOfItsOwnPath) {
  for (int variant = 0; variant < 4; ++variant) {
    onSite(variant, {.logged = variant < 2}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 2);
      filesystem.make({directory, "large"}, FileType::kRegular, true);
      if (variant == 3) mount(site, Trust::Ids::kStable);
      const SnapshotRows before(site.repository, site.backUp().info);
      const ObjectId fresh = replaceByLinks(filesystem, directory);
      filesystem.failing = [&](ObjectId id) { return id == fresh; };
      for (int night = 0; night < 3; ++night) {
        site.parameters.rescan = variant == 1 && night > 0;
        SnapshotRows rows(site.repository, site.backUp().info);
        for (const char* name : {"0", "1", "large"}) {
          EXPECT_EQ(rows.contents[rows.at({"d", name})], before.contents.at(before.at({"d", name}))) << name;
          EXPECT_TRUE(rows.records.at(rows.at({"d", name})).old) << name;
        }
      }
      filesystem.failing = [](ObjectId) { return false; };
      site.parameters.rescan = false;
      const SnapshotRows rows(site.repository, site.backUp().info);
      EXPECT_EQ(rows.backlinks.at(fresh).size(), 3);
      EXPECT_THAT(rows.notes, testing::IsEmpty());
    });
  }
}

TEST(LastCopy, ALinkKeepsThatOfItsPathWhenTheOthersGo) {
  for (const char* last : {"0", "1", "large"}) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 0);
      for (const char* name : {"0", "1", "large"}) filesystem.make({directory, name}, FileType::kRegular, *name != '1');
      const SnapshotRows before(site.repository, backUp(site).info);
      const ObjectId fresh = replaceByLinks(filesystem, directory);
      filesystem.failing = [&](ObjectId id) { return id == fresh; };
      site.backUp();
      for (const std::string_view name : {"0", "1", "large"}) {
        if (name != last) filesystem.remove({directory, Bytes(name)});
      }
      site.parameters.rescan = true;
      SnapshotRows rows(site.repository, site.backUp().info);
      EXPECT_EQ(rows.contents[rows.at({"d", last})], before.contents.at(before.at({"d", last}))) << last;
    });
  }
}

TEST(LastCopy, ALinkThatAnotherUnreadableFileReplacesKeepsThatOfItsPath) {
  for (const char* name : {"0", "1", "large"}) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 2);
      filesystem.make({directory, "large"}, FileType::kRegular, true);
      const SnapshotRows before(site.repository, backUp(site).info);
      std::set failing{replaceByLinks(filesystem, directory)};
      filesystem.failing = [&](ObjectId id) { return failing.contains(id); };
      site.backUp();
      failing.insert(filesystem.make({kTop, "next"}, FileType::kRegular));
      filesystem.rename({kTop, "next"}, {directory, name});
      SnapshotRows rows(site.repository, site.backUp().info);
      EXPECT_EQ(rows.contents[rows.at({"d", name})], before.contents.at(before.at({"d", name}))) << name;
    });
  }
}

TEST(LastCopy, SoHasEachLinkOfOneThatShortNightsLeave) {
  for (uint64_t run = 0; run < 120 && !HasFailure(); ++run) {
    onSite(run, {.logged = run % 2 == 0}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 2);
      filesystem.make({directory, "large"}, FileType::kRegular, true);
      const SnapshotRows before(site.repository, backUp(site).info);
      const ObjectId fresh = replaceByLinks(filesystem, directory);
      const Contents now = MemoryFilesystem::contents(fresh, 0, filesystem.find(fresh)->attributes.size);
      for (const uint64_t calls : {run / 2 % 30, filesystem.random() % 30, uint64_t{10'000}}) {
        const SnapshotInfo info = Night(site, {.begin = calls}).run([] {});
        SnapshotRows rows(site.repository, info);
        for (const char* name : {"0", "1", "large"}) {
          const Contents& last = info.pending == 0 ? now : before.contents.at(before.at({"d", name}));
          EXPECT_THAT(rows.contents[rows.at({"d", name})], testing::AnyOf(now, last)) << name << " after " << calls;
        }
        // A look of several nights, which began as the tree changed, is unproved.
        EXPECT_TRUE(calls < 30 || (info.pending + info.errors == 0 && (run % 2 == 1 || info.unproved == 0)));
      }
    });
  }
}

TEST(LastCopy, NoNameGetsThatOfAnother) {
  for (const bool moves : {false, true}) {
    onSite(1, {}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, moves ? 2 : 1);
      backUp(site);
      if (moves) filesystem.rename({directory, "1"}, {kRoot, "moved"});
      const ObjectId fresh = replaceByLinks(filesystem, directory);
      filesystem.failing = [&](ObjectId id) { return id == fresh; };
      for (int night = 0; night < 2; ++night) {
        const SnapshotRows rows(site.repository, backUp(site, Verdict::kPartial).info);
        EXPECT_TRUE(rows.contents.contains(rows.at({"d", "0"})));
        for (const char* name : {"1", "large"}) EXPECT_FALSE(rows.contents.contains(rows.at({"d", name}))) << name;
      }
    });
  }
}

TEST(LastCopy, OnlyAFileThatHasMovedLeavesNoneBehind) {
  for (int variant = 0; variant < 4; ++variant) {
    const bool moves = variant & 1;
    onSite(variant, {.logged = variant < 2}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId saved = filesystem.make({kRoot, "f"}, FileType::kRegular, true);
      if (!moves) filesystem.link(saved, {kRoot, "g"});
      const SnapshotRows before(site.repository, backUp(site).info);
      if (moves) filesystem.rename({kRoot, "f"}, {kRoot, "g"});
      const ObjectId fresh = filesystem.make({kTop, "new"}, FileType::kRegular, true);
      filesystem.rename({kTop, "new"}, {kRoot, "f"});
      filesystem.failing = [&](ObjectId id) { return id == fresh; };
      SnapshotRows rows(site.repository, backUp(site, Verdict::kPartial).info);
      EXPECT_EQ(rows.contents[rows.at({"g"})], before.contents.at(saved));
      EXPECT_EQ(rows.contents.contains(fresh), !moves);
    });
  }
}

TEST(LastCopy, ANewDirectoryThatCannotBeListedHasTheEntriesOfItsPath) {
  for (int variant = 0; variant < 8; ++variant) {
    const bool rescans = variant & 1;
    onSite(variant, {.logged = variant < 4}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId directory = makeFiles(filesystem, {kRoot, "d"}, 2);
      const ObjectId below = makeFiles(filesystem, {directory, "below"}, 0);
      const ObjectId large = filesystem.make({below, "large"}, FileType::kRegular, true);
      const ObjectId linked = filesystem.make({directory, "linked"}, FileType::kRegular, variant & 2);
      filesystem.link(linked, {kRoot, "link"});
      const SnapshotRows before(site.repository, backUp(site).info);
      filesystem.rename({directory, "1"}, {kRoot, "moved"});
      filesystem.rename({kRoot, "d"}, {kTop, "old"});
      const ObjectId fresh = makeFiles(filesystem, {kRoot, "d"}, 1);
      filesystem.failing = [&](ObjectId id) { return id == fresh; };
      for (int night = 0; night < 3; ++night) {
        site.parameters.rescan = rescans && night > 0;
        SnapshotRows rows(site.repository, backUp(site, Verdict::kPartial).info);
        EXPECT_EQ(rows.contents[rows.at({"d", "0"})], before.contents.at(before.at({"d", "0"})));
        EXPECT_EQ(rows.contents[rows.at({"d", "below", "large"})], before.contents.at(large));
        EXPECT_EQ(rows.contents[rows.at({"d", "linked"})], before.contents.at(linked));
        EXPECT_EQ(rows.contents.size(), before.contents.size() + 1) << "what has moved is there once";
      }
      filesystem.failing = [](ObjectId) { return false; };
      EXPECT_FALSE(SnapshotRows(site.repository, backUp(site).info).records.contains(large));
    });
  }
}

TEST(LastCopy, SoHasOneThatAShortNightLeaves) {
  for (const bool logged : {true, false}) {
    int pending = 0;
    for (uint64_t calls = 0; calls < 40; ++calls) {
      onSite(calls, {.logged = logged}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        const ObjectId saved = filesystem.make({kRoot, "f"}, FileType::kRegular, true);
        backUp(site);
        const ObjectId fresh = filesystem.make({kRoot, "f.new"}, FileType::kRegular, true);
        filesystem.rename({kRoot, "f.new"}, {kRoot, "f"});
        const SnapshotRows rows(site.repository, Night(site, {.begin = calls}).run([] {}));
        EXPECT_TRUE(rows.contents.contains(rows.at({"f"})));
        pending += rows.at({"f"}) == fresh && rows.records.at(fresh).old;
        EXPECT_FALSE(SnapshotRows(site.repository, backUp(site).info).records.contains(saved));
      });
    }
    EXPECT_GT(pending, 0);
  }
}

}  // namespace
}  // namespace sheaf
