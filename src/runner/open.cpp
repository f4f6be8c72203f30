#include "runner/open.h"

#include "base/retry.h"
#include "engine/survey.h"

namespace sheaf {
namespace {

bool hasMovedOn(Workspace& workspace, const Run& run) {
  const std::optional<Run> latest = findRun(workspace, run.name);
  return !latest || latest->id != run.id || latest->stamp != run.stamp || latest->state != run.state;
}

// Adds its parameters to `run`. Nothing if the run has moved on meanwhile, and must be read again.
std::optional<Resumption> judge(Workspace& workspace, Run& run, const RunRequest& request,
                                const ProgramFactory& factory) {
  SegmentCache cache(workspace.store, workspace.sealer);
  Services services{run.id, workspace.sealer, cache};
  try {
    run = withParameters(workspace, run);
    Stage stage = loadStage(workspace, run);
    stage.counters = surveyRun(workspace, run).counters;
    Resumption resumption = factory(request.kind, request.parameters, services)->mayResume(run.parameters, stage);
    if (resumption.answer == Resumption::kResume) return resumption;
    if (hasMovedOn(workspace, run)) return std::nullopt;
    // All of its work is done, so it cannot be given up.
    if (resumption.answer == Resumption::kReplace && run.state == Run::kDecided) return {{Resumption::kFinishFirst}};
    return resumption;
  } catch (const Error& error) {
    if (error.fault() != Fault::kNotFound) throw;
    if (hasMovedOn(workspace, run)) return std::nullopt;
    fail(Fault::kDamaged, "the open run cannot go on: {}. `sheaf abort {}` gives it up", error.what(), run.name);
  }
}

}  // namespace

OpenedRun openOrResume(Workspace& workspace, const RunRequest& request, const ProgramFactory& factory) {
  std::string replaced;
  for (std::optional<Run> run = findRun(workspace, request.name);;) {
    const bool live = run && run->live();
    if (live) {
      const std::optional<Resumption> resumption = judge(workspace, *run, request, factory);
      if (!resumption) {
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
    if (live && abortRun(workspace, run->name, run->id)) replaced = run->id;
    run = openRun(workspace, request.name, request.kind, fresh.parameters, fresh.start, fresh.id);
    if (run->id != fresh.id) continue;
    run->parameters = std::move(fresh.parameters);
    return {.run = *run, .replaced = replaced};
  }
}

Limits applyLimits(Workspace& workspace, const OpenedRun& opened, LimitOptions given) {
  const std::string& name = opened.run.name;
  const std::string asked_key = "asked/" + name;
  Limits limits;
  LimitOptions asked;
  if (opened.resumed) {
    // Damaged records are written anew.
    tolerate(Fault::kDamaged, [&] { limits = readLimits(workspace, name); });
    tolerate(Fault::kDamaged, [&] { asked = readRecord<LimitOptions>(workspace, asked_key).record; });
  }
  const auto takeNews = [](auto& wanted, auto& last) {
    if (wanted == last) wanted.reset();
    if (wanted) last = wanted;
  };
  takeNews(given.operations, asked.operations);
  takeNews(given.bytes, asked.bytes);
  takeNews(given.greedy, asked.greedy);
  limits = given.over(limits);
  writeLimits(workspace, name, limits);
  writeRecord(workspace, asked_key, asked);
  return limits;
}

}  // namespace sheaf
