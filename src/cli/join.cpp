#include "base/retry.h"
#include "cli/output.h"
#include "cli/runner.h"

namespace sheaf {
namespace {

constexpr Duration kWaitPoll = 250ms;

struct Options {
  RunnerOptions runner;
  std::string name;
  bool wait = false;
};

Exit join(Session& session, const Options& options) {
  Runner runner(session, options.runner);
  const auto find = [&] { return onlyLiveRun(runner.workspace(), options.name); };
  std::optional<Run> run = options.wait ? persist(find) : find();
  for (; !run && options.wait; run = persist(find)) sleepFor(kWaitPoll);
  if (!run) fail(Fault::kNotFound, "no run is open; start one with 'sheaf backup', or give --wait");

  if (session.json) {
    printJson({{"type", "joined"}, {"run", run->id}, {"name", run->name}});
  } else if (!session.quiet) {
    fmt::print("joined {} ({})\n", run->name, run->id);
    std::fflush(stdout);
  }
  const RunReport report = runner.join(*run);
  if (session.json) {
    printJson({{"type", "left"}, {"run", run->id}, {"finished", report.failure.empty()}, {"seconds", report.seconds}});
  }
  if (!report.failure.empty()) warn(report.failure);
  return report.exit;
}

const Command kCommand("join", "Lend this machine to the open run", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  addRunChoice(app, options->name, options->runner);
  addRunnerOptions(app, options->runner);
  app.add_flag("--wait", options->wait, "Wait for a run to open");
  return [options](Session& session) { return join(session, *options); };
});

}  // namespace
}  // namespace sheaf
