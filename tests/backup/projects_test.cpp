// The projects' rows, night after night, with all that can happen to a night.

#include <absl/cleanup/cleanup.h>

#include "backup/night.h"
#include "support/project_oracle.h"

namespace sheaf {
namespace {

enum class Kind : uint8_t { kLog, kLogForOneRun, kNoLog, kMount, kMountWithHandles, kCount };

ProjectRow rowOf(MemorySite& site, const SnapshotInfo& info, ByteView name) {
  return projectNamed(readProjects(site.repository, info), name).row;
}

// What a mistake would make of a row, for the oracle to object to.
using Mistake = std::function<void(ProjectRow&, const SnapshotInfo&)>;

class Season {
 public:
  Season(MemorySite& site, Kind kind, Mistake mistake, bool has_long_turn)
      : site_(site), kind_(kind), mistake_(std::move(mistake)), has_long_turn_(has_long_turn) {
    if (kind == Kind::kMount) mount(site, Trust::Ids::kStable);
    if (kind == Kind::kMountWithHandles) mount(site, Trust::Ids::kOpenable);
    if (draw(4) == 0) site.parameters.projects = {"/a/*", "/b/?", "!/b/a", "/[c-z]"};
    if (draw(5) == 0) site.parameters.excludes = {draw(2) == 0 ? "d" : "/*/b/c"};
    for (const char* name : {"a", "b", "c"}) filesystem_.make({kRoot, name}, FileType::kDirectory);
    change(filesystem_, kGrowingMix, 40 + draw(160));
    if (has_long_turn) {
      const ObjectId large = makeFiles(filesystem_, {kRoot, "z"}, 0);
      for (int number = 0; number < 40; ++number) makeFiles(filesystem_, {large, std::to_string(number)}, 6);
      backUp(site);
    }
    oracle_.emplace(filesystem_, site.parameters.excludes);
  }

  // The first objection.
  std::string run() {
    const bool is_short = draw(2) == 0 || has_long_turn_;
    std::string flaw;
    for (int number = 0; number < 7 && flaw.empty(); ++number) {
      day();
      flaw = night(has_long_turn_ ? number > 0 : is_short && draw(6) > 0);
      if (!flaw.empty()) flaw = fmt::format("night {}: {}", number, flaw);
    }
    return flaw;
  }

  bool hasRepeatedATurn() const {
    return std::ranges::any_of(turns_, [](const auto& each) { return each.second.size() > 1; });
  }

 private:
  uint64_t draw(uint64_t count) { return filesystem_.random() % count; }

  void changeOnce(const ChurnMix& mix) {
    filesystem_.change(mix);
    oracle_->look();
  }

  void day() {
    sleepFor(1h);
    for (uint64_t left = draw(3) == 0 ? 0 : draw(20); left > 0; --left) changeOnce({3, 2, 4, 1, 3, 2, 1});
    if (filesystem_.options.logged && draw(6) == 0) filesystem_.dropReaders(0);
    site_.parameters.full = draw(20) == 0;
    const uint64_t bad = draw(5) == 0 ? 6 + draw(100) : 0;
    filesystem_.failing = [bad](ObjectId id) { return id.low == bad; };
    has_errors_ = bad != 0;
    sleepFor(23h);
  }

  std::string night(bool is_short) {
    const Time began = wallClock();
    const uint64_t churn_per_mille = std::array{0, 5, 30, 100}[draw(4)];
    const ChurnMix mix = draw(2) == 0 ? ChurnMix{3, 2, 4, 1, 3, 2, 1, 0, 1} : ChurnMix{.mkdir = 1, .rename = 4};
    const auto between_calls = [&] {
      sleepFor(100ms);
      if (draw(1000) < churn_per_mille) changeOnce(mix);
    };
    SnapshotInfo info;
    if (is_short) {
      const uint64_t calls = has_long_turn_ ? 80 + draw(120) : 20 + draw(300);
      info = Night(site_, {calls, calls + draw(200), draw(12) == 0, false, 100ms}).run(between_calls);
    } else {
      site_.repeat_share = draw(3) == 0 ? 0.1 : 0;
      filesystem_.before_call = [&](std::string_view) { between_calls(); };
      site_.parameters.started = wallClock();
      info = site_.backUp().info;
      filesystem_.before_call = [](std::string_view) {};
    }
    const SnapshotRows rows(site_.repository, info);
    std::vector<Project> projects = readProjects(site_.repository, info);
    for (const auto& [path, row] : projects) {
      if (row.saved >= info.time()) turns_[{info.time(), row.id}].insert(*row.saved);
    }
    for (Project& project : projects) mistake_(project.row, info);
    std::string flaw = checkSums(site_.repository, info, rows) + oracle_->check(rows, projects);
    if (flaw.empty()) flaw = oracle_->checkRestores(rows, projects, lostPartsOf(site_.repository, info, projects));
    if (flaw.empty() && !is_short && !has_errors_) flaw = checkEarned(projects, began);
    return flaw;
  }

