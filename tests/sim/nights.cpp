// A site's nights: backups of a changing filesystem, some of them full, cut short or with excludes, each judged by the
// oracle, and a restore. Forget, one or two prunes, a copy with a prune of its own, and a drill run beside them, and a
// check comes last.

#include <ranges>

#include "backup/program.h"
#include "backup/rolling/rolling.h"
#include "engine/deadline.h"
#include "format/lack.h"
#include "repository/holds.h"
#include "restore/restore.h"
#include "sim/archive.h"
#include "sim/excuses.h"
#include "sim/false_answers.h"
#include "sim/restore_scene.h"
#include "sim/retention.h"
#include "support/dropped_names.h"
#include "support/lost_oracle.h"
#include "support/memory_source.h"
#include "support/misses.h"
#include "table/lists.h"
#include "upkeep/forget/forget.h"
#include "upkeep/prune/prune.h"

namespace sheaf::sim {
namespace {

// Each run meets a bounded number of changes, since nothing is promised of the time of one that meets more.
constexpr uint64_t kMostChangesPerRun = 60;
constexpr const char* kName = "site";

MemoryFilesystem::Options drawFilesystem(World& world, bool is_cold) {
  return {.skew = world.pick(std::array{0.0, 5.0, 1000.0}),
          .names = world.between(4, 10),
          .large_share = is_cold || world.chance(0.15) ? 0.1 : 0,
          .cookies = world.pick(std::array{Cookies::kComputed, Cookies::kComputed, Cookies::kSaved, Cookies::kStream}),
          .page_entries = world.between(1, 3),
          .width = world.pick(std::array{1U, 4U, 16U})};
}

std::vector<Bytes> drawExcludes(World& world) {
  const std::vector<Bytes> sets[] = {{"d"}, {"c/"}, {"/a/b"}, {"/a/*/c", "b/d"}, {"d", "!/a/d"}, {"/*/a", "/b/**/c"}};
  return world.chance(0.3) ? world.pick(sets) : std::vector<Bytes>();
}

class Site {
 public:
  Site(Simulation& simulation, bool is_cold)
      : world_(simulation.world),
        cluster_(simulation.cluster),
        nemesis_(simulation.nemesis),
        is_cold_(is_cold),
        filesystem_(world_.below(UINT64_MAX), drawFilesystem(world_, is_cold)),
        restore_(simulation),
        excludes_(drawExcludes(world_)),
        archive_(simulation) {
    // As Lustre, or as simfs. Files are open from before the first night on both.
    filesystem_.options.misses_opens = filesystem_.options.names % 3 == 1;
    filesystem_.options.tells_open_files = !filesystem_.options.misses_opens;
    for (MemoryFilesystem::Log& log : filesystem_.logs) log.life = 1;
    // These take no draw from the seed's other hazards.
    if (MemoryFilesystem::Options& options = filesystem_.options; options.misses_opens) {
      options.logs_only_closes = options.page_entries > 1;
      options.most_unread = options.width == 4 ? 0 : 3;
    }
    ChurnMix growing = kGrowingMix;
    growing.hold = kEvenMix.hold;
    for (uint64_t left = world_.between(10, 120); left > 0; --left) filesystem_.change(growing);
    filesystem_.before_call = [this, longest = world_.spread(5ms, 200ms)](std::string_view call) {
      // In a night from the log, that makes the sweep outlast the stages.
      if (lists_slowly_ && call == "list") sleepFor(world_.spread(200ms, 1s));
      sleepFor(world_.spread(longest / 10, longest) * (is_slow_ && world_.chance(0.25) ? 10 : 1));
      visit(world_, kSource);
      if (calls_to_power_cut_-- == 1) world_.later(0s, [this] { cutPower("power cut in a night"); });
      for (; changes_left_ > 0 && world_.chance(0.2); --changes_left_) {
        // Outside the calling process, whose clock is not the filesystem's.
        world_.later(0s, [this] { change(); });
      }
    };
  }

