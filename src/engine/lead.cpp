#include "engine/lead.h"

#include <algorithm>

#include "base/retry.h"
#include "engine/dispatcher.h"
#include "engine/lane_messages.h"
#include "engine/litter.h"
#include "engine/timing.h"

namespace sheaf {
namespace {

constexpr size_t kTransfersAtOnce = 32;

class Lead {
 public:
  explicit Lead(LeadTerm term)
      : term_(std::move(term)),
        workspace_(term_.workspace),
        records_(workspace_, term_.run.id),
        cache_(workspace_.store, workspace_.sealer),
        services_{term_.run.id, workspace_.sealer, cache_},
        litter_(workspace_.store, term_.run.id),
        dispatcher_(records_, term_.listener, term_.link_sealer, term_.run.id, term_.record.record.job) {}

  void run() {
    race({[this] { dispatcher_.roster().serve(); },
          [this] {
            race({[this] { keepRole(); }, [this] { showProgress(); }, [this] { runStagesUnlessOvertaken(); }});
            if (run_.record.live()) return;
            tolerate(Fault::kUnavailable, [this] { records_.removeAll(); });
            dispatcher_.roster().dismiss(run_.record);
          }});
  }

 private:
  void keepRole() {
    auto& [record, version] = term_.record;
    for (bool resigning = false;;) {
      if (!resigning) sleepFor(kLeadRenewal);
      record.nonce = randomNumber();
      record.alone = std::ranges::count_if(dispatcher_.roster().members(),
                                           [](const Member* member) { return !member->status.stand_in; }) <= 1;
      if (resigning) record.address.clear();
      const Instant asked = now();
      const auto renewed = prepareSwap(workspace_, leadKey(term_.run.id), version, record)();
      const Instant answered = now();
      if (resigning || overtaken() || !renewed) return;
      version = *renewed;
      const Duration round_trip = std::min(answered - asked, now() - answered);
      dispatcher_.limit(readLimits(workspace_, term_.run.name));
      resigning = dispatcher_.shouldResign(round_trip);
    }
  }

  // Whether the run has ended, or another lead has moved it on.
  bool overtaken() {
    const auto latest = readRecord<Run>(workspace_, runKey(term_.run.name));
    if (latest.record.id != term_.run.id) return true;
    if (!latest.record.live()) run_ = latest;
    return !latest.record.live() || (stamp_ != 0 && latest.record.stamp > stamp_);
  }

  void showProgress() {
    while (true) {
      sleepFor(kLeadRenewal);
      dispatcher_.announceProgress();
    }
  }

  void runStagesUnlessOvertaken() {
    try {
      runStages();
    } catch (const Error& error) {
      // The other lead may have cleaned up what this one was reading.
      if (error.fault() == Fault::kUnavailable || !overtaken()) throw;
    }
  }

  void runStages() {
    auto latest = readRecord<Run>(workspace_, runKey(term_.run.name));
    if (latest.record.id != term_.run.id) return;
    run_ = std::move(latest);
    if (!run_.record.live()) return;
    stamp_ = run_.record.stamp;
    dispatcher_.limit(readLimits(workspace_, term_.run.name));
    plan_ = records_.getPlan(run_.record.stage_object);
    program_ = term_.factory(term_.run.kind, term_.run.parameters, services_);

    for (bool fresh = false; run_.record.state == Run::kOpen; fresh = true) {
      if (!plan_.shards.empty()) runStage(fresh);
      std::vector<std::string> merged = litter_.takeUnused({}, {&plan_.stage.tables});
      advanceStage(*program_, plan_.stage);
      litter_.watch(plan_.stage.tasks);
      if (!commitStage()) return;
      litter_.remove(std::move(merged));
    }
    Group history;
    history.spawn([this] { saveHistory(workspace_.store, workspace_.sealer, term_.run.id, plan_.history); });
    program_->conclude(plan_.stage);
    history.wait();
    Run closed = run_.record;
    closed.state = Run::kClosed;
    commit(closed);
  }

  void runStage(bool fresh) {
    const ShardBoard* board = nullptr;
    race({[&] { board = &dispatcher_.runStage(plan_, run_.record.stage_object, fresh); },
          [this] {
            records_.removeShardsBefore(plan_.stage.stamp);
            Signal().wait();
          },
          [this] {
            persist([this] { program_->accompany(plan_.stage); });
            Signal().wait();
          }});

    std::vector<std::string> names;
    for (const auto& [id, shard] : board->finished()) names.push_back(shard.record.checkpoint);
    std::vector<Checkpoint> checkpoints(names.size());
    parallelFor(names.size(), kTransfersAtOnce, [&](size_t i) { checkpoints[i] = records_.get<Checkpoint>(names[i]); });
    for (const Checkpoint& checkpoint : checkpoints) {
      SHEAF_ASSERT(checkpoint.tasks.empty());
      addTables(plan_.stage.tables, checkpoint.results.tables);
      addCounters(plan_.stage.counters, checkpoint.results.counters);
      addHistory(plan_.history, checkpoint.history);
    }
  }

  // Deals the new stage's tasks into one shard for each job, and commits it.
  bool commitStage() {
    Run next = run_.record;
    next.stage_object = randomName();
    next.stamp = stamp_ = plan_.stage.stamp;
    next.counters = plan_.stage.counters;
    std::vector<Task> tasks = std::exchange(plan_.stage.tasks, {});
    if (plan_.stage.last) {
      next.state = Run::kDecided;
      next.result = plan_.stage.state;
      tasks.clear();
    }
    std::vector<std::function<void()>> puts;
    plan_.shards.clear();
    for (size_t hands = std::max<size_t>(dispatcher_.hands(), 1); !tasks.empty(); --hands) {
      plan_.shards.push_back(randomName());
      puts.emplace_back(records_.preparePut(plan_.shards.back(), Checkpoint{takeEvery(tasks, hands)}));
    }
    puts.emplace_back(records_.preparePut(next.stage_object, plan_));
    parallelFor(puts.size(), kTransfersAtOnce, [&](size_t i) { puts[i](); });
    return commit(next);
  }

  bool commit(const Run& next) {
    // overtaken() may have read the run's end since `next` was made, and its version must not be used.
    if (!run_.record.live()) return false;
    const auto version = prepareSwap(workspace_, runKey(next.name), run_.version, next)();
    if (version) run_ = {next, *version};
    return version.has_value();
  }

  LeadTerm term_;
  Workspace& workspace_;
  RunRecords records_;
  SegmentCache cache_;
  Services services_;
  Litter litter_;
  Dispatcher dispatcher_;
  std::unique_ptr<Program> program_;
  Versioned<Run> run_;
  StagePlan plan_;
  uint64_t stamp_ = 0;  // the latest that this lead has read, or tried to commit
};

}  // namespace

void lead(LeadTerm term) { Lead(std::move(term)).run(); }

}  // namespace sheaf
