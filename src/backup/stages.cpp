// The order of a backup's stages.

#include "backup/catchup/catch_up.h"
#include "backup/damage.h"
#include "backup/program.h"
#include "backup/resumption.h"
#include "backup/seal.h"
#include "backup/tidy.h"
#include "backup/walk/deferred.h"
#include "backup/walk/rounds.h"
#include "backup/worker.h"
#include "engine/merge.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

// After so many gaps in one run, the log is not worth trusting.
constexpr uint32_t kMostGaps = 3;
constexpr uint32_t kMostPasses = 12;
constexpr uint32_t kCleanPasses = 2;
// How many segments a lookup in a snapshot may have to read.
constexpr size_t kSnapshotDepth = 8;
constexpr size_t kFlatEnough = 3;

// One call of Program::advance(). Its functions leave the stage without tasks to be called again.
class Planner {
 public:
  Planner(BackupContext& context, Stage& stage, BackupState& state)
      : context_(context), stage_(stage), state_(state), width_(context.source.info().width) {}

  void advance() {
    plan();
    if (state_.phase != BackupState::kAudit && !stage_.tasks.empty() && stage_.tasks[0].kind == kMergeKind)
      mergeOthers();
  }

 private:
  SegmentCache& cache() { return context_.services.cache; }

  // A stage costs its commits, however little it does. So one that merges takes along what would soon need another.
  void mergeOthers() {
    for (const auto& [id, table] : stage_.tables) {
      if (id >= kNotesTable && id != kSpareTable && id != kDamagedTable) planMerges(stage_, {id}, kSnapshotDepth);
    }
  }

  void plan() {
    for (const TableId input : {kDeferredInput, kSeenInput, kLooseInput, kNotesInput, kPutOffInput})
      stage_.tables.erase(input);
    state_.stage_began = wallClock();
    if (state_.phase == BackupState::kOpen) return open();
    if (state_.phase == BackupState::kAudit) return endAudit();
    if (finishDeferredWork()) return;
    if (state_.may_leave_unseen && hasRows(stage_.tables, kUnlistedTable)) {
      sweepBelowUnlisted();
    } else if (state_.phase == BackupState::kWalk) {
      state_.may_leave_unseen = false;
      state_.phase = state_.logged ? BackupState::kCatchUp : BackupState::kRelist;
      state_.catch_up_began = wallClock();
      state_.catch_up_revision = kCatchUpRevision;
    } else if (state_.phase == BackupState::kCatchUp) {
      catchUp();
    } else if (state_.phase == BackupState::kRelist) {
      relist();
    } else {
      seal();
    }
  }

  void open() {
    const BackupParameters& parameters = context_.parameters;
    const std::optional<SnapshotInfo> head = context_.repository.head(parameters.name);
    state_.result.sequence = head ? head->sequence + 1 : 1;
    stage_.tables[kDamagedTable] = context_.repository.damagedFiles(parameters.name);
    // The id zero stands for the last snapshot's catalog.
    const bool catalog_damaged = TableReader(cache(), stage_.tables[kDamagedTable]).get(idKey({})).has_value();
    state_.base = head;
    BackupResume resume;
    if (head) {
      resume = resumeOf(context_.repository, parameters, *head).value_or(BackupResume{});
      if (parameters.full || catalog_damaged || resume.identity != parameters.identity) state_.base.reset();
    }
    const Snapshot& base = context_.base(state_);
    state_.base_stamp = base.stamp;
    stage_.stamp = std::max(stage_.stamp, base.stamp + 1);
    stage_.tables[kSpareTable] = tableOf(base.tables, kObjectsTable);

    state_.logged = context_.source.changeLog() != nullptr;
    const bool may_continue = state_.base && !parameters.rescan && resume.rules == describeRules(parameters);
    const bool continues = state_.logged && openLogs(context_, state_, may_continue ? resume.logs : Bytes());
    state_.mode = !state_.base ? BackupMode::kFull : continues ? BackupMode::kLog : BackupMode::kRescan;
    startFromBase();
    if (state_.mode != BackupMode::kLog) return walk(state_.base ? Way::kCompare : Way::kFresh);
    stage_.tables.erase(kSpareTable);
    planStoreAgain(cache(), stage_, width_);
  }

