#include "backup/seal/old_copies.h"

#include <algorithm>
#include <ranges>

#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 65536;

// A new directory that cannot be listed has the entries of that one.
ObjectId lastAtPathOf(Walk& walk, ObjectId directory) {
  const std::optional<std::vector<Place>> way = walk.catalog.wayUp(directory);
  if (!way || !walk.catalog.record(directory).value_or(ObjectRecord{}).old) return {};
  ObjectId id = walk.last().root;
  for (const Place& place : std::views::reverse(*way)) id = walk.last().name({id, place.name}).value_or(NameRow{}).id;
  return id;
}

}  // namespace

bool OldCopies::closeIfUnguarded(ObjectId id, const ObjectRecord& record, Step& step) {
  const FileType type = record.attributes.type;
  ObjectRecord closed = record;
  const ClosedWay lost = type == FileType::kDirectory ? guardsLostBy(id) : ClosedWay{};
  closed.attributes = closedTo(closingFor(record.attributes, lost), record.attributes);
  if (closed.attributes == record.attributes || record.data == ObjectRecord::kMissing) return false;
  if (lost.empty() && !(type == FileType::kRegular && (hasLostGuard(id) || hasUnequalNames(id, record)))) return false;
  // Or an equal status would confirm these rights.
  closed.settled &= record.old || type == FileType::kDirectory;
  step.put(kObjectsTable, recordKey(id), encodeRecord(closed));
  return true;
}

ClosedWay OldCopies::guardsLostBy(ObjectId directory) {
  const ObjectId former = walk_.last().record(directory) ? directory : lastAtPathOf(walk_, directory);
  const std::optional<ClosedWay> last = earlier_.of(walk_.last(), former);
  if (!last || last->empty() || !walk_.last().names.scan(prefixRange(idKey(former))).row()) return {};
  const std::optional<ClosedWay> guards = present_.of(walk_.catalog, directory);
  return guards ? lackingIn(*guards, *last) : ClosedWay{};
}

// A file that keeps more names than links may have been read tonight, under any of them.
bool OldCopies::hasUnequalNames(ObjectId id, const ObjectRecord& record) {
  if (record.attributes.links > 0) return false;
  const std::optional<ObjectRecord> last = walk_.last().record(id);
  if (last && last->version == record.version && admitsNoMore(record.attributes, last->attributes)) return false;
  std::vector<ClosedWay> ways;
  for (const Place& place : walk_.catalog.places(id, kMostLinks)) {
    if (auto guards = present_.of(walk_.catalog, place.parent)) ways.push_back(std::move(*guards));
  }
  return std::ranges::any_of(
      ways, [&](const ClosedWay& way) { return !guardAsWell(way, ways[0]) || !guardAsWell(ways[0], way); });
}

bool OldCopies::hasLostGuard(ObjectId id) {
  const std::vector<Place> places = walk_.catalog.places(id, kMostLinks);
  std::vector<Place> last_places = walk_.last().places(id, kMostLinks);
  // Only one user gets into `~lost`.
  if (last_places.empty() &&
      TableReader(walk_.cache, tableOf(walk_.baseSnapshot().tables, kLostObjectsTable)).get(recordKey(id)))
    return true;
  // Then it has the copy of what had its name.
  if (last_places.empty()) last_places = places;
  std::vector<ClosedWay> last_ways;
  for (const Place& place : last_places) {
    if (auto guards = earlier_.of(walk_.last(), place.parent)) last_ways.push_back(std::move(*guards));
  }
  if (last_ways.empty() || std::ranges::any_of(last_ways, &ClosedWay::empty)) return false;

  const auto is_guarded = [&](const Place& place) {
    const std::optional<ClosedWay> guards = present_.of(walk_.catalog, place.parent);
    return !guards || std::ranges::any_of(last_ways, [&](const ClosedWay& last) { return guardAsWell(*guards, last); });
  };
  return !std::ranges::all_of(places, is_guarded);
}

}  // namespace sheaf
