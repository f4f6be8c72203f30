// What takes a grade from a project. Seeded seasons seldom show these, since most such grades would be true by luck.

#include "backup/night.h"
#include "support/project_oracle.h"

namespace sheaf {
namespace {

constexpr MemoryFilesystem::Options kNoLog{.logged = false, .page_entries = 64, .width = 1};

ProjectRow rowOf(MemorySite& site, const SnapshotInfo& info, ByteView name) {
  return projectNamed(readProjects(site.repository, info), name).row;
}

// One project never rests, so the whole tree has no proof.
SnapshotInfo runBesideFrantic(MemorySite& site, const std::function<void(const Night&)>& between_calls,
                              Trust::Ids ids = Trust::Ids::kStable) {
  mount(site, ids);
  const ObjectId frantic = makeFiles(site.filesystem, {kRoot, "frantic"}, 1);
  sleepFor(1h);
  Night night(site, {});
  return night.run([&] {
    sleepFor(10ms);
    site.filesystem.chgrp(frantic);
    between_calls(night);
  });
}

TEST(LostGrades, ADirectoryThatMovesInTheNightLeavesBothProjectsUnproved) {
  for (const bool needs_pin : {false, true}) {
    onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const Place from{makeFiles(filesystem, {kRoot, "from"}, 1), "moves"};
      const Place to{makeFiles(filesystem, {kRoot, "to"}, 1), "moved"};
      makeFiles(filesystem, from, 2);
      makeFiles(filesystem, {kRoot, "quiet"}, 1);
      const SnapshotInfo info = runBesideFrantic(site, [&](const Night& night) {
        if (night.row == "relist/pass" && filesystem.at(from)) filesystem.rename(from, to);
        if (night.row == "relist/pass" && needs_pin) filesystem.chgrp(to.parent);
      });
      EXPECT_EQ(stateOf(rowOf(site, info, "from")), ProjectState::kSaved);
      EXPECT_EQ(stateOf(rowOf(site, info, "to")), ProjectState::kSaved);
      EXPECT_EQ(stateOf(rowOf(site, info, "quiet")), ProjectState::kProved);
    });
  }
}

TEST(LostGrades, APinProvesNothingWhileEachSweepFindsAnotherChange) {
  for (const int sweeps_with_change : {1, 3}) {
    onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId top = makeFiles(filesystem, {kRoot, "project"}, 0);
      std::vector<ObjectId> cold;
      for (const char* name : {"a", "b", "c"}) cold.push_back(makeFiles(filesystem, {top, name}, 1));
      int sweeps = 0;
      std::string last_row;
      const SnapshotInfo info = runBesideFrantic(site, [&](const Night& night) {
        if (std::exchange(last_row, night.row) == night.row) return;
        if (night.row == "relist/pass") filesystem.chgrp(top);
        if (night.row == "relist/projects/sweep" && sweeps < sweeps_with_change) filesystem.chgrp(cold[sweeps++]);
      });
      EXPECT_EQ(rowOf(site, info, "project").proved, sweeps_with_change < 3);
    });
  }
}

