#include <malloc.h>
#include <sys/resource.h>

#include <csignal>

#include "base/error.h"
#include "base/fiber.h"
#include "base/location.h"
#include "base/shortage.h"
#include "base/warnings.h"
#include "cli/arguments/command_line.h"
#include "cli/guarded.h"
#include "cli/output/output.h"
#include "cli/side_by_side.h"
#include "cli/used_places.h"
#include "repository/config.h"
#include "repository/replacement.h"
#include "runner/stopping.h"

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
  // Each thread's heap would take 64 MiB of addresses.
  if (addressSpaceLimit() != UINT64_MAX) mallopt(M_ARENA_MAX, 1);
  // A file size limit is then an error like any full disk.
  std::signal(SIGXFSZ, SIG_IGN);
}

// One source's failure holds up no other. An interrupt ends them all.
Exit forgetEach(Session& session, const std::vector<const ConfiguredSource*>& sources) {
  Exit worst = Exit::kComplete;
  const auto runSlot = [&](const ConfiguredSource* source) {
    CommandLine command_line(session);
    worst = worseOf(worst, guarded(session, command_line.app(), [&] {
                      command_line.parse(session.arguments);
                      return command_line.configure(session.configuration, source)(session);
                    }));
  };
  session.slot = Session::Slot::kOneOfSeveral;
  for (const ConfiguredSource* source : sources) {
    if (!session.json && !session.quiet) writeOrLose(stdout, fmt::format("== {}\n", source->name));
    runSlot(source);
  }
  session.slot = Session::Slot::kAfterAll;
  if (!session.stop_requested) runSlot(nullptr);
  return worst;
}

Exit backUpEach(Session& session, CommandLine& command_line, const std::vector<const ConfiguredSource*>& sources,
                bool share_repository) {
  command_line.configure(session.configuration, sources.front());
  for (const std::string& file : session.typed_options["exclude-file"]) session.excludeFile(file);
  std::vector<SideSource> all;
  for (const ConfiguredSource* source : sources) {
    const std::vector<Bytes>& typed = session.typed_options["stop-at"];
    const std::string own = typed.empty() ? Configuration{source->settings}.value("backup", "stop-at") : typed.front();
    all.push_back({source->name, own.empty() ? session.configuration.value("backup", "stop-at") : own});
  }
  return runSideBySide(session, std::move(all),
                       /*needs_repository=*/share_repository && !session.options.contains("dry-run"));
}

// A first pull makes its copy anew, under another key. Nothing had been done in the old one, so a command that has
// failed there starts again.
Exit runAcrossFirstPull(Session& session, const Action& action) {
  const auto wasReplaced = [&] {
    const std::optional<RepositoryAccess> access = session.unlocked().access;
    return access && !session.stop_requested && wasReplacedByCopy(*access);
  };
  std::exception_ptr failure;
  Exit exit = Exit::kFailed;
  try {
    exit = action(session);
  } catch (const Error&) {
    failure = std::current_exception();
  }
  if ((exit != Exit::kFailed && exit != Exit::kIncomplete) || !wasReplaced()) {
    if (failure) std::rethrow_exception(failure);
    return exit;
  }
  warn("the first `copy` has just made this repository anew, so the command starts again");
  Session::Unlocked anew = session.unlocked();
  anew.access.reset();
  session.adopt(anew);
  session.access();
  return action(session);
}

Exit runInRepository(Session& session, CommandLine& command_line, const Configuration& configuration) {
  session.configuration = configuration;
  const std::vector<const ConfiguredSource*> sources = command_line.slots(configuration);
  if (sources.size() == 1) return runAcrossFirstPull(session, command_line.configure(configuration, sources.front()));
  return command_line.app().got_subcommand("forget")
             ? forgetEach(session, sources)
             : backUpEach(session, command_line, sources, /*share_repository=*/true);
}

// The others of an `init` that is given for one new source are not to be made anew.
void requireNotAway(const std::string& location) {
  if (location.empty() || !parseLocation(location).isPath()) return;
  if (!isUsedPlace(location) || readConfig(*openStore(location))) return;
  fail(Fault::kFailed,
       "this machine has used a repository at {0}, which is not there now: is its disk mounted? To make a new one "
       "there, give -r {0}",
       sheaf::quoted(location));
}

// One repository's failure stops the work in no other.
Exit runInEach(Session& whole, CommandLine& typed, const std::vector<Configuration>& parts) {
  if (typed.app().got_subcommand("backup")) {
    std::vector<const ConfiguredSource*> sources;
    sources.reserve(whole.configuration.sources.size());
    for (const ConfiguredSource& source : whole.configuration.sources) sources.push_back(&source);
    return backUpEach(whole, typed, sources, /*share_repository=*/false);
  }
  Exit worst = Exit::kComplete;
  for (const Configuration& part : parts) {
    Json line{{"type", "in_repository"}};
    setBytes(line, "location", part.value("", "repo"));
    if (whole.json) printJson(line);
    if (!whole.json && !whole.quiet)
      writeOrLose(stdout, fmt::format("==== {}\n", sheaf::quoted(part.value("", "repo"))));
    Session session;
    CommandLine command_line(session);
    worst = worseOf(worst, guarded(session, command_line.app(), [&] {
                      command_line.parse(session.arguments = whole.arguments);
                      if (typed.app().got_subcommand("init")) requireNotAway(part.value("", "repo"));
                      return runInRepository(session, command_line, part);
                    }));
    if (session.stop_requested) return worseOf(worst, Exit::kIncomplete);
  }
  return worst;
}

Exit runCommand(const std::vector<std::string>& arguments) {
  const WarningListener listener(warn);
  Session session;
  CommandLine command_line(session);
  const CLI::App& app = command_line.app();
  return guarded(session, app, [&] {
    command_line.parse(arguments);
    // They go on from run to run, whatever becomes of their output.
    if (app.got_subcommand("backup") || app.got_subcommand("join")) std::signal(SIGPIPE, SIG_IGN);
    // Jobs and walkers get all that they need from their parent.
    const bool configured = !session.config_file.empty() && !app.get_subcommands().front()->get_group().empty();
    session.arguments = arguments;
    if (configured) session.configuration = loadConfiguration(session.config_file);
    Exit exit = Exit::kFailed;
    runFibers([&] {
      const HangGuard guard;
      const std::vector<Configuration> parts = command_line.parts(session.configuration);
      exit = parts.size() == 1 ? runInRepository(session, command_line, parts.front())
                               : runInEach(session, command_line, parts);
    });
    return exit;
  });
}

}  // namespace
}  // namespace sheaf

int main(int argc, char** argv) {
  sheaf::prepareProcess();
  return static_cast<int>(sheaf::runCommand({argv + 1, argv + argc}));
}
