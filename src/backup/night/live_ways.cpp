#include "backup/night/live_ways.h"

#include <absl/strings/str_split.h>

#include "backup/run/closed.h"
#include "base/retry.h"
#include "model/rights.h"
#include "posix/node.h"
#include "source/live_rights.h"

namespace sheaf {
namespace {

constexpr Duration kPatience = 20s;

struct WaysTask {
  std::string live;                              // the source's path
  std::map<Bytes, std::optional<Bytes>> places;  // from there, with their anchors
};

void checkWays(Walk& walk, const WaysTask& task, Step& step) {
  std::set<std::pair<Bytes, bool>> checked;
  std::set<ObjectId> closed;
  for (const auto& [place, anchor] : task.places) {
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
      const bool holds_it = path == posix::splitPath(place).first;
      if (path == place || !checked.emplace(path, holds_it).second) continue;
      const std::optional<ObjectRecord> saved = walk.catalog.record(id);
      if (!saved) continue;
      LiveRights now;
      if (!within(kPatience, [&] { now = liveRightsAt(task.live, path, holds_it ? anchor : std::nullopt); })) return;
      const bool has_narrowed = now.rights && !admitsNoMore(saved->attributes, *now.rights, kRightToSearch);
      if (((holds_it && now.has_left) || has_narrowed) && closed.insert(id).second) closeAndList(step, id, *saved);
    }
  }
}

}  // namespace

bool readsBesideView(Planner& run) {
  const BackupParameters& parameters = run.context.parameters;
  return parameters.cross_mounts && !parameters.view.mounts.empty() && !parameters.without_source;
}

void planCheckingLiveWays(Planner& run) {
  const View& view = run.context.parameters.view;
  std::vector<WaysTask> tasks;
  for (const Bytes& place : view.mounts) {
    if (liesInAnother(place, view)) continue;
    if (tasks.empty() || tasks.back().places.size() == kBatchEntries) tasks.push_back({.live = view.live});
    const auto anchor = view.anchors.find(place);
    tasks.back().places[place] = anchor == view.anchors.end() ? std::nullopt : std::optional(anchor->second);
  }
  for (const WaysTask& task : tasks) run.stage.tasks.push_back(makeTask(BackupTask::kCheckLiveWays, task));
}

void addLiveWayTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kCheckLiveWays, walk, checkWays); }

}  // namespace sheaf
