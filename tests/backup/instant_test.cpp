// The proof of one instant (backup/relist/proof.h).

#include "backup/watch.h"

namespace sheaf {
namespace {

TEST_P(Mounts, OnlyADirectoryThatNoPassFoundStillIsListed) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    site.make_source = [&](MemoryFilesystem& mounted) { return makeMountedSource(mounted, GetParam()); };
    site.before_stage = [&](const Stage& stage) {
      const auto state = decode<BackupState>(stage.state);
      const Place place{kRoot, std::to_string(state.relist.pass)};
      if (!filesystem.at(place)) makeFiles(filesystem, place, 1);
      // The still-changing directories never pause.
      filesystem.before_call = [&, pins = state.cursor.row.starts_with("relist/pin")](std::string_view) {
        if (pins) filesystem.chgrp(kRoot);
      };
    };
    const SnapshotRows rows(site.repository, site.backUp().info);
    std::map<ObjectId, Note::Reason> listed;
    for (const Note& note : rows.notes) listed.emplace(note.id, note.reason);
    // The last is a project, whose own pin finds it still.
    std::map<ObjectId, Note::Reason> expected{{kRoot, Note::kUnproved}};
    // With no ids, all below a changed directory is listed anew.
    if (GetParam() == Ids::kByPath) {
      for (const char* name : {"1", "2", "3"}) expected.emplace(rows.at({name}), Note::kStillChanging);
    }
    EXPECT_EQ(listed, expected);
  });
}

TEST_P(Mounts, DirectoriesThatKeepMovingHideNothingUnderComplete) {
  std::map<Verdict, int> verdicts;
  for (const uint64_t seed : seeds(60)) {
    onSite(seed, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::vector<ObjectId> parents = growTree(filesystem, kRoot, 1 + static_cast<int>(seed % 5), 0);
      std::vector<Place> moving;
      for (const char* name : {"x", "y", "z"}) makeFiles(filesystem, moving.emplace_back(kRoot, name), 2);
      const auto night = backUpWhile(site, GetParam(), std::array{0.02, 0.1, 0.5}[seed % 3], [&] {
        Place& place = moving[filesystem.random() % moving.size()];
        const Place next{parents[filesystem.random() % parents.size()], place.name};
        if (next != place) filesystem.rename(std::exchange(place, next), next);
      });
      ++verdicts[night.info.verdict];
      if (night.info.verdict == Verdict::kComplete) EXPECT_EQ(night.info.files, 6);
    });
  }
  EXPECT_GT(verdicts[Verdict::kComplete], 0);
  EXPECT_GT(verdicts[Verdict::kPartial], 0);
}

// The second move takes the directory to one that the pass has come to, and leaves no changed directory behind.
TEST_P(MountsWithIds, ADirectoryThatLeavesOneThatIsThenRemovedIsFound) {
  for (int run = 0; run < 400 && !HasFailure(); ++run) {
    onSite(1, {.logged = false, .page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      std::array<ObjectId, 3> parents;
      for (int i = 0; i < 3; ++i) parents.at(i) = makeFiles(filesystem, {kRoot, std::to_string(i)}, 0);
      std::ranges::rotate(parents, parents.begin() + run % 3);
      const Place doomed{parents[0], "doomed"};
      Place place{parents[1], "hidden"};
      const Place refuge{makeFiles(filesystem, doomed, 0), "hidden"};
      makeFiles(filesystem, place, 1);
      Watch watch(site, GetParam());
      int calls = 0;
      filesystem.before_call = [&](std::string_view) {
        if (++calls == run / 20) filesystem.rename(std::exchange(place, refuge), refuge);
        if (calls == 20 + run % 20 && place == refuge) {
          filesystem.rename(refuge, {parents[2], "hidden"});
          filesystem.remove(doomed);
        }
        watch.changed();
      };
      EXPECT_EQ(watch.backUp().info.files, 1);
    });
  }
}

// Subdirectories that a new listing finds still must not make up for the change that led to it.
TEST_P(Mounts, APassThatMetAChangeIsNeverQuiet) {
  for (int still = 0; still < 8; ++still) {
    onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      for (int i = 0; i < still; ++i) makeFiles(filesystem, {kRoot, std::to_string(i)}, 0);
      mount(site, GetParam());
      site.before_stage = [&](const Stage& stage) {
        const auto state = decode<BackupState>(stage.state);
        if (state.cursor.row.starts_with("relist/pass") && !filesystem.at({kRoot, "new"}))
          filesystem.make({kRoot, "new"}, FileType::kRegular);
        EXPECT_FALSE(state.relist.pass == 2 && state.relist.quiet) << still;
      };
      EXPECT_EQ(site.backUp().info.verdict, Verdict::kComplete);
    });
  }
}

TEST_P(Mounts, OneRenameNeitherHidesNorDoubles) {
  for (int call = 0; call < 80; ++call) {
    onSite(call, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const std::array tops{makeFiles(filesystem, {kRoot, "a"}, 1), makeFiles(filesystem, {kRoot, "b"}, 1)};
      const Place one{tops[0], "tree"};
      const Place other{tops[1], "tree"};
      makeFiles(filesystem, {makeFiles(filesystem, one, 1), "below"}, 2);
      if (call % 2 == 0) makeFiles(filesystem, {makeFiles(filesystem, other, 1), "below"}, 2);
      const auto night = backUpWith(site, GetParam(), call / 2, [&] {
        call % 2 == 0 ? filesystem.exchange(one, other) : filesystem.rename(one, other);
      });
      EXPECT_EQ(night.info.verdict, Verdict::kComplete);
      EXPECT_EQ(night.info.files, call % 2 == 0 ? 8 : 5);
    });
  }
}

// No pass is ever quiet here.
TEST_P(MountsWithIds, ADirectoryThatPausesNowAndThenIsProved) {
  onSite(1, kMount, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId busy = growTree(filesystem, kRoot, 40, 40).back();
    Watch watch(site, GetParam());
    int calls = 0;
    filesystem.before_call = [&](std::string_view) {
      if (++calls % 30 != 0) return;
      filesystem.make({busy, std::to_string(calls)}, FileType::kRegular);
      saveByRename(filesystem, {kRoot, "document"});
      watch.changed();
    };
    EXPECT_EQ(watch.backUp().info.verdict, Verdict::kComplete);
  });
}

// More directories than one task may watch, and clocks that are right, ahead and far ahead.
TEST_P(Mounts, AStillTreeIsProvedHoweverYoungItLooks) {
  for (const auto [directories, ahead] : {std::pair(3, 0), {3, 50}, {3, 86400}, {4200, 0}, {4200, 86400}}) {
    onSite(1, {.logged = false, .page_entries = 64, .clock_lag = -ahead, .young_seconds = 30},
           [&](MemorySite& site, MemoryFilesystem& filesystem) {
             growTree(filesystem, kRoot, directories, 3);
             mount(site, GetParam());
             const SnapshotInfo info = site.backUp().info;
             EXPECT_EQ(info.verdict, Verdict::kComplete);
             EXPECT_EQ(info.skipped, 0);
             EXPECT_EQ(info.files, 3);
           });
  }
}

}  // namespace
}  // namespace sheaf
