// A site's nights: backups of a changing filesystem, some of them full or cut short, each judged by the oracle, and a
// restore. Forget and prune run beside them, and a check comes last.

#include "backup/program.h"
#include "engine/deadline.h"
#include "repository/holds.h"
#include "restore/restore.h"
#include "sim/false_answers.h"
#include "sim/simulation.h"
#include "sim/target.h"
#include "support/dropped_names.h"
#include "support/memory_source.h"
#include "upkeep/check/check.h"
#include "upkeep/forget/forget.h"
#include "upkeep/prune/prune.h"

namespace sheaf::sim {
namespace {

// Each run meets a bounded number of changes, since nothing is promised of the time of one that meets more.
constexpr uint64_t kMostChangesPerRun = 60;

MemoryFilesystem::Options drawFilesystem(World& world) {
  return {.skew = world.pick(std::array{0.0, 5.0, 1000.0}),
          .names = world.between(4, 10),
          .large_share = world.chance(0.15) ? 0.1 : 0,
          .cookies = world.pick(std::array{Cookies::kComputed, Cookies::kComputed, Cookies::kSaved, Cookies::kStream}),
          .page_entries = world.between(1, 3),
          .width = world.pick(std::array{1U, 4U, 16U})};
}

class Site {
 public:
  explicit Site(Simulation& simulation)
      : world_(simulation.world),
        cluster_(simulation.cluster),
        nemesis_(simulation.nemesis),
        filesystem_(world_.below(UINT64_MAX), drawFilesystem(world_)) {
    for (uint64_t left = world_.between(10, 120); left > 0; --left) filesystem_.change(kGrowingMix);
    filesystem_.before_call = [this, longest = world_.spread(5ms, 200ms)](std::string_view) {
      sleepFor(world_.spread(longest / 10, longest));
      visit(world_, kSource);
      for (; changes_left_ > 0 && world_.chance(0.2); --changes_left_) {
        // Outside the calling process, whose clock is not the filesystem's.
        world_.later(0s, [this] { change(); });
      }
    };
    nemesis_.blackout = [this] { target_.losePower(); };
  }

  void live() {
    for (uint64_t nights = world_.between(1, 5); nights > 0; --nights) {
      harass([this] { backUp(); });
      for (uint64_t left = world_.below(20); left > 0; --left) change();
    }
    if (!snapshots_.empty() && world_.chance(0.4)) {
      const SnapshotInfo snapshot = world_.pick(cluster_.truth.snapshots());
      holdForRun(cluster_.truth, snapshot, kRestoreKind, "");
      held_ = snapshot.sequence;
      harass([&] { restore(snapshot); });
    }
    if (world_.chance(0.2)) nemesis_.harass([this] { check(); });
    cluster_.store.losePower();
    checkSnapshots();
  }

 private:
  void harass(const std::function<void()>& work) {
    const uint64_t kept = world_.chance(0.7) ? world_.between(1, 2) : kUnlimited;
    const bool with_upkeep = !snapshots_.empty() && world_.chance(0.6);
    nemesis_.harass([&] {
      Group group;
      group.spawn(work);
      if (with_upkeep) group.spawn([&] { keepUp(kept); });
      group.wait();
    });
    if (with_upkeep) noteForgotten(kept);
    if (with_upkeep && held_ && kept < snapshots_.size()) ++world_.seen["forget beside a restore"];
    checkSnapshots();
  }

  void keepUp(uint64_t kept) {
    sleepFor(world_.spread(1ms, 10s));
    cluster_.command(
        [&](Repository& repository, Workspace&) { forget(repository, {.policy = {{kept}}, .force = true}); });
    const PruneParameters parameters{.most_unused_percent = world_.pick(std::array{0U, 15U})};
    const Run run = cluster_.drive(jobs_, kPruneKind, encode(parameters), makePruneAmongFalseAnswers(world_));
    const auto result = decode<PruneResult>(run.result);
    if (!(result.refusal + result.damage).empty())
      fail(Fault::kFailed, "prune says: {}{}", result.refusal, result.damage);
    if (counter(run.counters, kObjectsRemoved) > 0) ++world_.seen["objects pruned"];
    if (counter(run.counters, kPacksRewritten) > 0) ++world_.seen["packs rewritten"];
  }

