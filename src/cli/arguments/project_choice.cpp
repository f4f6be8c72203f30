#include "cli/arguments/project_choice.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/retry.h"
#include "browse/damage.h"
#include "browse/projects.h"
#include "catalog/lineage.h"
#include "cli/arguments/restore_guards.h"
#include "cli/output/output.h"
#include "model/unfinished.h"
#include "upkeep/check/notes.h"

namespace sheaf {
namespace {

// Before 0.5.0, snapshots had no rows for their projects.
bool isProjectWithoutRow(Repository& repository, const SnapshotInfo& info, const Bytes& path) {
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, repository.load(info));
  if (path.empty() || snapshot.projects().scan({}).row() != nullptr) return false;
  const std::optional<SnapshotEntry> entry = snapshot.find(path);
  return entry && entry->isDirectory();
}

std::vector<Project> namedIn(Session& session, const SnapshotInfo& info, const std::vector<std::string>& names) {
  const std::vector<Project> all = readProjects(session.repository(), info);
  std::vector<Project> named;
  for (const std::string& name : names) {
    const std::optional<Bytes> below = belowSource(info, name);
    const Bytes path = normalPath(below.value_or(name));
    const bool has_no_row = all.size() == 1 && isProjectWithoutRow(session.repository(), info, path);
    named.push_back(has_no_row ? Project{path} : projectNamed(all, below ? '/' + *below : name));
  }
  return named;
}

bool hasAll(Session& session, const SnapshotInfo& info, const std::vector<std::string>& names) {
  return tolerate(Fault::kNotFound, [&] { namedIn(session, info, names); });
}

std::vector<SnapshotInfo> keptSnapshots(Session& session, const std::string& source) {
  return snapshotsOf(session, source, {}, [](const Error& damage) { warn(damage.what()); });
}

// They may have been deleted since.
std::optional<SnapshotInfo> newestWith(Session& session, const SnapshotInfo& latest,
                                       const std::vector<std::string>& names) {
  if (hasAll(session, latest, names)) return latest;
  const std::vector<SnapshotInfo> all = keptSnapshots(session, latest.source);
  for (const SnapshotInfo& info : all | std::views::reverse) {
    if (hasAll(session, info, names)) return info;
  }
  return std::nullopt;
}

std::string sourceWith(Session& session, const std::vector<std::string>& names) {
  std::vector<std::string> sources;
  for (const std::string& source : session.sourceNames()) {
    if (newestWith(session, session.findSnapshot("latest", source), names)) sources.push_back(source);
  }
  if (sources.size() == 1) return sources[0];
  if (sources.empty()) {
    fail(Fault::kNotFound, "no source has the project {}: `sheaf projects --all` lists them", sheaf::quoted(names[0]));
  }
  fail(Fault::kUsage, "{} have such a project: give --source", fmt::join(sources, " and "));
}

// A project keeps its id when it is renamed. Where ids do not connect the two snapshots, only its path tells.
bool isSameProject(const Snapshot& later, const Project& wanted, const Snapshot& earlier, const Project& found) {
  return sharesId(later, earlier, wanted.row.id) ? wanted.row.id == found.row.id : wanted.path == found.path;
}

// The last part of a path may also be that of a project which has been deleted.
void requireOneMeaning(Session& session, const SnapshotInfo& info, const std::vector<std::string>& names) {
  Repository& repository = session.repository();
  const std::vector<Project> named = namedIn(session, info, names);
  for (size_t i = 0; i < names.size(); ++i) {
    const Bytes name = normalPath(names[i]);
    if (isAbsolute(names[i]) || name == named[i].path) continue;
    for (const SnapshotInfo& other : keptSnapshots(session, info.source)) {
      tolerate(Fault::kDamaged, [&] {
        for (const Project& found : readProjects(repository, other)) {
          if (found.path == named[i].path || !('/' + found.path).ends_with('/' + name)) continue;
          if (isSameProject(repository.load(info), named[i], repository.load(other), found)) continue;
          fail(Fault::kUsage, "{:?} may mean {:?}, or {:?}, which snapshot {} has: give its path, with a leading /",
               name, named[i].path, found.path, other.id);
        }
      });
    }
  }
}

ChosenProjects lastProved(Session& session, const SnapshotInfo& latest, const std::vector<Project>& named) {
  const std::vector<SnapshotInfo> all = keptSnapshots(session, latest.source);
  const Snapshot later = session.repository().load(latest);
  SegmentCache cache(session.repository().store(), session.repository().sealer());
  SnapshotReader newest(cache, later);
  // One that a restore is bringing back has a new id.
  const auto is_coming_back = [&](const Project& project) {
    bool is = false;
    tolerate(Fault::kDamaged,
             [&] { is = isBeingRestored(newest.record(project.row.id).value_or(ObjectRecord{}).attributes); });
    return is;
  };
  DamageSearch search(session.repository(),
                      loadCheckRecord(session.repository()).value_or(CheckRecord{}).damaged_packs);
  for (const SnapshotInfo& info : all | std::views::reverse) {
    if (info.sequence > latest.sequence) continue;
    const Snapshot earlier = session.repository().load(info);
    ChosenProjects chosen{info};
    Bytes old_path;
    for (const Project& found : readProjects(session.repository(), info)) {
      const auto wanted = std::ranges::find_if(named, [&](const Project& each) {
        return isSameProject(later, each, earlier, found) || (each.path == found.path && is_coming_back(each));
      });
      if (wanted == named.end() || stateOf(found.row) != ProjectState::kProved) continue;
      chosen.paths.push_back(found.path);
      if (found.path == wanted->path) continue;
      chosen.renamed_to = {latest, wanted->path};
      old_path = found.path;
    }
    if (chosen.paths.size() < named.size()) continue;
    SnapshotReader reader(cache, earlier);
    const auto damaged =
        std::ranges::find_if(chosen.paths, [&](const Bytes& path) { return search.hasDamageBelow(reader, path); });
    if (damaged != chosen.paths.end()) {
      warn(fmt::format("snapshot {} is passed over: a part of {} is damaged in it", info.id, sheaf::quoted(*damaged)));
      continue;
    }
    if (!chosen.renamed_to || named.size() == 1) return chosen;
    fail(Fault::kUsage, "{:?} was {:?} in snapshot {}, which last has all of these proved: restore it by itself",
         chosen.renamed_to->path, old_path, info.id);
  }
  fail(Fault::kNotFound, "no snapshot that is kept has {} proved and whole: restore from 'latest'",
       named.size() == 1 ? sheaf::quoted(named[0].path) : "all of those projects");
}

}  // namespace

