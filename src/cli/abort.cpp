#include "cli/output.h"
#include "cli/runner.h"

namespace sheaf {
namespace {

struct Options {
  RunnerOptions runner;
  std::string name;
};

Exit abort(Session& session, const Options& options) {
  Runner runner(session, options.runner);
  const std::optional<Run> run = onlyLiveRun(runner.workspace(), options.name);
  if (!run) fail(Fault::kNotFound, "no run is open");
  if (!runner.abandon(*run)) {
    fail(Fault::kFailed, "{} has done all of its work; 'sheaf join' finishes it", run->name);
  }
  if (session.json) {
    printJson({{"type", "aborted"}, {"run", run->id}, {"name", run->name}});
  } else {
    fmt::print("aborted {} ({}); 'sheaf prune' frees what it stored\n", run->name, run->id);
  }
  return Exit::kComplete;
}

const Command kCommand("abort", "Give up the open run", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  addRunChoice(app, options->name, options->runner);
  return [options](Session& session) { return abort(session, *options); };
});

}  // namespace
}  // namespace sheaf
