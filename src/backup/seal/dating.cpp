#include "backup/seal/dating.h"

#include "backup/list/following.h"

namespace sheaf {
namespace {

// A row of kViewTimesTable: what one task has found in tonight's records.
struct ViewTimes {
  Time newest;
  bool went_back = false;  // the last snapshot has a later state of some object
};

Partitioning dating(size_t width) { return {BackupTask::kDateView, 65536, kIdBytes, shareOf(width, 8)}; }

void findTimes(Walk& walk, const KeyRange& range, Step& step) {
  const BackupState& state = walk.state;
  TableReader changed(walk.cache, newerThan(tableOf(walk.tables, kObjectsTable), state.base_stamp));
  if (spawnPartitions(changed, range, dating(walk.source.info().width), step)) return;
  ViewTimes times;
  for (Cursor rows = changed.scan(range); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    // A crossed mount is read live.
    if (key.part != ObjectPart::kRecord || rows.row()->stamp <= state.base_stamp || isOnCrossedMount(key.id)) continue;
    const ObjectRecord record = decodeRecord(rows.row()->value);
    if (record.old) continue;
    const Time ctime = record.attributes.ctime;
    times.newest = std::max(times.newest, ctime);
    if (state.base && times.newest < state.base->time() && !times.went_back)
      times.went_back = ctime < walk.base().record(key.id).value_or(record).attributes.ctime;
  }
  step.put(kViewTimesTable, range.from + '\0', encode(times));
}

Time provedTimeOfView(Planner& run) {
  ViewTimes all;
  TableReader found(run.cache, tableOf(run.stage.tables, kViewTimesTable));
  for (Cursor rows = found.scan({}); rows.row(); rows.next()) {
    const auto times = decode<ViewTimes>(rows.row()->value);
    all = {std::max(all.newest, times.newest), all.went_back || times.went_back};
  }
  if (run.state.base && !all.went_back) all.newest = std::max(all.newest, run.state.base->time());
  // The server's clock may be ahead.
  return std::min(all.newest, run.context.parameters.view.made);
}

}  // namespace

bool readsViewOfUnknownAge(Planner& run) {
  return isOfUnknownAge(run.context.parameters.view, run.state.wind_down.source);
}

void planDatingView(Planner& run) {
  const Table changed = newerThan(tableOf(run.stage.tables, kObjectsTable), run.state.base_stamp);
  planPartitions(run.cache, changed, dating(run.width), run.stage.tasks);
}

void endDatingView(Planner& run) {
  if (WindDownState& wind_down = run.state.wind_down; readsViewOfUnknownAge(run)) {
    wind_down.source.made = provedTimeOfView(run);
    if (!wind_down.goes_on)
      wind_down.rescan_progress.date = run.context.parameters.date.value_or(*wind_down.source.made);
    if (wind_down.goes_on && !run.context.parameters.date && *wind_down.source.made < wind_down.rescan_progress.date) {
      wind_down.rescan_progress.date = *wind_down.source.made;
      wind_down.rescan_progress.disturbed = true;
    }
    run.stage.tables.erase(kViewTimesTable);
  }
  handOnOlderHints(run);
}

void addDatingTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kDateView, walk, findTimes); }

std::optional<Time> timeOfContents(const BackupParameters& parameters, const BackupState& state) {
  if (parameters.date) return parameters.date;
  std::optional<Time> time = state.wind_down.source.made;
  // A write through a handle that the log does not know may have come just after the walk had read its file.
  if (!time && state.logged) time = state.catch_up.knowsHandles() ? state.catch_up_began : state.walk_began;
  // Or through one that was opened just after the servers were asked.
  if (const auto& open = parameters.open_files; time && open && open->flaw.empty() && state.mode == BackupMode::kLog)
    time = std::min(*time, std::max(open->asked, state.base->time()));
  if (state.mode != BackupMode::kList) return time;
  // What has changed since the list was made is left to the next.
  return std::min(time.value_or(parameters.started), std::max(parameters.changes->made, state.base->time()));
}

}  // namespace sheaf
