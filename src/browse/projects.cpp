#include "browse/projects.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/retry.h"
#include "browse/damage.h"
#include "browse/lacking.h"
#include "browse/lost.h"
#include "format/lost.h"

namespace sheaf {

namespace {

constexpr size_t kLookupsAtOnce = 32;

ProjectRow rowOfWhole(const Snapshot& snapshot) {
  const SnapshotInfo& info = snapshot.info;
  ProjectRow row{snapshot.root, info.files, info.directories, info.bytes};
  if (info.pending == 0) row.saved = info.time();
  row.proved = info.pending + info.unproved == 0;
  row.pending = info.pending;
  row.errors = info.errors + info.out_of_reach;
  return row;
}

std::optional<Project> storedProjectAt(SnapshotReader& snapshot, ByteView path) {
  Bytes key;
  for (const ByteView name : splitPath(path)) {
    key.append("/").append(name);
    if (const std::optional<Bytes> row = snapshot.projects().get(key))
      return Project{key.substr(1), decode<ProjectRow>(*row)};
  }
  return std::nullopt;
}

}  // namespace

void judgeEmpty(SnapshotReader& snapshot, std::span<Project> projects) {
  std::vector<Project> empty;
  for (auto& [path, row] : projects) {
    if (path.empty()) row.has_empty_source = snapshot.snapshot().info.files == 0;
    if (path.empty() || row.files > 0) continue;
    empty.push_back({path, row});
    if (holdsOnlyMounts(snapshot, row.id)) row = {.id = row.id, .mounts = 1};
  }
  const LostParts parts = lostPartsOf(snapshot, std::move(empty));
  for (auto& [path, row] : projects) row.is_only_in_lost = parts.contains(path);
}

std::vector<Project> readProjects(SnapshotReader& snapshot) {
  std::vector<Project> projects;
  for (Cursor rows = snapshot.projects().scan({}); rows.row() != nullptr; rows.next(), yieldIfBusy())
    projects.push_back({Bytes(rows.row()->key.substr(1)), decode<ProjectRow>(rows.row()->value)});
  if (projects.empty()) projects.push_back({"", rowOfWhole(snapshot.snapshot())});
  judgeEmpty(snapshot, projects);
  return projects;
}

std::vector<Project> readProjects(Repository& repository, const SnapshotInfo& info) {
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, repository.load(info));
  return readProjects(snapshot);
}

std::vector<Project> readProjectsWithDamage(Repository& repository, const SnapshotInfo& info) {
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, repository.load(info));
  std::vector<Project> projects = readProjects(snapshot);
  const ReportedFiles reported = reportedFilesOf(repository, snapshot);
  const std::vector<ObjectId>& ids = reported.ids;
  if (reported.may_be_any) {
    for (Project& project : projects) ++project.row.errors;
    return projects;
  }
  parallelFor(ids.size(), kLookupsAtOnce, [&](size_t i) {
    // Its note has counted it.
    if (snapshot.notes().get(noteKey({.reason = Note::kUnreadable, .id = ids[i]}))) return;
    snapshot.forEachPlace(ids[i], [&](const Place& place) {
      const Bytes path = storedProjectAt(snapshot, snapshot.pathOf(place)).value_or(Project{}).path;
      ++std::ranges::lower_bound(projects, path, {}, &Project::path)->row.errors;
      return true;
    });
  });
  return projects;
}

LostParts lostPartsOf(SnapshotReader& saved, std::vector<Project> projects) {
  std::erase_if(projects,
                [](const Project& each) { return each.path.empty() || (each.row.proved && each.row.errors == 0); });
  if (projects.empty() || saved.snapshot().info.verdict == Verdict::kComplete) return {};
  SnapshotReader snapshot(saved.cache(), withLost(saved.snapshot()));
  const std::vector<Bytes> nights = lostNights(snapshot);
  std::set<ObjectId> tops;
  for (const Project& project : projects) tops.insert(project.row.id);
  // It may have been renamed since, or have got a new top under its old name.
  const std::multimap<ObjectId, Bytes> by_id = lostPathsOf(snapshot, tops);
  LostParts parts;
  parallelFor(projects.size(), kLookupsAtOnce, [&](size_t i) {
    const auto& [path, row] = projects[i];
    for (auto [part, end] = by_id.equal_range(row.id); part != end; ++part) parts[path].insert(part->second);
    for (Bytes& part : lostPaths(snapshot, nights, path)) parts[path].insert(std::move(part));
  });
  return parts;
}

LostParts lostPartsOf(Repository& repository, const SnapshotInfo& info, std::vector<Project> projects) {
  if (info.verdict == Verdict::kComplete) return {};
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, repository.load(info));
  return lostPartsOf(snapshot, std::move(projects));
}

std::vector<Project> vanishedOf(std::vector<Project> last, const std::vector<Project>& now, TableReader& objects) {
  std::set<ObjectId> ids;
  std::set<ByteView> paths{""};
  for (const auto& [path, row] : now) {
    ids.insert(row.id);
    paths.insert(path);
  }
  std::erase_if(last, [&](const Project& each) { return ids.contains(each.row.id) || paths.contains(each.path); });
  // It may have moved into another, or the patterns may have changed.
  parallelFor(last.size(), kLookupsAtOnce, [&](size_t i) {
    if (objects.get(recordKey(last[i].row.id))) ids.insert(last[i].row.id);
  });
  std::erase_if(last, [&](const Project& each) { return ids.contains(each.row.id); });
  return last;
}

std::vector<Vanished> vanishedSince(Repository& repository, const SnapshotInfo& info,
                                    const std::vector<Project>& projects, Time since) {
  const auto rest = std::ranges::find(projects, "", &Project::path);
  std::vector<Vanishing> nights = rest == projects.end() ? std::vector<Vanishing>() : rest->row.vanishings;
  std::erase_if(nights, [&](const Vanishing& night) { return night.noticed < since; });
  if (nights.empty()) return {};
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, repository.load(info));
  const std::vector<Listed> listing = repository.listing(info.source);
  std::vector<Project> told = projects;
  std::vector<Vanished> all;
  for (const Vanishing& night : nights | std::views::reverse) {
    Vanished vanished{night};
    const auto last = std::ranges::find(listing, night.last_in, &Listed::id);
    const auto name = [&] {
      for (const SnapshotInfo& kept : repository.describe({*last})) {
        vanished.named = vanishedOf(readProjects(repository, kept), told, snapshot.objects());
        vanished.night.projects = vanished.named.size();
      }
    };
    if (last != listing.end()) tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, name); });
    told.insert(told.end(), vanished.named.begin(), vanished.named.end());
    if (vanished.night.projects > 0) all.push_back(std::move(vanished));
  }
  return all;
}

std::optional<Project> projectAt(SnapshotReader& snapshot, ByteView path) {
  std::optional<Project> project = storedProjectAt(snapshot, path);
  if (project) judgeEmpty(snapshot, {&*project, 1});
  return project;
}

bool isProvedAt(SnapshotReader& snapshot, ByteView path) {
  return storedProjectAt(snapshot, path).value_or(Project{}).row.proved;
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

ProjectCounts countProjects(const std::vector<Project>& projects, const std::vector<Vanished>& vanished, Time due) {
  ProjectCounts counts;
  for (const Vanished& each : vanished) counts.vanished += each.night.projects;
  for (const auto& [path, row] : projects) counts.add(path, stateOf(row, due));
  return counts;
}

}  // namespace sheaf
