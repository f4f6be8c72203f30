#include "cli/output/output.h"
#include "cli/upkeep_run.h"

namespace sheaf {
namespace {

Exit init(Session& session, bool encrypt) {
  const RepositoryAccess access = initRepository(session.requireLocation(), session.ledger, encrypt,
                                                 encrypt ? session.password(true) : session.givenPassword());
  OtherRepository made(session, access);
  rememberSecrecy(made);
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

const Command kCommand("init", "Make a repository", [](CLI::App& app) -> Action {
  auto plain = std::make_shared<bool>(false);
  app.add_flag("--no-encryption", *plain, "Store everything in the clear, and ask for no password");
  return [plain](Session& session) { return init(session, !*plain); };
});

}  // namespace
}  // namespace sheaf
