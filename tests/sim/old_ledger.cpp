// Nights in which the ledger is put back to any earlier state, at any of its writes, while jobs live on. The operator
// then gives some command, and rebuilds the ledger only where that is asked for.

#include "backup/program.h"
#include "base/warnings.h"
#include "engine/local.h"
#include "engine/survey.h"
#include "repository/config.h"
#include "repository/sealed_object.h"
#include "sim/archive.h"
#include "store/forwarding.h"
#include "support/memory_source.h"
#include "table/lists.h"
#include "upkeep/forget/forget.h"
#include "upkeep/prune/prune.h"
#include "upkeep/writing.h"

namespace sheaf::sim {
namespace {

constexpr const char* kName = "site";
constexpr const char* kRunName = "backup-site";

// Its user is killed in the midst of a deletion, whose keys go in any order.
class FullStore final : public ForwardingStore {
 public:
  FullStore(Store& inner, World& world) : ForwardingStore(inner), world_(world) {}

  void put(const std::string& /*key*/, ByteView /*bytes*/) override { fail(Fault::kNoSpace, "the store is full"); }
  void remove(const std::vector<std::string>& keys) override {
    if (is_killed_) fail(Fault::kExpired, "killed");
    is_killed_ = world_.chance(0.3);
    for (const std::string& key : keys) {
      if (!is_killed_ || world_.chance(0.3)) inner_.remove({key});
    }
    if (is_killed_) fail(Fault::kExpired, "killed");
  }

 private:
  World& world_;
  bool is_killed_ = false;
};

class Site {
 public:
  Site(Simulation& simulation, bool strikes_publisher)
      : world_(simulation.world),
        cluster_(simulation.cluster),
        strikes_publisher_(strikes_publisher),
        archive_(simulation) {
    simulation.monitor.is_watching = false;
    createConfig(cluster_.truth.store(), {.features = ownFeatures()});
    cluster_.checkpoint_interval_ms = world_.between(10, 60);
    cluster_.jobs_each = world_.between(1, 2);
    if (strikes_publisher && world_.chance(0.5)) tableShape() = {.segment_bytes = 64, .list_length = 4};
    cluster_.had_lost_head = std::bind_front(&Site::hadLostHead, this);
    cluster_.repeat_command = [this](Repository& repository) { admit(repository); };
    cluster_.ledger.watchers.emplace_back([this](const std::string& key, Node) { noteWrite(key); });
    for (uint64_t left = world_.between(10, 80); left > 0; --left) filesystem_.change(kGrowingMix);
    filesystem_.before_call = [this, longest = world_.spread(20ms, 400ms)](std::string_view) {
      sleepFor(world_.spread(longest / 10, longest));
      visit(world_, kSource);
    };
  }
  ~Site() { cluster_.ledger.watchers.pop_back(); }

  void live(bool revives = false) {
    const WarningListener listener([this](const std::string& message) { world_.trace("warns: {}", message); });
    for (uint64_t nights = world_.between(1, 3); nights > 0; --nights) {
      if (!within(20min, [&] { revives ? backUpAfterRevival() : backUp(); }))
        fail(Fault::kFailed, "the night does not end");
      archive_.checkSnapshots();
      requireAllSegments();
      change();
    }
  }

 private:
  // A reader would make do with a twin.
  void requireAllSegments() {
    Repository& truth = cluster_.truth;
    for (const SnapshotInfo& info : truth.snapshots()) {
      forEachObject(truth.store(), truth.sealer(), allEntries(truth.load(info).tables),
                    [&](const Segment& segment) { truth.store().size(segment.object); });
    }
  }

  void change() {
    ChurnMix mix = kEvenMix;
    mix.hold = 0;
    for (uint64_t left = world_.below(30); left > 0; --left) filesystem_.change(mix);
  }

  using Paths = std::set<std::pair<Bytes, ObjectId>>;
  Paths files(ObjectId directory = MemoryFilesystem::kTop, const Bytes& path = {}) const {
    Paths found;
    for (const auto& [name, id] : filesystem_.find(directory)->children) {
      const Bytes below = fmt::format("{}/{}", path, name);
      if (filesystem_.find(id)->attributes.type == FileType::kRegular) found.emplace(below, id);
      found.merge(files(id, below));
    }
    return found;
  }

