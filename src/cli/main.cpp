#include <malloc.h>
#include <sys/resource.h>

#include <csignal>

#include "base/error.h"
#include "base/fiber.h"
#include "base/process.h"
#include "cli/command_line.h"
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
  CommandLine command_line(session);
  const CLI::App& app = command_line.app();
  try {
    const Action& action = command_line.parse(argc, argv);
    Exit exit = Exit::kFailed;
    runFibers([&] { exit = action(session); });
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
    // A backup that cannot even open its run for want of room or of keys is as resumable as one that meets that later.
    const bool waits = (error.fault() == Fault::kNoSpace || error.fault() == Fault::kExpired) &&
                       app.got_subcommand("backup") && std::ferror(stdout) == 0;
    if (waits) return report(session, error.what(), Exit::kIncomplete);
    return report(session, error.what(), error.fault() == Fault::kUsage ? Exit::kUsage : Exit::kFailed);
  } catch (const std::system_error& error) {
    // The standard library says no more than EAGAIN of a thread that it cannot start.
    const bool no_thread = error.code() == std::errc::resource_unavailable_try_again;
    return report(session, no_thread ? kNoProcessIds : error.what(), Exit::kFailed);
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
