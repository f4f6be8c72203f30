#include "runner/open.h"

#include "base/retry.h"
#include "base/warnings.h"
#include "engine/costs.h"
#include "engine/losses.h"
#include "engine/resume_points.h"
#include "engine/survey.h"
#include "store/listing_lag.h"

namespace sheaf {
namespace {

bool hasMovedOn(Workspace& workspace, const Run& run) {
  const std::optional<Run> latest = findRun(workspace, run.name);
  return !latest || latest->id != run.id || latest->stamp != run.stamp || latest->stage_object != run.stage_object ||
         latest->state != run.state || latest->epoch != run.epoch;
}

// A decided run of the repository publishes what it can. A store that has just restarted may deny what it has.
std::optional<std::string> lastingLoss(Workspace& workspace, const Run& run) {
  if (!run.legible() || (run.state == Run::kDecided && !workspace.is_scratch)) return std::nullopt;
  std::optional<std::string> loss;
  const auto look = [&] { return !(loss = findLoss(workspace, run)) || hasMovedOn(workspace, run); };
  if (!look()) awaitListed(workspace.store, "a part of the open run", look);
  return loss;
}

Resumption ask(Workspace& workspace, Run& run, const RunRequest& request, const ProgramFactory& factory) {
  SegmentCache cache(workspace.store, workspace.sealer);
  Services services{run.id, workspace.sealer, cache};
  run = withParameters(workspace, run);
  Stage stage = loadStage(workspace, run);
  stage.counters = surveyRun(workspace, run).counters;
  Resumption resumption = factory(request.kind, request.parameters, services)->mayResume(run.parameters, stage);
  // All of its work is done, so it is not given up.
  if (resumption.answer == Resumption::kReplace && run.state == Run::kDecided) return {Resumption::kFinishFirst};
  return resumption;
}

// Adds its parameters to `run`. Nothing if the run has moved on meanwhile, and must be read again.
std::optional<Resumption> judge(Workspace& workspace, Run& run, const RunRequest& request,
                                const ProgramFactory& factory) {
  Resumption resumption;
  std::optional<std::string> loss;
  try {
    if (request.outlives_ledger && endIfPublished(workspace, run)) return std::nullopt;
    loss = lastingLoss(workspace, run);
    if (loss && resumeFromPoint(workspace, run.name, /*is_broken=*/true)) return std::nullopt;
    if (!loss) resumption = ask(workspace, run, request, factory);
  } catch (const Error& error) {
    if (!isLoss(error)) throw;
    if (hasMovedOn(workspace, run)) return std::nullopt;
    if (!workspace.is_scratch) {
      if (error.fault() == Fault::kDamaged) throw;
      fail(Fault::kDamaged, "the open run cannot go on: {}. `sheaf abort {}` gives it up", error.what(), run.name);
    }
    loss = error.what();
  }
  if (loss) resumption = {Resumption::kReplace, *loss};
  if (resumption.answer != Resumption::kResume && hasMovedOn(workspace, run)) return std::nullopt;
  if (loss) warnUser(fmt::format("the open run has lost a part of its work, and begins anew: {}", *loss));
  return resumption;
}

// Puts a new run's caps in place of the last one's. Once a run can be seen, a machine may join it and `sheaf limit` may
// change them. So these swaps, on versions from before there was a run, undo neither that nor another command's caps.
void capBeforehand(Workspace& workspace, const RunRequest& request) {
  const std::string asked_key = askedKey(request.name);
  const std::string limits_key = limitsKey(request.name);
  while (true) {
    const Ledger::Value asked = workspace.ledger.get(asked_key);
    const Ledger::Value limits = workspace.ledger.get(limits_key);
    bool has_none = false;
    tolerate(Fault::kDamaged, [&] {
      has_none = openRecord<LimitOptions>(workspace, asked_key, asked).record == LimitOptions{} &&
                 openRecord<Limits>(workspace, limits_key, limits).record == Limits{};
    });
    if (has_none && request.limits == LimitOptions{}) return;
    if (const std::optional<Run> run = findRun(workspace, request.name); run && run->live()) return;
    if (!prepareSwap(workspace, asked_key, asked.version, request.limits)()) continue;
    if (prepareSwap(workspace, limits_key, limits.version, request.limits.over({}))()) return;
    // They are not in place, so they must be news to applyLimits().
    writeRecord(workspace, asked_key, LimitOptions{});
  }
}

// What the command has asked of the store since it opened the run. A lead would have to begin again for that.
void chargeToRun(Workspace& workspace, const Run& run) {
  auto [latest, version] = readRecord<Run>(workspace, runKey(run.name));
  if (latest.id != run.id || !latest.live() || workspace.ledger.get(leadKey(run.id)).version != Ledger::kAbsent) return;
  packTraffic(latest.counters, takeTraffic());
  prepareSwap(workspace, runKey(run.name), version, latest)();
}

// False if the ledger has lost the run before that. If the store is full, the run's jobs say so.
bool secure(Workspace& workspace, const RunRequest& request, const Run& run) {
  bool is_known = true;
  if (request.outlives_ledger) tolerate(Fault::kNoSpace, [&] { is_known = ensureResumePoint(workspace, run); });
  return is_known;
}

}  // namespace

OpenedRun openOrResume(Workspace& workspace, const RunRequest& request, const ProgramFactory& factory) {
  std::string replaced;
  resumeFromPoint(workspace, request.name);
  for (std::optional<Run> run = findRun(workspace, request.name);;) {
    const bool live = run && run->live();
    if (live) {
      const std::optional<Resumption> resumption = judge(workspace, *run, request, factory);
      if (!resumption || (resumption->answer == Resumption::kResume && !secure(workspace, request, *run))) {
        run = findRun(workspace, request.name);
        continue;
      }
      const auto& [answer, reason, fault] = *resumption;
      if (answer == Resumption::kRefuse) fail(fault, "{} `sheaf abort {}` gives the run up", reason, run->name);
      if (answer != Resumption::kReplace) {
        return {*run, /*resumed=*/true, /*outdated=*/answer == Resumption::kFinishFirst, reason, replaced};
      }
    }
    NewRun fresh{.parameters = request.parameters};
    if (request.prepare) request.prepare(fresh);
    // Last, as machines that have joined it wait only a moment for the next.
    if (live && (run->state == Run::kDecided ? disownRun(workspace, *run) : abortRun(workspace, run->name, run->id)))
      replaced = run->id;
    capBeforehand(workspace, request);
    run = openRun(workspace, request.name, request.kind, fresh.parameters, fresh.start, fresh.id);
    if (run->id != fresh.id) continue;
    if (request.outlives_ledger && request.set_deadline) request.set_deadline(*run);
    if (!secure(workspace, request, *run)) {
      run = findRun(workspace, request.name);
      continue;
    }
    if (request.outlives_ledger) chargeToRun(workspace, *run);
    run->parameters = std::move(fresh.parameters);
    return {.run = *run, .replaced = replaced};
  }
}

Limits applyLimits(Workspace& workspace, const OpenedRun& opened, LimitOptions given) {
  const std::string& name = opened.run.name;
  const std::string asked_key = askedKey(name);
  LimitOptions asked;
  tolerate(Fault::kDamaged, [&] { asked = readRecord<LimitOptions>(workspace, asked_key).record; });
  const auto takeNews = [](auto& wanted, auto& last) {
    if (wanted == last) wanted.reset();
    if (wanted) last = wanted;
  };
  takeNews(given.operations, asked.operations);
  takeNews(given.bytes, asked.bytes);
  takeNews(given.greedy, asked.greedy);
  const Limits limits =
      changeRecord<Limits>(workspace, limitsKey(name), [&](const Limits& found) { return given.over(found); });
  writeRecord(workspace, asked_key, asked);
  return limits;
}

}  // namespace sheaf
