#include <malloc.h>
#include <sys/resource.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <csignal>

#include "base/error.h"
#include "base/fiber.h"
#include "cli/command.h"
#include "cli/output.h"

namespace sheaf {
namespace {

void prepareProcess() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  // Packs and chunks come and go all the time; mapping each anew would spend the time on page faults.
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 64 * kMiB);
  // A file size limit is then an error like any full disk.
  std::signal(SIGXFSZ, SIG_IGN);
}

void addGlobalOptions(CLI::App& app, Session& session) {
  app.add_option("-r,--repo", session.location, "The repository: a directory, or s3:URL/bucket/prefix")
      ->envname("SHEAF_REPOSITORY");
  app.add_option("-p,--password-file", session.password_file, "A file whose first line is the password")
      ->envname("SHEAF_PASSWORD_FILE");
  app.add_option("--ledger", session.ledger, "The ledger: a directory, or etcd://HOST:PORT,...")
      ->envname("SHEAF_LEDGER");
  app.add_flag("--json", session.json, "Print JSON Lines");
  app.add_flag("-q,--quiet", session.quiet, "Show no progress");
}

Exit report(const Session& session, const char* message, Exit exit) {
  if (session.json) {
    Json line{{"type", "error"}, {"exit", static_cast<int>(exit)}};
    setBytes(line, "message", message);
    printJson(line);
  }
  warn(message);
  return exit;
}

Exit runCommand(int argc, char** argv) {
  Session session;
  CLI::App app("Sheaf backs up parallel filesystems of a billion files.", "sheaf");
  app.set_version_flag("--version", "sheaf " SHEAF_VERSION);
  app.require_subcommand(1);
  app.fallthrough();
  addGlobalOptions(app, session);

  std::vector<const Command*> commands = Command::all();
  std::ranges::sort(commands, {}, [](const Command* command) { return std::string_view(command->name); });
  std::map<const CLI::App*, Action> actions;
  for (const Command* command : commands) {
    CLI::App* subcommand = app.add_subcommand(command->name, command->description);
    subcommand->group(*command->description == '\0' ? "" : "Commands");
    subcommand->footer("See 'sheaf --help' for the options that every command takes.");
    actions[subcommand] = command->define(*subcommand);
  }

  try {
    app.parse(argc, argv);
    Exit exit = Exit::kFailed;
    runFibers([&] { exit = actions.at(app.get_subcommands().front())(session); });
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) fail(Fault::kFailed, "cannot write the output");
    return exit;
  } catch (const CLI::Success& success) {
    app.exit(success);
    return Exit::kComplete;
  } catch (const CLI::ParseError& error) {
    const bool unknown = app.get_subcommands().empty() && app.remaining_size() > 0;
    const std::string cause = unknown ? "unknown command or option " + app.remaining().front() : error.what();
    return report(session, (cause + "; see 'sheaf --help'").c_str(), Exit::kUsage);
  } catch (const Error& error) {
    return report(session, error.what(), error.fault() == Fault::kUsage ? Exit::kUsage : Exit::kFailed);
  } catch (const std::exception& error) {
    return report(session, error.what(), Exit::kFailed);
  }
}

}  // namespace
}  // namespace sheaf

int main(int argc, char** argv) {
  sheaf::prepareProcess();
  return static_cast<int>(sheaf::runCommand(argc, argv));
}
