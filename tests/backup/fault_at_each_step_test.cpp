// One fault after each stage of a night from the log in turn, also after the wait for its sweep, and after its end.

#include "backup/fixture.h"
#include "repository/damage.h"
#include "repository/sealed_object.h"
#include "support/misses.h"

namespace sheaf {
namespace {

constexpr int64_t kDay = 86400;
constexpr const char* kAfterTheNight = "after the night";
// No backup can know of a fault in the store that comes after its last look there.
constexpr std::array kAfterTheChecks{"seal/packs", "seal/fold", "seal/lists", "seal/twins", kAfterTheNight};

struct Scene {
  MemorySite& site;
  MemoryFilesystem& filesystem;
  ObjectId still;  // a file that no user touches
  SnapshotInfo first;
  std::string row;  // that the fault has followed

  // `each_stage` comes after every stage, and `fault` after the one with that number. False if there is none.
  bool night(size_t step, const std::function<void()>& each_stage, const std::function<void()>& fault) {
    uint64_t stamp = 0;
    size_t steps = 0;
    site.before_planning = [&](Stage& stage, Services&) {
      if (stage.state.empty() || std::exchange(stamp, stage.stamp) == stage.stamp || !row.empty()) return;
      each_stage();
      if (steps++ < step) return;
      row = decode<BackupState>(stage.state).cursor.row;
      fault();
    };
    made = site.backUp();
    site.before_planning = [](Stage&, Services&) {};
    if (steps == step && row.empty()) {
      row = kAfterTheNight;
      fault();
    }
    return !row.empty();
  }

  bool isAfterTheChecks() const { return std::ranges::count(kAfterTheChecks, row) > 0; }

  MemorySite::Night made;
};

void atEachStep(const std::function<bool(Scene&, size_t step)>& play) {
  std::set<std::string> rows;
  for (const uint64_t seed : seeds(2)) {
    bool has_struck = true;
    for (size_t step = 0; std::exchange(has_struck, false); ++step) {
      onSite(seed, {.tells_open_files = true}, [&](MemorySite& site, auto& fs) {
        SCOPED_TRACE(testing::Message() << "step " << step);
        site.parameters.rescan_seconds = 3 * kDay;
        for (MemoryFilesystem::Log& log : fs.logs) log.life = 1;
        change(fs, kGrowingMix, 30);
        Scene scene{site, fs, fs.make({kRoot, "still"}, FileType::kRegular)};
        makeFiles(fs, {kRoot, "draft"}, 3);
        scene.first = backUp(site).info;
        change(fs, kGrowingMix, 5);
        fs.write(fs.at({fs.at({kRoot, "draft"}), "0"}));
        sleepFor(48h);
        has_struck = play(scene, step);
        rows.insert(scene.row);
      });
    }
  }
  EXPECT_THAT(rows, testing::IsSupersetOf({"catch-up/objects", "seal/audit", "sweep/await", "sweep/strike",
                                           "seal/packs", kAfterTheNight}));
}

TEST(FaultAtEachStep, ASnapshotHasNoPackThatWentBeforeItsLastCheck) {
  atEachStep([](Scene& scene, size_t step) {
    MemorySite& site = scene.site;
    site.may_fail_seal = true;
    bool has_gone = false;
    const auto lose = [&] {
      if (!scene.isAfterTheChecks()) site.store->remove(listKeys(*site.store, "packs/" + scene.first.id + "/"));
      has_gone = true;
    };
    // The oracle reads all contents.
    scene.night(step, [] {}, lose);
    EXPECT_EQ(scene.made.broken, "");
    EXPECT_EQ(scene.made.info.verdict, Verdict::kComplete);
    return has_gone;
  });
}

TEST(FaultAtEachStep, ASnapshotIsNotCompleteOverDamageThatWasReportedBeforeItsLastCheck) {
  for (const bool of_catalog : {false, true}) {
    atEachStep([&](Scene& scene, size_t step) {
      std::optional<ObjectId> id = of_catalog ? ObjectId{} : scene.still;
      const auto report = [&] {
        reportDamage(scene.site.repository, scene.site.parameters.name,
                     [&] { return std::exchange(id, std::nullopt); });
      };
      if (!scene.night(step, [] {}, report)) return false;
      EXPECT_EQ(scene.made.info.verdict, scene.isAfterTheChecks() ? Verdict::kComplete : Verdict::kPartial)
          << scene.row;
      return true;
    });
  }
}

// After the ledger has taken the last stage.
constexpr const char* kPublishing = "publishing";

enum class Pause : uint8_t { kResumed, kFrozen, kWindingDown, kAborted };

// A run that is stopped at a row, and goes on after a fault. Unless it was only frozen, that is in another process.
class ResumedRun : public ForwardingProgram {
 public:
  ResumedRun(MemorySite& site, std::string_view row, Pause pause, std::function<void(const std::string& run)> fault)
      : site_(site), row_(row), pause_(pause), fault_(std::move(fault)) {}

