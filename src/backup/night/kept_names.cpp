#include "backup/night/kept_names.h"

#include "backup/night/closing.h"
#include "backup/night/order.h"
#include "backup/walk/look_entries.h"
#include "backup/walk/paths.h"

namespace sheaf {
namespace {

Partitioning asking(size_t width) { return {BackupTask::kAskForKept, 256, 0, shareOf(width, 32)}; }

void askFor(Walk& walk, PathFinder& finder, const Place& place, Step& step) {
  const std::optional<NameRow> kept = walk.base().name(place);
  if (!kept || kept->excluded || walk.catalog.name(place) || !walk.catalog.path(place.parent)) return;
  if (finder.find(kept->id, place)) {
    putName(step, place, *kept);
    return noteDisturbed(walk, place.parent, step);
  }
  if (walk.source.allows(ClosingSource::Calls::kAll) || !walk.catalog.places(kept->id, 1).empty()) return;
  // This hides no other name, so those that have been asked for still go tonight.
  putName(step, place, *kept);
  putNote(step, {.reason = Note::kLookupFailed, .place = place, .error = kPostponed.error});
  step.put(kKeptNamesTable, nameKey(place.parent, place.name), {});
}

}  // namespace

bool dropsKeptNames(Planner& run) {
  return run.has(kLastKeptNamesTable) && !run.has(kWaitingTable) && !leftNamesPending(run.stage.counters, run.state);
}

void planAskingForKept(Planner& run) { run.partition(inputOf(kLastKeptNamesTable), asking(run.width)); }

void runAskingForKept(Walk& walk, const KeyRange& range, Step& step) {
  TableReader& names = walk.table(inputOf(kLastKeptNamesTable));
  if (spawnPartitions(names, range, asking(walk.source.info().width), step)) return;
  PathFinder finder(walk, PathFinder::kRemembering);
  for (Cursor rows = names.scan(range); rows.row(); rows.next())
    askFor(walk, finder, parseNameKey(rows.row()->key), step);
}

}  // namespace sheaf