  void noteHead() {
    const std::string key = fmt::format("heads/{}", kName);
    const Ledger::Value value = cluster_.truth.ledger().get(key);
    const auto head = value.version == Ledger::kAbsent
                          ? SnapshotInfo()
                          : decode<SnapshotInfo>(cluster_.truth.sealer().open(key, value.bytes));
    heads_.emplace_back(now(), head);
  }

  bool hadLostHead(std::string_view snapshot, Instant since) const {
    std::optional<uint64_t> sequence;
    for (size_t at = 0; at < heads_.size(); ++at) {
      const SnapshotInfo& head = heads_[at].second;
      if (head.id == snapshot) sequence = head.sequence;
      if (sequence && head.sequence < *sequence && (at + 1 == heads_.size() || heads_[at + 1].first >= since))
        return true;
    }
    return false;
  }

  void noteWrite(const std::string& key) {
    if (key.starts_with("leads/")) return;
    world_.trace("the ledger takes {}", key);
    if (const auto run = findRun(cluster_.records, kRunName); run && run->state == Run::kDecided)
      cluster_.decided_with[run->id] = run->counters;
    noteHead();
    copies_.push_back(cluster_.ledger.copy());
    wrote_.notifyAll();
  }

  void admit(Repository& repository) {
    const Budget::Lease turn = operator_.take();
    if (tolerate(Fault::kFailed, [&] { beginDeleting(repository); })) return;
    ++world_.seen["rebuilt ledger"];
    rebuildLedger(repository);
  }

  static BackupParameters parametersNow() {
    return {.name = kName, .location = "/site", .identity = "memory", .reader = "sheaf", .started = wallClock()};
  }

  Run drive(const BackupParameters& parameters) {
    return cluster_.drive(jobs_, kRunName, encode(parameters),
                          [this](auto& repository, ByteView bytes, auto& services) {
                            sources_.push_back(makeMemorySource(filesystem_));
                            return makeBackup(repository, *sources_.back(), decode<BackupParameters>(bytes), services);
                          });
  }

  void backUp() {
    Oracle oracle(filesystem_);
    const BackupParameters parameters = parametersNow();
    cluster_.command([this](Repository& repository, Workspace&) { admit(repository); });
    // An old ledger may show an earlier night as it published. A backup finishes that first.
    if (findRun(cluster_.records, kRunName).value_or(Run{}).state == Run::kDecided) drive(parameters);
    is_over_ = false;
    cluster_.files_withdrawn = 0;
    Group mishap;
    mishap.spawn([this] {
      strikes_publisher_ ? pausePublisher() : awaitAnyMoment();
      loseLedger();
    });
    const Run run = drive(parameters);
    is_over_ = true;
    wrote_.notifyAll();
    mishap.wait();
    const SnapshotInfo info = cluster_.truth.findSnapshot(run.id);
    if (info.verdict != Verdict::kComplete) fail(Fault::kFailed, "the snapshot is not complete");
    if (const std::string broken = oracle.check(cluster_.truth, info); !broken.empty())
      fail(Fault::kFailed, "{}", broken);
    if (info.sequence > 1 && info.mode != BackupMode::kLog)
      fail(Fault::kFailed, "the night could not go on in the log");
    archive_.note(info);
  }

  // The run may make a snapshot or not, but whatever is listed must be whole.
  void backUpAfterRevival() {
    Oracle oracle(filesystem_);
    const BackupParameters parameters = parametersNow();
    is_over_ = false;
    Group mishap;
    Group pruning;
    mishap.spawn([&] {
      if (world_.chance(0.2)) {
        awaitManifest();
      } else {
        world_.chance(0.5) ? pausePublisher() : wrote_.await([this] { return is_over_ || hasAcknowledged(); });
      }
      giveUpAndRevive(pruning);
    });
    drive(parameters);
    is_over_ = true;
    wrote_.notifyAll();
    mishap.wait();
    Run run;
    // One that the old ledger shows as decided may be of before the night.
    for (int closed = 0; closed < 2; closed += run.state == Run::kClosed ? 1 : 0) {
      cluster_.command([this](Repository& repository, Workspace&) { admit(repository); });
      run = drive(parameters);
    }
    pruning.wait();
    for (const SnapshotInfo& info : cluster_.truth.snapshots()) archive_.note(info);
    if (const std::string broken = oracle.check(cluster_.truth, cluster_.truth.findSnapshot(run.id)); !broken.empty())
      fail(Fault::kFailed, "{}", broken);
  }