// A gap hides a day's writes. Then a directory moves from where the rescan has not been to where it has.
TEST(LostGrades, TheLogVouchesForNothingThatACutRescanHasNotSeen) {
  for (const int night_of_move : {0, 1, 2}) {
    for (uint64_t calls = 10; calls < 70; calls += 3) {
      onSite(calls, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        std::vector<ObjectId> tops;
        std::vector<ObjectId> files;
        for (int number = 0; number < 12; ++number) {
          tops.push_back(makeFiles(filesystem, {kRoot, std::to_string(number)}, 0));
          const ObjectId moves = makeFiles(filesystem, {tops.back(), "moves"}, 0);
          files.push_back(filesystem.at({makeFiles(filesystem, {moves, "below"}, 1), "0"}));
        }
        site.parameters.excludes = {"/by/path"};  // a rescan by id would claim nothing
        backUp(site);
        ProjectOracle oracle(filesystem, {});
        sleepFor(1h);
        for (const ObjectId file : files) filesystem.write(file);
        oracle.look();
        filesystem.dropReaders(0);
        for (int number = 0; number < 4; ++number) {
          sleepFor(24h);
          Night night(site, {.begin = calls, .hurry = calls + 100});
          const SnapshotInfo info = night.run([&] {
            sleepFor(1s);
            const bool is_due = number == night_of_move && (number > 0 || night.calls() + 1 >= calls);
            if (!is_due || !filesystem.rename({tops[5], "moves"}, {tops[11], "moved"})) return;
            filesystem.rename({tops[6], "moves"}, {tops[0], "moved"});
            oracle.look();
          });
          EXPECT_EQ(oracle.check(SnapshotRows(site.repository, info), readProjects(site.repository, info)), "")
              << "on night " << number << ", with the move on night " << night_of_move;
          // The log has made whatever moved pending, so the oracle alone does not see these.
          const Handover next = readHandover(site.repository.load(info));
          SegmentCache cache(*site.store, site.repository.sealer());
          TableReader unseen(cache, next.tables.unseen);
          for (const auto& [path, row] : readProjects(site.repository, info)) {
            const bool is_unseen = unseen.get(idKey(row.id)).has_value();
            EXPECT_FALSE(row.proved && (number == 0 ? next.rescan_cut_short : is_unseen)) << path;
          }
        }
      });
    }
  }
}

// A night is cut among a directory's entries. In the next its turn fails, and it is listed for what is new alone.
TEST(LostGrades, AListingForWhatIsOutstandingEndsNoErrorOfTheTurn) {
  for (const bool closes : {false, true}) {
    Verdict verdict = Verdict::kIncomplete;
    for (uint64_t calls = 1; verdict == Verdict::kIncomplete; ++calls) {
      onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
        mount(site, Trust::Ids::kStable);
        const ObjectId top = makeFiles(filesystem, {kRoot, "project"}, 0);
        const ObjectId directory = makeFiles(filesystem, {top, "directory"}, 3);
        makeFiles(filesystem, {directory, "replaced"}, 1);
        sleepFor(1h);
        backUp(site);
        filesystem.rename({directory, "replaced"}, {MemoryFilesystem::kTop, "away"});
        makeFiles(filesystem, {directory, "replaced"}, 1);
        ProjectOracle oracle(filesystem, {});
        sleepFor(24h);
        verdict = Night(site, {calls, calls + 100}).run([] { sleepFor(100ms); }).verdict;
        for (const bool fails : {true, false}) {
          sleepFor(24h);
          Night night(site, {1000, 1000});
          filesystem.failing = [&](ObjectId id) { return fails && id == top && night.row == "walk/tree/turns"; };
          const SnapshotInfo info = night.run([&] {
            if (fails && closes && night.row == "walk/later") night.beginWindDown();
          });
          filesystem.failing = [](ObjectId) { return false; };
          EXPECT_EQ(oracle.check(SnapshotRows(site.repository, info), readProjects(site.repository, info)), "")
              << calls << " calls, closes: " << closes;
        }
      });
    }
  }
}

TEST(LostGrades, APinProvesNoProjectThatHasLeftTheSource) {
  for (const bool leaves : {false, true}) {
    onSite(1, kNoLog, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      site.parameters.projects = {"/above/*"};
      const ObjectId top = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "above"}, 0), "project"}, 1);
      const auto between_calls = [&](const Night& night) {
        if (night.row == "relist/pass") filesystem.chgrp(top);
        if (leaves && night.row == "relist/projects/pin")
          filesystem.rename({kRoot, "above"}, {MemoryFilesystem::kTop, "away"});
      };
      EXPECT_EQ(rowOf(site, runBesideFrantic(site, between_calls, Trust::Ids::kOpenable), "project").proved, !leaves);
    });
  }
}

}  // namespace
}  // namespace sheaf
