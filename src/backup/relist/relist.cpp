// The passes that follow a walk where there is no change log. Each lists again the directories that have
// changed since the walk captured them. It finds them by their ids if the source allows, so that no
// rename can hide a catalogued one, and otherwise by going down the live tree.

#include <algorithm>

#include "backup/walk/walk.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

constexpr uint64_t kNamesPerDescent = 32768;

Partitioning rechecking(size_t width) { return {BackupTask::kRecheck, 2048, 0, shareOf(width, 8)}; }

void recheck(Walk& walk, ObjectId id, Step& step) {
  Node node{{id}, Way::kRelist};
  Capture capture;
  if (!walk.source.capture(node.handle, FileType::kDirectory, {}, capture).ok()) return;
  if (walk.filter.rules().dependsOnPath()) node.rules = walk.filter.stateAt(walk.catalog.path(id).value_or(""));
  if (const auto known = walk.catalog.record(id)) relistDirectory(walk, std::move(node), capture, *known, step);
}

}  // namespace

void planRecheck(SegmentCache& cache, Stage& stage, size_t width) {
  planPartitions(cache, stage.tables[kNamesTable], rechecking(width), stage.tasks);
}

void runRecheck(Walk& walk, const KeyRange& range, Step& step) {
  const Partitioning how = rechecking(walk.source.info().width);
  if (spawnPartitions(walk.catalog.names, range, how, step)) return;
  std::vector<ObjectId> directories;
  for (Cursor rows = walk.catalog.names.scan(range); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    if (row.type == FileType::kDirectory && !row.excluded) directories.push_back(row.id);
  }
  std::ranges::sort(directories);
  parallelFor(directories.size(), how.weight, [&](size_t i) { recheck(walk, directories[i], step); });
}

void slipAway(Walk& walk, const Node& directory, Step& step) {
  // What cannot be opened by its id is really gone.
  if (walk.source.info().trust.opensById()) return;
  if (!directory.walked) step.put(kRelistTable, idKey(directory.handle.id), {});
  step.count(kRelistedCounter);
}

void relistDirectory(Walk& walk, Node node, const Capture& capture, const ObjectRecord& known, Step& step) {
  const ObjectId id = node.handle.id;
  const bool changed =
      capture.attributes.ctime != known.attributes.ctime || capture.attributes.mtime != known.attributes.mtime;
  const bool slipped = walk.relist.get(idKey(id)).has_value();
  if (changed) putNote(step, {.reason = Note::kStillChanging, .id = id});
  if (slipped) {
    step.erase(kRelistTable, idKey(id));
    step.count(kMissedCounter);
    step.count(kSurelyMissedCounter);
  }
  node.walked = !slipped;
  // Whole seconds cannot show a second change, and the server's clock does not tell which second it is.
  const Time& ctime = known.attributes.ctime;
  const bool coarse = ctime.nanoseconds == 0 && ctime.seconds > walk.state.walk_began.seconds - kClockSkewSeconds;
  if (changed || slipped || coarse || !known.settled) {
    step.count(kRelistedCounter);
    spawnListing(walk, {node}, step);
  } else if (!walk.source.info().trust.opensById()) {
    step.spawn(makeTask(BackupTask::kDescend, NamesTask{node, prefixRange(idKey(id))}, walk.weighRequests(2)));
  }
}

void runDescend(Walk& walk, const NamesTask& task, Step& step) {
  std::vector<Entry> directories;
  uint64_t read = 0;
  for (Cursor rows = walk.catalog.names.scan(task.range); rows.row(); rows.next()) {
    if (++read > kNamesPerDescent || directories.size() == kBatchEntries) {
      const NamesTask rest{task.directory, {Bytes(rows.row()->key), task.range.to}};
      if (!spawnNameRanges(walk, walk.catalog.names, BackupTask::kDescend, rest, kNamesPerDescent, step)) {
        step.spawn(makeTask(BackupTask::kDescend, rest, walk.weighRequests(kBatchLanes)));
      }
      break;
    }
    const NameRow row = decodeName(rows.row()->value);
    if (row.type != FileType::kDirectory || row.excluded) continue;
    directories.push_back({{parseNameKey(rows.row()->key).name, row.type}, row});
  }
  if (!directories.empty()) runBatch(walk, {task.directory, std::move(directories)}, step);
}

}  // namespace sheaf