  void live() {
    world_.keeps_twins = !is_cold_;
    if (world_.chance(0.4)) drawShape();
    if (is_cold_) {
      archive_.makeCold();
      cluster_.store.tape().may_be_read = false;
    } else if (world_.chance(0.1)) {
      archive_.inherit();
      nemesis_.harass([this] { archive_.upgrade(); });
    }
    for (uint64_t nights = world_.between(1, 5); nights > 0; --nights) {
      if (sweeps_) sleepFor(23h);
      harass([this] { backUp(); });
      // A copy is pulled before its origin's bundles go.
      (copies_ ? cluster_.mirror : cluster_).store.tape().archive(0.7);
      for (uint64_t left = world_.below(20); left > 0; --left) change();
      if (filesystem_.options.misses_opens && (!listsOpenFiles() || filesystem_.random() % 4 == 0)) restartServers();
      if (has_power_cuts_ && power_() % 2 == 0) cutPower("power cut between nights");
      if (world_.chance(0.2)) changeExcludes();
      if (world_.chance(0.05)) drawShape();
    }
    if (!snapshots_.empty() && (is_cold_ || world_.chance(0.4))) {
      copies_ &= !is_cold_;
      cluster_.store.tape().archive(0.9);
      const SnapshotInfo snapshot = world_.pick(snapshots_);
      if (world_.plant != Plant::kPruneOverlooksRestore) holdForRun(cluster_.truth, snapshot, kRestoreKind, "");
      restores_ = true;
      harass([&] { restore_.play(snapshot, archive_, is_cold_, jobs_); });
    }
    if (world_.chance(0.2)) nemesis_.harass([this] { archive_.check(); });
    cluster_.losePowerOfStores();
    checkSnapshots();
  }

 private:
  // Then the few rows of a night lie in many segments, and those in lists.
  void drawShape() {
    tableShape() = {.segment_bytes = size_t{128} << world_.below(3), .list_length = world_.between(2, 4)};
  }

  void harass(const std::function<void()>& work) {
    Forgetting forgetting{.kept = world_.chance(0.7) ? world_.between(1, 2) : kUnlimited};
    const size_t earlier = snapshots_.size();
    const bool with_upkeep = earlier > 0 && world_.chance(0.6);
    const auto due =
        earlier > 0 && copies_ && world_.chance(0.6) ? archive_.holdForCopy() : std::vector<SnapshotInfo>();
    std::optional<SnapshotInfo> drilled;
    if (earlier > 0 && world_.chance(0.15)) drilled = world_.pick(snapshots_);
    if (drilled) holdForRun(cluster_.truth, *drilled, "drill", "");
    if (drilled) forgetting.held.insert(drilled->sequence);
    for (const Listed& listed : cluster_.truth.listing()) {
      if (listed.source == kName && !listed.holds.empty()) forgetting.once_held.insert(listed.sequence);
    }
    // A paused walker may read long after its run.
    cluster_.store.tape().may_be_read |= restores_ || drilled || !due.empty();
    nemesis_.harass([&] {
      Group group;
      group.spawn(work);
      if (with_upkeep) group.spawn([&] { keepUp(forgetting.kept); });
      if (drilled) group.spawn([&] { archive_.verify(*drilled); });
      if (!due.empty()) {
        group.spawn([&, prunes_copy = world_.chance(0.4)] {
          sleepFor(world_.spread(1ms, 10s));
          copy(due, prunes_copy);
        });
      }
      group.wait();
    });
    if (drilled) releaseForRun(cluster_.truth, "drill");
    if (with_upkeep && restores_ && forgetting.kept < snapshots_.size()) ++world_.seen["forget beside a restore"];
    forgetting.before = snapshots_;
    forgetting.saved = saved_;
    forgetting.with_unsaved_gone = with_unsaved_gone_;
    forgetting.doubts = doubts_;
    forgetting.raced = snapshots_.size() - earlier;
    if (with_upkeep) noteForgotten(forgetting);
    checkSnapshots();
  }

  // A pull is short, so the prune waits until that has stored something.
  void copy(const std::vector<SnapshotInfo>& due, bool with_prune) {
    const auto segments = [this] { return listKeys(cluster_.mirror.truth.store(), stored::kSegments.folder()); };
    bool has_ended = false;
    Group group;
    if (with_prune) {
      group.spawn([&, before = segments()] {
        while (!has_ended && segments() == before) sleepFor(world_.spread(5ms, 200ms));
        if (!has_ended) ++world_.seen["prune beside a copy"];
        prune(cluster_.mirror, kPruneKind);
      });
    }
    archive_.copy(due);
    has_ended = true;
    group.wait();
  }

