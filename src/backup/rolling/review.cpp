#include "backup/rolling/review.h"

#include <algorithm>

#include "backup/walk/paths.h"

namespace sheaf {
namespace {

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

}  // namespace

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