  // A night that has had its time saves all, and proves those that were quiet, or with a log all.
  std::string checkEarned(const std::vector<Project>& projects, Time began) const {
    for (const auto& [path, row] : projects) {
      if (row.gone) continue;
      if (row.saved < began) return fmt::format("/{} is not saved", path);
      if (!row.proved && (kind_ <= Kind::kLogForOneRun || oracle_->wasQuiet(row.id, began)))
        return fmt::format("/{} is not proved", path);
    }
    return {};
  }

  MemorySite& site_;
  MemoryFilesystem& filesystem_ = site_.filesystem;
  const Kind kind_;
  const Mistake mistake_;
  const bool has_long_turn_;
  std::map<std::pair<Time, ObjectId>, std::set<Time>> turns_;  // by look and project
  std::optional<ProjectOracle> oracle_;
  bool has_errors_ = false;
};

// With `repeats`, one project is too large for a night.
std::string runSeason(uint64_t seed, const Mistake& mistake, int* repeats = nullptr) {
  const auto kind = static_cast<Kind>(seed % static_cast<uint64_t>(Kind::kCount));
  const MemoryFilesystem::Options options{.names = 5 + seed % 3,
                                          .large_share = seed % 4 == 0 ? 0.05 : 0,
                                          .logged = kind <= Kind::kLogForOneRun,
                                          .persistent = kind == Kind::kLog,
                                          .page_entries = seed % 2 == 0 ? 64U : 2U,
                                          .width = seed % 7 == 0 ? 4U : 1U,
                                          .clock_lag = seed % 11 == 0 ? 5 : 0,
                                          .young_seconds = seed % 13 < 4 ? 2 : 0};
  std::string flaw;
  onSite(seed, options, [&](MemorySite& site, MemoryFilesystem&) {
    Season season(site, kind, mistake, repeats != nullptr);
    flaw = season.run();
    if (repeats != nullptr) *repeats += season.hasRepeatedATurn();
  });
  return flaw;
}

TEST(Projects, KeepBothGradesAndTheirSums) {
  for (const uint64_t seed : seeds(100)) {
    const std::string flaw = runSeason(seed, [](ProjectRow&, const SnapshotInfo&) {});
    if (!flaw.empty()) ADD_FAILURE() << "seed " << seed << ", " << flaw;
  }
}

// journal/bugs/changing-trees/a-name-missed-by-an-old-path.md
TEST(Projects, ANameThatWasSeenTonightOutweighsAMissByAnOldPath) {
  EXPECT_EQ(runSeason(933013476, [](ProjectRow&, const SnapshotInfo&) {}), "");
}

TEST(Projects, KeepThemBesideALongTurn) {
  int repeats = 0;
  int seasons = 0;
  for (const uint64_t seed : seeds(20)) {
    EXPECT_EQ(runSeason(seed, [](ProjectRow&, const SnapshotInfo&) {}, &repeats), "") << "seed " << seed;
    ++seasons;
  }
  RecordProperty("repeats", repeats);
  EXPECT_GE(repeats, seasons / 20);
}

TEST(Projects, TheOracleObjectsToGradesThatWereNotEarned) {
  const std::map<std::string, Mistake> mistakes{
      {"is not there", [](ProjectRow& row, const SnapshotInfo& info) { row.saved = info.time(); }},
      {"lacks its contents", [](ProjectRow& row, const SnapshotInfo& info) { row.saved = info.finished; }},
      {"fits no instant", [](ProjectRow& row, const SnapshotInfo&) { row.proved = row.saved.has_value(); }},
      {"is not proved", [](ProjectRow& row, const SnapshotInfo& info) { row.proved &= info.unproved == 0; }}};
  for (const auto& [objection, mistake] : mistakes) {
    uint64_t seed = 0;
    while (seed < 500 && runSeason(seed, mistake).find(objection) == std::string::npos) ++seed;
    EXPECT_LT(seed, 500) << objection;
  }
}

TEST(Projects, AMovedDirectoryCostsTheSameWhateverItHolds) {
  std::vector<uint64_t> written;
  for (const int directories : {1, 300}) {
    onSite(1, {.page_entries = 64}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId from = makeFiles(filesystem, {kRoot, "from"}, 1);
      const ObjectId to = makeFiles(filesystem, {kRoot, "to"}, 1);
      const ObjectId moves = makeFiles(filesystem, {from, "moves"}, 0);
      for (int i = 0; i < directories; ++i) makeFiles(filesystem, {moves, std::to_string(i)}, 10);
      const Snapshot base = site.repository.load(backUp(site).info);
      filesystem.rename({from, "moves"}, {to, "moved"});
      const SnapshotInfo info = backUp(site).info;
      written.push_back(rowCount(newerThan(site.repository.load(info).tables[kSumsTable], base.stamp)));
      EXPECT_EQ(rowOf(site, info, "from").files, 1);
      EXPECT_EQ(rowOf(site, info, "to").files, 1 + 10 * directories);
    });
  }
  EXPECT_THAT(written, testing::ElementsAre(3, 3));
}

TEST(Projects, ManyDirectoriesAreAddedUpInStages) {
  onSite(1, {.page_entries = 4096, .width = 64}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    std::vector<ObjectId> directories{kRoot};
    for (int i = 0; i < 2000; ++i) {
      const ObjectId parent = directories[filesystem.random() % directories.size()];
      directories.push_back(makeFiles(filesystem, {parent, std::to_string(i)}, 0));
    }
    bool climbed = false;
    beforeRow(site, "seal/sums", [&] { climbed = true; });
    const SnapshotInfo info = site.backUp().info;
    EXPECT_TRUE(climbed);
    EXPECT_EQ(checkSums(site.repository, info, SnapshotRows(site.repository, info)), "");
  });
}

