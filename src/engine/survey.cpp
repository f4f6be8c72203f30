#include "engine/survey.h"

#include "base/retry.h"
#include "engine/shard_tracker.h"

namespace sheaf {
namespace {

RunSurvey surveyStage(Workspace& workspace, const Run& run) {
  RunRecords records(workspace, run);
  const auto plan = loadPlan(workspace, run);
  ShardTracker shards = ShardTracker::load(records, plan);
  const bool has_begun = !plan.shards.empty() || plan.stage.background_tasks != BackgroundTasks::kNone;
  RunSurvey survey{.phase = run.state == Run::kOpen && !has_begun ? "open" : plan.stage.name,
                   .lead = readRecord<LeadRecord>(workspace, leadKey(run.id)).record.job,
                   .counters = run.counters,
                   .shards_done = shards.finished().size(),
                   .decided = run.state == Run::kDecided};
  addCounters(survey.counters, shards.counters());
  if (plan.stage.background_tasks == BackgroundTasks::kAwaited) {
    shards = ShardTracker::load(records, records.getPlan(run.background_tasks_object));
    survey.shards_done = shards.finished().size();
  }
  for (const auto& [id, entry] : shards.open()) survey.open.push_back(entry.state);
  return survey;
}

}  // namespace

bool isRunning(Workspace& workspace, const Run& run, Duration patience) {
  const Ledger::Version seen = workspace.ledger.get(leadKey(run.id)).version;
  for (const Instant end = now() + patience; now() < end;) {
    sleepFor(kLeadRenewal / 5);
    if (workspace.ledger.get(leadKey(run.id)).version != seen) return true;
  }
  return false;
}

bool isRunningOrStarting(Workspace& workspace, const Run& run) {
  const bool had_lead = workspace.ledger.get(leadKey(run.id)).version != Ledger::kAbsent;
  return isRunning(workspace, run, had_lead ? 2 * kLeadLapse : kLonelyLead);
}

RunSurvey surveyRun(Workspace& workspace, const Run& run) {
  if (!run.legible()) return {.phase = "unknown", .counters = run.counters};
  // A stage's keys are removed when it ends, so a survey counts only if the stage has outlasted it.
  for (Run seen = run; true;) {
    std::optional<RunSurvey> survey;
    tolerate(Fault::kNotFound, [&] { survey = surveyStage(workspace, seen); });
    const std::optional<Run> latest = findRun(workspace, run.name);
    if (!latest || latest->id != run.id) return {.phase = std::string(RunSurvey::kEnded), .counters = seen.counters};
    if (!latest->live()) return {.phase = std::string(RunSurvey::kEnded), .counters = latest->counters};
    if (latest->stage_object == seen.stage_object && latest->epoch == seen.epoch)
      return survey.value_or(RunSurvey{"damaged", {}, seen.counters});
    seen = *latest;
  }
}

}  // namespace sheaf
