#include "cli/run_choice.h"

namespace sheaf {

std::vector<Run> RunChoice::all(Workspace& workspace) const {
  std::vector<Run> runs = listRuns(workspace);
  std::erase_if(runs, [&](const Run& run) {
    return !run.live() || (!name.empty() && run.name != name && run.name != "backup-" + name && run.id != name);
  });
  return runs;
}

std::optional<Run> RunChoice::find(Workspace& workspace) const {
  const std::vector<Run> runs = all(workspace);
  if (runs.empty()) return std::nullopt;
  if (runs.size() == 1) return runs.front();
  std::string names;
  for (const Run& run : runs) names += " " + run.name;
  fail(Fault::kUsage, "several runs are open; name one of:{}", names);
}

Run RunChoice::require(Workspace& workspace, std::string_view advice) const {
  std::optional<Run> run = find(workspace);
  if (!run) fail(Fault::kNotFound, "no run is open{}", advice);
  return std::move(*run);
}

Action onChosenRun(CLI::App& app, const std::function<Exit(Session&, Runner&, const RunChoice&)>& act,
                   void (*add_options)(CLI::App&, RunnerOptions&)) {
  auto choice = std::make_shared<RunChoice>();
  app.add_option("run", choice->name, "The run or its source, where several are open");
  app.add_option("--scratch", choice->runner.scratch,
                 "Where the run keeps its checkpoints, if it is a restore or a check");
  if (add_options != nullptr) add_options(app, choice->runner);
  return [choice, act](Session& session) {
    Runner runner(session, choice->runner);
    return act(session, runner, *choice);
  };
}

}  // namespace sheaf