// Tiny segments make a table of billions from a few thousand directories.
TEST(Projects, TheLastTaskReadsLittleOfALargeTable) {
  const absl::Cleanup restore = [usual = std::exchange(tableShape(), {.segment_bytes = 512})] { tableShape() = usual; };
  onSite(1, {.page_entries = 4096, .width = 64}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    std::vector<ObjectId> directories{kRoot};
    const auto grow = [&](int count) {
      for (; count > 0; --count) {
        const ObjectId parent = directories[count % 20 == 0 ? 0 : filesystem.random() % directories.size()];
        directories.push_back(makeFiles(filesystem, {parent, std::to_string(directories.size())}, 0));
      }
    };
    for (const int count : {2000, 300, 1}) {
      grow(count);
      uint64_t postings = 0;
      uint64_t fetched = 0;
      site.before_stage = [&](const Stage& stage) {
        // A first backup writes each directory's row once.
        EXPECT_LE(rowCount(tableOf(stage.tables, inputOf(kNewSumsTable))), directories.size());
        if (decode<BackupState>(stage.state).cursor.row != "seal/packs") return;
        postings += rowCount(tableOf(stage.tables, inputOf(kPostingsTable)));
        fetched = rowCount(tableOf(stage.tables, kTopSumsTable));
      };
      const SnapshotInfo info = site.backUp().info;
      EXPECT_EQ(checkSums(site.repository, info, SnapshotRows(site.repository, info)), "");
      EXPECT_LE(postings, 8);
      EXPECT_EQ(fetched, count > 1 ? readProjects(site.repository, info).size() - 1 : 0);
      EXPECT_LE(overlapDepth(site.repository.load(info).tables[kSumsTable]), count == 2000 ? 2 : 5);
    }
  });
}

TEST(Projects, OneThatCannotBeListedKeepsItsTime) {
  onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 2);
    const ObjectId file = filesystem.at({makeFiles(filesystem, {kRoot, "one file"}, 2), "0"});
    makeFiles(filesystem, {kRoot, "sound"}, 2);
    const SnapshotInfo first = Night(site, {}).run([] {});
    sleepFor(24h);
    filesystem.write(file);
    filesystem.failing = [&](ObjectId id) { return id == closed || id == file; };
    const SnapshotInfo info = Night(site, {}).run([] {});
    EXPECT_EQ(rowOf(site, info, "closed").saved, first.time());
    EXPECT_EQ(stateOf(rowOf(site, info, "closed")), ProjectState::kInPart);
    EXPECT_EQ(rowOf(site, info, "one file").saved, info.time());
    EXPECT_EQ(stateOf(rowOf(site, info, "one file")), ProjectState::kInPart);
    EXPECT_EQ(rowOf(site, info, "one file").last_proved_in, first.id);
    EXPECT_EQ(stateOf(rowOf(site, info, "sound")), ProjectState::kProved);
  });
}