  void keepUp(uint64_t kept) {
    sleepFor(world_.spread(1ms, 10s));
    cluster_.command([&](Repository& repository, Workspace&) {
      forget(repository, {.policy = {{kept}}, .source = kName, .force = true});
    });
    const size_t prunes = world_.between(1, 2);
    parallelFor(prunes, prunes, [this](size_t i) {
      if (i > 0) sleepFor(world_.spread(1ms, 5s));
      prune(cluster_, i == 0 ? kPruneKind : "second-prune");
    });
  }

  void prune(Servers& servers, const char* name) {
    const PruneParameters parameters{.most_unused_percent = world_.pick(std::array{0U, 0U, 22U})};
    if (&servers == &cluster_ && ++pruning_ > 1) ++world_.seen["two prunes at once"];
    const Run run = cluster_.driveIn(servers, jobs_, name, encode(parameters), makePruneAmongFalseAnswers(world_));
    if (&servers == &cluster_) --pruning_;
    const auto result = decode<PruneResult>(run.result);
    if (!(result.refusal + result.damage).empty())
      fail(Fault::kFailed, "prune says: {}{}", result.refusal, result.damage);
    if (counter(run.counters, kObjectsRemoved) > 0) ++world_.seen["objects pruned"];
    if (counter(run.counters, kPacksRewritten) > 0) ++world_.seen["packs rewritten"];
  }

  std::set<uint64_t> listedSequences() {
    std::set<uint64_t> listed;
    for (const SnapshotInfo& info : cluster_.truth.snapshots()) {
      if (info.source == kName) listed.insert(info.sequence);
    }
    return listed;
  }

  // From now on they must stay away.
  void noteForgotten(const Forgetting& forgetting) {
    const std::set<uint64_t> left = listedSequences();
    checkForgetting(forgetting, left);
    if (std::erase_if(snapshots_, [&](const SnapshotInfo& info) { return !left.contains(info.sequence); }) > 0)
      ++world_.seen["forgotten"];
  }

  void changeExcludes() {
    const std::vector<Bytes> earlier = std::exchange(excludes_, drawExcludes(world_));
    new_excludes_ |= earlier != excludes_;
  }

  bool listsOpenFiles() const { return filesystem_.options.misses_opens && filesystem_.options.skew != 5; }

  // Their clients open their files again, or never come back.
  void restartServers() {
    for (size_t log = 0; log < filesystem_.logs.size(); ++log) {
      if (!world_.chance(0.7)) continue;
      ++filesystem_.logs[log].life;
      if (!filesystem_.options.logs_only_closes) filesystem_.logOpenFiles(log);
      if (filesystem_.options.logs_only_closes && log == 0) loseClient(log);
    }
  }

  // A server loses the records of a write, whose bytes are on a data server.
  void cutPower(const char* event) {
    std::vector<ObjectId> files;
    for (const auto& [id, object] : filesystem_.objects()) {
      if (object.attributes.type == FileType::kRegular && !object.places.empty() &&
          filesystem_.holds(MemoryFilesystem::kRoot, id))
        files.push_back(id);
    }
    if (files.empty()) return;
    const ObjectId file = files[power_() % files.size()];
    const size_t log = filesystem_.serverOf(file);
    const size_t durable = filesystem_.logs[log].records.size();
    filesystem_.write(file);
    losePower(filesystem_, log, durable);
    has_lost_power_ = true;
    ++world_.seen[event];
  }

  // It has opened and written a file since the last night.
  void loseClient(size_t log) {
    for (const auto& [id, object] : filesystem_.objects()) {
      const bool is_inside = !object.places.empty() && filesystem_.holds(MemoryFilesystem::kRoot, id);
      if (object.attributes.type != FileType::kRegular || filesystem_.serverOf(id) != log || !is_inside) continue;
      filesystem_.openForWriting(id);
      filesystem_.write(id);
      break;
    }
    filesystem_.dropHandles(log);
  }

  void change() {
    excuses_.noteSilentNames();
    filesystem_.change(kEvenMix);
  }

