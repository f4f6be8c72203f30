#include "backup/walk/guards.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostKnown = 4096;

}  // namespace

ClosedWay lackingIn(const ClosedWay& present, ClosedWay earlier) {
  std::erase_if(earlier, [&](const Attributes& guard) {
    return isOpenToAll(guard) ||
           std::ranges::any_of(present, [&](const Attributes& each) { return admitsNoMore(each, guard); });
  });
  return earlier;
}

ClosedWay joined(ClosedWay one, const ClosedWay& other) {
  one.insert(one.end(), other.begin(), other.end());
  return one;
}

ClosedWay lackingFor(const Attributes& entry, const ClosedWay& saved, ClosedWay guards) {
  // Whatever only its owner can have written is no secret from that owner.
  if (entry.type != FileType::kDirectory && (entry.mode & 022) == 0 && guardAsWell(saved, {openOnlyTo(entry.uid)}))
    return {};
  return lackingIn(saved, std::move(guards));
}

ClosedTo closingFor(const Attributes& entry, const ClosedWay& lacking) {
  const auto shuts_owner_out = [&](const Attributes& guard) {
    if (entry.type == FileType::kDirectory) return !admitsNoMore(openOnlyTo(entry.uid), guard, kRightToSearch);
    // A file can hold a secret from its owner only if others write to it.
    return (entry.mode & 022) != 0 && guard.type == FileType::kDirectory && guard.uid != entry.uid &&
           (guard.mode & 011) == 0;
  };
  return entry.uid != 0 && std::ranges::any_of(lacking, shuts_owner_out) ? ClosedTo::kOwnerToo : ClosedTo::kOthers;
}

bool guardAsWell(const ClosedWay& present, const ClosedWay& earlier) { return lackingIn(present, earlier).empty(); }

void heedNarrowedRights(Walk& walk, const Handle& directory, Step& step, Time ctime) {
  if (walk.not_narrowed.contains(directory.id)) return;
  const std::optional<ObjectRecord> record = walk.catalog.record(directory.id);
  if (!record) return;
  if (!record->settled || ctime == Time{} || record->attributes.ctime != ctime) {
    Capture now;
    if (!walk.source.capture(directory, FileType::kDirectory, {}, now).ok() || now.handle.id != directory.id) return;
    if (!admitsNoMore(record->attributes, now.attributes) &&
        closeAndList(step, directory.id, *record, closingFor(record->attributes, {now.attributes})))
      return;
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
