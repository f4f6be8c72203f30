#include "cli/arguments/run_choice.h"

#include <filesystem>

#include "base/retry.h"
#include "cli/arguments/source_name.h"
#include "cli/output/output.h"
#include "engine/resume_points.h"
#include "runner/backup_run.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

std::string namesOf(const std::vector<Run>& runs) {
  std::string names;
  for (const Run& run : runs) names += " " + run.name;
  return names;
}

[[noreturn]] void failSeveral(const std::vector<Run>& runs) {
  fail(Fault::kUsage, "several runs are open; name one of:{}", namesOf(runs));
}

// Empty unless it is a location. A bare word is a name, even if a directory has it.
std::string locationMeantBy(const std::string& text) {
  std::string location;
  if (!couldBeName(text)) tolerate(Fault::kUsage, [&] { location = resolvedLocation(text); });
  return location;
}

// Empty unless it is a backup whose parameters can be read.
std::string sourceLocationOf(Workspace& workspace, const Run& run) {
  std::string location;
  if (run.kind != kBackupKind || !run.legible()) return location;
  const auto read = [&] { location = decode<BackupParameters>(withParameters(workspace, run).parameters).location; };
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, read); });
  return location;
}

}  // namespace

std::vector<std::unique_ptr<Runner>> RunChoice::places(Session& session) const {
  std::vector<std::unique_ptr<Runner>> found;
  found.push_back(std::make_unique<Runner>(session, runner));
  RunnerOptions own = runner;
  if (runner.scratch.empty() && tolerate(Fault::kUsage, [&] { own.scratch = defaultScratch(session); })) {
    if (std::error_code error; std::filesystem::exists(own.scratch, error))
      found.push_back(std::make_unique<Runner>(session, own));
  }
  return found;
}

bool RunChoice::names(const Run& run) const {
  if (name.empty() || run.name == name || run.name == backupRunName(name) || run.id == name) return true;
  const std::string location = locationMeantBy(name);
  return !location.empty() && run.name == backupRunName(defaultName(location));
}

bool RunChoice::namesSourceAt(const std::string& location) const {
  return !location.empty() && location == locationMeantBy(name);
}

std::vector<Run> RunChoice::all(Workspace& workspace) const {
  std::vector<Run> runs = listRuns(workspace);
  std::erase_if(runs, [&](const Run& run) {
    return !run.live() || !(names(run) || (!couldBeName(name) && namesSourceAt(sourceLocationOf(workspace, run))));
  });
  return runs;
}

void RunChoice::findAgain(Session& session, Workspace& workspace) const {
  if (workspace.is_scratch) return;
  const auto isMeant = [&](const Run& run) { return names(run) && ledgerLags(workspace, run.name); };
  if (std::ranges::any_of(runsOpenInStore(workspace), isMeant)) admit(session.repository());
}

std::optional<Run> RunChoice::find(Workspace& workspace) const {
  const std::vector<Run> runs = all(workspace);
  if (runs.empty()) return std::nullopt;
  if (runs.size() == 1) return runs.front();
  failSeveral(runs);
}

Run RunChoice::require(Workspace& workspace, std::string_view advice) const {
  std::optional<Run> run = find(workspace);
  if (!run) fail(Fault::kNotFound, "{}{}", describeNone(workspace), advice);
  return std::move(*run);
}

std::string RunChoice::describeNone(Workspace& workspace) const {
  if (name.empty()) return "no run is open";
  const std::vector<Run> others = RunChoice{}.all(workspace);
  return fmt::format("no run is open for {}{}", sheaf::quoted(name),
                     others.empty() ? "" : fmt::format(" (open are:{})", namesOf(others)));
}

void addRunChoice(CLI::App& app, RunChoice& choice) {
  app.add_option("run", choice.name, "The run, or its source's name or location, where several are open");
  app.add_option("--scratch", choice.runner.scratch, "The --scratch that the run was given, if any")
      ->type_name("LOCATION");
}

Action onChosenRun(CLI::App& app, const std::function<Exit(Session&, Runner&, const RunChoice&)>& act,
                   void (*add_options)(CLI::App&, RunnerOptions&)) {
  auto choice = std::make_shared<RunChoice>();
  addRunChoice(app, *choice);
  if (add_options != nullptr) add_options(app, choice->runner);
  return [choice, act, command = app.get_name()](Session& session) {
    const std::vector<std::unique_ptr<Runner>> places = choice->places(session);
    Runner& shared = *places.front();
    // The ledger may have forgotten the run that is meant. `join --wait` outwaits one that is refused.
    if (command != "join") choice->findAgain(session, shared.workspace());
    // Other machines cannot join what is in this one's own scratch directory.
    if (places.size() == 1 || command == "join") return act(session, shared, *choice);
    const std::vector<Run> own = choice->all(places.back()->workspace());
    std::vector<Run> runs = choice->all(shared.workspace());
    if (runs.empty()) return act(session, own.empty() ? shared : *places.back(), *choice);
    // The repository's run is meant, but to give up the wrong one would lose its work.
    runs.insert(runs.end(), own.begin(), own.end());
    if (!own.empty() && command == "abort") failSeveral(runs);
    return act(session, shared, *choice);
  };
}

}  // namespace sheaf
