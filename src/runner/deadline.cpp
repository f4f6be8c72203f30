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
// Or sooner, if there is much to merge and audit. That takes less than half as long as the walk did.
constexpr Duration kClosingTimeOfAFile = 2us;

void setWindDown(Workspace& workspace, const std::string& run_name, WindDown level) {
  Limits limits = readLimits(workspace, run_name);
  limits.wind_down = level;
  writeLimits(workspace, run_name, limits);
}

}  // namespace

void windDownBefore(Workspace& workspace, const std::string& run_name, Duration deadline, const uint64_t& files) {
  const Instant began = now();
  const Instant end = began + deadline;
  const Duration least = std::clamp(deadline / 10, std::min(kLeastClosingTime, deadline / 2), kMostClosingTime);
  const auto closing = [&] {
    return std::max(least, std::min(kClosingTimeOfAFile * static_cast<int64_t>(files), (now() - began) / 2));
  };
  const auto tell = [&](WindDown level) {
    while (!tolerate(Fault::kUnavailable, [&] { setWindDown(workspace, run_name, level); })) sleepFor(1s);
  };
  while (now() + closing() < end) sleepFor(std::min<Duration>(end - closing() - now(), 1s));
  // Names get the first part of that time, and merging and sealing the rest.
  const Instant hurry = now() + (end - now()) / 3;
  tell(WindDown::kBegun);
  sleepFor(hurry - now());
  tell(WindDown::kAtOnce);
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
