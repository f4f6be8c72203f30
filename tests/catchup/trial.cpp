#include "catchup/trial.h"

#include "backup/catchup/catch_up.h"
#include "backup/catchup/tasks.h"
#include "backup/run/handover.h"
#include "base/driver.h"
#include "support/memory_lustre.h"

namespace sheaf {
namespace {

constexpr int kNights = 4;
constexpr int kMostGapsPerNight = 2;
// At several changes for each call, a tree can grow faster than any walk.
constexpr int kMostChangesPerNight = 5000;
// There each cut takes several calls.
constexpr int kMostChangesOnLustre = 800;
constexpr int kMostChangesOfAMigration = 400;

class Trial {
 public:
  Trial(uint64_t seed, Hazards hazards) : random_(seed), hazards_(hazards), site_(random_(), drawOptions()) {
    mix_ = oneOf<ChurnMix>({{2, 1, 6, 1, 2, 1}, {0, 0, 1}, {3, 2, 4, 1, 5, 2}, {0.5, 2, 6, 0, 1}});
    if (hazard(0.3)) mix_ = kEvenMix;
    if (hazard(0.5)) drawRules();
    if (hazard(0.2)) mix_.exchange = mix_.rename;
    if (hazard(hazards_ == Hazards::kFanotify ? 0.7 : 0.1)) mix_.link = mix_.rename;
    if (hazard(0.3)) site_.repeat_share = 0.3;
    if (hazard(0.2)) longest_call_ = 3s;
    if (hazard(0.1)) gap_share_ = 0.01;
    if (hazard(0.1)) error_share_ = oneOf({0.05, 0.05, 0.25});
    // These logs leave nothing out, so a rolling rescan must find no gap. It takes no draw from the other hazards.
    if (hazards != Hazards::kNone && seed % 3 == 0) site_.parameters.rescan_seconds = seed % 2 == 0 ? 1 : 4 * 3600;
    if (hazards == Hazards::kLustre) becomeLustre(seed);
    if (hazards == Hazards::kEarlyCuts) cutEarly();
  }

  ~Trial() { leastReadAhead() = usual_read_ahead_; }

  std::string run(ChurnRule omitted, Counters& tally) {
    MemoryFilesystem& filesystem = site_.filesystem;
    site_.omitted_rule = omitted;
    ChurnMix growing = kGrowingMix;
    if (filesystem.options.all_recent) growing.hold = mix_.hold = mix_.write = 3;
    if (filesystem.options.tells_open_files) growing.hold = mix_.hold;
    for (uint64_t left = 20 + random_() % 100; left > 0; --left) filesystem.change(growing);
    if (chance(0.5)) sleepFor(1h);
    filesystem.before_call = [this](std::string_view call) { pause(call); };
    filesystem.failing = [this](ObjectId id) { return id != MemoryFilesystem::kRoot && drawError(); };
    site_.deadly = [this](const Task& task) {
      const auto kind = static_cast<BackupTask>(task.kind);
      return kind >= BackupTask::kCapture && kind <= BackupTask::kFollow && drawError();
    };
    const double hold = mix_.hold;
    for (int night = 0; night < kNights; ++night) {
      rate_ = night == kNights - 1 ? 0 : oneOf<double>({0.05, 0.3, 0.7});
      changes_ = errors_ = gaps_ = 0;
      mix_.migrate = migrate_;
      migration_ends_ = migrate_ > 0 ? random_() % kMostChangesOfAMigration : 0;
      // Unless the source does, only its recent changes tell of a handle that was opened before the logs were.
      const bool told = filesystem.options.all_recent || filesystem.options.tells_open_files || lists_open_files_;
      mix_.hold = told || (night > 0 && gap_share_ == 0) ? hold : 0;
      site_.parameters.rescan = hazard(0.05);
      site_.parameters.full = hazard(0.03);
      new_rules_ = hazard(0.03);
      if (new_rules_) drawRules();
      if (const std::string broken = backUp(night, tally); !broken.empty()) {
        return fmt::format("night {}: {}", night, broken);
      }
      // Timestamps decide what is worth a lookup.
      if (chance(0.5)) sleepFor(1h);
      passDay(/*before_quiet_night=*/night == kNights - 2);
    }
    return {};
  }

