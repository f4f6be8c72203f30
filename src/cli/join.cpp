#include "backup/state.h"
#include "base/retry.h"
#include "cli/output.h"
#include "cli/run_choice.h"

namespace sheaf {
namespace {

constexpr Duration kWaitPoll = 250ms;
// Between giving a run up and opening the one that replaces it.
constexpr Duration kReplacementGap = 5s;
// Between the runs of two sources of one configuration.
constexpr Duration kNextSourceGap = 1min;

Run awaitRun(Workspace& workspace, const RunChoice& choice) {
  while (true) {
    if (std::optional<Run> run = persist([&] { return choice.find(workspace); })) return std::move(*run);
    sleepFor(kWaitPoll);
  }
}

// The run that has taken this one's place, as when a restore starts anew.
std::optional<Run> findReplacement(Workspace& workspace, const Run& run) {
  std::optional<Run> latest;
  within(kReplacementGap, [&] {
    const auto look = [&] { return findRun(workspace, run.name); };
    while ((latest = persist(look)) && latest->id == run.id && latest->state == Run::kAborted) sleepFor(kWaitPoll);
  });
  return latest && latest->id != run.id ? latest : std::nullopt;
}

std::optional<Run> awaitNextSource(Workspace& workspace, const RunChoice& choice) {
  std::optional<Run> next;
  within(kNextSourceGap, [&] { next = awaitRun(workspace, choice); });
  return next;
}

RunReport lend(Session& session, Runner& runner, const Run& run) {
  if (session.json) {
    printJson({{"type", "joined"}, {"run", run.id}, {"name", run.name}});
  } else if (!session.quiet) {
    fmt::print("joined {} ({})\n", run.name, run.id);
    std::fflush(stdout);
  }
  RunReport report = runner.join(run);
  if (session.json) {
    printJson({{"type", "left"}, {"run", run.id}, {"finished", report.failure.empty()}, {"seconds", report.seconds}});
  }
  return report;
}

Exit join(Session& session, Runner& runner, RunChoice choice, bool wait) {
  // One configuration serves every machine of a run, and other sources' runs may be open too.
  if (choice.name.empty() && choice.runner.scratch.empty()) choice.name = session.configuredSourceName();
  Workspace& workspace = runner.workspace();
  RunReport report = lend(session, runner,
                          wait ? awaitRun(workspace, choice)
                               : choice.require(workspace, "; start one with 'sheaf backup', or give --wait"));
  for (size_t sources_done = 0; wait;) {
    std::optional<Run> next;
    if (report.exit == Exit::kFailed) next = findReplacement(workspace, report.run);
    if (report.exit == Exit::kComplete && report.run.kind == kBackupKind && choice.name.empty() &&
        ++sources_done < session.configured_sources) {
      next = awaitNextSource(workspace, choice);
    }
    if (!next) break;
    report = lend(session, runner, *next);
  }
  if (!report.failure.empty()) warn(report.failure);
  return report.exit;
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
