// The passes that follow a walk where there is no change log. Each goes down the live tree, and lists
// again the directories that have changed since the walk captured them.

#include "backup/walk.h"

namespace sheaf {
namespace {

constexpr uint64_t kNamesPerDescent = 32768;

}  // namespace

void slipAway(Walk& walk, const Node& directory, Step& step) {
  if (walk.state.logged) return;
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
  }
  node.walked = !slipped;
  if (changed || slipped || !known.settled) {
    step.count(kRelistedCounter);
    spawnListing(walk, {node}, step);
  } else {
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
