// What a cut night has of things that moved.

#include "backup/night.h"

namespace sheaf {
namespace {

// The walk misses it and drops it. The catch-up meets it as new, and closes after each number of calls.
TEST(MovedInACutNight, ADirectoryThatDodgesTheWalkKeepsItsFiles) {
  int cut = 0;
  int lacking = 0;
  Verdict verdict = Verdict::kIncomplete;
  for (uint64_t calls = 0; verdict == Verdict::kIncomplete; ++calls) {
    onSite(1, {.logged = true, .persistent = false, .width = 1, .lists_ids = false},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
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
             lacking += rows.copies() != before.contents;
             EXPECT_EQ(backUp(site).info.files, 9);
           });
  }
  EXPECT_GT(cut, 0);
  EXPECT_EQ(lacking, 0);
}

// The same without a log, where a pass meets it. Returns the verdict of a night that closes after so many of its calls.
Verdict dodgeAndCloseInAPass(uint64_t calls, bool opens_ids) {
  Verdict verdict = Verdict::kComplete;
  onSite(1, {.logged = false, .width = 1, .lists_ids = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId deep = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "home"}, 0), "deep"}, 0);
    const ObjectId project = makeFiles(filesystem, {deep, "project"}, 4);
    makeFiles(filesystem, {makeFiles(filesystem, {project, "below"}, 3), "further"}, 2);
    filesystem.make({project, "large"}, FileType::kRegular, true);
    if (!opens_ids) mount(site, Trust::Ids::kStable);
    sleepFor(1h);
    const SnapshotRows before(site.repository, site.backUp().info);

    Night night(site, {.begin = UINT64_MAX - 1});
    bool moved = false;
    uint64_t later_calls = 0;
    filesystem.failing = [&](ObjectId id) {
      if (id == deep && !std::exchange(moved, true)) filesystem.rename({deep, "project"}, {kRoot, "project"});
      return false;
    };
    const SnapshotInfo info = night.run([&] {
      if (night.row.starts_with("relist") && later_calls++ == calls) night.closeNow();
    });
    ASSERT_TRUE(moved);
    verdict = info.verdict;
    EXPECT_TRUE(SnapshotRows(site.repository, info).copies() == before.contents) << calls;
    EXPECT_EQ(info.errors, 0) << calls;
    const SnapshotInfo next = site.backUp().info;
    EXPECT_EQ(next.verdict, Verdict::kComplete) << calls;
    EXPECT_EQ(next.files, 10) << calls;
  });
  return verdict;
}

TEST(MovedInACutNight, ADirectoryThatAPassFindsAgainKeepsItsFiles) {
  for (const bool opens_ids : {false, true}) {
    SCOPED_TRACE(opens_ids);
    uint64_t calls = 0;
    while (dodgeAndCloseInAPass(calls, opens_ids) == Verdict::kIncomplete) ++calls;
    EXPECT_GT(calls, 20);
  }
}

// A directory leaves its path between its lookup and its listing. The night closes before a pass has listed it.
struct Dodge {
  enum Then { kIsReplaced, kComesBackByDay, kComesBackForThePasses } then;
  uint64_t moves_at = 0;
  uint64_t closes_after = 0;  // calls, from the move or from the start of the passes
};

