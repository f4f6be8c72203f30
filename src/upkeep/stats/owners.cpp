#include "upkeep/stats/owners.h"

#include "browse/projects.h"
#include "catalog/lineage.h"
#include "engine/partition.h"
#include "format/lost.h"

namespace sheaf::stats {
namespace {

constexpr size_t kLookupsAtOnce = 16;

// Without "~lost/NIGHT".
ByteView formerPath(ByteView path) {
  const size_t slash = path.find('/', path.find('/') + 1);
  return slash == ByteView::npos ? ByteView() : path.substr(slash + 1);
}

}  // namespace

Owners::Owners(Repository& repository, SegmentCache& cache, const std::vector<SnapshotInfo>& snapshots)
    : repository_(repository), cache_(cache), snapshots_(snapshots) {
  for (size_t place = 0; place < snapshots.size(); ++place) newest_[sourceOf(snapshots[place])] = place;
}

const Bytes* Owners::Tops::pathOf(const Snapshot& other, ObjectId id) const {
  const auto found = paths.find(id);
  return found != paths.end() && sharesId(snapshot, other, id) ? &found->second : nullptr;
}

Owners::Tops Owners::loadTops(size_t place) {
  Tops tops{repository_.load(snapshots_[place])};
  SnapshotReader reader(cache_, tops.snapshot);
  for (Project& project : readProjects(reader)) {
    if (!project.path.empty()) tops.paths[project.row.id] = std::move(project.path);
  }
  return tops;
}

Bytes Owners::projectOf(SnapshotReader& snapshot, ByteView path, const Tops& tops) {
  const Project then = storedProjectAt(snapshot, path).value_or(Project{});
  const Bytes* now = tops.pathOf(snapshot.snapshot(), then.row.id);
  return now != nullptr ? *now : then.path;
}

std::map<ObjectId, Bytes> Owners::projectsOf(size_t place, const std::vector<ObjectId>& directories) {
  const std::string& source = sourceOf(snapshots_.at(place));
  const auto tops = tops_.get(source, [&] { return std::make_shared<const Tops>(loadTops(newest_.at(source))); });
  SnapshotReader snapshot(cache_, withLost(repository_.load(snapshots_[place])));
  TableReader originals(cache_, tableOf(snapshot.snapshot().tables, kLostOriginalsTable));
  // The project may have had another path then.
  const auto projectOfLost = [&](ObjectId directory) {
    for (ObjectId id = directory; isInLost(id);) {
      const std::optional<Bytes> original = originals.get(idKey(id));
      if (const Bytes* path = original ? tops->pathOf(snapshot.snapshot(), keyId(*original)) : nullptr) return *path;
      snapshot.forEachPlace(std::exchange(id, {}), [&](const Place& name) { return id = name.parent, false; });
    }
    return projectOf(snapshot, formerPath(snapshot.pathOf(directory)), *tops);
  };
  snapshot.learnPaths(directories);
  std::map<ObjectId, Bytes> projects;
  parallelFor(directories.size(), kLookupsAtOnce, [&](size_t i) {
    const ObjectId id = directories[i];
    projects.emplace(id, isInLost(id) ? projectOfLost(id) : projectOf(snapshot, snapshot.pathOf(id), *tops));
    yieldIfBusy();
  });
  return projects;
}

}  // namespace sheaf::stats
