#include "backup/relist/exposure.h"

#include <algorithm>

#include "backup/relist/tasks.h"
#include "backup/run/closed.h"
#include "model/rights.h"

namespace sheaf {
namespace {

bool isAsGuarded(Walk& walk, ObjectId directory, const ClosedWay& other) {
  const std::optional<ClosedWay> own = GuardFinder().of(walk.catalog, directory);
  return !own || guardAsWell(*own, other);
}

// Above the place where it is now, wherever that is. Nothing if it is gone, or has left the source.
std::optional<ClosedWay> liveGuardsAbove(Walk& walk, ObjectId id) {
  ClosedWay guards;
  for (std::set<ObjectId> passed; id != walk.catalog.root;) {
    ObjectId parent;
    Capture now;
    if (!passed.insert(id).second || !walk.source.parentOf({id}, parent).ok()) return std::nullopt;
    if (!walk.source.capture({parent}, FileType::kDirectory, {}, now).ok()) return std::nullopt;
    if (!isOpenToAll(now.attributes)) guards.push_back(std::move(now.attributes));
    id = parent;
  }
  return guards;
}

// Nothing if a directory on that way has moved too.
std::optional<ClosedWay> listedGuardsOf(Walk& walk, ObjectId directory) {
  ObjectId below = directory;
  for (const Place& place : walk.catalog.wayUp(directory).value_or(std::vector<Place>{})) {
    if (walk.catalog.name(place).value_or(NameRow{}).id != std::exchange(below, place.parent)) return std::nullopt;
  }
  return GuardFinder().of(walk.catalog, directory);
}

}  // namespace

void closeIfGoneBehindGuard(Walk& walk, ObjectId id, const Place& home, const std::vector<Place>& now, Step& step) {
  const auto is_harmless = [&](const Place& place) {
    if (place.parent == home.parent) return true;
    const std::optional<ClosedWay> guards = listedGuardsOf(walk, place.parent);
    return guards && isAsGuarded(walk, home.parent, *guards);
  };
  // By paths, nothing is read where no listing has shown it.
  const bool by_id = walk.source.info().trust.opensById();
  if (std::ranges::all_of(now, is_harmless) && !(by_id && now.empty())) return;
  if (by_id) {
    Capture own;
    if (walk.source.capture({id}, FileType::kDirectory, {.status_only = true}, own).gone()) return;
    const std::optional<ClosedWay> guards = liveGuardsAbove(walk, id);
    if (guards && isAsGuarded(walk, home.parent, *guards)) return;
  }
  closeAndList(step, id, walk.catalog.record(id).value());
}

void closeIfChangedBeforeItCameOut(Walk& walk, ObjectId id, const std::vector<Place>& earlier, const Place& now,
                                   Step& step) {
  const auto was_as_open = [&](const Place& place) {
    return place.parent == now.parent ||
           isAsGuarded(walk, now.parent, GuardFinder().of(walk.catalog, place.parent).value_or(ClosedWay{}));
  };
  if (std::ranges::all_of(earlier, was_as_open)) return;
  ObjectRecord record = walk.catalog.record(id).value();
  if (record.attributes.type != FileType::kRegular || record.old) return;
  const std::optional<Handle> handle = findAt(walk, id, now).handle;
  Capture live;
  const bool is_same = handle && walk.source.capture(*handle, FileType::kRegular, {.status_only = true}, live).ok() &&
                       live.attributes.mtime == record.attributes.mtime &&
                       live.attributes.size == record.attributes.size;
  if (!is_same) closeAndList(step, id, std::move(record));
}

}  // namespace sheaf
