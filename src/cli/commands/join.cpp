#include "backup/run/parameters.h"
#include "base/retry.h"
#include "cli/arguments/run_choice.h"
#include "cli/output/output.h"
#include "cli/output/verdicts.h"
#include "engine/survey.h"
#include "runner/deadline.h"
#include "runner/stopping.h"

namespace sheaf {
namespace {

constexpr Duration kWaitPoll = 250ms;
// Between giving a run up and opening the one that replaces it.
constexpr Duration kReplacementGap = 5s;
// Between the runs of two sources of one configuration.
constexpr Duration kNextSourceGap = 1min;
// Before a stopped run of one of several sources is taken up.
constexpr Duration kDriversHeadStart = 20s;
// Between a run that is held up and that of the next source.
constexpr Duration kGivingWayGap = 10s;

// The newest that has a lead at work, or is too new to have had one.
std::optional<Run> findRunAtWork(Workspace& workspace, const std::vector<Run>& runs) {
  std::optional<Run> found;
  parallelFor(runs.size(), runs.size(), [&](size_t i) {
    const bool is_new = workspace.ledger.get(leadKey(runs[i].id)).version == Ledger::kAbsent;
    if ((is_new || isRunning(workspace, runs[i])) && (!found || runs[i].started > found->started)) found = runs[i];
  });
  return found;
}

// A command that takes its sources in turn comes to a stopped run by itself, and is to be helped meanwhile.
Run awaitTurn(Workspace& workspace, const RunChoice& choice, const std::string& left) {
  for (const Instant began = now();; sleepFor(kWaitPoll)) {
    std::vector<Run> runs = persist([&] { return choice.all(workspace); });
    std::erase_if(runs, [&](const Run& run) { return run.id == left; });
    if (runs.empty()) continue;
    if (std::optional<Run> run = persist([&] { return findRunAtWork(workspace, runs); })) return std::move(*run);
    if (now() - began > kDriversHeadStart) return runs.front();
  }
}

Run awaitRun(Workspace& workspace, const RunChoice& choice) {
  while (true) {
    if (std::optional<Run> run = persist([&] { return choice.find(workspace); })) return std::move(*run);
    sleepFor(kWaitPoll);
  }
}

// The run that has taken this one's place, as when a restore starts anew.
std::optional<Run> findReplacement(Workspace& workspace, const Run& run, Duration gap) {
  std::optional<Run> latest;
  within(gap, [&] {
    const auto look = [&] { return findRun(workspace, run.name); };
    while ((latest = persist(look)) && latest->id == run.id && !latest->live()) sleepFor(kWaitPoll);
  });
  return latest && latest->id != run.id ? latest : std::nullopt;
}

RunReport lend(Session& session, Runner& runner, const Run& run) {
  requirePlaceOf(session, run);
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
  const bool takes_turns = choice.name.empty() && choice.runner.scratch.empty() && session.configured_sources > 1;
  std::optional<Run> next;
  const auto await = [&](const std::function<void()>& look) {
    next.reset();
    return unlessStopped(session, choice.runner.stop_at, 0s, look);
  };
  std::optional<Runner> reopened;
  const auto current = [&]() -> Runner& { return reopened ? *reopened : first_runner; };
  const auto awaitFirst = [&] {
    const auto look = [&] {
      next = takes_turns ? awaitTurn(current().workspace(), choice, {}) : awaitRun(current().workspace(), choice);
    };
    // The ledger may be rebuilt meanwhile. Any other failure comes again at once, and counts then.
    while (!tolerate(Fault::kFailed, look)) {
      reopened.emplace(session, choice.runner);
      persist([&] { choice.all(reopened->workspace()); });
      sleepFor(kWaitPoll);
    }
  };
  if (!wait) {
    next = choice.require(first_runner.workspace(), "; start one with 'sheaf backup', or give --wait");
  } else if (const auto stopped = await(awaitFirst)) {
    warn(*stopped + ", before a run was open");
    return Exit::kIncomplete;
  }
  Runner& runner = current();
  Workspace& workspace = runner.workspace();
  Exit exit = Exit::kComplete;
  Exit verdict = Exit::kComplete;  // of the runs that no other command was there to tell of
  for (size_t sources_done = 0; next;) {
    const Run run = *std::exchange(next, std::nullopt);
    // The command that publishes last night's run goes on to open its own.
    const bool outdated = wait && isEnding(workspace, run);
    const RunReport report = lend(session, runner, run);
    exit = report.exit;
    const bool tells = exit == Exit::kComplete && !report.attended;
    const Exit told = tells ? tellOfRun(session, workspace, report) : Exit::kComplete;
    if (wait && !session.stop_requested) {
      await([&] {
        if (exit == Exit::kFailed) {
          next = findReplacement(workspace, run, kReplacementGap);
        } else if (takes_turns && run.kind == kBackupKind) {
          sources_done += outdated || exit != Exit::kComplete ? 0 : 1;
          if (sources_done == session.configured_sources) return;
          within(exit == Exit::kComplete ? kNextSourceGap : kGivingWayGap,
                 [&] { next = awaitTurn(workspace, choice, run.id); });
        } else if (outdated && exit == Exit::kComplete) {
          next = findReplacement(workspace, run, kNextSourceGap);
        }
      });
    }
    if (verdict == Exit::kComplete && !(outdated && next)) verdict = told;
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
  return onChosenRun(app, act, addRunnerOptions);
});

}  // namespace
}  // namespace sheaf
