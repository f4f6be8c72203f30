// Brings the objects and names that the records up to the second cut mention up to date.

#include "backup/catchup/worker.h"
#include "backup/walk.h"

namespace sheaf {
namespace {

struct DirtyObject {
  ObjectId id;
  Dirt dirt;
  std::optional<ObjectRecord> record;
};

// An object that only lost its last name is not worth a call.
bool needsCapture(const ObjectRecord& record, uint8_t flags) {
  return flags != Dirt::kLostName || (record.attributes.links > 1 && record.attributes.type != FileType::kDirectory);
}

// What the catalog has must not pass for tonight's.
void markOld(const DirtyObject& object, const Note& why, Step& step) {
  ObjectRecord record = *object.record;
  record.old = record.data != ObjectRecord::kMissing;
  step.put(kObjectsTable, recordKey(object.id), encodeRecord(record));
  putNote(step, why);
}

void captureAgain(CatchUpTools& tools, const DirtyObject& object, Step& step) {
  const ObjectRecord& record = *object.record;
  const FileType type = record.attributes.type;
  Visitor::Visit visit{object.id, type, &record, {}, !(object.dirt.flags & Dirt::kRevisited)};
  if (type == FileType::kDirectory && tools.rules_depend_on_path && object.id != tools.catalog.root) {
    visit.path = tools.rulePath(tools.ancestry.placeOf(object.id).value_or(Place{}));
  }
  if (tools.visitor.visit(visit, step)) {
    if (object.dirt.writers.open() > 0) carryWriters(step, object.id, object.dirt.writers.open());
  } else if (object.dirt.flags & Dirt::kChanged) {
    // If it died late it keeps a name.
    markOld(object, {.reason = Note::kVanished, .id = object.id}, step);
  }
}

// One name to look up again.
struct DirtyPlace {
  Place place;
  std::vector<ObjectId> claimants;  // objects that have a backlink to it
  std::optional<NameRow> old;
  size_t parent = 0;  // its index among the batch's directories
};

struct Parent {
  ObjectId id;
  Outcome outcome;
  std::unique_ptr<Directory> directory;
};

// A name that one stage listed twice has left the loser's backlink.
void dropClaim(const Place& place, ObjectId claimant, Step& step) {
  step.erase(kObjectsTable, backlinkKey(claimant, place.parent, place.name));
  step.put(kUnnamed, idKey(claimant), {});
}

// The batch's places that lie in listed directories, with their rows.
std::vector<DirtyPlace> joinPlaces(CatalogView& catalog, Rows rows, std::vector<Parent>& parents, Step& step) {
  std::vector<DirtyPlace> places;
  Cursor objects = catalog.objects.scan(idSpan(rows));
  std::optional<Cursor> names;
  for (const Rows group : groupById(rows)) {
    const ObjectId parent = keyId(group[0].key);
    const std::optional<ObjectRecord> record = seekRecord(objects, parent);
    const bool listed = record && record->attributes.type == FileType::kDirectory;
    for (const BatchRow& row : group) {
      auto [place, claimant] = parsePlaceKey(row.key);
      if (!listed) {
        if (claimant) dropClaim(place, claimant, step);  // a rescan has dropped the directory since
        continue;
      }
      if (places.empty() || places.back().place != place) {
        const Bytes key = nameKey(parent, place.name);
        if (!names) names = catalog.names.scan({key, rows.back().key});
        names->seek(key);
        places.push_back({.place = std::move(place), .parent = parents.size()});
        if (names->row() != nullptr && names->row()->key == key) places.back().old = decodeName(names->row()->value);
      }
      if (claimant) places.back().claimants.push_back(claimant);
    }
    if (listed) parents.push_back({parent});
  }
  return places;
}

// The old row stays, since an error is no deletion. But its object may have turned up elsewhere too.
void reportFailure(const DirtyPlace& dirty, int error, Step& step) {
  putNote(step, {.reason = Note::kLookupFailed, .place = dirty.place, .error = error});
  carryPlace(step, dirty.place);
  if (dirty.old && !dirty.old->excluded) markLate(step, dirty.old->id, {LateMark::kDoubted, dirty.place});
}

// The row that a name which was just looked up should have. Nothing if its object has gone since.
std::optional<NameRow> admit(CatchUpTools& tools, const DirtyPlace& dirty, NameRow row, Step& step) {
  const bool same = dirty.old && !dirty.old->excluded && dirty.old->id == row.id;
  if (row.type == FileType::kUnknown) row.type = tools.probe(row.id).value_or(FileType::kUnknown);
  row.excluded = tools.excluded(dirty.place, row.id, row.type);
  if (row.excluded) return row;
  if (same) return dirty.old;
  if (const std::optional<ObjectRecord> record = tools.catalog.record(row.id)) {
    return NameRow{row.id, record->attributes.type};
  }
  const Bytes path = row.type == FileType::kDirectory ? tools.rulePath(dirty.place) : Bytes();
  const std::optional<FileType> type = tools.visitor.visit({row.id, row.type, nullptr, path, true}, step);
  return type ? std::optional(NameRow{row.id, *type}) : std::nullopt;
}

void refreshName(CatchUpTools& tools, const DirtyPlace& dirty, const Parent& parent, Step& step) {
  Handle handle;
  FileType type = FileType::kUnknown;
  const Outcome outcome =
      parent.outcome.ok() ? parent.directory->lookUp(dirty.place.name, handle, type) : parent.outcome;
  std::optional<NameRow> row;
  if (outcome.ok() || (outcome.code == Outcome::kMountPoint && handle.id)) {
    row = admit(tools, dirty, {handle.id, type}, step);
  } else if (outcome.code != Outcome::kGone) {
    reportFailure(dirty, outcome.error, step);
    row = dirty.old;
  }
  const auto holds = [](const std::optional<NameRow>& name, ObjectId id) {
    return name && !name->excluded && name->id == id;
  };
  for (const ObjectId claimant : dirty.claimants) {
    if (!holds(dirty.old, claimant) && !holds(row, claimant)) dropClaim(dirty.place, claimant, step);
  }
  if (row == dirty.old) return;
  if (dirty.old) eraseName(step, dirty.place, *dirty.old);
  if (dirty.old && !dirty.old->excluded) step.put(kUnnamed, idKey(dirty.old->id), {});
  if (row) putName(step, dirty.place, *row);
}

// Marks the names of the batch's objects that moved, and returns those that the source must be asked about.
std::vector<DirtyObject> joinObjects(CatchUpTools& tools, Rows rows, Step& step) {
  std::vector<DirtyObject> work;
  Cursor objects = tools.catalog.objects.scan(idSpan(rows));
  for (const Rows group : groupById(rows)) {
    DirtyObject object{keyId(group[0].key)};
    for (const BatchRow& row : group) object.dirt.add(row.key, row.value);
    object.record = seekRecord(objects, object.id);
    // Only a record that moves an object can make one of its names wrong.
    if (object.record && (object.dirt.flags & (Dirt::kLostName | Dirt::kTookName))) {
      if (tools.obeys(ChurnRule::kRecheckOldRows)) {
        forEachBacklink(objects, object.id,
                        [&](const Place& place) { step.put(kDirtyPlaces, placeKey(place) + idKey(object.id), {}); });
      }
      if (tools.rules_depend_on_path && object.record->attributes.type == FileType::kDirectory) {
        step.put(kMovedDirectories, idKey(object.id), {});
      }
    }
    if (object.record ? needsCapture(*object.record, object.dirt.flags) : object.dirt.writers.open() > 0) {
      work.push_back(std::move(object));
    }
  }
  return work;
}

}  // namespace

void refreshObjects(CatchUpTools& tools, Rows rows, Step& step) {
  const std::vector<DirtyObject> work = joinObjects(tools, rows, step);
  tools.fanOut(work.size(), [&](size_t i) {
    if (work[i].record) return captureAgain(tools, work[i], step);
    // It is new, or may come into the tree while it is open. Its close may never be logged if it dies.
    if (tools.probe(work[i].id)) carryWriters(step, work[i].id, work[i].dirt.writers.open());
  });
}

void refreshNames(CatchUpTools& tools, Rows rows, Step& step) {
  std::vector<Parent> parents;
  const std::vector<DirtyPlace> places = joinPlaces(tools.catalog, rows, parents, step);
  tools.fanOut(parents.size(), [&](size_t i) {
    parents[i].outcome = tools.context.source.openDirectory({parents[i].id}, parents[i].directory);
  });
  tools.fanOut(places.size(), [&](size_t i) { refreshName(tools, places[i], parents[places[i].parent], step); });
}

void giveUpObjects(CatchUpTools& tools, Rows rows, Step& step) {
  for (const DirtyObject& object : joinObjects(tools, rows, step)) {
    if (object.dirt.writers.open() > 0) carryWriters(step, object.id, object.dirt.writers.open());
    if (!object.record) continue;
    markOld(object, {.reason = Note::kUnreadable, .id = object.id, .error = kKilledWalker.error}, step);
    step.put(kRevisitTable, idKey(object.id), encode(object.record->attributes.type));
  }
}

void giveUpNames(CatchUpTools& tools, Rows rows, Step& step) {
  std::vector<Parent> parents;
  for (const DirtyPlace& dirty : joinPlaces(tools.catalog, rows, parents, step)) {
    refreshName(tools, dirty, {.outcome = kKilledWalker}, step);
  }
}

}  // namespace sheaf
