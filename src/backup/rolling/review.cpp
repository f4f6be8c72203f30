#include "backup/rolling/review.h"

#include <algorithm>

#include "backup/rolling/name_hashes.h"
#include "backup/walk/paths.h"
#include "backup/walk/visit.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

// Of a file that has changed. One name that still leads to it is enough.
constexpr size_t kMostPlaces = 8;

// A path costs a lookup at a random place of the catalog for each of its names.
bool needsPath(Walk& walk, const ReviewTask& task) {
  if (!walk.source.info().trust.opensById() || task.directory == walk.catalog.root) return true;
  const ExcludeRules& rules = walk.filter.rules();
  if (task.of != ReviewTask::kEntries) return rules.dependsOnPath();
  return std::ranges::any_of(task.entries, [&](const Entry& entry) { return rules.dependsOnPath(entry.listed.name); });
}

std::optional<Node> locate(Walk& walk, const ReviewTask& task) {
  if (!needsPath(walk, task)) return Node{{task.directory}};
  const std::optional<Bytes> path = walk.catalog.path(task.directory);
  if (!path) return std::nullopt;
  if (walk.source.info().trust.opensById() && !path->empty())
    return Node{.handle = {task.directory}, .rules = walk.filter.stateAt(*path)};
  PathFinder finder(walk);
  finder.goTo(*path);
  return finder.directory().handle.id == task.directory ? std::optional(finder.directory()) : std::nullopt;
}

// Only the objects' own rows are read, which lie together.
void reviewObjects(Walk& walk, const std::map<ObjectId, FileType>& objects, Step& step) {
  std::map<ObjectId, std::vector<Entry>> directories;
  for (const auto& [id, type] : objects) {
    if (id == walk.catalog.root) spawnReviewOfRoot(step);
    for (Place& place : walk.catalog.places(id, kMostPlaces)) {
      if (!walk.hasUnseenEntries(place.parent))
        directories[place.parent].push_back({{std::move(place.name), type}, NameRow{id, type}, /*shown=*/false});
    }
  }
  for (auto& [id, entries] : directories) spawnReview({id, ReviewTask::kEntries, std::move(entries)}, step);
}

// Where any file may have been written unseen. One that has left its name since the cuts is still saved under that.
void refreshById(Walk& walk, ObjectId id, Finding::Object finding, Step& step) {
  const std::optional<ObjectRecord> record = walk.catalog.record(id);
  if (!record || walk.catalog.places(id, 1).empty()) return;
  const FileType type = record->attributes.type;
  if (visitObject(walk, {.id = id, .type = type, .known = &*record, .listed = true}, step)) {
    if (finding == Finding::kChanged) step.put(kDifferencesTable, idKey(id), {});
  } else if (type == FileType::kRegular) {
    skipObject(walk, {.node = {{id}}, .type = type}, {Outcome::kAbsent}, {}, step);
  }
}

}  // namespace

uint32_t hashOfName(ByteView name) { return hashOfBytes(name) >> 32; }

void reviewFindings(Walk& walk, const std::vector<Finding>& findings, Step& step) {
  std::map<ObjectId, FileType> by_name;
  std::vector<const Finding*> by_id;
  for (const Finding& finding : findings) {
    if (finding.names != Finding::kSameNames) spawnReview({finding.id, ReviewTask::kNames}, step);
    if (finding.object == Finding::kSame) continue;
    if (walk.state.rolling.needs_all && finding.id != walk.catalog.root && finding.object != Finding::kSalvaged) {
      by_id.push_back(&finding);
    } else {
      by_name.emplace(finding.id, finding.type);
    }
  }
  parallelFor(by_id.size(), kBatchConcurrency,
              [&](size_t i) { refreshById(walk, by_id[i]->id, by_id[i]->object, step); });
  reviewObjects(walk, by_name, step);
}

bool isReviewable(Walk& walk, ObjectId directory) {
  const std::optional<ObjectRecord> record = walk.catalog.record(directory);
  return record && !record->old && walk.catalog.fullyListed(directory) && !walk.hasUnseenEntries(directory);
}

void spawnReview(const ReviewTask& task, Step& step) { step.spawn(makeTask(BackupTask::kReview, task)); }

void spawnReviewOfRoot(Step& step) { step.spawn(makeTask(BackupTask::kRoot, RootTask{kAddUnknown})); }

void runReview(Walk& walk, ReviewTask task, Step& step) {
  if (task.of != ReviewTask::kEntries && !isReviewable(walk, task.directory)) return;
  std::optional<Node> node = locate(walk, task);
  if (!node) return;
  node->policy = task.of == ReviewTask::kNames ? kRollingNames : kRollingReview;
  // Without a listing, all names seem gone in a directory that has got a new id. So they wait for that directory's
  // turn, but for a list's source, where a new file may have the number of the old one.
  if (task.of == ReviewTask::kEntries && walk.state.logged) node->policy.remove_missing = false;
  if (!walk.state.logged && !walk.source.info().trust.frozen()) {
    Capture capture;
    if (!walk.source.capture(node->handle, FileType::kDirectory, {}, capture).ok()) return;
    node->policy.remove_missing = !walk.mayBeInNextList(capture.attributes.mtime);
  }
  if (task.of == ReviewTask::kEntries) return spawnBatches(walk, *node, std::move(task.entries), nullptr, step);
  if (task.of == ReviewTask::kAll || node->policy.remove_missing) spawnListing(walk, {std::move(*node)}, step);
}

}  // namespace sheaf
