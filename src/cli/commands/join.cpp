#include "backup/run/parameters.h"
#include "base/retry.h"
#include "cli/arguments/run_choice.h"
#include "cli/output/output.h"
#include "cli/output/verdicts.h"
#include "cli/outwait.h"
#include "engine/records.h"
#include "runner/awaiting.h"
#include "runner/deadline.h"
#include "runner/run_place.h"
#include "runner/stopping.h"

namespace sheaf {
namespace {

// Between giving a run up and opening the one that replaces it.
constexpr Duration kReplacementGap = 5s;
// Between the runs of two sources of one configuration.
constexpr Duration kNextSourceGap = 1min;
// Likewise, after a run that has not ended.
constexpr Duration kAfterAStopGap = 10s;

// `rebuild-ledger` brings the runs back before it makes the ledger fit for use.
constexpr Duration kRebuildGap = 30s;

// The tables of a scratch run stay for all who have joined before its end.
Exit tellIfInTime(Session& session, Workspace& workspace, const RunReport& report) {
  try {
    return tellOfRun(session, workspace, report);
  } catch (const Error& error) {
    if (!workspace.is_scratch || !isLoss(error)) throw;
    warn(kEndedWithoutTrace);
    return Exit::kIncomplete;
  }
}

RunReport lend(Session& session, Runner& runner, const Run& run, bool wait) {
  const auto awaitLedger = [&] {
    const auto require = [&] {
      session.repository().requireOwnLedger();
      requireRecordedLedger(session.repository());
    };
    while (!tolerate(Fault::kFailed, [&] { persist(require); })) sleepFor(kWaitPoll);
  };
  if (wait && livesInRepository(run)) within(kRebuildGap, awaitLedger);
  beginJoining(session, run);
  if (session.json) {
    printJson({{"type", "joined"}, {"run", run.id}, {"name", run.name}});
  } else if (!session.quiet) {
    writeOrLose(stdout, fmt::format("joined {} ({})\n", run.name, run.id));
  }
  RunReport report = runner.join(run);
  if (session.json) {
    printJson({{"type", "left"}, {"run", run.id}, {"finished", report.failure.empty()}, {"seconds", report.seconds}});
  }
  return report;
}

Exit join(Session& session, Runner& first_runner, RunChoice choice, bool wait) {
  // One configuration serves every machine of a run, and other sources' runs may be open too.
  if (choice.name.empty() && choice.runner.scratch.empty()) choice.name = session.configuredSourceName();
  const bool has_several = choice.name.empty() && choice.runner.scratch.empty() && session.configured_sources > 1;
  std::optional<Run> next;
  const auto await = [&](const std::function<void()>& look) {
    next.reset();
    return unlessStopped(session, choice.runner.stop_at, 0s, look);
  };
  std::optional<Runner> reopened;
  const auto current = [&]() -> Runner& { return reopened ? *reopened : first_runner; };
  const auto awaitFirst = [&] {
    const auto look = [&] {
      next = has_several ? awaitTurn(current().workspace(), {})
                         : awaitRun([&] { return choice.find(current().workspace()); });
    };
    // The ledger may be rebuilt meanwhile. Any other failure comes again at once, and counts then.
    while (!tolerate(Fault::kFailed, look)) {
      reopened.emplace(session, choice.runner);
      persist([&] { choice.all(reopened->workspace()); });
      sleepFor(kWaitPoll);
    }
  };
  if (!wait) {
    choice.findAgain(session, first_runner.workspace());
    next = choice.require(first_runner.workspace(), "; start one with 'sheaf backup', or give --wait");
  } else if (const auto stopped = await(awaitFirst)) {
    warn(*stopped + ", before a run was open");
    return Exit::kIncomplete;
  }
  Runner& runner = current();
  Workspace& workspace = runner.workspace();
  Exit exit = Exit::kComplete;
  Exit verdict = Exit::kComplete;
  for (size_t sources_done = 0; next;) {
    const Run run = *std::exchange(next, std::nullopt);
    // The command that publishes last night's run goes on to open its own.
    const bool was_ending = wait && isEnding(workspace, run);
    bool outdated = was_ending || (wait && isOlderThanCommand(run, wallClock()));
    const RunReport report = lend(session, runner, run, wait);
    exit = report.exit;
    const Exit told = exit == Exit::kComplete ? tellIfInTime(session, workspace, report) : Exit::kComplete;
    if (wait && !session.stop_requested) {
      await([&] {
        // The run is over, so a ledger that has gone since is no reason to stay.
        if (exit == Exit::kComplete && run.kind == kBackupKind)
          tolerate(Fault::kUnavailable, [&] { outdated |= hasSequel(workspace, run); });
        if (exit == Exit::kFailed) {
          next = findReplacement(workspace, run, kReplacementGap);
        } else if (has_several && run.kind == kBackupKind) {
          sources_done += outdated || exit != Exit::kComplete ? 0 : 1;
          if (sources_done == session.configured_sources) return;
          within(exit == Exit::kComplete ? kNextSourceGap : kAfterAStopGap,
                 [&] { next = awaitTurn(workspace, run.id); });
        } else if (outdated && exit == Exit::kComplete) {
          next = findReplacement(workspace, run, kNextSourceGap);
        }
      });
    }
    const bool is_replaced = next && (was_ending || (outdated && next->name == run.name));
    if (verdict == Exit::kComplete && !is_replaced) verdict = told;
    if (!next && !report.failure.empty()) warn(report.failure);
  }
  return exit == Exit::kComplete ? verdict : exit;
}

const Command kCommand("join", "Lend this machine to the open run", [](CLI::App& app) -> Action {
  auto wait = std::make_shared<bool>();
  app.add_flag("--wait", *wait, "Wait for a run to open, and go on to one that replaces it");
  const auto act = [wait](Session& session, Runner& runner, const RunChoice& choice) {
    return join(session, runner, choice, *wait);
  };
  return [&app, wait, action = onChosenRun(app, act, addRunnerOptions)](Session& session) {
    const auto stop_at = app.get_option("--stop-at")->as<std::string>();
    if (*wait) outwaitServers(session, patienceAtStart(stop_at), [&] { session.access(); });
    return action(session);
  };
});

}  // namespace
}  // namespace sheaf
