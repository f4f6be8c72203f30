#include "cli/command.h"
#include "cli/output/output.h"

namespace sheaf {
namespace {

Exit init(Session& session) {
  // A variable may have been set for another repository, so it does not overrule a password.
  const bool encrypt = !session.no_encryption && (!environmentWaivesEncryption() || !session.password_file.empty() ||
                                                  !session.givenPassword().empty());
  const RepositoryAccess access =
      initRepository(session.requireLocation(), session.ledger, encrypt, encrypt ? session.password(true) : Bytes());
  session.noteReached(session.location);
  session.noteReached(session.ledger);
  if (session.json) {
    Json line = {{"type", "repository"}, {"id", access.id}, {"encrypted", encrypt}};
    setBytes(line, "location", access.location);
    setBytes(line, "ledger", access.ledger);
    printJson(line);
  } else if (!session.quiet) {
    fmt::print("Made repository {} at {}\n", access.id, sheaf::quoted(access.location));
    fmt::print("{}\n", encrypt ? "Keep the password safe: nothing can be restored without it."
                               : "It is not encrypted: whoever can read it can read every file in it.");
  }
  return Exit::kComplete;
}

const Command kCommand("init", "Make a repository", [](CLI::App& /*app*/) -> Action { return init; });

}  // namespace
}  // namespace sheaf
