#include "runner/deadline.h"

#include "backup/closing/closing.h"
#include "base/retry.h"
#include "engine/survey.h"
#include "runner/backup_run.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

// Closing begins a tenth of the window before its end, within these bounds.
constexpr Duration kLeastClosingTime = 2500ms;
constexpr Duration kMostClosingTime = 20min;

void setWindDown(Workspace& workspace, const std::string& run_name, WindDown level) {
  Limits limits = readLimits(workspace, run_name);
  limits.wind_down = level;
  writeLimits(workspace, run_name, limits);
}

}  // namespace

void windDownBefore(Workspace& workspace, const std::string& run_name, Duration deadline) {
  const Instant end = now() + deadline;
  const Duration closing = std::clamp(deadline / 10, std::min(kLeastClosingTime, deadline / 2), kMostClosingTime);
  // Names get the first part of that time, and merging and sealing the rest.
  for (const auto& [level, ahead] :
       {std::pair(WindDown::kBegun, closing), std::pair(WindDown::kAtOnce, closing * 2 / 3)}) {
    sleepFor(end - ahead - now());
    while (!tolerate(Fault::kUnavailable, [&] { setWindDown(workspace, run_name, level); })) sleepFor(1s);
  }
}

void finishClosing(Caller& caller, Runner& runner, const std::string& source) {
  const std::optional<Run> run = findRun(runner.workspace(), backupRunName(source));
  if (!run || !run->live() || run->revision != kRunRevision) return;
  if (windDownOf(surveyRun(runner.workspace(), *run).counters) == WindDown::kNone) {
    // It stopped before it could act on its deadline, which binds no later command.
    if (readLimits(runner.workspace(), run->name).wind_down == WindDown::kNone) return;
    return setWindDown(runner.workspace(), run->name, WindDown::kNone);
  }
  beginWriting(caller.repository(), Use::kWrite);
  setWindDown(runner.workspace(), run->name, WindDown::kAtOnce);
  runner.drive(withParameters(runner.workspace(), *run));
}

RunReport closeWithoutSource(Caller& caller, Runner& runner, const Run& run) {
  if (run.kind != kBackupKind) fail(Fault::kUsage, "--keep is for backups, and {} is none", run.name);
  if (run.revision != kRunRevision) {
    fail(Fault::kFailed, "another release began {}: finish it with that, or give it up without --keep", run.name);
  }
  if (loadStage(runner.workspace(), run).state.empty()) {
    fail(Fault::kFailed, "{} has saved nothing yet: give it up without --keep", run.name);
  }
  beginWriting(caller.repository(), Use::kWrite);
  setWindDown(runner.workspace(), run.name, WindDown::kAtOnce);
  Run local = withParameters(runner.workspace(), run);
  auto parameters = decode<BackupParameters>(local.parameters);
  parameters.without_source = true;
  local.parameters = encode(parameters);
  return runner.drive(local);
}

}  // namespace sheaf
