// Newborn directories wait for the next run, with all that has no place but in them. Where the log hides victims, such
// an object may have been in the tree throughout: it may be, or hold, the last link of a file that was replaced before
// the run came to its directory. So the catch-up takes new cuts, after which the directory is no longer newborn.

#include <algorithm>
#include <set>

#include "backup/catchup/worker.h"

namespace sheaf {
namespace {

struct LateNames {
  bool newborn = false;
  std::set<Place> arrived;
  std::set<Place> all;

  void add(const LateMark& mark) {
    newborn |= mark.kind == LateMark::kNewborn;
    if (mark.kind == LateMark::kArrived) arrived.insert(mark.place);
    if (mark.place.parent) all.insert(mark.place);
  }
};

LateNames lateNamesOf(CatchUpTools& tools, ObjectId id) {
  LateNames names;
  for (Cursor rows = tools.table(kLateMarks).scan(prefixRange(idKey(id))); rows.row(); rows.next())
    names.add(parseLateMark(rows.row()->key, rows.row()->value));
  return names;
}

// If the directory is newborn and may be in the tree: its name in an older one, or that of a newborn one above it.
std::optional<Place> newbornBranch(CatchUpTools& tools, ObjectId directory, Step& step) {
  std::set<ObjectId> seen{directory};
  for (std::vector<ObjectId> open{directory}; !open.empty();) {
    const ObjectId id = open.back();
    open.pop_back();
    const LateNames names = lateNamesOf(tools, id);
    if (!names.newborn) continue;
    for (const Place& place : names.arrived) {
      const bool met = tools.catalog.record(place.parent) || tools.table(kDeadObjects).get(idKey(place.parent));
      if (met && !tools.excluded(place, id, FileType::kDirectory, step)) return place;
      if (!met && seen.insert(place.parent).second) open.push_back(place.parent);
    }
  }
  return std::nullopt;
}

bool hasOlderPlace(CatchUpTools& tools, ObjectId id, std::set<Place> places, Step& step) {
  const std::optional<ObjectRecord> record = tools.catalog.record(id);
  if (!record) return false;
  const FileType type = record->attributes.type;
  // The rules may let in more of it at the new place.
  if (type == FileType::kDirectory && tools.rules_depend_on_path) return false;
  for (Place& place : tools.catalog.places(id, places.size() + 1)) places.insert(std::move(place));
  return std::ranges::any_of(places, [&](const Place& place) {
    return !lateNamesOf(tools, place.parent).newborn && tools.ancestry.reached(place.parent) &&
           !tools.excluded(place, id, type, step);
  });
}

void countIfStranded(CatchUpTools& tools, Rows group, Step& step) {
  LateNames names;
  for (const BatchRow& row : group) names.add(parseLateMark(row.key, row.value));
  if (names.newborn) return;
  for (const Place& place : names.arrived) {
    const std::optional<Place> branch = newbornBranch(tools, place.parent, step);
    if (!branch) continue;
    if (hasOlderPlace(tools, keyId(group[0].key), names.all, step)) return;
    if (tools.state.retakes < kMostRetakesForStranded && tools.context.source.allows(WindDownSource::Calls::kAll))
      return step.count(kStrandedCounter);
    // The seal would drop a note on the plain name, if an earlier holder gets that back.
    return putNote(step, {.reason = Note::kSlipped, .place = placeWithIdSuffix(tools.catalog, *branch, place.parent)});
  }
}

}  // namespace

void countStranded(CatchUpTools& tools, Rows rows, Step& step) {
  const std::vector<Rows> groups = groupById(rows);
  tools.fanOut(groups.size(), [&](size_t i) { countIfStranded(tools, groups[i], step); });
}

}  // namespace sheaf