// Returns whether that night has stored it empty. The next goes on with the rescan.
bool dodgeListing(const Dodge& dodge) {
  bool emptied = false;
  onSite(1, {.logged = false, .width = 1, .lists_ids = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const ObjectId user = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "home"}, 0), "user"}, 0);
    makeFiles(filesystem, {makeFiles(filesystem, {user, "walked last"}, 0), "below"}, 1);
    const ObjectId project = makeFiles(filesystem, {user, "project"}, 2);
    sleepFor(1h);
    // A first backup goes on even if its walk has ended.
    const bool in_passes = dodge.then == Dodge::kComesBackForThePasses;
    if (!in_passes) backUp(site);
    sleepFor(1h);
    const Place from = in_passes ? Place{kRoot, "home"} : Place{user, "project"};
    const Place away{MemoryFilesystem::kTop, "away"};
    Night night(site, {.begin = 10000});
    uint64_t calls = 0;
    const SnapshotInfo first = night.run([&] {
      if (night.calls() == dodge.moves_at) {
        filesystem.rename(from, away);
        if (dodge.then == Dodge::kIsReplaced) makeFiles(filesystem, from, 1);
      }
      if (night.calls() < dodge.moves_at || (in_passes && !night.row.starts_with("relist"))) return;
      if (in_passes && filesystem.at(away)) filesystem.rename(away, from);
      if (calls++ == dodge.closes_after) in_passes ? night.closeNow() : night.beginWindDown();
    });
    const auto is_empty = [&](const SnapshotRows& rows) {
      return rows.at({"home", "user", "project"}) == project && !rows.at({"home", "user", "project", "0"});
    };
    const SnapshotRows cut(site.repository, first);
    emptied = is_empty(cut) && std::ranges::count(cut.notes, project, &Note::id) == 0;
    if (!emptied) return;
    if (dodge.then == Dodge::kComesBackByDay) filesystem.rename(away, from);
    sleepFor(1h);
    const SnapshotRows rows(site.repository, Night(site, {.begin = 10000}).run([] {}));
    const bool is_listed = dodge.then == Dodge::kIsReplaced && std::ranges::count(rows.notes, project, &Note::id) > 0;
    EXPECT_TRUE(!is_empty(rows) || is_listed) << dodge.then << " " << dodge.moves_at << " " << dodge.closes_after;
  });
  return emptied;
}

TEST(MovedInACutNight, ADirectoryThatDodgedItsListingDoesNotPassForAnEmptyOne) {
  for (const Dodge::Then then : {Dodge::kIsReplaced, Dodge::kComesBackByDay, Dodge::kComesBackForThePasses}) {
    int emptied = 0;
    for (uint64_t moves_at = 1; moves_at < 40; ++moves_at) {
      for (uint64_t calls = 4; calls < 60 && dodgeListing({then, moves_at, calls}); ++calls) ++emptied;
    }
    EXPECT_GT(emptied, 0) << then;
  }
}

// A rescan by ids lists the inner directory, though the outer one is newly excluded. So one stage drops both.
TEST(MovedInACutNight, NothingOfANewlyExcludedTreeIsLost) {
  int dropped = 0;
  Verdict verdict = Verdict::kIncomplete;
  for (uint64_t calls = 0; verdict == Verdict::kIncomplete; ++calls) {
    onSite(1, {.logged = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId outer = makeFiles(filesystem, {kRoot, "outer"}, 0);
      const ObjectId inner = makeFiles(filesystem, {outer, "inner"}, 2);
      const ObjectId file = filesystem.at({inner, "0"});
      sleepFor(1h);
      backUp(site);
      ObjectId deep = kRoot;
      for (int depth = 0; depth < 8; ++depth) deep = makeFiles(filesystem, {deep, "new"}, 0);
      filesystem.rename({inner, "0"}, {deep, "moved"});
      site.parameters.excludes = {"outer"};
      site.parameters.rescan = true;
      const SnapshotInfo info = Night(site, {.begin = calls}).run([] {});
      verdict = info.verdict;
      const SnapshotRows rows(site.repository, info);
      EXPECT_EQ(info.errors, 0) << calls;
      EXPECT_THAT(rows.lostPaths(), testing::IsEmpty());
      dropped += !rows.records.contains(file);
      EXPECT_EQ(backUp(site).info.files, 1) << calls;
    });
  }
  EXPECT_GT(dropped, 0);
}