  void startFromBase() {
    std::erase_if(stage_.tables,
                  [](const auto& table) { return table.first != kSpareTable && table.first != kDamagedTable; });
    // Even a rescan needs the notes, for what lies below a directory that it cannot list.
    for (const TableId id : {kNamesTable, kObjectsTable, kNotesTable}) {
      stage_.tables[id] = tableOf(context_.base(state_).tables, id);
    }
    state_.walk_began = wallClock();
    state_.flattening = !state_.base;
    state_.phase = BackupState::kWalk;
    stage_.name = "walk";
  }

  void walk(Way way) {
    state_.mend_before_drops = way == Way::kCompare;
    state_.spreading = state_.logged && !state_.base;
    if (way == Way::kCompare && state_.base && canSweep(context_.source.info(), context_.parameters)) {
      return planSweep(cache(), stage_, width_);
    }
    state_.may_leave_unseen = state_.logged && state_.base;
    stage_.tasks.push_back(makeTask(BackupTask::kRoot, RootTask{way}));
  }

  void sweepBelowUnlisted() {
    if (planMerges(stage_, {kUnlistedTable}, inputDepth(cache()))) return;
    state_.may_leave_unseen = false;
    state_.mend_before_drops = true;
    planSweepBelowUnlisted(cache(), stage_, width_);
  }

  // Whatever follows sees a catalog with nothing half done, and cheap to read.
  bool finishDeferredWork() {
    // The rounds of a first walk read nothing of the catalog, so it is merged once, after them.
    const bool reads_catalog = state_.phase == BackupState::kCatchUp || state_.mend_before_drops;
    if (reads_catalog && hasRows(stage_.tables, kPutOffTable) && mergeCatalog(stage_, state_)) return true;
    if (planRound(context_, stage_, state_)) return true;
    // Layers of equal size would all be rewritten by the first night that merges.
    state_.flattening = state_.flattening && mergeCatalog(stage_, state_, kFlatEnough, 1);
    if (state_.flattening) return true;
    // The catch-up merges it along with its own tables, and only for the stages that read it.
    const bool will_read = state_.phase != BackupState::kCatchUp || hasRows(stage_.tables, kDeferredTable);
    if ((will_read && mergeCatalog(stage_, state_)) || planMerges(stage_, {kRelistTable}, kWorkingDepth)) return true;
    if (planDeferred(cache(), stage_, width_)) return true;
    // Until the catch-up has settled, what has no name may yet get one, or be given entries.
    if (state_.phase == BackupState::kCatchUp) return false;
    // Once a directory is dropped, nothing shows which backlinks into it had lost their names before.
    if (std::exchange(state_.mend_before_drops, false) && hasRows(stage_.tables, kLooseTable)) {
      planMending(cache(), stage_, state_.base_stamp, width_);
      return true;
    }
    return planTidy(cache(), stage_, width_);
  }

  void catchUp() {
    stage_.name = "catch up";
    const CatchUp result = advanceCatchUp(context_, stage_, state_);
    if (result == CatchUp::kDone) state_.phase = BackupState::kSeal;
    if (result != CatchUp::kGap) return;
    // The rows cannot be trusted, but the contents that they refer to need not be read again.
    moveTable(stage_.tables, kObjectsTable, kSpareTable);
    stage_.tasks.clear();
    state_.logged = ++state_.gaps < kMostGaps;
    if (state_.logged) openLogs(context_, state_, {});
    if (state_.base) state_.mode = BackupMode::kRescan;
    startFromBase();
    walk(Way::kCompare);
  }

  void relist() {
    stage_.name = "list again";
    if (state_.passes > 0) {
      const auto grew = [&](std::string_view name) {
        return counter(stage_.counters, name) != counter(state_.counted, name);
      };
      if (grew(kMissedCounter)) state_.last_miss = state_.passes;
      if (grew(kSurelyMissedCounter)) state_.last_sure_miss = state_.passes;
      // If no directory has changed since it was listed, all listings were true at the walk's end.
      const bool proved = !grew(kRelistedCounter) || state_.passes >= state_.last_miss + kCleanPasses;
      if (proved || state_.passes == kMostPasses) {
        state_.phase = BackupState::kSeal;
        const bool ran_out = !proved && state_.passes < state_.last_sure_miss + kCleanPasses;
        if (ran_out) stage_.tasks.push_back(makeTask(BackupTask::kRoot, RootTask{.give_up = true}));
        return;
      }
    }
    ++state_.passes;
    state_.counted = stage_.counters;
    state_.pass_stamp = stage_.stamp - 1;
    walk(Way::kRelist);
    if (context_.source.info().trust.opensById()) planRecheck(cache(), stage_, width_);
  }

