// Reads what left a listed directory after the first cut, before the run could see it there.

#include <set>

#include "backup/catchup/worker.h"
#include "backup/walk/walk.h"

namespace sheaf {
namespace {

struct Leaver {
  ObjectId id;
  std::vector<Place> places;
};

bool isDead(CatchUpTools& tools, ObjectId id) {
  return tools.obeys(ChurnRule::kKeepDeadParents) && tools.table(kDeadObjects).get(idKey(id));
}

// A record names it as the parent of something that the catalog has, and that may need its place there.
// Its attributes went with it, so it gets the most private ones.
void keepDeadParent(ObjectId id, Step& step) {
  const ObjectRecord record{.attributes = {.type = FileType::kDirectory, .mode = 0700}, .old = true};
  step.put(kObjectsTable, recordKey(id), encodeRecord(record));
  step.put(kObjectsTable, listedKey(id, 0, UINT64_MAX), {});
  putNote(step, {.reason = Note::kVanished, .id = id});
  step.count(kFollowedCounter);  // its own parent may be dead too
}

// Editors write a new file and rename it over the old. The path must survive that.
bool takeHeir(CatchUpTools& tools, const Place& place, Step& step) {
  NameRow heir;
  if (!tools.lookUp(place, heir).ok()) return false;
  if (heir.type == FileType::kUnknown) heir.type = tools.probeType(heir.id, FileType::kDirectory);
  if (heir.type == FileType::kDirectory || tools.excluded(place, heir.id, heir.type, step)) return false;
  if (!tools.catalog.record(heir.id) && !tools.visitor.visit({heir.id, heir.type}, step)) return false;
  markLate(step, heir.id, {LateMark::kHeir, place});
  return true;
}

// Leaves the places that are in listed directories.
bool leftListed(CatchUpTools& tools, Leaver& leaver) {
  std::erase_if(leaver.places, [&](const Place& place) {
    return !tools.catalog.record(place.parent) && !isDead(tools, place.parent);
  });
  return !leaver.places.empty();
}

// The next run reads its records again. The seal keeps only notes in directories that the snapshot has.
void reportUnread(const CatchUpTools& tools, const Leaver& leaver, int error, Step& step) {
  const Place place{tools.catalog.root, leaver.places[0].name + '~' + formatId(leaver.id)};
  putNote(step, {.reason = Note::kLookupFailed, .place = place, .error = error});
}

void follow(CatchUpTools& tools, Leaver& leaver, Step& step) {
  if (!leftListed(tools, leaver)) return;
  const FileType type = tools.excludes() ? tools.probeType(leaver.id, FileType::kUnknown) : FileType::kUnknown;
  std::erase_if(leaver.places, [&](const Place& place) { return tools.excluded(place, leaver.id, type, step); });
  if (leaver.places.empty()) return;
  if (tools.state.follow_rounds >= kMostFollowRounds) return reportUnread(tools, leaver, EAGAIN, step);
  step.count(kFollowedCounter);
  const Bytes rules = type == FileType::kRegular ? Bytes() : tools.ruleState(leaver.places[0]);
  if (tools.visitor.visit({leaver.id, type, nullptr, rules}, step)) return;
  step.put(kDeadObjects, idKey(leaver.id), {});
  // Its last place is where a successor would be, and any place may be its last.
  for (const Place& left : leaver.places) {
    if (!takeHeir(tools, left, step)) putNote(step, {.reason = Note::kVanished, .id = leaver.id, .place = left});
  }
}

// Returns the batch's objects that departed and are neither known, newborn nor dead.
std::vector<Leaver> joinLeavers(CatchUpTools& tools, Rows rows, Step& step) {
  std::vector<Leaver> leavers;
  std::set<ObjectId> parents;  // that known objects have left
  std::optional<Cursor> objects;
  for (const Rows group : groupById(rows)) {
    Leaver leaver{keyId(group[0].key)};
    bool newborn = false;
    bool known = false;
    for (const BatchRow& row : group) {
      LateMark mark = parseLateMark(row.key, row.value);
      newborn = newborn || mark.kind == LateMark::kNewborn;
      known = known || mark.kind == LateMark::kKnown;
      if (mark.kind != LateMark::kDeparted) continue;
      if (leaver.places.empty() || leaver.places.back() != mark.place) leaver.places.push_back(std::move(mark.place));
    }
    if (newborn || leaver.places.empty()) continue;
    // If every round read the catalog for all late objects, each would leave more of them to the next.
    if (!known) {
      if (!objects) objects = tools.catalog.objects.scan({idKey(leaver.id), idSpan(rows).to});
      const std::optional<ObjectRecord> record = seekRecord(*objects, leaver.id);
      known = record.has_value();
      if (known) {
        markLate(step, leaver.id, {LateMark::kKnown});
        noteOutline(step, leaver.id, readOutline(*objects, *record));
        // Its row may no longer lie below the moved ancestor that it will be settled under.
        tools.notePathChanged(leaver.id, record->attributes.type, step);
      }
    }
    if (known) {
      for (const Place& place : leaver.places) parents.insert(place.parent);
    } else if (!tools.table(kDeadObjects).get(idKey(leaver.id))) {
      leavers.push_back(std::move(leaver));
    }
  }
  const std::vector<ObjectId> left(parents.begin(), parents.end());
  tools.fanOut(left.size(), [&](size_t i) {
    if (isDead(tools, left[i]) && !tools.catalog.record(left[i])) keepDeadParent(left[i], step);
  });
  return leavers;
}

}  // namespace

void followDepartures(CatchUpTools& tools, Rows rows, Step& step) {
  if (!tools.obeys(ChurnRule::kFollowDepartures)) return;
  std::vector<Leaver> leavers = joinLeavers(tools, rows, step);
  tools.fanOut(leavers.size(), [&](size_t i) { follow(tools, leavers[i], step); });
}

void giveUpDepartures(CatchUpTools& tools, Rows rows, Step& step) {
  for (Leaver& leaver : joinLeavers(tools, rows, step)) {
    if (leftListed(tools, leaver)) reportUnread(tools, leaver, kKilledWalker.error, step);
  }
}

}  // namespace sheaf