// A file and a directory move into a new tree, and are written there. Two nights close after so many calls.
// Returns how often what was written is at an old place.
int countLeftBehind(uint64_t calls, bool hurries, int& kept) {
  int left_behind = 0;
  onSite(1, {.logged = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({kRoot, "draft"}, FileType::kRegular);
    const ObjectId project = makeFiles(filesystem, {kRoot, "project"}, 1);
    sleepFor(1h);
    const SnapshotRows before(site.repository, backUp(site).info);
    ObjectId deep = kRoot;
    for (int depth = 0; depth < 20; ++depth) deep = makeFiles(filesystem, {deep, "private"}, 0);
    for (const char* name : {"draft", "project"}) filesystem.rename({kRoot, name}, {deep, name});
    filesystem.write(file);
    const ObjectId added = filesystem.make({project, "new"}, FileType::kRegular);
    sleepFor(1h);
    for (int night = 0; night < 2; ++night) {
      const Night::Plan plan{.begin = calls, .hurry = hurries ? calls : UINT64_MAX};
      const SnapshotInfo info = Night(site, plan).run([] {});
      const SnapshotRows rows(site.repository, info);
      EXPECT_EQ(findInventedRights(filesystem, rows), "") << calls;
      const bool has_new_draft = rows.at({"draft"}) == file && rows.contents.at(file) != before.contents.at(file);
      const bool has_new_file = rows.at({"project"}) == project && rows.contents.contains(added);
      // An old record would wait its turn, with a count of links that proves nothing.
      if (night == 0 && has_new_draft) EXPECT_FALSE(rows.records.at(file).old);
      kept += (has_new_draft && has_new_file) || rows.lost.contains(file);
      if (night == 0 && rows.lost.contains(file)) EXPECT_EQ(rows.lost.at(file).contents, before.contents.at(file));
      if (has_new_draft || has_new_file) EXPECT_EQ(info.verdict, Verdict::kIncomplete) << calls;
      left_behind += has_new_draft + has_new_file;
    }
    site.parameters.rescan = calls % 2 == 0;
    const SnapshotRows last(site.repository, backUp(site).info);
    for (const ObjectId id : {file, project})
      EXPECT_EQ(last.records.at(id).attributes.mode, before.records.at(id).attributes.mode) << calls;
  });
  return left_behind;
}

TEST(MovedInACutNight, WhatIsWrittenAtANewPlaceIsNotAtTheOld) {
  int kept = 0;
  for (uint64_t calls = 0; calls < 60; ++calls) EXPECT_EQ(countLeftBehind(calls, false, kept), 0) << calls;
  EXPECT_GT(kept, 0);
}

TEST(MovedInACutNight, WithNoTimeToLookUpTheOldNamesAllKeepsItsRights) {
  int kept = 0;
  for (uint64_t calls = 0; calls < 60; ++calls) countLeftBehind(calls, true, kept);
  EXPECT_GT(kept, 0);
}

TEST(MovedInACutNight, WhatIsWrittenAfterTheCutKeepsItsModeIfTheRunEndsWithoutItsLog) {
  onSite(1, {.logged = true}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId project = makeFiles(filesystem, {kRoot, "project"}, 2);
    const ObjectId secret = filesystem.at({project, "0"});
    const ObjectId other = filesystem.at({project, "1"});
    backUp(site);
    for (const ObjectId file : {secret, other}) filesystem.write(file);
    sleepFor(1h);
    Night night(site, {.begin = UINT64_MAX - 1, .loses_source = true});
    const SnapshotInfo info = night.run([&] {
      if (night.row != "catch-up/objects" || !filesystem.at({kRoot, "project"})) return;
      filesystem.rename({kRoot, "project"}, {MemoryFilesystem::kTop, "project"});
      filesystem.options.clock_lag = -1;
      filesystem.write(secret);
      night.closeNow();
    });
    const SnapshotRows rows(site.repository, info);
    EXPECT_EQ(rows.records.at(secret).version, filesystem.find(secret)->version);
    EXPECT_EQ(rows.records.at(secret).attributes.mode, 0755);
    EXPECT_EQ(rows.records.at(other).attributes.mode, 0755);
  });
}