  void giveUpAndRevive(Group& pruning) {
    const Run run = findRun(cluster_.records, kRunName).value();
    if (!run.live()) return;
    ++world_.seen[run.state == Run::kDecided ? "revived while publishing" : "revived while open"];
    const SimLedger::Copy live = cluster_.ledger.copy();
    for (SimProcess* process : std::vector(world_.processes)) {
      if (world_.chance(0.7)) process->pause(world_.spread(1s, kLongestFault));
    }
    // A decided run is given up in a ledger that has lost the decision. An abort may be killed before it has tidied.
    auto [record, version] = readRecord<Run>(cluster_.records, runKey(kRunName));
    world_.trace("FAULT the run is given up");
    cluster_.given_up.insert(run.id);
    if (world_.chance(0.3)) return pruneFullStore(live);
    if (run.state == Run::kOpen && world_.chance(0.3)) {
      abortRun(cluster_.records, kRunName);
    } else {
      record.state = Run::kAborted;
      prepareSwap(cluster_.records, runKey(kRunName), version, record)();
    }
    pruning.spawn([this] {
      cluster_.command([this](Repository& repository, Workspace&) {
        admit(repository);
        prune(repository);
      });
    });
    sleepFor(world_.usual_latency * static_cast<int64_t>(world_.below(300)));
    for (SimProcess* process : std::vector(world_.processes)) {
      if (process->name.starts_with("command") && world_.chance(0.5)) process->pause(world_.spread(1s, kLongestFault));
    }
    world_.trace("FAULT the ledger goes back");
    cluster_.putLedgerBack(live);
  }

  static void prune(Repository& repository) {
    const std::unique_ptr<Store> scratch = makeMemoryStore();
    SegmentCache cache(*scratch, repository.sealer());
    Services services{randomName(), repository.sealer(), cache};
    // It refuses a ledger that is older than the store.
    tolerate(Fault::kFailed,
             [&] { runLocally(*makePrune(repository, encode(PruneParameters{}), services), {}, services, *scratch); });
  }

  // Only the prune sees the run given up. So the ledger comes back with its very versions, as etcd does.
  void pruneFullStore(const SimLedger::Copy& live) {
    FullStore store(cluster_.truth.store(), world_);
    const std::unique_ptr<Ledger> ledger = makeMemoryLedger();
    for (const auto& [key, value] : live) ledger->swap(key, Ledger::kAbsent, value.bytes);
    Repository repository(store, *ledger, cluster_.key);
    Workspace workspace{store, *ledger, repository.sealer()};
    auto [record, version] = readRecord<Run>(workspace, runKey(kRunName));
    record.state = Run::kAborted;
    prepareSwap(workspace, runKey(kRunName), version, record)();
    tolerate(Fault::kNoSpace, [&] { tolerate(Fault::kExpired, [&] { prune(repository); }); });
    ++world_.seen["pruned without room"];
  }

  bool hasAcknowledged() {
    const Run run = findRun(cluster_.records, kRunName).value_or(Run{});
    if (run.id.empty() || !run.live()) return false;
    const RunSurvey survey = surveyRun(cluster_.records, run);
    return survey.shards_done + counter(survey.counters, "files_read") > 0;
  }

