#include "backup/last_places.h"

#include "backup/closing/closing.h"
#include "backup/closing/look.h"
#include "backup/last_entries.h"
#include "backup/walk/unseen.h"

namespace sheaf {

LastPlaces::LastPlaces(Walk& walk, const Stage& stage)
    : walk_(walk), leaves_pending_(walk.state.base && leftNamesPending(stage.counters, walk.state)) {}

bool LastPlaces::mayLive(ObjectId id, const ObjectRecord& record) {
  if (record.data == ObjectRecord::kMissing) return record.unfinished.has_value();
  if (!record.old || !walk_.source.info().trust.opensById()) return true;
  const std::optional<Note> skip = reasonToSkip(walk_.table(kNotesTable), id, walk_.state.base_stamp);
  return !skip || skip->reason != Note::kVanished;
}

bool LastPlaces::mayKeepEntries(ObjectId directory) {
  if (!leaves_pending_) return false;
  const std::vector<Place> before = walk_.base().places(directory, 1);
  return before.empty() || !walk_.catalog.name(before[0]).value_or(NameRow{}).excluded;
}

std::optional<Place> LastPlaces::placeFor(ObjectId id, FileType type) {
  const std::vector<Place> before = walk_.base().places(id, 1);
  if (before.empty()) return std::nullopt;
  Place place = before[0];
  while (!walk_.catalog.path(place.parent)) place.parent = walk_.base().places(place.parent, 1).at(0).parent;
  if (place.parent == before[0].parent) {
    const std::optional<NameRow> holder = walk_.catalog.name(place);
    if (!holder) return place;
    // Where deletions are not proved, most such files are those that editors have saved over.
    const bool proves_deletions = walk_.state.mode == BackupMode::kLog ||
                                  (!keepsPlace(walk_.state) && canRescanById(walk_.source.info(), walk_.filter));
    const bool moved_over = keepsPlace(walk_.state) && walk_.base().record(holder->id);
    if (holder->excluded || (type != FileType::kDirectory && !proves_deletions && !moved_over)) return std::nullopt;
  }
  return placeWithIdSuffix(walk_.catalog, place, id);
}

void LastPlaces::list(const Place& place, Step& step) const {
  putLookupFailed(step, place, kPostponed.error);
  if (walk_.state.logged) carryPlace(step, place);
}

bool LastPlaces::keep(ObjectId id, const ObjectRecord& record, Step& step) {
  const FileType type = record.attributes.type;
  if (wasInherited(walk_, id, type)) return passOnToHeir(walk_, id, type, step);
  const std::optional<Place> place = mayLive(id, record) ? placeFor(id, type) : std::nullopt;
  if (!place) return false;
  putName(step, *place, {id, type});
  list(*place, step);
  if (keepsPlace(walk_.state)) step.put(kKeptNamesTable, nameKey(place->parent, place->name), {});
  // It may have changed before the log began, and the look may not come to it under this name.
  if (walk_.state.closing.look.marked) step.put(kUnseenTable, keptKey(id), {});
  return true;
}

}  // namespace sheaf
