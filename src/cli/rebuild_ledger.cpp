#include "base/retry.h"
#include "cli/command.h"
#include "cli/output.h"
#include "engine/run.h"

namespace sheaf {
namespace {

// A ledger that had missed a snapshot has missed the end of its runs as well. They go first, so that an
// interrupted rebuild leaves a ledger that is still refused.
size_t abortRunsIfStale(Repository& repository) {
  Workspace workspace{repository.store(), repository.ledger(), repository.sealer()};
  size_t aborted = abortDamagedRuns(workspace);
  try {
    repository.heads();
    return aborted;
  } catch (const Error& error) {
    if (error.fault() != Fault::kFailed && error.fault() != Fault::kDamaged) throw;
  }
  for (const Run& run : listRuns(workspace)) aborted += abortRun(workspace, run.name) ? 1 : 0;
  return aborted;
}

Exit rebuildLedger(Session& session) {
  RepositoryAccess access = session.access();
  access.ledger = resolveLedger(access.location, access.ledger);
  Repository repository(access);
  repository.store().onWarning(warn);
  repository.store().outwaitListingLag("since the ledger is made from them");
  const size_t aborted = abortRunsIfStale(repository);
  const size_t sources = repository.rebuildHeads().size();
  // A head of which the store holds nothing stays, for `backup --full` to go on from.
  tolerate(Fault::kFailed, [&] { repository.relist(repository.listingUpTo(repository.heads())); });
  recordLedger(repository.store(), access);
  if (session.json) {
    Json line = {{"type", "summary"}, {"sources_updated", sources}, {"runs_aborted", aborted}};
    setBytes(line, "ledger", access.ledger);
    printJson(line);
  } else if (!session.quiet) {
    fmt::print("The ledger at {} agrees with the store. Sources updated: {}. Stale runs given up: {}.\n",
               sheaf::quoted(access.ledger), sources, aborted);
  }
  return Exit::kComplete;
}

const Command kCommand("rebuild-ledger", "Rebuild a lost or stale ledger from the store; with --ledger, in a new place",
                       [](CLI::App&) -> Action { return rebuildLedger; });

}  // namespace
}  // namespace sheaf