  void seal() {
    stage_.name = "seal";
    stage_.tables.erase(kOutlinesTable);
    bool merging = mergeCatalog(stage_, state_, kSnapshotDepth);
    for (TableId id = kNotesTable; id < kFirstScratchTable; ++id) merging |= planMerges(stage_, {id}, kWorkingDepth);
    if (merging) return;
    state_.phase = BackupState::kAudit;
    planAudit(context_, stage_, state_);
  }

  void endAudit() {
    if (!acceptAudit(context_, stage_, state_)) return;
    stageSnapshot(context_, stage_, state_);
    state_.phase = BackupState::kDone;
    stage_.name = "publish";
    stage_.last = true;
  }

  BackupContext& context_;
  Stage& stage_;
  BackupState& state_;
  size_t width_;
};

class Backup final : public Program {
 public:
  Backup(Repository& repository, Source* source, BackupParameters parameters, Services& services)
      : repository_(repository), services_(services), parameters_(std::move(parameters)) {
    if (source) context_.emplace(repository_, *source, services_, parameters_);
  }

  Resumption mayResume(ByteView begun, const Stage& /*stage*/) override {
    return mayResumeBackup(decode<BackupParameters>(begun), parameters_);
  }

  void advance(Stage& stage) override {
    BackupState state = stage.state.empty() ? BackupState{} : decode<BackupState>(stage.state);
    Planner(context(state), stage, state).advance();
    stage.state = encode(state);
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return makeBackupWorker(context(decode<BackupState>(stage.state)), stage, sink);
  }

  void accompany(const Stage& stage) override {
    const auto state = decode<BackupState>(stage.state);
    if (state.logged) accompanyLogs(context(state), stage, state);
  }

  void conclude(const Stage& last) override {
    const auto state = decode<BackupState>(last.state);
    repository_.publish(state.result);
    if (state.logged) concludeLogs(context(state), state);
    repository_.removeUnusedSegments(repository_.load(state.result));
    if (hasRows(last.tables, kDamagedTable)) repository_.clearDamage(parameters_.name, last.tables.at(kDamagedTable));
  }

 private:
  BackupContext& context(const BackupState& state) {
    if (state.phase == BackupState::kCatchUp && state.catch_up_revision != kCatchUpRevision) {
      fail(Fault::kFailed,
           "another release of Sheaf began this run's catch-up: finish the run with that, or give it up with `sheaf "
           "abort`");
    }
    BackupContext& opened = open();
    if (!state.logged || opened.source.changeLog() != nullptr) return opened;
    fail(Fault::kFailed,
         "the run follows the change log of {}, which this process cannot read: go on as the user who began it, or "
         "give it up with `sheaf abort`",
         parameters_.location);
  }

  BackupContext& open() {
    const Budget::Lease turn = opening_.take();
    if (context_) return *context_;
    source_ = openSource({parameters_.location, parameters_.cross_mounts});
    if (source_->info().identity != parameters_.identity) {
      fail(Fault::kFailed, "{} is not the filesystem that the run began on: is it mounted here?", parameters_.location);
    }
    return context_.emplace(repository_, *source_, services_, parameters_);
  }

  Repository& repository_;
  Services& services_;
  BackupParameters parameters_;
  Budget opening_{1};
  std::unique_ptr<Source> source_;
  std::optional<BackupContext> context_;
};

}  // namespace

std::optional<BackupResume> resumeOf(Repository& repository, const BackupParameters& parameters,
                                     const SnapshotInfo& last) {
  BackupResume resume;
  try {
    resume = decode<BackupResume>(repository.load(last).resume);
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
    if (parameters.full) return std::nullopt;
    fail(Fault::kDamaged, "cannot build on snapshot {}: {}. --full makes a backup that needs nothing of it", last.id,
         error.what());
  }
  if (resume.identity == parameters.identity || parameters.accept_change) return resume;
  fail(Fault::kFailed,
       "{} is not the same filesystem and root as in snapshot {}: is it mounted? If it has really been replaced, "
       "run once with --accept-new-filesystem, which makes a full backup",
       parameters.location, last.id);
}

std::unique_ptr<Program> makeBackup(Repository& repository, Source& source, BackupParameters parameters,
                                    Services& services) {
  return std::make_unique<Backup>(repository, &source, std::move(parameters), services);
}

std::unique_ptr<Program> openBackup(Repository& repository, ByteView parameters, Services& services) {
  return std::make_unique<Backup>(repository, nullptr, decode<BackupParameters>(parameters), services);
}

}  // namespace sheaf
