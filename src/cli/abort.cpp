#include "backup/log_lag.h"
#include "backup/state.h"
#include "base/retry.h"
#include "cli/output.h"
#include "cli/run_choice.h"
#include "repository/holds.h"
#include "repository/places.h"
#include "repository/reserve.h"
#include "restore/restore.h"
#include "runner/deadline.h"

namespace sheaf {
namespace {

// The registration stays only where a snapshot lets the next run go on from it.
void releaseUnusedLog(Repository& repository, const BackupParameters& parameters) {
  try {
    if (const std::optional<SnapshotInfo> head = repository.head(parameters.name)) {
      const auto resume = decode<BackupResume>(repository.load(*head).resume);
      if (resume.identity == parameters.identity && !resume.logs.empty()) return;
    }
    releaseLog(parameters.location, parameters.reader);
  } catch (const Error& error) {
    warn(fmt::format("{}. If the source has a change log, it keeps records until `sheaf release {} --name {}`",
                     error.what(), sheaf::quoted(parameters.location), parameters.name));
  }
}

Exit abort(Session& session, Runner& runner, const RunChoice& choice) {
  const Run run = choice.require(runner.workspace());
  std::optional<BackupParameters> backup;
  if (run.kind == kBackupKind && run.revision == kRunRevision) {
    tolerate(Fault::kNotFound,
             [&] { backup = decode<BackupParameters>(withParameters(runner.workspace(), run).parameters); });
  }
  runner.workspace().store.ignoreDeniedRemovals();
  Repository& repository = session.repository();
  bool abandoned = false;
  if (livesInRepository(run)) {
    withReserve(repository.store(), [&] {
      requireKnownPlace(repository);
      abandoned = runner.abandon(run);
    });
  } else {
    abandoned = runner.abandon(run);
    if (abandoned && run.kind == kRestoreKind) releaseForRun(repository, run.name);
  }
  if (!abandoned) {
    fail(Fault::kFailed, "{} has done all of its work; 'sheaf join' finishes it", run.name);
  }
  if (backup) releaseUnusedLog(repository, *backup);
  if (session.json) {
    printJson({{"type", "aborted"}, {"run", run.id}, {"name", run.name}});
  } else {
    fmt::print("aborted {} ({}); 'sheaf prune' frees what it stored\n", run.name, run.id);
  }
  return Exit::kComplete;
}

Exit keep(Session& session, Runner& runner, const RunChoice& choice) {
  const RunReport report = closeWithoutSource(session, runner, choice.require(runner.workspace()));
  if (report.exit != Exit::kComplete) fail(Fault::kFailed, "the run is still open: {}", report.failure);
  const SnapshotInfo info = decode<BackupState>(report.run.result).result;
  if (session.json) {
    printJson({{"type", "aborted"},
               {"run", report.run.id},
               {"name", report.run.name},
               {"snapshot", info.id},
               {"verdict", verdictName(info.verdict)},
               {"files", info.files},
               {"pending", info.pending}});
  } else {
    fmt::print("snapshot {} is {}: it keeps the {} files that the run had saved\n", info.id, verdictName(info.verdict),
               info.files);
  }
  return Exit::kComplete;
}

const Command kCommand("abort", "Give up the open run", [](CLI::App& app) -> Action {
  auto keeps = std::make_shared<bool>();
  app.add_flag("--keep", *keeps, "Publish what a backup has saved, as incomplete. It needs no source");
  return onChosenRun(app, [keeps](Session& session, Runner& runner, const RunChoice& choice) {
    return *keeps ? keep(session, runner, choice) : abort(session, runner, choice);
  });
});

}  // namespace
}  // namespace sheaf
