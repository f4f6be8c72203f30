#include "runner/backup_run.h"

#include "backup/log_lag.h"
#include "backup/result.h"
#include "browse/projects.h"
#include "runner/erase_run.h"
#include "source/parents.h"

namespace sheaf {

OpenedRun openBackupRun(Caller& caller, Runner& runner, Source& source, BackupParameters parameters,
                        const ListOrigin& changes, const LimitOptions& limits) {
  const RepositoryAccess& access = caller.access();
  // The ledger's directory may hold users' files too.
  const std::string ledger = access.ledger.empty() ? "" : access.ledger + '/' + access.id;
  parameters.own_directories = ownDirectoryPatterns(parameters.location, {access.location, ledger});
  if (parameters.reader.empty()) parameters.reader = logReader(access.id, parameters.name);
  if (const auto last = caller.repository().newestByLedger(parameters.name); last && !last->extract_of.empty())
    fail(Fault::kUsage, "{} holds the extracts of {}: give the source another --name", last->source, last->extract_of);
  finishErasure(caller.repository(), runner, parameters.name);
  const auto prepare = [&](NewRun& run) {
    const std::optional<SnapshotInfo> head = parameters.full ? snapshotToBuildOn(caller.repository(), parameters)
                                                             : caller.repository().newestByLedger(parameters.name);
    if (head) requireSameSource(caller.repository(), source, parameters, *head);
    parameters.changes = fetchChangeList(changes, caller.repository(), parameters);
    parameters.open_files = fetchOpenFiles(changes, source, parameters);
    // Such a log lives as long as this process. A resumed run must find it gone, and not a new one in its place.
    if (ChangeLog* log = source.changeLog(); log && !log->persistent()) {
      parameters.reader = "sheaf-" + randomName();
      log->enroll(parameters.reader);
    }
    const bool lacks_root = head && !parameters.bearings.empty();
    parameters.parents = lacks_root ? caller.repository().load(*head).facts.parents : parentsOf(parameters.location);
    run.parameters = encode(parameters);
  };
  return runner.open(
      {backupRunName(parameters.name), kBackupKind, encode(parameters), prepare, {}, limits, /*outlives_ledger=*/true});
}

void reportStoredSnapshot(Repository& repository, const BackupParameters& parameters, RunReport& report) {
  Run& run = report.run;
  const bool closed = run.state == Run::kClosed;
  SnapshotInfo stored;
  try {
    stored = repository.findSnapshot(run.id, parameters.name);
  } catch (const Error&) {
    // It was never published, is forgotten already, or cannot be asked for. The report is then all that is known.
    return;
  }
  RunFacts facts;
  ProjectCounts counts;
  try {
    if (!closed) {
      facts = repository.load(stored).facts;
      const std::vector<Project> projects = readProjects(repository, stored);
      counts = countProjects(projects, vanishedSince(repository, stored, projects, stored.started), Time{});
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is published all the same
  }
  run.state = Run::kClosed;
  run.result = withStoredSnapshot(closed ? ByteView(run.result) : ByteView(), stored, facts, counts);
  report.failure.clear();
  report.exit = Exit::kComplete;
}

BackupResult resultOf(Caller& caller, Runner& runner, const Run& run, const BackupParameters& parameters) {
  if (run.state == Run::kClosed) return backupResultOf(run.result);
  BackupResult result{.mode = parameters.full ? BackupMode::kFull : BackupMode::kRescan};
  constexpr Duration kPatience = 5s;
  // Only labels are at stake, and the store may be the reason why the run stopped.
  try {
    within(kPatience, [&] {
      const std::optional<Run> latest = findRun(runner.workspace(), run.name);
      const Stage stage =
          latest && latest->id == run.id && latest->live() ? loadStage(runner.workspace(), *latest) : Stage();
      if (!stage.state.empty()) {
        result = backupResultOf(stage.state);
      } else if (!caller.repository().newest(parameters.name)) {
        result.mode = BackupMode::kFull;
      }
    });
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the run's own failure is the one to tell
  }
  return result;
}

}  // namespace sheaf