  void backUp() {
    Oracle oracle(filesystem_, excludes_);
    changes_left_ = world_.chance(0.3) ? 0 : kMostChangesPerRun;
    BackupParameters parameters{.name = kName,
                                .location = "/site",
                                .identity = "memory",
                                .rescan = world_.chance(0.1),
                                .reader = "sheaf",
                                .started = wallClock()};
    parameters.excludes = excludes_;
    if (filesystem_.options.misses_opens) parameters.rescan_seconds = 7 * 86400;
    // All of the tree is due, or a part.
    if (sweeps_) parameters.rescan_seconds = world_.pick(std::array{1, 1, 3}) * 86400;
    Misses misses(filesystem_, sweeps_ && !snapshots_.empty() ? world_.below(4) : 0);
    may_miss_name_ = misses.hasNames();
    parameters.full = !parameters.rescan && world_.chance(0.1);
    parameters.has_deadline = world_.chance(0.2);
    Group abort;
    was_closed_ = false;
    if (world_.chance(0.1)) abort.spawn([this] { abortSoon(); });
    if (parameters.has_deadline) abort.spawn([this] { closeSoon(); });
    Group late_deadline;
    if (sweeps_ && !parameters.has_deadline && world_.chance(0.4)) {
      parameters.has_deadline = true;
      lists_slowly_ = last_rescan_schedule_ && !parameters.rescan && !parameters.full;
      late_deadline.spawn([this] { closeInSweep(); });
    }
    if (world_.chance(0.2)) drawOutage(parameters);
    if (listsOpenFiles()) {
      const bool fails = filesystem_.metadata_server_down || filesystem_.random() % 8 == 0;
      parameters.open_files = fails ? OpenFiles{.flaw = "failed"} : packOpenFiles(filesystem_.openFiles(), wallClock());
    }
    if (has_power_cuts_ && power_() % 2 == 0)
      calls_to_power_cut_ = 1 + static_cast<int64_t>(power_() % (uint64_t{32} << power_() % 5));
    const Run run = drive(parameters);
    calls_to_power_cut_ = 0;
    abort.wait();
    changes_left_ = 0;
    is_slow_ = lists_slowly_ = false;
    judge(run, parameters, misses, oracle);
    if (run.state == Run::kClosed && counter(run.counters, kFindingsLeftCounter) > 0 && !was_closed_) {
      parameters.only_reviews = true;
      parameters.started = wallClock();
      if (parameters.open_files && parameters.open_files->flaw.empty())
        parameters.open_files = packOpenFiles(filesystem_.openFiles(), wallClock());
      const uint64_t mended = misses.mended();
      judge(drive(parameters), parameters, misses, oracle);
      if (misses.mended() > 2 * mended) ++world_.seen["miss mended by a second backup"];
    }
    filesystem_.data_server_down = filesystem_.metadata_server_down = std::nullopt;
    excuses_.endOutage();
  }

  Run drive(const BackupParameters& parameters) {
    return cluster_.drive(
        jobs_, kBackupKind, encode(parameters), [this](auto& repository, ByteView bytes, auto& services) {
          sources_.push_back(makeMemorySource(filesystem_));
          return makeBackup(repository, *sources_.back(), decode<BackupParameters>(bytes), services, omittedRule());
        });
  }

  void judge(const Run& run, const BackupParameters& parameters, Misses& misses, const Oracle& oracle) {
    ++world_.seen[run.state == Run::kAborted ? "aborted run" : "snapshot"];
    if (run.state != Run::kClosed) return;
    const SnapshotInfo info = decode<BackupState>(run.result).result;
    if (sweeps_ && last_rescan_schedule_) checkSweep(run, info, misses, oracle);
    noteLogs(decode<BackupState>(run.result));
    accept(info, parameters, oracle);
    last_rescan_schedule_ = readHandover(cluster_.truth.load(info)).rescan_schedule;
  }

  ChurnRule omittedRule() const {
    if (world_.plant == Plant::kSweepForgetsFindings) return ChurnRule::kReviewWhatIsLeft;
    return world_.plant == Plant::kCutSweepCounts ? ChurnRule::kKeepUnsweptDue : ChurnRule::kNone;
  }

  void checkSweep(const Run& run, const SnapshotInfo& info, Misses& misses, const Oracle& oracle) {
    if (const std::string flaw = misses.check(cluster_.truth, *last_rescan_schedule_, info, oracle); !flaw.empty())
      fail(Fault::kFailed, "{}", flaw);
    Counters counters = run.counters;
    for (const StageCost& cost : unpackCosts(counters)) {
      if (cost.name == "sweep/strike") ++world_.seen["sweep beside a night"];
    }
    if (readHandover(cluster_.truth.load(info)).share_was_cut) ++world_.seen["sweep cut short"];
  }

  void noteLogs(const BackupState& state) {
    if (!state.catch_up.behind.empty()) ++world_.seen["log left behind"];
    if (state.mode == BackupMode::kLog && state.rolling.opens.listed && !state.rolling.needs_all)
      ++world_.seen["night by open files"];
  }