ChosenProjects chooseProjects(Session& session, SnapshotChoice choice, const std::vector<std::string>& names,
                              const std::string& target) {
  const bool wants_proved = choice.name == kLastProved;
  choice.warns_if_incomplete = !wants_proved;
  if (names.empty() && wants_proved) fail(Fault::kUsage, "{} needs --project", kLastProved);
  if (names.empty()) return {};
  if (wants_proved) choice.name = "latest";
  const bool guesses = leavesSourceOpen(session, choice, names[0]);
  if (const auto there = guesses ? sourcesAt(session, target, "") : std::set<std::string>(); there.size() == 1)
    choice.source = *there.begin();
  if (choice.isAmbiguous(session, names[0])) choice.source = sourceWith(session, names);
  ChosenProjects chosen{choice.findWhole(session, names[0])};
  if (wants_proved) chosen.snapshot = newestWith(session, chosen.snapshot, names).value_or(chosen.snapshot);
  std::vector<Project> named = namedIn(session, chosen.snapshot, names);
  if (choosesByTime(choice)) requireOneMeaning(session, chosen.snapshot, names);
  std::ranges::sort(named, {}, &Project::path);
  named.erase(std::ranges::unique(named, {}, &Project::path).begin(), named.end());
  if (wants_proved) return lastProved(session, chosen.snapshot, named);
  for (const Project& project : named) chosen.paths.push_back(project.path);
  return chosen;
}

}  // namespace sheaf