  void advance(Stage& stage) override {
    const StageCursor cursor = stage.state.empty() ? StageCursor{} : decode<BackupState>(stage.state).cursor;
    if (cursor.row == row_ && cursor.planned && !std::exchange(has_paused, true)) {
      fault_(services->run);
      goOn(stage);
    }
    audits += cursor.row == "seal/audit" && cursor.planned ? 1 : 0;
    backup->advance(stage);
  }

  void conclude(const Stage& last) override {
    if (row_ == kPublishing) {
      has_paused = true;
      fault_(services->run);
      Stage unchanged = last;
      goOn(unchanged);
    }
    backup->conclude(last);
  }

 private:
  void goOn(Stage& stage) {
    if (pause_ == Pause::kFrozen) return sleepFor(5h);
    if (pause_ == Pause::kWindingDown) stage.counters["closing"] = 1;
    BackupParameters parameters = site_.parameters;
    parameters.without_source = pause_ == Pause::kAborted;
    resumed_ = parameters.without_source ? openBackup(site_.repository, encode(parameters), *services)
                                         : makeBackup(site_.repository, *source_, parameters, *services);
    backup = resumed_.get();
  }

  MemorySite& site_;
  std::string_view row_;
  Pause pause_;
  std::function<void(const std::string& run)> fault_;
  std::unique_ptr<Source> source_ = makeMemorySource(site_.filesystem);
  std::unique_ptr<Program> resumed_;

