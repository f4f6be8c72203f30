#include "runner/deadline.h"

#include "backup/night/wind_down.h"
#include "backup/result.h"
#include "base/location.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "engine/survey.h"
#include "runner/backup_run.h"
#include "runner/fieldwork.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

constexpr Duration kLongestLeadChange = 15s;

Run withoutSource(Run run) {
  auto parameters = decode<BackupParameters>(run.parameters);
  parameters.without_source = true;
  run.parameters = encode(parameters);
  return run;
}

bool hasItsSource(Runner& runner, const Run& run) {
  const auto begun = decode<BackupParameters>(run.parameters);
  try {
    return openSource({begun.location, begun.cross_mounts, begun.recall, begun.view})->info().identity ==
               begun.identity &&
           runner.couldResume(run);
  } catch (const Error&) {
    return false;
  }
}

std::optional<Run> openRunOf(Workspace& workspace, const std::string& source) {
  std::optional<Run> run = findRun(workspace, backupRunName(source));
  if (!run || !run->live() || !run->legible()) return std::nullopt;
  return tolerate(Fault::kNotFound, [&] { run = withParameters(workspace, *run); }) ? run : std::nullopt;
}

// Any other call to it could not be left behind.
void requireViewAnswers(const Run& run) {
  const std::string view = decode<BackupParameters>(run.parameters).view.path;
  if (view.empty() || lookUp(parseLocation(view))) return;
  fail(Fault::kFailed,
       "the open run's view {} has not answered for {} s. If that lasts, `sheaf abort --keep` publishes what is saved",
       view, kLongestLookup / 1s);
}

bool isWindingDown(Workspace& workspace, const Run& run) {
  return windDownOf(surveyRun(workspace, run).counters) != WindDown::kNone;
}

BackupResult progressOf(Workspace& workspace, const Run& run) {
  Stage stage;
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, [&] { stage = loadStage(workspace, run); }); });
  return stage.state.empty() ? BackupResult{} : backupResultOf(stage.state);
}

bool isSealing(Workspace& workspace, const Run& run) {
  return run.state == Run::kDecided || progressOf(workspace, run).sealing;
}

// A mount or a group that the run began with may be back soon, so the first command that misses it is refused. If the
// second misses it too, the nights must go on without.
bool hasLostItsGround(Runner& runner, const Run& run) {
  Workspace& workspace = runner.workspace();
  bool could_resume = true;
  tolerate(Fault::kNotFound, [&] { could_resume = run.state != Run::kOpen || runner.couldResume(run); });
  if (could_resume || !wasBegunByThisUser(run) || isRunningOrStarting(workspace, run)) return false;
  const std::string key = "refused/" + run.name;
  std::string refused;
  tolerate(Fault::kDamaged, [&] { refused = readRecord<std::string>(workspace, key).record; });
  if (refused == run.id) return true;
  writeRecord(workspace, key, run.id);
  warnUser("unless this is mended, the next backup publishes what the open run has saved, and begins anew");
  return false;
}

}  // namespace

bool isEnding(Workspace& workspace, const Run& run) {
  if (run.kind != kBackupKind || !run.legible()) return false;
  return isSealing(workspace, run) || isWindingDown(workspace, run);
}

bool isOlderThanCommand(const Run& run, Time command_began) {
  constexpr Duration kFreshRun = 10min;
  return run.kind == kBackupKind && command_began.seconds - run.started.seconds > kFreshRun / 1s;
}

void finishEndingRun(Caller& caller, Runner& runner, BackupParameters& wanted) {
  Workspace& workspace = runner.workspace();
  const std::optional<Run> run = openRunOf(workspace, wanted.name);
  if (!run) return;
  requireViewAnswers(*run);
  if (isWindingDown(workspace, *run)) {
    runner.close(hasItsSource(runner, *run) ? *run : withoutSource(*run));
    return;
  }
  if (hasLostItsGround(runner, *run)) {
    warnUser("the open run began with mounts or rights that are gone, so it ends with what it has saved");
    if (loadStage(workspace, *run).state.empty()) {
      runner.abandon(*run);
    } else {
      closeWithoutSource(caller, runner, *run);
    }
    return;
  }
  // A snapshot with a date of the user's is made once.
  if (wanted.date || !isSealing(workspace, *run) || isRunning(workspace, *run)) return;
  const bool needs_none = run->state == Run::kDecided;
  const bool has_source = hasItsSource(runner, *run);
  if (!has_source && !needs_none) return;
  const Run ending = has_source ? *run : withoutSource(*run);
  // The rest of its sweep could take hours, and stays due for the new run.
  const bool cuts_sweep = !needs_none && progressOf(workspace, *run).awaits_sweep;
  if ((cuts_sweep ? runner.close(ending) : runner.drive(ending)).exit != Exit::kComplete) return;
  const auto begun = decode<BackupParameters>(run->parameters);
  wanted.rescan &= !begun.rescan && !begun.full;
  wanted.full &= !begun.full;
}

bool outwaitLesserRun(Workspace& workspace, const BackupParameters& wanted) {
  const std::optional<Run> run = openRunOf(workspace, wanted.name);
  if (!run) return false;
  const auto begun = decode<BackupParameters>(run->parameters);
  const bool is_lesser = !begun.full && (wanted.full || (wanted.rescan && !begun.rescan));
  if (!is_lesser || !isRunningOrStarting(workspace, *run)) return false;
  warnUser("a run that reads less is at work on the source; waiting for its end");
  while (isRunning(workspace, *run, kLongestLeadChange)) {
    if (const std::optional<Run> latest = findRun(workspace, run->name); !latest || !latest->live()) break;
  }
  return true;
}

RunReport finishWithoutSource(Runner& runner, const Run& run) {
  Run local;
  try {
    local = withParameters(runner.workspace(), run);
  } catch (const Error& error) {
    if (!isLoss(error)) throw;
    return {.run = run, .failure = error.what(), .exit = Exit::kFailed};
  }
  return runner.drive(run.kind == kBackupKind ? withoutSource(local) : local);
}

RunReport closeWithoutSource(Caller& caller, Runner& runner, const Run& run) {
  if (run.kind != kBackupKind) fail(Fault::kUsage, "--keep is for backups, and {} is none", run.name);
  requireLegible(run);
  if (loadStage(runner.workspace(), run).state.empty()) {
    fail(Fault::kFailed, "{} has saved nothing yet: give it up without --keep", run.name);
  }
  beginWriting(caller.repository(), Use::kWrite);
  return runner.close(withoutSource(withParameters(runner.workspace(), run)));
}

}  // namespace sheaf