  // At any of the requests with which it publishes.
  void pausePublisher() {
    const auto isDecided = [this] {
      return findRun(cluster_.records, kRunName).value_or(Run{}).state == Run::kDecided;
    };
    wrote_.await([&] { return is_over_ || isDecided(); });
    sleepFor(world_.usual_latency * static_cast<int64_t>(world_.below(40)));
    const std::string run = findRun(cluster_.records, kRunName).value().id;
    const std::string lead = readRecord<LeadRecord>(cluster_.records, leadKey(run)).record.job;
    for (SimProcess* process : std::vector(world_.processes)) {
      if (process->name == lead) process->pause(world_.spread(1s, kLongestFault));
    }
  }

  // The lead has found all packs, and begins to store what a snapshot needs.
  void awaitManifest() {
    wrote_.await([this] { return is_over_ || hasAcknowledged(); });
    const std::string folder = stored::kPackTables.folder(findRun(cluster_.records, kRunName).value().id);
    while (!is_over_ && listKeys(cluster_.truth.store(), folder).empty()) sleepFor(world_.usual_latency);
  }

  void awaitAnyMoment() {
    const auto awaitWrites = [this](size_t count) {
      wrote_.await([this, due = copies_.size() + count] { return is_over_ || copies_.size() >= due; });
    };
    wrote_.await([this] { return is_over_ || hasAcknowledged(); });
    awaitWrites(world_.below(world_.chance(0.5) ? 20 : 100));
    if (world_.chance(0.2)) {
      const Duration outage = 6 * resumeInterval(cluster_.checkpoint_interval_ms * 1ms);
      for (Node machine = 0; machine < cluster_.machines; ++machine) world_.cut(machine, kLedger, outage);
      sleepFor(outage);
      awaitWrites(world_.below(8));
    }
  }

  void loseLedger() {
    const Run run = findRun(cluster_.records, kRunName).value();
    if (!run.live()) return;
    const size_t steps = world_.between(1, world_.chance(0.5) ? copies_.size() : std::min<size_t>(copies_.size(), 12));
    world_.trace("FAULT the ledger loses {} writes", steps - 1);
    ++world_.seen[run.state == Run::kDecided ? "lost while publishing" : "lost while open"];
    for (SimProcess* process : std::vector(world_.processes)) {
      if (world_.chance(0.1))
        world_.chance(0.5) ? process->kill() : process->pause(world_.spread(100ms, kLongestFault));
    }
    cluster_.putLedgerBack(copies_[copies_.size() - steps]);
    noteHead();
    const Paths before = files();
    change();
    const Paths after = files();
    cluster_.files_withdrawn = std::ranges::count_if(before, [&](const auto& file) { return !after.contains(file); });
    giveCommand();
  }

  void giveCommand() {
    const uint64_t command = world_.below(4);
    if (command == 0) return;
    cluster_.command([&](Repository& repository, Workspace&) {
      admit(repository);
      const auto thin = [&] { forget(repository, {.policy = {{1}}, .force = true}); };
      // A snapshot whose head was lost may be listed only now.
      if (command == 2 && !tolerate(Fault::kFailed, thin)) {
        admit(repository);
        thin();
      }
      const Budget::Lease turn = operator_.take();
      if (command == 1) rebuildLedger(repository);
    });
    if (command == 1) return;
    ++world_.seen["prune"];
    cluster_.drive(jobs_, kPruneKind, encode(PruneParameters{}), makePrune);
  }

  World& world_;
  Cluster& cluster_;
  bool strikes_publisher_;
  MemoryFilesystem filesystem_{world_.below(UINT64_MAX), {}};
  std::vector<std::unique_ptr<Source>> sources_;
  std::vector<SimLedger::Copy> copies_{1};               // after each write
  std::vector<std::pair<Instant, SnapshotInfo>> heads_;  // that the ledger has had from then on
  Signal wrote_;
  bool is_over_ = false;
  Budget operator_{1};
  Archive archive_;
  Group jobs_;
};

}  // namespace

void oldLedgerWorkload(Simulation& simulation) { Site(simulation, /*strikes_publisher=*/false).live(); }

void latePublisherWorkload(Simulation& simulation) { Site(simulation, /*strikes_publisher=*/true).live(); }

void revivedRunWorkload(Simulation& simulation) { Site(simulation, /*strikes_publisher=*/true).live(/*revives=*/true); }

}  // namespace sheaf::sim
