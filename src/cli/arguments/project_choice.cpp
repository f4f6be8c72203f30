#include "cli/arguments/project_choice.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/retry.h"
#include "browse/projects.h"
#include "cli/output/output.h"

namespace sheaf {
namespace {

std::vector<Project> namedIn(Session& session, const SnapshotInfo& info, const std::vector<std::string>& names) {
  const std::vector<Project> all = readProjects(session.repository(), info);
  std::vector<Project> named;
  for (const std::string& name : names) {
    const std::optional<Bytes> below = belowSource(info, name);
    named.push_back(projectNamed(all, below ? '/' + *below : name));
  }
  return named;
}

std::string sourceWith(Session& session, const std::vector<std::string>& names) {
  std::vector<std::string> sources;
  for (const std::string& source : session.sourceNames()) {
    if (tolerate(Fault::kNotFound, [&] { namedIn(session, session.findSnapshot("latest", source), names); }))
      sources.push_back(source);
  }
  if (sources.size() == 1) return sources[0];
  if (sources.empty()) {
    fail(Fault::kNotFound,
         "no source has the project {} in its latest snapshot: `sheaf projects --all` lists them, and "
         "--source chooses one",
         sheaf::quoted(names[0]));
  }
  fail(Fault::kUsage, "{} have such a project: give --source", fmt::join(sources, " and "));
}

// A project keeps its id when it is renamed.
ChosenProjects lastProved(Session& session, const SnapshotInfo& latest, const std::vector<Project>& named) {
  const auto warnOf = [](const Error& damage) { warn(damage.what()); };
  const std::vector<SnapshotInfo> all = snapshotsOf(session, latest.source, {}, warnOf);
  const auto last = std::ranges::find(all, named[0].row.last_proved_in, &SnapshotInfo::id);
  for (const SnapshotInfo& info :
       std::ranges::subrange(all.begin(), last == all.end() ? last : last + 1) | std::views::reverse) {
    ChosenProjects chosen{info};
    for (const auto& [path, row] : readProjects(session.repository(), info)) {
      const auto is_it = [&](const Project& wanted) { return wanted.row.id == row.id; };
      if (stateOf(row) == ProjectState::kProved && std::ranges::any_of(named, is_it)) chosen.paths.push_back(path);
    }
    if (chosen.paths.size() >= named.size()) return chosen;
  }
  fail(Fault::kNotFound, "no snapshot that is kept has {} proved and whole: restore from 'latest'",
       named.size() == 1 ? sheaf::quoted(named[0].path) : "all of those projects");
}

}  // namespace

ChosenProjects chooseProjects(Session& session, SnapshotChoice choice, const std::vector<std::string>& names) {
  const bool wants_proved = choice.name == kLastProved;
  if (names.empty() && wants_proved) fail(Fault::kUsage, "{} needs --project", kLastProved);
  if (names.empty()) return {};
  if (wants_proved) choice.name = "latest";
  if (choice.isAmbiguous(session, names[0])) choice.source = sourceWith(session, names);
  ChosenProjects chosen{choice.findWhole(session, names[0])};
  std::vector<Project> named = namedIn(session, chosen.snapshot, names);
  std::ranges::sort(named, {}, &Project::path);
  named.erase(std::ranges::unique(named, {}, &Project::path).begin(), named.end());
  if (wants_proved) return lastProved(session, chosen.snapshot, named);
  for (const Project& project : named) chosen.paths.push_back(project.path);
  return chosen;
}

}  // namespace sheaf
