#include <malloc.h>
#include <sys/resource.h>

#include <csignal>
#include <ranges>

#include "base/error.h"
#include "base/fiber.h"
#include "base/process.h"
#include "base/warnings.h"
#include "cli/arguments/command_line.h"
#include "cli/arguments/help.h"
#include "cli/output/output.h"
#include "cli/source_order.h"
#include "runner/backup_run.h"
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

// A command that cannot even open its run is as resumable as one that meets the same fault later.
bool isIncomplete(const CLI::App& app, Fault fault) {
  if (app.got_subcommand("backup")) return isResumable(fault);
  constexpr std::array kWithRuns{"restore", "check", "verify", "prune", "copy", "join"};
  return (fault == Fault::kUnavailable || fault == Fault::kUnreadable || fault == Fault::kAway) &&
         std::ranges::any_of(kWithRuns, [&](const char* command) { return app.got_subcommand(command); });
}

// Runs `body`, and turns what it throws into a message and an exit code.
Exit guarded(const Session& session, const CLI::App& app, const std::function<Exit()>& body) {
  try {
    const Exit exit = body();
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) fail(Fault::kFailed, "cannot write the output");
    return exit;
  } catch (const CLI::Success& success) {
    app.exit(success);
    return Exit::kComplete;
  } catch (const CLI::ParseError& error) {
    std::string cause = describeUnknownWord(app);
    if (cause.empty()) cause = error.what();
    const std::string command = app.get_subcommands().empty() ? "" : " " + app.get_subcommands().front()->get_name();
    if (!cause.ends_with('?')) cause += fmt::format("; see 'sheaf{} --help'", command);
    return report(session, cause.c_str(), Exit::kUsage);
  } catch (const WrongRoot& error) {
    return report(session, error.what(), Exit::kFailed);
  } catch (const Error& error) {
    if (isIncomplete(app, error.fault()) && std::ferror(stdout) == 0)
      return report(session, error.what(), Exit::kIncomplete);
    return report(session, error.what(), error.fault() == Fault::kUsage ? Exit::kUsage : Exit::kFailed);
  } catch (const std::system_error& error) {
    // The standard library says no more than EAGAIN of a thread that it cannot start.
    const bool no_thread = error.code() == std::errc::resource_unavailable_try_again;
    return report(session, no_thread ? kNoProcessIds : error.what(), Exit::kFailed);
  } catch (const std::exception& error) {
    return report(session, error.what(), Exit::kFailed);
  }
}

Exit worseOf(Exit one, Exit other) {
  constexpr std::array kOrder{
      Exit::kComplete, Exit::kPartialWithoutErrors, Exit::kPartial, Exit::kIncomplete, Exit::kUsage, Exit::kFailed};
  return *std::max(std::ranges::find(kOrder, one), std::ranges::find(kOrder, other));
}

// One source's failure holds up no other. An interrupt ends them all, and --stop-at those of its shift.
Exit runForEach(Session& session, const std::vector<std::string>& arguments, const Configuration& configuration,
                const std::vector<Shift>& shifts, bool has_last_slot) {
  Exit worst = Exit::kComplete;
  const auto runSlot = [&](const ConfiguredSource* source) {
    CommandLine command_line(session);
    const Exit exit = guarded(session, command_line.app(), [&] {
      command_line.parse(arguments);
      return command_line.configure(configuration, source)(session);
    });
    if (!session.gave_way) worst = worseOf(worst, exit);
  };
  session.slot = Session::Slot::kOneOfSeveral;
  // One that gives way has a second turn, after all the others.
  std::vector<std::pair<const Shift*, const ConfiguredSource*>> slots;
  for (const Shift& shift : shifts) {
    for (const ConfiguredSource* source : shift.sources) slots.emplace_back(&shift, source);
  }
  const size_t first_slots = slots.size();
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    const auto [shift, source] = slots[slot];
    if (slot == 0 || shift != slots[slot - 1].first) {
      if (shift->hasTime() && !Interruption::hasCome()) session.stop_requested = false;
      if (slot < first_slots || shift->hasTime()) HangGuard::stopAt(shift->stop_at);
    }
    // A call to a mount that still hangs would now end the command.
    if (session.stop_requested || (slot >= first_slots && !shift->hasTime())) {
      warn(fmt::format("{} was not reached", source->name));
      worst = worseOf(worst, Exit::kIncomplete);
      continue;
    }
    if (!session.json && !session.quiet) writeOrLose(stdout, fmt::format("== {}\n", source->name));
    session.others_wait = slot < first_slots && slot + 1 < slots.size();
    timeSlot(session, *shift, *source, [&] { runSlot(source); });
    if (std::exchange(session.gave_way, false)) slots.emplace_back(shift, source);
  }
  // If that came too late, the night still ends with a snapshot.
  session.others_wait = false;
  for (const auto& [shift, source] : slots | std::views::drop(first_slots)) {
    const Shift overtime = overtimeAfter(shifts.back());
    if (shift->hasTime() || !overtime.hasTime() || Interruption::hasCome()) continue;
    session.only_publish_by = overtime.stop_at;
    runSlot(source);
  }
  session.slot = Session::Slot::kAfterAll;
  if (has_last_slot && !session.stop_requested) runSlot(nullptr);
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
    const Configuration configuration = configured ? loadConfiguration(session.config_file) : Configuration();
    Exit exit = Exit::kFailed;
    runFibers([&] {
      const HangGuard guard;
      const std::vector<const ConfiguredSource*> sources = command_line.slots(configuration);
      std::vector<Shift> shifts{{"", sources}};
      if (sources.size() > 1 && app.got_subcommand("backup")) {
        command_line.configure(configuration, sources.front());
        shifts = shiftsOf(session, configuration, sources);
        if (!session.options.contains("dry-run")) {
          for (Shift& shift : shifts)
            shift = {shift.stop_at, quickOnesFirst(session, shift.sources), /*is_ordered=*/true};
        }
      }
      exit = sources.size() > 1 ? runForEach(session, arguments, configuration, shifts, app.got_subcommand("forget"))
                                : command_line.configure(configuration, sources.front())(session);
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