// A name that seems to have moved has the next night list its directory, which ends the note of an error there.
TEST(Projects, WhatAnErrorHidFromALookIsSeenOnceTheErrorIsNotListed) {
  Verdict verdict = Verdict::kIncomplete;
  for (uint64_t calls = 1; verdict == Verdict::kIncomplete; ++calls) {
    onSite(1, {.logged = false, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      const ObjectId closed = makeFiles(filesystem, {kRoot, "closed"}, 0);
      const ObjectId below = makeFiles(filesystem, {closed, "below"}, 0);
      filesystem.make({closed, "moves"}, FileType::kRegular);
      makeFiles(filesystem, {kRoot, "a"}, 3);
      const ObjectId other = makeFiles(filesystem, {kRoot, "z"}, 3);
      sleepFor(1h);
      backUp(site);
      filesystem.rename({closed, "moves"}, {other, "moved"});
      const ObjectId hidden = filesystem.make({below, "new"}, FileType::kRegular);
      sleepFor(24h);
      filesystem.failing = [&](ObjectId id) { return id == closed; };
      verdict = Night(site, {calls, calls}).run([] { sleepFor(100ms); }).verdict;
      filesystem.failing = [](ObjectId) { return false; };
      sleepFor(24h);
      const SnapshotInfo info = Night(site, {1000, 1000}).run([] {});
      if (info.errors > 0) return;
      EXPECT_EQ(SnapshotRows(site.repository, info).at({"closed", "below", "new"}), hidden) << calls;
    });
  }
}

// One changes in every pass, and another never rests, so the whole tree has no pause.
TEST(Projects, OneThatPausesIsProvedByAPinOfItsOwn) {
  onSite(1, {.logged = false, .page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const ObjectId steady = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "steady"}, 2), "out"}, 2);
    const ObjectId frantic = makeFiles(filesystem, {kRoot, "frantic"}, 2);
    const ObjectId quiet = makeFiles(filesystem, {kRoot, "quiet"}, 0);
    for (int number = 0; number < 60; ++number) makeFiles(filesystem, {quiet, std::to_string(number)}, 0);
    sleepFor(1h);
    ProjectOracle oracle(filesystem, {});
    sleepFor(1h);
    int calls = 0;
    const SnapshotInfo info = Night(site, {}).run([&] {
      sleepFor(10ms);
      filesystem.chgrp(frantic);
      if (++calls % 40 != 0) return;
      filesystem.make({steady, fmt::format("new{}", calls)}, FileType::kRegular);
      oracle.look();
    });
    EXPECT_EQ(info.verdict, Verdict::kPartial);
    EXPECT_EQ(stateOf(rowOf(site, info, "steady")), ProjectState::kProved);
    EXPECT_EQ(stateOf(rowOf(site, info, "quiet")), ProjectState::kProved);
    EXPECT_EQ(stateOf(rowOf(site, info, "frantic")), ProjectState::kSaved);
    const Note still_changing{.reason = Note::kUnproved, .id = steady};
    EXPECT_THAT(SnapshotRows(site.repository, info).notes, testing::Contains(testing::Field(&Note::id, steady)));
    EXPECT_THAT(std::string(lackOf(still_changing).meaning),
                testing::HasSubstr("except from a project that is proved"));
    EXPECT_EQ(oracle.check(SnapshotRows(site.repository, info), readProjects(site.repository, info)), "");
  });
}

TEST(Projects, ByPathAQuietOneIsProvedUnlessADirectoryAboveItChanges) {
  for (const bool root_changes : {false, true}) {
    onSite(1, {.logged = false, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kByPath);
      const ObjectId busy = makeFiles(filesystem, {kRoot, "busy"}, 2);
      makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "quiet"}, 2), "below"}, 2);
      sleepFor(1h);
      Night night(site, {});
      const SnapshotInfo info = night.run([&] {
        sleepFor(10ms);
        filesystem.chgrp(root_changes && night.row == "relist/check last ways" ? kRoot : busy);
      });
      EXPECT_EQ(stateOf(rowOf(site, info, "busy")), ProjectState::kSaved);
      EXPECT_EQ(stateOf(rowOf(site, info, "quiet")), root_changes ? ProjectState::kSaved : ProjectState::kProved);
    });
  }
}

}  // namespace
}  // namespace sheaf
