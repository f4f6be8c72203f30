#include "runner/scratch_run.h"

#include "base/location.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "engine/local.h"
#include "repository/sealed_object.h"
#include "runner/fieldwork.h"
#include "runner/programs.h"
#include "runner/stopping.h"
#include "store/forwarding.h"
#include "upkeep/check/check.h"
#include "upkeep/prune/prune.h"
#include "upkeep/verify/verify.h"

namespace sheaf {
namespace {

class BoundedStore final : public ForwardingStore {
 public:
  explicit BoundedStore(std::unique_ptr<Store> memory) : ForwardingStore(*memory), memory_(std::move(memory)) {}

  void put(const std::string& key, ByteView bytes) override {
    if (bytes_ + bytes.size() > kMostBytes)
      fail(Fault::kNoSpace, "the tables are too large for memory: give --scratch on a disk with room");
    inner_.put(key, bytes);
    bytes_ += bytes.size();
  }
  std::unique_ptr<Upload> begin(const std::string& key) override {
    return Store::begin(key);  // NOLINT(bugprone-parent-virtual-call): that ends in put()
  }
  void remove(const std::vector<std::string>& keys) override {
    for (const std::string& key : keys)
      tolerate(Fault::kNotFound, [&] { bytes_ -= std::min(bytes_, inner_.size(key)); });
    inner_.remove(keys);
  }

 private:
  static constexpr uint64_t kMostBytes = 512 * kMiB;

  std::unique_ptr<Store> memory_;
  uint64_t bytes_ = 0;
};

}  // namespace

ScratchRun::ScratchRun(Caller& caller, RunnerOptions options, bool small) : caller_(caller), stop_at_(options.stop_at) {
  if (small && options.jobs == 0 && options.walkers == 0 && options.scratch.empty()) {
    memory_.emplace(Workspace{*store_, *ledger_, caller.repository().sealer()});
  } else {
    if (options.scratch.empty()) options.scratch = defaultScratch(caller);
    scratch_ = options.scratch;
    runner_.emplace(caller, std::move(options));
  }
  cache_.emplace(workspace().store, workspace().sealer);
}

const Bytes& ScratchRun::open(RunRequest request) {
  request_ = std::move(request);
  try {
    if (runner_) opened_ = runner_->open(request_);
  } catch (const Error& error) {
    if (error.fault() != Fault::kNoSpace || !leaveFullScratch(error.what())) throw;
  }
  if (!runner_) {
    NewRun fresh{.parameters = request_.parameters};
    notingVantage(request_).prepare(fresh);
    opened_ = {{.name = request_.name, .id = fresh.id, .kind = request_.kind, .parameters = fresh.parameters}};
    start_ = fresh.start;
  }
  return opened_.run.parameters;
}

void ScratchRun::limit(const LimitOptions& given) { applyLimits(workspace(), opened_, given); }

RunReport ScratchRun::drive() {
  if (!runner_) return driveInMemory();
  RunReport report;
  try {
    report = runner_->drive(opened_.run);
  } catch (const Error& error) {
    // To resume a run takes no room, but to give it its deadline does.
    if (error.fault() != Fault::kNoSpace || !leaveFullScratch(error.what())) throw;
    open(request_);
    return driveInMemory();
  }
  while (opened_.outdated && report.exit == Exit::kComplete) {
    const RunReport outdated = report;
    opened_ = runner_->open(request_);
    report = runner_->drive(opened_.run);
    report.seconds += outdated.seconds;
    addCosts(report.costs, outdated.costs);
    report.earlier = outdated.earlier;
    addCounters(report.earlier, outdated.run.counters);
  }
  if (!report.lacks_room || !leaveFullScratch(report.failure)) return report;
  open(request_);
  return driveInMemory();
}

// It may share its disk with the repository. A restore must be able to resume.
bool ScratchRun::leaveFullScratch(std::string_view cause) {
  if (request_.kind != kPruneKind && request_.kind != kCheckKind && request_.kind != kVerifyKind) return false;
  warnUser(fmt::format("{}; {} goes on without checkpoints, and keeps its tables in memory", cause, request_.kind));
  store_ = std::make_unique<BoundedStore>(makeMemoryStore());
  cache_.reset();
  runner_.reset();
  memory_.emplace(Workspace{*store_, *ledger_, caller_.repository().sealer()});
  cache_.emplace(workspace().store, workspace().sealer);
  return true;
}

// Or a later command would resume it, and count what it had read before this one's verdict. Without its checkpoints it
// begins anew, also if its ledger takes no write.
void ScratchRun::giveUpLeftRun() {
  RunnerOptions options;
  options.scratch = scratch_;
  Runner runner(caller_, options);
  const std::optional<Run> run = findRun(runner.workspace(), request_.name);
  if (!run || !run->live()) return;
  Store& store = runner.workspace().store;
  store.remove(listKeys(store, stored::kRunStates.folder(run->id)));
  tolerate(Fault::kNoSpace, [&] { runner.abandon(*run); });
}

RunReport ScratchRun::driveInMemory() {
  const Instant started = now();
  const Run& run = opened_.run;
  Services services{run.id, workspace().sealer, *cache_};
  const ProgramFactory factory = comparingVantage(programFactory(caller_.repository()), /*joins=*/false);
  const std::unique_ptr<Program> program = factory(run.kind, run.parameters, services);
  Stage last;
  Costs costs;
  const Limits limits = request_.limits.over({});
  const auto work = [&] { last = runLocally(*program, start_, services, workspace().store, &costs, &limits); };
  std::optional<std::string> stopped;
  try {
    stopped = unlessStopped(caller_, stop_at_, kOvertime, work);
  } catch (const Error& error) {
    if (!isResumable(error.fault())) throw;
    stopped = error.what();
  }
  if (stopped) {
    return {.run = run, .seconds = toSeconds(now() - started), .failure = *stopped, .exit = Exit::kIncomplete};
  }
  if (!scratch_.empty()) giveUpLeftRun();
  return {.run = {.parameters = run.parameters, .state = Run::kClosed, .result = last.state, .counters = last.counters},
          .counters = last.counters,
          .seconds = toSeconds(now() - started),
          .costs = std::move(costs)};
}

void ScratchRun::abandon() {
  if (runner_) runner_->abandon(opened_.run);
}

bool isSmallRepository(Repository& repository) {
  // A listing can be stopped only by an exception.
  struct Large {};
  uint64_t objects = 0;
  uint64_t bytes = 0;
  try {
    for (const ObjectKind& kind : {stored::kPacks, stored::kLargeBundles, stored::kMovedPacks, stored::kSegments}) {
      const auto add = [&](const Store::Entry& entry) {
        // Rows take far longer to go through than contents of the same size.
        bytes += stored::kSegments.has(entry.key) ? 32 * entry.size : entry.size;
        if (!ScratchRun::isSmall(++objects, bytes)) throw Large();
      };
      if (!tolerate(Fault::kDamaged, [&] { repository.store().list(kind.folder(), add); })) return false;
    }
    return true;
  } catch (const Large&) {
    return false;
  }
}

std::string absoluteLocation(const std::string& typed) {
  return parseLocation(typed, "a filesystem", {Location::kPath, Location::kSimfs}).canonical();
}

}  // namespace sheaf
