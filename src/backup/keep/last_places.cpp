#include "backup/keep/last_places.h"

#include <algorithm>
#include <set>

#include "backup/keep/last_entries.h"
#include "backup/keep/tidy.h"
#include "backup/night/closing.h"
#include "backup/night/look.h"
#include "backup/run/rights.h"
#include "backup/walk/predecessors.h"
#include "backup/walk/unseen.h"

namespace sheaf {
namespace {

constexpr size_t kMostPlaces = 1024;

// A run that opens ids reads it, and what lies in it, wherever it is now.
bool mayHoldNews(Walk& walk, ObjectId id, const ObjectRecord& record) {
  if (!walk.source.info().trust.opensById() || keepsPlace(walk.state)) return false;
  if (record.attributes.type == FileType::kDirectory) return true;
  if (record.attributes.type != FileType::kRegular || record.data == ObjectRecord::kMissing) return false;
  const ObjectRecord last = walk.base().record(id).value_or(ObjectRecord{});
  // The mode differs if the night before has closed it.
  return last.version != record.version || last.attributes.mode != record.attributes.mode;
}

// The directories that guard it now are not known. The next run reads its true attributes.
void close(ObjectId id, ObjectRecord record, Step& step) {
  Attributes& attributes = record.attributes;
  closeToOthers(attributes);
  record.settled = false;
  step.put(kObjectsTable, recordKey(id), encodeRecord(record));
  oweVisit(step, id, attributes.type);
}

}  // namespace

void closeIfItMayHoldNews(Walk& walk, ObjectId id, const ObjectRecord& record, Step& step) {
  if (mayHoldNews(walk, id, record)) close(id, record, step);
}

LastPlaces::LastPlaces(Walk& walk, const Stage& stage)
    : walk_(walk), leaves_pending_(walk.state.base && leftNamesPending(stage.counters, walk.state)) {}

bool LastPlaces::mayLive(ObjectId id, const ObjectRecord& record) {
  if (record.data == ObjectRecord::kMissing) return record.unfinished.has_value();
  // Only tonight's asking by its id proves it deleted. A look asks by path, and what it keeps has such a note too.
  if (!record.old || !walk_.source.info().trust.opensById() || keepsPlace(walk_.state)) return true;
  TableReader notes(walk_.cache, tonightsNotes(walk_.tables, walk_.state));
  const std::optional<Note> skip = reasonToSkip(notes, id, walk_.state.base_stamp);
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
  const Place& place = before[0];
  const std::optional<NameRow> holder = walk_.catalog.name(place);
  if (!holder) return place;
  // Where deletions are not proved, most such files are those that editors have saved over.
  const bool proves_deletions = walk_.state.mode == BackupMode::kLog ||
                                (!keepsPlace(walk_.state) && canRescanById(walk_.source.info(), walk_.filter));
  const bool moved_over = keepsPlace(walk_.state) && walk_.base().record(holder->id);
  if (holder->excluded || (type != FileType::kDirectory && !proves_deletions && !moved_over)) return std::nullopt;
  return placeWithIdSuffix(walk_.catalog, place, id);
}

LastPlaces::Way LastPlaces::wayUp(ObjectId id, ObjectId directory) {
  Way way;
  for (std::set<ObjectId> passed{id}; !walk_.catalog.path(directory);) {
    const std::vector<Place> before = walk_.base().places(directory, 1);
    std::vector<Place> places = walk_.catalog.places(directory, kMostPlaces);
    // It has its old name beside the new one while its old parent is being dropped.
    if (std::ranges::any_of(places, [&](const Place& each) { return walk_.catalog.path(each.parent).has_value(); }))
      break;
    if (places.empty()) {
      way.nameless.push_back(directory);
      places = before;
    }
    const auto all_in = [&](ObjectId parent) {
      return std::ranges::count(places, parent, &Place::parent) == ssize(places);
    };
    if (!before.empty() && !all_in(before[0].parent)) way.last_moved = directory;
    way.reaches_root = !places.empty() && all_in(places[0].parent) && passed.insert(directory).second;
    if (!way.reaches_root) break;
    directory = places[0].parent;
  }
  return way;
}

// It then gets its last place, and the next run looks for it at the new one.
void LastPlaces::undoMove(ObjectId directory, Step& step) {
  const ObjectId home = walk_.base().places(directory, 1).at(0).parent;
  for (const Place& place : walk_.catalog.places(directory, kMostPlaces)) {
    if (place.parent == home) continue;
    step.erase(kObjectsTable, backlinkKey(directory, place.parent, place.name));
    const std::optional<NameRow> row = walk_.catalog.name(place);
    if (row && row->id == directory) eraseName(step, place, *row);
    list(place, step);
  }
  dropIfNameless(step, directory);
}

// These rows outlast any that the same stage erases.
void LastPlaces::keepAsPending(ObjectId directory, Step& step) {
  const ObjectRecord record{.attributes = walk_.base().record(directory)->attributes, .settled = false};
  const std::optional<ObjectRecord> now = walk_.catalog.record(directory);
  // Its own task in this stage may close it too.
  if (now && mayLive(directory, *now) && mayHoldNews(walk_, directory, *now)) {
    close(directory, record, step);
  } else {
    step.put(kObjectsTable, recordKey(directory), encodeRecord(record));
  }
  putUnlisted(step, directory, kPostponed.error);
  Place place = walk_.base().places(directory, 1).at(0);
  if (walk_.catalog.name(place)) place = placeWithIdSuffix(walk_.catalog, place, directory);
  give(place, {directory, FileType::kDirectory}, step);
}

void LastPlaces::give(const Place& place, const NameRow& row, Step& step) {
  putName(step, place, row);
  list(place, step);
  if (row.type == FileType::kDirectory) countLastPlace(walk_.state, step);
  // Only the walk proves that a name was gone when the look began. For any other, the directory is listed again.
  if (keepsPlace(walk_.state) && walk_.state.in("walk"))
    step.put(kKeptNamesTable, nameKey(place.parent, place.name), {});
  // It may have changed before the log began, and the look may not come to it under this name.
  if (walk_.state.closing.look.marked) step.put(kUnseenTable, unseenObjectKey(row.id), {});
  // Nor has a rescan by paths, and a night from the log would take it as it is once it turns up.
  const BackupState& state = walk_.state;
  if (state.logged && state.mode != BackupMode::kLog && !canRescanById(walk_.source.info(), walk_.filter))
    countUnwalked(step);
}

void LastPlaces::list(const Place& place, Step& step) const {
  putLookupFailed(step, place, kPostponed.error);
  oweLookup(step, walk_.state, place);
}

bool LastPlaces::keep(ObjectId id, const ObjectRecord& record, Step& step) {
  const FileType type = record.attributes.type;
  if (wasInherited(walk_, id, type)) return passOnToHeir(walk_, id, type, step);
  const std::optional<Place> place = mayLive(id, record) ? placeFor(id, type) : std::nullopt;
  if (!place) return false;
  const Way way = wayUp(id, place->parent);
  // The last snapshot is a tree, so some move is the cause. The next round tries again without it.
  if (!way.reaches_root) {
    undoMove(way.last_moved, step);
    dropIfNameless(step, id);
    return true;
  }
  // They stay even if they are deleted, since they say who may read it.
  for (const ObjectId directory : way.nameless) keepAsPending(directory, step);
  give(*place, {id, type}, step);
  closeIfItMayHoldNews(walk_, id, record, step);
  return true;
}

}  // namespace sheaf
