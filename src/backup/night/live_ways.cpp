#include "backup/night/live_ways.h"

#include <absl/strings/str_split.h>

#include "backup/run/closed.h"
#include "model/rights.h"
#include "posix/node.h"
#include "source/live_rights.h"

namespace sheaf {
namespace {

struct WaysTask {
  std::string live;           // the source's path
  std::vector<Bytes> places;  // from there, in order
};

void checkWays(Walk& walk, const WaysTask& task, Step& step) {
  std::set<Bytes> checked;
  for (const Bytes& place : task.places) {
    std::vector<std::pair<Bytes, ObjectId>> way{{"", walk.catalog.root}};
    for (const absl::string_view part : absl::StrSplit(place, '/')) {
      const Bytes name(part);
      const std::optional<NameRow> entry = walk.catalog.name({way.back().second, name});
      if (!entry || entry->excluded) {
        way.clear();
        break;
      }
      way.emplace_back(posix::joinPath(way.back().first, name), entry->id);
    }
    for (const auto& [path, id] : way) {
      if (path == place || !checked.insert(path).second) continue;
      const std::optional<ObjectRecord> saved = walk.catalog.record(id);
      if (!saved) continue;
      const std::optional<Attributes> now = liveRightsAt(task.live, path);
      if (!now || !admitsNoMore(saved->attributes, *now, kRightToSearch)) closeAndList(step, id, *saved);
    }
  }
}

}  // namespace

bool readsBesideView(Planner& run) {
  return run.context.parameters.cross_mounts && !run.context.parameters.view.mounts.empty();
}

void planCheckingLiveWays(Planner& run) {
  const View& view = run.context.parameters.view;
  std::vector<WaysTask> tasks;
  for (const Bytes& place : view.mounts) {
    if (liesInAnother(place, view)) continue;
    if (tasks.empty() || tasks.back().places.size() == kBatchEntries) tasks.push_back({.live = view.live});
    tasks.back().places.push_back(place);
  }
  for (const WaysTask& task : tasks) run.stage.tasks.push_back(makeTask(BackupTask::kCheckLiveWays, task));
}

void addLiveWayTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kCheckLiveWays, walk, checkWays); }

}  // namespace sheaf