  // For the whole night.
  void drawOutage(BackupParameters& parameters) {
    is_slow_ = world_.chance(0.3);
    ++world_.seen[is_slow_ ? "slow source server" : "source server down"];
    if (is_slow_) return;
    parameters.has_deadline = true;
    parameters.patience_ms = world_.between(10'000, 60'000);
    if (world_.chance(0.5)) {
      filesystem_.data_server_down = world_.below(4);
    } else {
      filesystem_.metadata_server_down = world_.below(3);
    }
  }

  void abortSoon() {
    sleepFor(world_.spread(100ms, 10s));
    cluster_.command([](Repository&, Workspace& workspace) { abortRun(workspace, kBackupKind); });
  }

  // As at a deadline.
  void closeSoon() {
    sleepFor(world_.spread(100ms, 10s));
    cluster_.command([this](Repository&, Workspace& workspace) {
      const std::optional<Run> run = findRun(workspace, kBackupKind);
      if (!run || !run->live()) return;
      was_closed_ = true;
      changeDeadline(workspace, run->id, [](Deadline& deadline) { deadline.closes_at_once = true; });
    });
  }

  // Closing begins while the run waits for its background tasks, if it comes to that. It has minutes to end.
  void closeInSweep() {
    std::optional<Run> run;
    const auto awaits = [&] {
      run = findRun(cluster_.records, kBackupKind);
      return run && run->state == Run::kOpen &&
             loadStage(cluster_.records, *run).background_tasks == BackgroundTasks::kAwaited;
    };
    while (!awaits()) sleepFor(world_.spread(20ms, 500ms));
    const Deadline::Window window{{run->started.seconds - 86400}, {run->started.seconds + 1190}, true};
    was_closed_ = true;
    changeDeadline(cluster_.records, run->id, [&](Deadline& deadline) { deadline.window = window; });
  }

  std::string describeNotes(const SnapshotInfo& info) {
    std::string text;
    for (const SnapshotRows rows = archive_.rowsOf(info); const Note& note : rows.notes)
      text += fmt::format(" object {} is {} ({});", note.id.low, lackOf(note).word, note.error);
    return text;
  }

  void accept(const SnapshotInfo& info, const BackupParameters& parameters, const Oracle& oracle) {
    archive_.note(info);
    archive_.requireTwins(info);
    // Where opens are missed, a night owes every file a look.
    const auto is_overdue = [&](const RescanSchedule::Stretch& stretch) {
      return info.finished.seconds - stretch.looked.seconds > 2 * static_cast<int64_t>(parameters.rescan_seconds);
    };
    const bool needs_rescan =
        filesystem_.options.misses_opens ||
        (sweeps_ && last_rescan_schedule_ && std::ranges::any_of(last_rescan_schedule_->stretches, is_overdue));
    const bool may_be_late = needs_rescan && (was_closed_ || parameters.patience_ms > 0);
    const bool is_late = may_be_late && std::ranges::any_of(archive_.rowsOf(info).notes, [](const Note& note) {
                           return note.reason == Note::kUnproved && note.error == Note::kLateRescanErrno;
                         });
    // A rescan that an outage has left without a log may end on a healthy night. Excuses judges each note.
    const bool ends_unproved = info.newest_time && excuses_.rescanLackedLog() && info.errors + info.out_of_reach == 0;
    const bool cut_short =
        (info.verdict == Verdict::kIncomplete && parameters.has_deadline) ||
        (info.verdict == Verdict::kPartial && (parameters.patience_ms > 0 || is_late || ends_unproved));
    if (info.verdict != Verdict::kComplete && !cut_short)
      fail(Fault::kFailed, "the snapshot is not complete, though nothing was unreadable:{}", describeNotes(info));
    if (cut_short && oracle.changes() == 0 && !snapshots_.empty() && !new_excludes_) {
      const Bytes dropped = droppedName(filesystem_, archive_.rowsOf(snapshots_.back()), archive_.rowsOf(info));
      if (!dropped.empty()) fail(Fault::kFailed, "a short night has dropped {}", dropped);
    }
    for (const Doubt& doubt : cluster_.truth.load(info).facts.doubts) {
      if (doubt.hasPlaces()) doubts_.emplace(info.id, doubt.snapshot);
    }
    if (parameters.full) ++world_.seen["full run"];
    if (const std::string broken = oracle.check(cluster_.truth, info); !broken.empty())
      fail(Fault::kFailed, "{}", broken);
    excuses_.check(info, archive_.rowsOf(info), cluster_.truth.load(info).facts.doubts, may_be_late);
    // Where the rules go by paths, a file that lives may have left one that they exclude.
    const std::string flaw = lost_.check(cluster_.truth, info, archive_.rowsOf(info), oracle,
                                         new_excludes_ ? ExcludeRules(excludes_) : ExcludeRules());
    if (!flaw.empty()) fail(Fault::kFailed, "{}", flaw);
    if (!archive_.rowsOf(info).lost.empty()) ++world_.seen["lost files"];
    const bool may_walk = info.sequence == 1 || parameters.rescan || parameters.full || new_excludes_ ||
                          world_.seen.contains("aborted run") || snapshots_.back().verdict != Verdict::kComplete ||
                          lacks_log_ || may_miss_name_ || has_lost_power_;
    if (!may_walk && info.mode != BackupMode::kLog)
      fail(Fault::kFailed, "an incremental has walked, with no gap in a log");
    if (hasList(allEntries(cluster_.truth.load(info).tables))) ++world_.seen["lists"];
    if (cut_short) ++world_.seen["short night"];
    if (!excludes_.empty()) ++world_.seen["excludes"];
    if (new_excludes_) ++world_.seen["new excludes"];
    new_excludes_ &= cut_short;
    has_lost_power_ = !std::ranges::equal(readHandover(cluster_.truth.load(info)).lives, filesystem_.logs, {}, {},
                                          &MemoryFilesystem::Log::life) &&
                      has_lost_power_;
    lacks_log_ = parameters.patience_ms > 0 && info.mode != BackupMode::kLog;
    snapshots_.push_back(info);
    saved_[info.sequence] = savedTimes(cluster_.truth, info);
    if (hasUnsavedGoneProject(cluster_.truth, info)) with_unsaved_gone_.insert(info.sequence);
  }