  // From now on they must stay away. The oldest go first, but for one whose machine's clock dated it after a later one.
  void noteForgotten(uint64_t kept) {
    const std::vector<SnapshotInfo> listed = cluster_.truth.snapshots();
    // The rules count only complete ones. One that was cut short may go once it has a successor.
    size_t later =
        std::ranges::count_if(snapshots_, [&](const auto& each) { return !cut_short_.contains(each.first); });
    const uint64_t newest = snapshots_.rbegin()->first;
    std::optional<uint64_t> last_gone;
    std::erase_if(snapshots_, [&](const auto& snapshot) {
      const bool is_short = cut_short_.contains(snapshot.first);
      const bool may_go = is_short ? snapshot.first != newest : --later >= kept;
      const bool gone = may_go && std::ranges::count(listed, snapshot.first, &SnapshotInfo::sequence) == 0;
      if (gone && !is_short) last_gone = snapshot.first;
      return gone;
    });
    if (last_gone) ++world_.seen["forgotten"];
    for (const SnapshotInfo& info : listed) {
      const auto isDatedBefore = [&](const auto& other) {
        return other.first > info.sequence && other.second < info.time();
      };
      const bool has_reason =
          info.sequence == held_ || cut_short_.contains(info.sequence) || cut_short_.contains(info.sequence + 1);
      if (info.sequence < last_gone && !has_reason && std::ranges::none_of(times_, isDatedBefore))
        fail(Fault::kFailed, "snapshot {} has outlasted a later one", info.id);
    }
  }

  void check() {
    const Run run = cluster_.drive(jobs_, kCheckKind, encode(CheckParameters{0, kRingSize}), makeCheck);
    SegmentCache cache(cluster_.truth.store(), cluster_.truth.sealer());
    CheckFindings(cluster_.truth, cache, run.result).forEachProblem([](const Problem& problem) {
      fail(Fault::kFailed, "check finds: {}", problem.message);
    });
  }

  void change() {
    ChurnMix mix = kEvenMix;
    // No log tells of a handle that is older than its registration, and only a rescan sees those writes.
    if (snapshots_.empty()) mix.hold = 0;
    filesystem_.change(mix);
  }

  void backUp() {
    const Oracle oracle(filesystem_);
    changes_left_ = world_.chance(0.3) ? 0 : kMostChangesPerRun;
    BackupParameters parameters{.name = "site",
                                .location = "/site",
                                .identity = "memory",
                                .rescan = world_.chance(0.1),
                                .reader = "sheaf",
                                .started = wallClock()};
    parameters.full = !parameters.rescan && world_.chance(0.1);
    parameters.has_deadline = world_.chance(0.2);
    Group abort;
    if (world_.chance(0.1)) abort.spawn([this] { abortSoon(); });
    if (parameters.has_deadline) abort.spawn([this] { closeSoon(); });
    const Run run = cluster_.drive(
        jobs_, kBackupKind, encode(parameters), [this](auto& repository, ByteView bytes, auto& services) {
          sources_.push_back(makeMemorySource(filesystem_));
          return makeBackup(repository, *sources_.back(), decode<BackupParameters>(bytes), services);
        });
    abort.wait();
    changes_left_ = 0;
    ++world_.seen[run.state == Run::kAborted ? "aborted run" : "snapshot"];
    if (run.state == Run::kClosed) accept(decode<BackupState>(run.result).result, parameters, oracle);
  }

  void abortSoon() {
    sleepFor(world_.spread(100ms, 10s));
    cluster_.command([](Repository&, Workspace& workspace) { abortRun(workspace, kBackupKind); });
  }

  // As at a deadline.
  void closeSoon() {
    sleepFor(world_.spread(100ms, 10s));
    cluster_.command([](Repository&, Workspace& workspace) {
      const std::optional<Run> run = findRun(workspace, kBackupKind);
      if (run && run->live())
        changeDeadline(workspace, run->id, [](Deadline& deadline) { deadline.closes_at_once = true; });
    });
  }

