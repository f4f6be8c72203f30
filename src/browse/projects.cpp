#include "browse/projects.h"

#include <algorithm>

#include "base/error.h"
#include "browse/lost.h"

namespace sheaf {

namespace {

ProjectRow rowOfWhole(const Snapshot& snapshot) {
  const SnapshotInfo& info = snapshot.info;
  ProjectRow row{snapshot.root, info.files, info.directories, info.bytes};
  if (info.pending == 0) row.saved = info.time();
  row.proved = info.pending + info.unproved == 0;
  row.pending = info.pending;
  row.errors = info.errors + info.out_of_reach;
  return row;
}

}  // namespace

std::vector<Project> readProjects(SnapshotReader& snapshot) {
  std::vector<Project> projects;
  for (Cursor rows = snapshot.projects().scan({}); rows.row() != nullptr; rows.next(), yieldIfBusy())
    projects.push_back({Bytes(rows.row()->key.substr(1)), decode<ProjectRow>(rows.row()->value)});
  if (projects.empty()) projects.push_back({"", rowOfWhole(snapshot.snapshot())});
  return projects;
}

std::vector<Project> readProjects(Repository& repository, const SnapshotInfo& info) {
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, repository.load(info));
  return readProjects(snapshot);
}

std::set<Bytes> projectsWaitingInLost(Repository& repository, const SnapshotInfo& info,
                                      const std::vector<Project>& projects) {
  constexpr size_t kLookupsAtOnce = 32;
  std::set<Bytes> waiting;
  if (info.pending == 0) return waiting;
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, loadTree(repository, info, /*with_lost=*/true));
  const std::vector<Bytes> nights = lostNights(snapshot);
  parallelFor(projects.size(), kLookupsAtOnce, [&](size_t i) {
    const auto& [path, row] = projects[i];
    if (row.pending > 0 && !path.empty() && !lostPaths(snapshot, nights, path).empty()) waiting.insert(path);
  });
  return waiting;
}

std::optional<Project> projectAt(SnapshotReader& snapshot, ByteView path) {
  Bytes key;
  for (const ByteView name : splitPath(path)) {
    key.append("/").append(name);
    if (const std::optional<Bytes> row = snapshot.projects().get(key))
      return Project{key.substr(1), decode<ProjectRow>(*row)};
  }
  return std::nullopt;
}

const Project& projectNamed(const std::vector<Project>& projects, ByteView name) {
  const Bytes path = normalPath(name);
  std::vector<const Project*> fitting;
  for (const Project& project : projects) {
    if (project.path.empty()) continue;
    if (project.path == path) return project;
    if (!name.starts_with('/') && project.path.ends_with('/' + path)) fitting.push_back(&project);
  }
  if (fitting.empty()) fail(Fault::kNotFound, "there is no project {:?}: `sheaf projects --all` lists them", name);
  if (fitting.size() > 1) {
    fail(Fault::kUsage, "several projects are called {:?}, such as {:?} and {:?}: give its path", name,
         fitting[0]->path, fitting[1]->path);
  }
  return *fitting[0];
}

void sortWorstFirst(std::vector<Project>& projects, Time due) {
  std::ranges::sort(projects, {}, [&](const Project& each) {
    return std::tuple(stateOf(each.row, due), each.row.saved, ByteView(each.path));
  });
}

ProjectCounts countProjects(const std::vector<Project>& projects, Time due) {
  ProjectCounts counts;
  for (const auto& [path, row] : projects) counts.add(path, stateOf(row, due));
  return counts;
}

}  // namespace sheaf
