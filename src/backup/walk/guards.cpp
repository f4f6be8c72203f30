#include "backup/walk/guards.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "backup/run/closed.h"
#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostKnown = 4096;

}  // namespace

bool guardAsWell(const ClosedWay& present, const ClosedWay& earlier) {
  return std::ranges::all_of(earlier, [&](const Attributes& guard) {
    return std::ranges::any_of(
        present, [&](const Attributes& each) { return admitTheSame(each, guard) || admitsNoMore(each, guard); });
  });
}

void heedNarrowedRights(Walk& walk, const Handle& directory, Step& step, Time ctime) {
  if (walk.not_narrowed.contains(directory.id)) return;
  const std::optional<ObjectRecord> record = walk.catalog.record(directory.id);
  if (!record) return;
  if (!record->settled || ctime == Time{} || record->attributes.ctime != ctime) {
    Capture now;
    if (!walk.source.capture(directory, FileType::kDirectory, {}, now).ok() || now.handle.id != directory.id) return;
    if (!admitsNoMore(record->attributes, now.attributes)) return closeAndList(step, directory.id, *record);
  }
  if (walk.not_narrowed.size() > kMostKnown) walk.not_narrowed.clear();
  walk.not_narrowed.insert(directory.id);
}

std::optional<ClosedWay> GuardFinder::of(CatalogView& catalog, ObjectId directory) {
  std::vector<std::pair<ObjectId, Attributes>> way;
  std::optional<ClosedWay> guards;
  // The audit has yet to look for cycles.
  for (std::set<ObjectId> passed; passed.insert(directory).second;) {
    if (const auto found = known_.find(directory); found != known_.end()) {
      guards = found->second;
      break;
    }
    way.emplace_back(directory, catalog.record(directory).value_or(ObjectRecord{}).attributes);
    if (directory == catalog.root) guards.emplace();
    for (const Place& place : catalog.places(directory, 1)) directory = place.parent;
  }
  if (known_.size() > kMostKnown) known_.clear();
  for (auto& [id, attributes] : std::views::reverse(way)) {
    const auto is_alike = std::bind_front(admitTheSame, std::cref(attributes));
    if (guards && !isOpenToAll(attributes) && std::ranges::none_of(*guards, is_alike))
      guards->push_back(std::move(attributes));
    known_[id] = guards;
  }
  return guards;
}

}  // namespace sheaf
