#include "cli/output.h"
#include "cli/runner.h"

namespace sheaf {
namespace {

struct Options {
  RunnerOptions runner;
  LimitOptions limits;
  std::string name;
};

Exit limit(Session& session, const Options& options) {
  Runner runner(session, options.runner);
  const std::optional<Run> run = onlyLiveRun(runner.workspace(), options.name);
  if (!run) fail(Fault::kNotFound, "no run is open");
  const Limits limits = options.limits.over(readLimits(runner.workspace(), run->name));
  writeLimits(runner.workspace(), run->name, limits);
  const auto [operations, bytes] = limits;
  if (session.json) {
    printJson({{"type", "limits"}, {"name", run->name}, {"max_ops", operations}, {"max_rate", bytes}});
  } else {
    fmt::print("{}: requests to each metadata server {}; reading {}\n", run->name,
               operations == 0 ? "not capped" : fmt::format("at most {}/s", operations),
               bytes == 0 ? "not capped" : fmt::format("at most {}/s", formatBytes(bytes)));
  }
  return Exit::kComplete;
}

const Command kCommand("limit", "Show or change the open run's caps", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  addRunChoice(app, options->name, options->runner);
  addLimitOptions(app, options->limits);
  return [options](Session& session) { return limit(session, *options); };
});

}  // namespace
}  // namespace sheaf