  void accept(const SnapshotInfo& info, const BackupParameters& parameters, const Oracle& oracle) {
    const bool cut_short = info.verdict == Verdict::kIncomplete && parameters.has_deadline;
    if (info.verdict != Verdict::kComplete && !cut_short)
      fail(Fault::kFailed, "the snapshot is not complete, though nothing was unreadable");
    if (cut_short && oracle.changes() == 0 && !snapshots_.empty()) {
      const Bytes dropped = droppedName(filesystem_, snapshots_.rbegin()->second, SnapshotRows(cluster_.truth, info));
      if (!dropped.empty()) fail(Fault::kFailed, "a short night has dropped {}", dropped);
    }
    if (parameters.full) ++world_.seen["full run"];
    if (const std::string broken = oracle.check(cluster_.truth, info); !broken.empty())
      fail(Fault::kFailed, "{}", broken);
    const bool may_walk = info.sequence == 1 || parameters.rescan || parameters.full ||
                          world_.seen.contains("aborted run") || cut_short_.contains(info.sequence - 1);
    if (cut_short) cut_short_.insert(info.sequence);
    if (cut_short) ++world_.seen["short night"];
    if (!may_walk && info.mode != BackupMode::kLog)
      fail(Fault::kFailed, "an incremental has walked, with no gap in a log");
    times_[info.sequence] = info.time();
    snapshots_.emplace(info.sequence, SnapshotRows(cluster_.truth, info));
  }

  // The store lists the snapshots that were reported and no others, and each is as it was then.
  void checkSnapshots() {
    const std::vector<SnapshotInfo> listed = cluster_.truth.snapshots();
    if (listed.size() != snapshots_.size())
      fail(Fault::kFailed, "{} of {} snapshots are listed", listed.size(), snapshots_.size());
    for (const SnapshotInfo& info : listed) {
      const SnapshotRows rows(cluster_.truth, info);
      const SnapshotRows& first = snapshots_.at(info.sequence);
      if (rows.backlinks != first.backlinks || rows.contents != first.contents)
        fail(Fault::kFailed, "snapshot {} has changed", info.id);
    }
  }

  void restore(const SnapshotInfo& snapshot) {
    RestoreParameters parameters{.snapshot = snapshot,
                                 .overwrite = world_.chance(0.3) ? Overwrite::kAlways : Overwrite::kNever};
    parameters.places.top = snapshots_.at(parameters.snapshot.sequence).root;
    parameters.holder = kRestoreKind;
    target_.how = {.width = world_.between(1, 64), .shared_directory_stripes = world_.chance(0.5) ? 1U : 0U};
    target_.before_call = [] {};
    prepareTarget(cluster_.truth, target_, parameters);
    target_.before_call = [this] { visit(world_, kSource); };
    cluster_.drive(jobs_, kRestoreKind, encode(parameters),
                   [this, parameters](auto& repository, ByteView, auto& services) {
                     return makeRestoreProgram(repository, parameters, services,
                                               [this] { return std::shared_ptr<Target>(&target_, [](Target*) {}); });
                   });
    target_.losePower();
    compare(target_, snapshots_.at(parameters.snapshot.sequence));
    // Paused walkers wake.
    sleepFor(kLongestFault);
    compare(target_, snapshots_.at(parameters.snapshot.sequence));
    ++world_.seen["restore"];
  }

  World& world_;
  Cluster& cluster_;
  Nemesis& nemesis_;
  MemoryFilesystem filesystem_;
  std::vector<std::unique_ptr<Source>> sources_;
  MemoryTarget target_;
  uint64_t changes_left_ = 0;
  std::map<uint64_t, SnapshotRows> snapshots_;  // by sequence
  std::map<uint64_t, Time> times_;              // likewise, of the forgotten too
  std::optional<uint64_t> held_;
  std::set<uint64_t> cut_short_;
  Group jobs_;
};

}  // namespace

void nightsWorkload(Simulation& simulation) { Site(simulation).live(); }

}  // namespace sheaf::sim