// `inner` leaves the root in a gap of the log, and `outer`, which held it, then moves into it.
TEST(MovedInACutNight, AMoveBelowALostDirectoryClosesNoCycle) {
  int kept = 0;
  for (uint64_t calls = 1; calls < 50; ++calls) {
    onSite(1, {.logged = true, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId outer = makeFiles(filesystem, {kRoot, "outer"}, 1);
      const ObjectId inner = makeFiles(filesystem, {outer, "inner"}, 1);
      backUp(site);
      filesystem.rename({outer, "inner"}, {MemoryFilesystem::kTop, "inner"});
      makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "new"}, 1), "newer"}, 1);
      filesystem.dropReaders(0);
      sleepFor(1h);
      uint64_t made = 0;
      const SnapshotInfo info = Night(site, {.begin = calls}).run([&] {
        if (++made == calls) filesystem.rename({kRoot, "outer"}, {inner, "outer"});
      });
      EXPECT_THAT(site.repository.load(info).facts.rescan_reason, testing::Not(testing::HasSubstr("audit"))) << calls;
      kept += SnapshotRows(site.repository, info).lostPaths().contains("outer/inner/0");
      backUp(site);
    });
  }
  EXPECT_GT(kept, 0);
}

TEST(MovedInACutNight, ANameThatIsNoLongerExcludedIsPendingAndNoError) {
  int pending = 0;
  for (uint64_t calls = 0; calls < 60; ++calls) {
    onSite(1, {.logged = true}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId project = makeFiles(filesystem, {kRoot, "old"}, 2);
      site.parameters.excludes = {"/old/0"};
      backUp(site);
      filesystem.rename({kRoot, "old"}, {kRoot, "new"});
      sleepFor(1h);
      const SnapshotInfo info = Night(site, {.begin = calls, .hurry = calls}).run([] {});
      EXPECT_EQ(info.errors, 0) << calls;
      for (const Note& note : SnapshotRows(site.repository, info).notes)
        pending += note.place == Place{project, "0"} && lackOf(note).isPending();
      EXPECT_EQ(backUp(site).info.files, 2);
    });
  }
  EXPECT_GT(pending, 0);
}

// A note on the directory follows it to its new place.
TEST(MovedInACutNight, ANewFileAtTheNameOfADirectoryThatHasLeftIsSavedOrListed) {
  int unlisted = 0;
  Verdict verdict = Verdict::kIncomplete;
  for (uint64_t calls = 1; verdict == Verdict::kIncomplete; ++calls) {
    onSite(1, {.logged = false, .width = 1, .lists_ids = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.make_source = [](MemoryFilesystem& mounted) {
        std::unique_ptr<Source> view = makeMountedSource(mounted, Trust::Ids::kStable);
        const_cast<SourceInfo&>(view->info()).trust.versions = Trust::Versions::kFrozen;
        return view;
      };
      const Place name{makeFiles(filesystem, {kRoot, "big"}, 40), "x"};
      makeFiles(filesystem, name, 1);
      backUp(site);
      filesystem.rename(name, {kRoot, "x"});
      const ObjectId file = filesystem.make(name, FileType::kRegular);
      sleepFor(24h);
      const SnapshotInfo info = Night(site, {.begin = calls}).run([] {});
      verdict = info.verdict;
      const SnapshotRows rows(site.repository, info);
      const auto tells = [&](const Note& note) {
        return note.place == name || note.id == file || note.id == name.parent || note.id == kRoot;
      };
      unlisted += !rows.contents.contains(file) && std::ranges::none_of(rows.notes, tells);
    });
  }
  EXPECT_EQ(unlisted, 0);
}

}  // namespace
}  // namespace sheaf
