#include "cli/command.h"
#include "cli/output/output.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

Exit rebuild(Session& session) {
  RepositoryAccess access = session.access();
  access.ledger = resolveLedger(access.location, access.ledger);
  Repository repository(access, Repository::Makes::kLedger);
  const auto [sources, aborted, mismatch, resumed] = rebuildLedger(repository);
  if (session.json) {
    Json line = {
        {"type", "summary"}, {"sources_updated", sources}, {"runs_aborted", aborted}, {"runs_resumed", resumed}};
    if (!mismatch.empty()) setBytes(line, "mismatch", mismatch);
    setBytes(line, "ledger", access.ledger);
    printJson(line);
  } else if (!session.quiet) {
    fmt::print(
        "The ledger at {} {} the store. Sources updated: {}. Stale runs given up: {}. Open runs found again: {}.\n",
        sheaf::quoted(access.ledger), mismatch.empty() ? "agrees with" : "still differs from", sources, aborted,
        resumed);
  }
  if (mismatch.empty()) return Exit::kComplete;
  warn(mismatch);
  return Exit::kPartial;
}

const Command kCommand("rebuild-ledger", "Rebuild a lost or stale ledger from the store; with --ledger, in a new place",
                       [](CLI::App&) -> Action { return rebuild; });

}  // namespace
}  // namespace sheaf