 private:
  bool chance(double share) { return std::bernoulli_distribution(share)(random_); }
  bool hazard(double share) { return hazards_ != Hazards::kNone && chance(share); }
  bool drawError() { return rate_ > 0 && error_share_ > 0 && chance(error_share_) && ++errors_ > 0; }
  template <typename T>
  T oneOf(std::initializer_list<T> choices) {
    return choices.begin()[random_() % choices.size()];
  }

  void becomeLustre(uint64_t seed) {
    lustre_.emplace(site_.filesystem);
    for (int record = 0; record < 2; ++record) lustre_->mark();
    lustre_->hole_share = oneOf({0., 0.3, 0.9});
    site_.parameters.reader = MemoryLustre::kUser;
    mix_.exchange = gap_share_ = 0;
    // These take no draw from the other hazards, and the rare seeds are without them.
    lists_open_files_ = seed % 10 == 4 || seed % 10 == 6;
    if (seed % 10 == 6 || seed % 10 == 8) lustre_->most_unread = 4;
    // Without a list, only a file's recent changes tell of a handle that is open.
    if (!site_.filesystem.options.all_recent) mix_.hold = lists_open_files_ ? 3 : 0;
    migrate_ = oneOf({0., 0., 1., 6.});
  }

  void cutEarly() {
    leastReadAhead() = 1;
    site_.before_stage = [this](const Stage& stage) {
      const auto state = decode<BackupState>(stage.state);
      is_quiet_ &= state.cursor.row == "catch-up/read ahead" || state.cursor.row == "sweep";
      early_cuts_ += state.cursor.row == "catch-up/read late" && state.catch_up.is_cut_early ? 1 : 0;
    };
  }

  // Some records of the day are lost. If none follows them, the next night has no log, so only a quiet one meets that.
  void passDay(bool before_quiet_night) {
    mix_.migrate = migrate_;
    if (lustre_) lustre_->loss_share = chance(0.1) ? 0.2 : 0;
    for (uint64_t left = random_() % 15; left > 0; --left) site_.filesystem.change(mix_);
    if (!lustre_) return;
    lustre_->loss_share = 0;
    if (before_quiet_night) return;
    lustre_->mark();
    if (lustre_->losses > 0) sleepFor(2h);
  }

  void drawRules() {
    site_.parameters.excludes = oneOf<std::vector<Bytes>>({{"d"},
                                                           {"c/"},
                                                           {"/a/b"},
                                                           {"/a/*/c", "b/d"},
                                                           {"d", "!/a/d"},
                                                           {"c", "!c/"},
                                                           {"**/a/b"},
                                                           {"/*/a", "/b/**/c"},
                                                           {"a", "!/*/a", "!**/b/a"},
                                                           {"/a/*", "/*/b/*"}});
  }

  MemoryFilesystem::Options drawOptions() {
    // As a mounted filesystem with fanotify has it.
    const bool mounted = hazards_ == Hazards::kFanotify || (hazards_ != Hazards::kLustre && hazard(0.2));
    return {.servers = mounted ? size_t{1} : 3,
            .skew = oneOf<double>({0, 0, 5, 1000}),
            .large_share = hazard(0.1) ? 0.2 : 0,
            .persistent = !mounted,
            .cookies = hazard(0.3) ? oneOf({Cookies::kSaved, Cookies::kStream}) : Cookies::kComputed,
            .page_entries = oneOf<size_t>({1, 1, 3}),
            .width = oneOf<size_t>({1, 4, 16}),
            .lists_ids = !mounted,
            .clock_lag = hazard(0.3) ? 1'000'000 : 0,
            .hides_ids = mounted,
            .hides_types = hazard(0.1),
            .tag_share = hazard(0.15) ? 0.5 : 0,
            .hides_victims = hazards_ == Hazards::kFanotify,
            .all_recent = !mounted && hazard(0.3),
            .tells_open_files = !mounted && hazards_ == Hazards::kByLot};
  }

