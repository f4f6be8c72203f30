#include "catalog/view.h"

#include <set>

namespace sheaf {

CatalogView::CatalogView(SegmentCache& cache, const Tables& tables, ObjectId root)
    : names(cache, tableOf(tables, kNamesTable)), objects(cache, tableOf(tables, kObjectsTable)), root(root) {}

std::optional<ObjectRecord> findRecord(TableReader& objects, ObjectId id) {
  const auto value = objects.get(recordKey(id));
  return value ? std::optional(decodeRecord(*value)) : std::nullopt;
}

std::optional<ObjectRecord> CatalogView::record(ObjectId id) { return findRecord(objects, id); }

std::optional<NameRow> CatalogView::name(const Place& place) {
  const auto value = names.get(nameKey(place.parent, place.name));
  return value ? std::optional(decodeName(*value)) : std::nullopt;
}

std::vector<Place> CatalogView::places(ObjectId id, size_t most) {
  std::vector<Place> found;
  for (Cursor rows = objects.scan(partRange(id, ObjectPart::kBacklink)); rows.row() && found.size() < most;
       rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    found.push_back({key.parent, Bytes(key.name)});
  }
  return found;
}

bool CatalogView::fullyListed(ObjectId id) {
  Coverage coverage;
  for (Cursor rows = objects.scan(partRange(id, ObjectPart::kListed)); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    coverage.add(key.first, key.second);
  }
  return coverage.whole();
}

std::optional<Bytes> CatalogView::path(ObjectId directory) {
  Bytes path;
  std::set<ObjectId> passed;
  while (directory != root) {
    const std::vector<Place> above = places(directory, 1);
    if (above.empty() || !passed.insert(directory).second) return std::nullopt;
    path.insert(0, path.empty() ? above[0].name : above[0].name + '/');
    directory = above[0].parent;
  }
  return path;
}

void putName(Step& step, const Place& place, const NameRow& row) {
  step.put(kNamesTable, nameKey(place.parent, place.name), encodeName(row));
  if (!row.excluded) step.put(kObjectsTable, backlinkKey(row.id, place.parent, place.name), {});
}

void eraseName(Step& step, const Place& place, const NameRow& row) {
  step.erase(kNamesTable, nameKey(place.parent, place.name));
  if (!row.excluded) step.erase(kObjectsTable, backlinkKey(row.id, place.parent, place.name));
}

void putNote(Step& step, const Note& note) { step.put(kNotesTable, noteKey(note), encode(note)); }

KeyRange partRange(ObjectId id, ObjectPart part) { return prefixRange(idKey(id) + static_cast<char>(part)); }

}  // namespace sheaf
