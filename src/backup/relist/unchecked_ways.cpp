#include "backup/relist/unchecked_ways.h"

#include <algorithm>

#include "backup/night/closing.h"
#include "backup/run/closed.h"
#include "backup/walk/by_place.h"
#include "backup/walk/scans.h"
#include "engine/partition.h"
#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 1024;

Partitioning checking(size_t width) { return {BackupTask::kCheckReadById, 256, kIdBytes, shareOf(width, 8)}; }

// For one task.
class LiveWays {
 public:
  explicit LiveWays(Walk& walk) : walk_(walk) {}

  bool lead(ObjectId id, Place place) {
    if (!isAt(id, place)) return false;
    std::vector<ObjectId> asked;
    bool is_sound = false;
    // The audit has yet to look for cycles.
    for (ObjectId directory = place.parent;; directory = place.parent) {
      const auto [known, is_new] = known_.try_emplace(directory, false);
      is_sound = known->second;
      if (!is_new || !isAsOpen(directory)) break;
      asked.push_back(directory);
      const std::vector<Place> places = walk_.catalog.places(directory, 2);
      is_sound = directory == walk_.catalog.root;
      if (is_sound || places.size() != 1 || !isAt(directory, places[0])) break;
      place = places[0];
    }
    for (const ObjectId directory : asked) known_[directory] = is_sound;
    return is_sound;
  }

 private:
  bool isAt(ObjectId id, const Place& place) {
    std::unique_ptr<Directory> parent;
    Handle handle;
    FileType type = FileType::kUnknown;
    return openDirectoryById(walk_, {place.parent}, parent).ok() && parent->lookUp(place.name, handle, type).ok() &&
           handle.id == id;
  }

  bool isAsOpen(ObjectId directory) {
    const std::optional<ObjectRecord> record = walk_.catalog.record(directory);
    Capture now;
    return record && captureById(walk_, {directory}, FileType::kDirectory, {}, now).ok() &&
           admitsNoMore(record->attributes, now.attributes);
  }

  Walk& walk_;
  std::map<ObjectId, bool> known_;
};

void check(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& files = walk.table(inputOf(kReadByIdTable));
  if (spawnPartitions(files, range, checking(walk.source.info().width), step)) return;
  LiveWays ways(walk);
  for (Cursor rows = files.scan(range); rows.row(); rows.next()) {
    const ObjectId id = keyId(rows.row()->key);
    const std::optional<ObjectRecord> record = walk.catalog.record(id);
    if (!record || record->data == ObjectRecord::kMissing) continue;
    const ObjectRecord last = walk.base().record(id).value_or(ObjectRecord{});
    // It was not read after all.
    if (record->old && last.version == record->version && admitTheSame(last.attributes, record->attributes)) continue;
    const auto leads_there = [&](const Place& place) { return ways.lead(id, place); };
    if (!std::ranges::all_of(walk.catalog.places(id, kMostLinks), leads_there)) closeAndList(step, id, *record);
  }
}

}  // namespace

bool leftWaysUnchecked(Planner& run) {
  if (!run.state.base || !run.has(kReadByIdTable)) return false;
  const bool knows_all_moves = !run.state.catch_up.last_seen.empty() && run.state.base->verdict == Verdict::kComplete;
  return run.state.closing.lost_log || (cutRescanShort(run) && !knows_all_moves);
}

void planCheckingReadById(Planner& run) { run.partition(inputOf(kReadByIdTable), checking(run.width)); }

void addUncheckedWayTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kCheckReadById, walk, check); }

}  // namespace sheaf