  // Calls that are in flight together reach the filesystem in any order.
  void pause(std::string_view call) {
    sleepFor(Duration(random_() % longest_call_.count()));
    if (is_quiet_) return;
    MemoryFilesystem& filesystem = site_.filesystem;
    // Most of the rules are for changes that fall between the reads of one cut.
    const double rate = call == "end" && rate_ > 0 ? std::max(rate_, cut_rate_) : rate_;
    if (changes_ >= migration_ends_) mix_.migrate = 0;
    for (; changes_ < (lustre_ ? kMostChangesOnLustre : kMostChangesPerNight) && chance(rate); ++changes_)
      filesystem.change(mix_);
    if (rate_ == 0 || gaps_ == kMostGapsPerNight || !chance(gap_share_)) return;
    ++gaps_;
    const size_t log = random_() % filesystem.logs.size();
    chance(0.5) ? filesystem.dropReaders(log) : filesystem.loseTail(log, 1 + random_() % 5);
  }

  std::string backUp(int number, Counters& tally) {
    if (lists_open_files_) site_.parameters.open_files = packOpenFiles(site_.filesystem.openFiles(), wallClock());
    if (lustre_ && lustre_->most_unread < LogTraits().most_unread) {
      site_.parameters.has_deadline = number > 0 && rate_ > 0 && chance(0.5);
      site_.deadline = {.closes_at_once = site_.parameters.has_deadline};
    }
    is_quiet_ = hazards_ == Hazards::kEarlyCuts;
    const MemorySite::Night night = site_.backUp();
    if (early_cuts_ > 0) addCounters(tally, {{"early_cuts", std::exchange(early_cuts_, 0)}});
    if (night.log_is_behind) addCounters(tally, {{"logs_behind", 1}});
    addCounters(tally, {{"runs", 1},
                        {"changes", night.changes},
                        {"stages", night.stages.size()},
                        {"partial", night.info.verdict == Verdict::kPartial},
                        {"rescans", night.info.mode == BackupMode::kRescan}});
    const uint64_t retakes = counter(night.counters, kLateMigrationsCounter) > 0;
    if (lustre_) addCounters(tally, {{"holes", std::exchange(lustre_->holes_seen, 0)}, {"late_migrations", retakes}});
    // A night that leaves a log behind may not have come to the lost record.
    const bool lost = lustre_ && (night.log_is_behind ? lustre_->losses : std::exchange(lustre_->losses, 0)) > 0;
    if (!night.broken.empty()) return night.broken;
    if (night.info.verdict == Verdict::kIncomplete && !site_.parameters.has_deadline) return "incomplete with no cause";
    if (night.info.verdict == Verdict::kPartial && errors_ == 0 && night.retakes < kMostRetakes)
      return "partial without an error";
    // A short night may leave its --rescan to the next.
    const bool is_put_off = readHandover(site_.repository.load(night.info)).rescan_progress.put_off;
    const bool asked = was_put_off_ || site_.parameters.rescan || site_.parameters.full || new_rules_ ||
                       !site_.filesystem.options.persistent;
    was_put_off_ = asked && is_put_off;
    if (number > 0 && gap_share_ == 0 && !lost && !asked && night.info.mode != BackupMode::kLog) {
      return "walked without a gap";
    }
    return {};
  }

  const uint64_t usual_read_ahead_ = leastReadAhead();
  std::mt19937_64 random_;
  Hazards hazards_;
  MemorySite site_;
  std::optional<MemoryLustre> lustre_;
  ChurnMix mix_;
  double migrate_ = 0;
  int migration_ends_ = 0;  // after so many changes of the night
  Duration longest_call_ = 1ms;
  double gap_share_ = 0;
  double error_share_ = 0;
  double rate_ = 0;
  double cut_rate_ = oneOf<double>({0, 0.8, 0.9});
  bool new_rules_ = false;
  bool lists_open_files_ = false;
  bool is_quiet_ = false;
  uint64_t early_cuts_ = 0;
  int changes_ = 0;
  int errors_ = 0;
  int gaps_ = 0;
  bool was_put_off_ = false;
};

}  // namespace

std::string runTrial(uint64_t seed, Hazards hazards, ChurnRule omitted, Counters& tally) {
  std::string broken;
  try {
    runFibers(*makeVirtualDriver(seed), [&] { broken = Trial(seed, hazards).run(omitted, tally); });
  } catch (const Error& error) {
    broken = error.what();
  }
  return broken.empty() ? broken : fmt::format("seed {} {}", seed, broken);
}

}  // namespace sheaf
