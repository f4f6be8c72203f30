#include "backup/catchup/ancestry.h"

#include <algorithm>
#include <bit>
#include <set>

#include "backup/catchup/marks.h"

namespace sheaf {
namespace {

constexpr size_t kMostRemembered = 65536;

}  // namespace

std::optional<Place> Ancestry::placeOf(ObjectId directory) {
  if (const auto found = pinned_.find(directory); found != pinned_.end()) return found->second;
  if (const auto found = remembered_.find(directory); found != remembered_.end()) return found->second;
  std::optional<Place> place;
  if (std::vector<Place> places = catalog_.places(directory, 1); !places.empty()) {
    place = std::move(places[0]);
  }
  if (remembered_.size() >= kMostRemembered) remembered_.clear();
  remembered_[directory] = place;
  return place;
}

ObjectId Ancestry::climb(ObjectId directory, std::vector<Bytes>* names) {
  // Rows seen at different times can form a cycle. A landmark that moves ever more rarely meets it.
  ObjectId landmark;
  for (uint64_t steps = 1; directory != catalog_.root; ++steps) {
    if (directory == landmark) return {};
    if (std::has_single_bit(steps)) landmark = directory;
    std::optional<Place> place = placeOf(directory);
    if (!place) break;
    if (names != nullptr) names->push_back(std::move(place->name));
    directory = place->parent;
  }
  return directory;
}

// In about the order in which settling will try them: its rows, then the places that it left, from the earliest on.
std::vector<Place> Ancestry::candidates(ObjectId directory) {
  std::vector<Place> places = catalog_.places(directory, SIZE_MAX);
  std::set<std::pair<Time, Place>> left;
  for (Cursor rows = late_->scan(prefixRange(latePrefix(directory, LateMark::kDeparted))); rows.row(); rows.next()) {
    LateMark mark = parseLateMark(rows.row()->key, rows.row()->value);
    if (std::ranges::count(places, mark.place) == 0) left.emplace(mark.time, std::move(mark.place));
  }
  for (const auto& [time, place] : left) places.push_back(place);
  return places;
}

bool Ancestry::connect(ObjectId directory) {
  if (reached(directory)) return true;
  if (late_ == nullptr) return false;
  // For each ancestor that the search has met, the child that it came from.
  std::map<ObjectId, std::pair<ObjectId, Place>> below{{directory, {}}};
  // By the sum of the ranks on the way. The shortest way would often be one that never existed.
  std::set<std::tuple<size_t, ObjectId, Place>> open;
  const auto offer = [&](ObjectId id, size_t cost) {
    for (Place& place : candidates(id)) open.emplace(cost++, id, std::move(place));
  };
  for (offer(directory, 0); !open.empty();) {
    const auto [cost, child, place] = open.extract(open.begin()).value();
    if (!below.try_emplace(place.parent, child, place).second) continue;
    if (reached(place.parent)) {
      for (ObjectId id = place.parent; id != directory; id = below[id].first) pinned_.insert(below[id]);
      return true;
    }
    offer(place.parent, cost);
  }
  return false;
}

Bytes Ancestry::path(const Place& place) {
  connect(place.parent);
  std::vector<Bytes> names;
  Bytes path;
  if (climb(place.parent, &names) != catalog_.root) path = pathFromNowhere({});
  for (auto name = names.rbegin(); name != names.rend(); ++name) path += *name + '/';
  return path + place.name;
}

}  // namespace sheaf
