#include "catalog/view.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

namespace sheaf {
namespace {

// Of one object's names. A directory gets one more only if it moves while it is walked.
constexpr size_t kMostWays = 1024;

}  // namespace

CatalogView::CatalogView(SegmentCache& cache, const Tables& tables, ObjectId root)
    : names(cache, tableOf(tables, kNamesTable)), objects(cache, tableOf(tables, kObjectsTable)), root(root) {}

void CatalogView::expectScatteredLookups() {
  names.expectScatteredLookups();
  objects.expectScatteredLookups();
}

void CatalogView::prefetchWaysUp(std::vector<ObjectId> ids) {
  std::set<ObjectId> passed{root};
  while (!ids.empty()) {
    std::vector<Bytes> level;
    for (const ObjectId id : std::exchange(ids, {})) {
      if (passed.insert(id).second) level.push_back(idKey(id));
    }
    std::ranges::sort(level);
    Cursor rows = objects.scanKeys(level);
    for (const Bytes& id : level) {
      const Bytes backlinks = partRange(keyId(id), ObjectPart::kBacklink).from;
      rows.seek(backlinks);
      if (rows.row() && rows.row()->key.starts_with(backlinks)) ids.push_back(parseObjectKey(rows.row()->key).parent);
    }
  }
}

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

std::optional<std::vector<Place>> CatalogView::wayUp(ObjectId id) {
  std::vector<Place> way;
  std::vector<std::pair<size_t, Place>> untried;  // each with the length of the way below it
  for (std::set<ObjectId> passed; id != root; id = way.back().parent) {
    if (passed.insert(id).second) {
      for (Place& place : places(id, kMostWays) | std::views::reverse)
        untried.emplace_back(way.size(), std::move(place));
    }
    if (untried.empty()) return std::nullopt;
    way.resize(untried.back().first);
    way.push_back(std::move(untried.back().second));
    untried.pop_back();
  }
  return way;
}

std::optional<Place> CatalogView::placeOf(ObjectId id) {
  const std::vector<Place> some = places(id, 2);
  if (some.empty()) return std::nullopt;
  return some.size() == 1 || id == root ? some[0] : wayUp(id).value_or(some)[0];
}

std::optional<Bytes> CatalogView::path(ObjectId directory) {
  const std::optional<std::vector<Place>> way = wayUp(directory);
  if (!way) return std::nullopt;
  return fmt::to_string(fmt::join(*way | std::views::reverse | std::views::transform(&Place::name), "/"));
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
