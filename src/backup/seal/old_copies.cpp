#include "backup/seal/old_copies.h"

#include <algorithm>

#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 65536;

}  // namespace

bool OldCopies::closeIfUnguarded(ObjectId id, const ObjectRecord& record, Step& step) {
  const FileType type = record.attributes.type;
  ObjectRecord closed = record;
  closeToOthers(closed.attributes);
  if (closed.attributes == record.attributes || record.data == ObjectRecord::kMissing) return false;
  if (!(type == FileType::kDirectory ? hasOpenedUp(id) : type == FileType::kRegular && hasLostGuard(id))) return false;
  // Or an equal status would confirm these rights.
  closed.settled &= record.old || type == FileType::kDirectory;
  step.put(kObjectsTable, recordKey(id), encodeRecord(closed));
  return true;
}

bool OldCopies::hasOpenedUp(ObjectId directory) {
  const std::optional<ClosedWay> last = earlier_.of(walk_.last(), directory);
  if (!last || last->empty() || !walk_.last().names.scan(prefixRange(idKey(directory))).row()) return false;
  const std::optional<ClosedWay> guards = present_.of(walk_.catalog, directory);
  return guards && !guardAsWell(*guards, *last);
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