 public:
  bool has_paused = false;
  int audits = 0;
};

enum class Meanwhile : uint8_t { kNothing, kOlderPacksGo, kOwnPacksGo, kDamageIsReported };

void resumeAt(const char* row, Pause pause, Meanwhile meanwhile, bool has_base) {
  SCOPED_TRACE(testing::Message() << row << ", pause " << int(pause) << ", fault " << int(meanwhile) << ", base "
                                  << has_base);
  onSite(1, {.large_share = 0.5}, [&](MemorySite& site, MemoryFilesystem& fs) {
    change(fs, kGrowingMix, 30);
    std::optional<ObjectId> still = fs.make({kRoot, "still"}, FileType::kRegular);
    const std::string first = has_base ? backUp(site).info.id : "";
    for (const auto& [name, id] : fs.find(makeFiles(fs, {kRoot, "new"}, 20))->children) fs.write(id);
    const Oracle oracle(fs, site.parameters.excludes);
    site.parameters.started = wallClock();
    ResumedRun run(site, row, pause, [&](const std::string& own) {
      if (meanwhile == Meanwhile::kDamageIsReported) {
        reportDamage(site.repository, site.parameters.name, [&] { return std::exchange(still, std::nullopt); });
      } else if (meanwhile != Meanwhile::kNothing) {
        const auto keys = listKeys(*site.store, "packs/" + (meanwhile == Meanwhile::kOwnPacksGo ? own : first) + "/");
        EXPECT_FALSE(keys.empty());
        site.store->remove(keys);
      }
    });
    run.run(site);
    const SnapshotInfo info = site.repository.newest(site.parameters.name).value();
    EXPECT_TRUE(run.has_paused);
    // Such a run cannot read the files again. It says so, and the next one does.
    const bool can_read = (pause == Pause::kResumed || pause == Pause::kFrozen) && std::string_view(row) != kPublishing;
    if (!can_read && meanwhile != Meanwhile::kNothing) {
      EXPECT_NE(info.verdict, Verdict::kComplete);
      SegmentCache cache(*site.store, site.repository.sealer());
      TableReader notes(cache, tableOf(site.repository.load(info).tables, kNotesTable));
      uint64_t errors = 0;
      for (Cursor rows = notes.scan({}); rows.row(); rows.next())
        errors += lackOf(decode<Note>(rows.row()->value)).is_error ? 1 : 0;
      EXPECT_EQ(info.errors, errors);
      const SnapshotInfo next = site.backUp().info;
      EXPECT_EQ(next.verdict, Verdict::kComplete);
      EXPECT_EQ(oracle.check(site.repository, next), "");
      return;
    }
    EXPECT_EQ(run.audits > 1, meanwhile != Meanwhile::kNothing);
    // The damage is either an error of the snapshot, or mended.
    if (meanwhile == Meanwhile::kDamageIsReported && info.verdict == Verdict::kPartial) return;
    EXPECT_EQ(info.verdict, Verdict::kComplete);
    EXPECT_TRUE(site.repository.damagedFiles(site.parameters.name).empty());
    EXPECT_EQ(oracle.check(site.repository, info), "");
  });
}

void resumeAtEachLastRow(Pause pause) {
  for (const char* row : {"seal/packs", "seal/older packs", "seal/keep lost", "seal/fold", "seal/twins", kPublishing}) {
    for (const Meanwhile meanwhile : {Meanwhile::kNothing, Meanwhile::kOwnPacksGo}) {
      resumeAt(row, pause, meanwhile, /*has_base=*/false);
      resumeAt(row, pause, meanwhile, /*has_base=*/true);
    }
    resumeAt(row, pause, Meanwhile::kOlderPacksGo, /*has_base=*/true);
    resumeAt(row, pause, Meanwhile::kDamageIsReported, /*has_base=*/true);
  }
}

TEST(FaultAtEachStep, ARunThatIsResumedAfterItsLastChecksMakesThemAgain) { resumeAtEachLastRow(Pause::kResumed); }
TEST(FaultAtEachStep, ALeadThatWasFrozenAfterItsLastChecksMakesThemAgain) { resumeAtEachLastRow(Pause::kFrozen); }
TEST(FaultAtEachStep, ARunThatWindsDownIsNotCompleteOverALossInItsPause) { resumeAtEachLastRow(Pause::kWindingDown); }
TEST(FaultAtEachStep, ARunThatIsAbortedIsNotCompleteOverALossInItsPause) { resumeAtEachLastRow(Pause::kAborted); }

// A directory is renamed after each stage. The cut loses the records of a write, and may undo all those renames.
bool cutPower(Scene& scene, size_t step, bool undoes, bool stays_down) {
  MemoryFilesystem& fs = scene.filesystem;
  std::vector<size_t> durable;
  Place place{kRoot, "draft"};
  const auto rename = [&] {
    for (size_t log = durable.size(); log < fs.logs.size(); ++log) durable.push_back(fs.logs[log].records.size());
    const Place from = place;
    place.name += "x";
    fs.rename(from, place);
  };
  const auto cut = [&] {
    if (undoes) fs.rename(place, {kRoot, "draft"});
    for (size_t log = 0; log < fs.logs.size() && !undoes; ++log) durable[log] = fs.logs[log].records.size();
    fs.write(scene.still);
    for (size_t log = 0; log < fs.logs.size(); ++log) losePower(fs, log, durable.at(log));
    if (stays_down) fs.metadata_server_down = (fs.serverOf(kRoot) + 1) % fs.logs.size();
  };
  scene.site.parameters.patience_ms = stays_down ? 1000 : 0;
  scene.site.parameters.has_deadline = stays_down;
  if (!scene.night(step, rename, cut)) return false;
  fs.metadata_server_down.reset();
  scene.site.parameters.has_deadline = false;
  // So soon that the rolling rescan takes no share.
  sleepFor(1min);
  SCOPED_TRACE(scene.row);
  backUp(scene.site);
  return true;
}

TEST(FaultAtEachStep, TheNightAfterAPowerCutHasAllThatTheSourceHas) {
  for (const bool undoes : {false, true}) {
    for (const bool stays_down : {false, true})
      atEachStep([&](Scene& scene, size_t step) { return cutPower(scene, step, undoes, stays_down); });
  }
}

TEST(FaultAtEachStep, WhatANightHasSavedStaysSavedWhenItsDataServerDies) {
  atEachStep([](Scene& scene, size_t step) {
    MemoryFilesystem& fs = scene.filesystem;
    const ObjectId directory = makeFiles(fs, {kRoot, "run.tmp"}, 8);
    scene.site.parameters.patience_ms = 1000;
    beforeRow(scene.site, "catch-up/objects", [&] { fs.rename({kRoot, "run.tmp"}, {kRoot, "run"}); });
    if (!scene.night(step, [] {}, [&] { fs.data_server_down = 1; })) return false;
    // It has not read them yet.
    if (scene.row == "open" || scene.row == "sweep" || scene.row.starts_with("catch-up")) return true;
    const SnapshotRows rows(scene.site.repository, scene.made.info);
    for (const auto& [name, id] : fs.find(directory)->children) EXPECT_TRUE(rows.contents.contains(id)) << scene.row;
    return true;
  });
}

}  // namespace
}  // namespace sheaf
