#include "runner/deadline.h"

#include "backup/closing/closing.h"
#include "base/retry.h"
#include "engine/survey.h"
#include "runner/backup_run.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

Run withoutSource(Run run) {
  auto parameters = decode<BackupParameters>(run.parameters);
  parameters.without_source = true;
  run.parameters = encode(parameters);
  return run;
}

bool hasItsSource(Runner& runner, const Run& run) {
  const auto begun = decode<BackupParameters>(run.parameters);
  try {
    return openSource({begun.location, begun.cross_mounts, begun.recall, begun.view})->info().identity == begun.identity &&
           runner.couldResume(run);
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

void finishClosing(Caller& caller, Runner& runner, const std::string& source) {
  const std::optional<Run> found = findRun(runner.workspace(), backupRunName(source));
  if (!found || !found->live() || found->revision != kRunRevision) return;
  if (windDownOf(surveyRun(runner.workspace(), *found).counters) == WindDown::kNone) return;
  beginWriting(caller.repository(), Use::kWrite);
  const Run run = withParameters(runner.workspace(), *found);
  runner.close(hasItsSource(runner, run) ? run : withoutSource(run));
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
  return runner.close(withoutSource(withParameters(runner.workspace(), run)));
}

}  // namespace sheaf