  // The store lists the snapshots that were reported and no others, and each is as it was then.
  void checkSnapshots() {
    const std::set<uint64_t> listed = listedSequences();
    if (!std::ranges::equal(listed, snapshots_, {}, {}, &SnapshotInfo::sequence))
      fail(Fault::kFailed, "{} of {} snapshots are listed", listed.size(), snapshots_.size());
    archive_.checkSnapshots();
  }

  World& world_;
  Cluster& cluster_;
  Nemesis& nemesis_;
  const bool is_cold_;
  MemoryFilesystem filesystem_;
  std::vector<std::unique_ptr<Source>> sources_;
  RestoreScene restore_;
  uint64_t changes_left_ = 0;
  std::vector<Bytes> excludes_;
  LostOracle lost_;
  bool was_closed_ = false;    // tonight's deadline has met its run
  bool new_excludes_ = false;  // since the last complete night
  bool is_slow_ = false;       // a quarter of the source's answers
  bool lacks_log_ = false;     // the last night has walked, and perhaps could not register
  Excuses excuses_{filesystem_};
  // It takes no draw. Days pass between the nights of such a site, and its logs miss changes.
  const bool sweeps_ = filesystem_.options.names % 2 == 0;
  const SmallSweeps small_sweeps_{std::mt19937_64(filesystem_.random)()};
  // Nor do these. Servers that miss opens restart instead.
  const bool has_power_cuts_ = filesystem_.options.names == 8 || filesystem_.options.names == 9;
  std::mt19937_64 power_{std::mt19937_64(filesystem_.random)()};
  int64_t calls_to_power_cut_ = 0;
  bool has_lost_power_ = false;  // since a night has last asked the servers
  bool lists_slowly_ = false;
  bool may_miss_name_ = false;  // tonight
  std::optional<RescanSchedule> last_rescan_schedule_;
  bool copies_ = world_.chance(0.4);
  bool restores_ = false;
  int pruning_ = 0;
  Archive archive_;
  std::vector<SnapshotInfo> snapshots_;  // that are not forgotten, oldest first
  std::map<uint64_t, SavedTimes> saved_;
  std::set<uint64_t> with_unsaved_gone_;
  decltype(Forgetting::doubts) doubts_;
  Group jobs_;
};

}  // namespace

void nightsWorkload(Simulation& simulation) { Site(simulation, /*is_cold=*/false).live(); }

void tapeWorkload(Simulation& simulation) { Site(simulation, /*is_cold=*/true).live(); }

}  // namespace sheaf::sim
