#include "backup/log_lag.h"
#include "backup/result.h"
#include "backup/run/handover.h"
#include "base/location.h"
#include "base/retry.h"
#include "cli/arguments/run_choice.h"
#include "cli/output/output.h"
#include "cli/output/verdicts.h"
#include "repository/holds.h"
#include "repository/places.h"
#include "repository/reserve.h"
#include "runner/deadline.h"
#include "runner/restore_ending.h"
#include "upkeep/copy/copy.h"

namespace sheaf {
namespace {

// The registration stays only where a snapshot lets the next run go on from it.
void releaseUnusedLog(Repository& repository, const BackupParameters& parameters) {
  try {
    if (const std::optional<SnapshotInfo> head = repository.head(parameters.name)) {
      const Handover last = readHandover(repository.load(*head));
      if (last.identity == parameters.identity && last.logs) return;
    }
    if (const Location source = parseLocation(parameters.location); source.isPath() && !lookUp(source)) {
      fail(Fault::kUnavailable, "the source has not answered for {} s", kLongestLookup / 1s);
    }
    releaseLog(parameters.location, parameters.reader);
  } catch (const Error& error) {
    warn(fmt::format("{}. If the source has a change log, it keeps records until `sheaf release {} --name {}`",
                     error.what(), sheaf::quoted(parameters.location), parameters.name));
  }
}

void releaseHoldsOfCopy(Session& session, Workspace& workspace, const Run& run) {
  try {
    const auto from = decode<CopyParameters>(loadParameters(workspace, run));
    releaseForRun(*openOrigin(from, session.access().key), copyHolder(session.repository()));
  } catch (const Error& error) {
    warn(fmt::format("the run's snapshots may stay held until the same command has ended: {}", error.what()));
  }
}

// A run that has done all of its work is given up only if it cannot be finished.
std::optional<Exit> finishDecided(Session& session, Runner& runner, const Run& run) {
  if (run.state != Run::kDecided || !run.legible()) return std::nullopt;
  const RunReport report = finishWithoutSource(runner, run);
  if (report.exit == Exit::kIncomplete) fail(Fault::kFailed, "the run is still open: {}", report.failure);
  if (report.exit != Exit::kComplete) return std::nullopt;
  if (session.json) {
    printJson({{"type", "finished"}, {"run", run.id}, {"name", run.name}});
  } else {
    fmt::print("{} ({}) had done all of its work, and is now finished\n", run.name, run.id);
  }
  return tellOfRun(session, runner.workspace(), report);
}

Exit abort(Session& session, Runner& runner, const RunChoice& choice) {
  const Run run = choice.require(runner.workspace());
  std::optional<BackupParameters> backup;
  if (run.kind == kBackupKind && run.legible()) {
    const auto load = [&] { backup = decode<BackupParameters>(loadParameters(runner.workspace(), run)); };
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, load); });
  }
  runner.workspace().store.ignoreDeniedRemovals();
  Repository& repository = session.repository();
  const auto write = [&](const std::function<void()>& body) {
    livesInRepository(run) ? withReserve(repository.store(), body) : body();
  };
  if (livesInRepository(run)) write([&] { requireKnownPlace(repository); });
  if (const std::optional<Exit> verdict = finishDecided(session, runner, run)) return *verdict;
  const auto abandon = [&] {
    bool abandoned = false;
    write([&] {
      // It may have made its snapshot the head, and not have listed it.
      if (run.state == Run::kDecided && livesInRepository(run))
        repository.relist(repository.listingUpTo(repository.heads()));
      abandoned = runner.abandon(run);
    });
    if (!abandoned) fail(Fault::kFailed, "{} has just ended, or is about to", run.name);
  };
  run.kind == kRestoreKind ? giveUpRestore(repository, runner.workspace(), run, abandon) : abandon();
  if (run.kind == kCopyKind) releaseHoldsOfCopy(session, runner.workspace(), run);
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
  const SnapshotInfo info = backupResultOf(report.run.result).snapshot;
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
