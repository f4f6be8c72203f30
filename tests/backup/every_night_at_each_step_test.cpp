// Each kind of night meets each fault after each of its stages, and just before it publishes.

#include "backup/fixture.h"
#include "repository/sealed_object.h"
#include "support/misses.h"

namespace sheaf {
namespace {

enum class NightKind : uint8_t { kFirst, kFromLog, kRescan, kWithoutLog };
enum class Strike : uint8_t { kStopForADay, kPacksGo, kPacksGoWhileStopped, kPowerCut };

constexpr const char* kBeforePublishing = "publish";

// Calls `strike` at the step with that number. If that returns true, another process goes on with the run.
class StruckRun : public ForwardingProgram {
 public:
  StruckRun(MemorySite& site, size_t step, std::function<bool()> strike)
      : site_(site), step_(step), strike_(std::move(strike)) {}

  void advance(Stage& stage) override {
    if (!stage.state.empty() && std::exchange(stamp_, stage.stamp) != stage.stamp)
      pass(decode<BackupState>(stage.state).cursor.row);
    backup->advance(stage);
    noteIfCutsAreTaken(stage, site_.filesystem);
  }

  void conclude(const Stage& last) override {
    pass(kBeforePublishing);
    backup->conclude(last);
  }

  std::vector<std::string> rows;

 private:
  void pass(std::string row) {
    rows.push_back(std::move(row));
    if (rows.size() != step_ + 1 || !strike_()) return;
    resumed_ = makeBackup(site_.repository, *source_, site_.parameters, *services);
    backup = resumed_.get();
  }

  MemorySite& site_;
  size_t step_;
  std::function<bool()> strike_;
  uint64_t stamp_ = 0;
  std::unique_ptr<Source> source_ = makeMemorySource(site_.filesystem);
  std::unique_ptr<Program> resumed_;
};

// True if the run is stopped.
bool bringAbout(Strike strike, MemorySite& site, ObjectId file) {
  MemoryFilesystem& filesystem = site.filesystem;
  if (strike == Strike::kPowerCut) {
    const size_t log = filesystem.serverOf(file);
    const size_t durable = filesystem.logs[log].records.size();
    filesystem.write(file);
    losePower(filesystem, log, durable);
    return false;
  }
  if (strike != Strike::kStopForADay) site.store->remove(listKeys(*site.store, "packs/"));
  if (strike == Strike::kPacksGo) return false;
  sleepFor(12h);
  change(filesystem, kGrowingMix, 5);
  sleepFor(12h);
  return true;
}

// Returns the rows of the night's steps.
std::vector<std::string> strikeNight(uint64_t seed, NightKind kind, Strike strike, size_t step) {
  std::vector<std::string> rows;
  const MemoryFilesystem::Options options{.logged = kind != NightKind::kWithoutLog, .tells_open_files = true};
  onSite(seed, options, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    site.parameters.rescan_seconds = int64_t{3} * 86400;
    site.may_fail_seal = strike != Strike::kStopForADay;
    for (MemoryFilesystem::Log& log : filesystem.logs) log.life = 1;
    change(filesystem, kGrowingMix, 30);
    const ObjectId file = filesystem.make({kRoot, "still"}, FileType::kRegular);
    if (kind != NightKind::kFirst) backUp(site);
    change(filesystem, kGrowingMix, 5);
    makeFiles(filesystem, {kRoot, "new"}, 3);
    sleepFor(48h);
    site.parameters.rescan = kind == NightKind::kRescan;
    site.parameters.started = wallClock();
    {
      const Oracle oracle(filesystem, site.parameters.excludes);
      StruckRun run(site, step, [&] { return bringAbout(strike, site, file); });
      run.run(site);
      rows = run.rows;
      if (step >= rows.size()) return;
      SCOPED_TRACE(rows[step]);
      const SnapshotInfo info = site.repository.newest(site.parameters.name).value();
      // A run that goes straight on cannot know of a loss after its check. One that has only to publish cannot mend it.
      const bool is_checked = std::ranges::count(std::span(rows).first(step + 1), "seal/packs") > 0;
      const bool cannot_mend = strike == Strike::kPacksGoWhileStopped && rows[step] == kBeforePublishing;
      EXPECT_EQ(info.verdict, cannot_mend ? Verdict::kPartial : Verdict::kComplete);
      if (!cannot_mend && !(strike == Strike::kPacksGo && is_checked))
        EXPECT_EQ(oracle.check(site.repository, info), "");
    }
    SCOPED_TRACE(rows[step]);
    site.parameters.rescan = false;
    // So soon that the rolling rescan takes no share.
    sleepFor(1min);
    backUp(site);
  });
  return rows;
}

std::set<std::string> rowsOf(NightKind kind) {
  std::set<std::string> rows{"seal/audit", "seal/packs", kBeforePublishing};
  if (kind != NightKind::kFromLog) rows.insert("walk/tree");
  if (kind == NightKind::kFromLog) rows.insert({"catch-up/objects", "catch-up/names", "sweep/await", "sweep/strike"});
  if (kind == NightKind::kWithoutLog) rows.insert("relist/pass");
  return rows;
}

using EveryNightAtEachStep = testing::TestWithParam<std::tuple<NightKind, Strike>>;
INSTANTIATE_TEST_SUITE_P(Faults, EveryNightAtEachStep,
                         testing::Combine(testing::Values(NightKind::kFirst, NightKind::kFromLog, NightKind::kRescan,
                                                          NightKind::kWithoutLog),
                                          testing::Values(Strike::kStopForADay, Strike::kPacksGo,
                                                          Strike::kPacksGoWhileStopped, Strike::kPowerCut)));

TEST_P(EveryNightAtEachStep, KeepsThePromisesAndSoDoesTheNext) {
  const auto [kind, strike] = GetParam();
  for (const uint64_t seed : seeds(2)) {
    const std::vector<std::string> usual = strikeNight(seed, kind, strike, SIZE_MAX - 1);
    EXPECT_THAT(usual, testing::IsSupersetOf(rowsOf(kind)));
    for (size_t step = 0; step < usual.size() && !HasFailure(); ++step) {
      const std::vector<std::string> rows = strikeNight(seed, kind, strike, step);
      EXPECT_TRUE(step < rows.size() && rows[step] == usual[step]) << "no fault has come after " << usual[step];
    }
  }
}

}  // namespace
}  // namespace sheaf
