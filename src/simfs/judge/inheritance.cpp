#include "simfs/judge/inheritance.h"

#include <algorithm>
#include <ranges>

namespace sheaf::simfs {
namespace {

bool isNamedDirectory(const Listed& object) {
  return object.attributes.type == FileType::kDirectory && object.names.size() == 1;
}

bool isCopyOf(const Listed& object, const Listed& former) {
  Attributes attributes = former.attributes;
  attributes.links = object.attributes.links;
  return former.hasContents() && attributes == object.attributes &&
         (object.version == former.version || object.version == Listed::kNoVersion);
}

}  // namespace

Inheritance::Inheritance(const Trial& trial, const Testimony& testimony, const SnapshotFacts& facts,
                         const std::vector<Listed>& objects)
    : trial_(trial), root_{trial.filesystem, trial.root}, former_ids_{root_} {
  testimony.listAll(facts.id, trial.threads, [&](const Listed& object) {
    if (isNamedDirectory(object)) directories_[object.id] = object.names[0];
    if (isStandIn(object.id)) stood_in_.insert(object.names.begin(), object.names.end());
  });
  testimony.listAll(facts.predecessor, trial.threads, [&](const Listed& object) {
    if (!isNamedDirectory(object)) return;
    former_ids_.insert(object.id);
    former_directories_[object.names[0]] = object.id;
  });
  for (const Listed& object : objects) {
    for (const Place& place : object.names) {
      if (const std::optional<Place> former = formerPlace(place)) former_entries_.try_emplace(*former);
    }
  }
  testimony.listAll(facts.predecessor, trial.threads, [&](const Listed& object) {
    for (const Place& place : object.names) {
      if (const auto wanted = former_entries_.find(place); wanted != former_entries_.end()) wanted->second = object;
    }
  });
}

std::optional<std::vector<Place>> Inheritance::wayUp(Place place) const {
  std::vector<Place> way{std::move(place)};
  while (way.back().parent != root_) {
    const auto above = directories_.find(way.back().parent);
    if (above == directories_.end() || way.size() > directories_.size()) return std::nullopt;
    way.push_back(above->second);
  }
  return way;
}

// A directory that both snapshots have takes its entries along when it moves. Any other goes by its path.
std::optional<Place> Inheritance::formerPlace(const Place& place) const {
  const std::optional<std::vector<Place>> way = wayUp(place);
  if (!way) return std::nullopt;
  if (former_ids_.contains(place.parent)) return place;
  ObjectId directory = root_;
  for (const Place& step : *way | std::views::drop(1) | std::views::reverse) {
    const auto below = former_directories_.find({directory, step.name});
    if (below == former_directories_.end()) return std::nullopt;
    directory = below->second;
  }
  return Place{directory, place.name};
}

const Listed* Inheritance::formerAt(const Place& place) const {
  const std::optional<Place> former = formerPlace(place);
  if (!former) return nullptr;
  const auto failed = [this](const Place& step) {
    return step.parent.high == trial_.filesystem && trial_.failed(step.parent.low);
  };
  const auto unread_file = [&] {
    return place.parent.high == trial_.filesystem &&
           std::ranges::any_of(trial_.history.holders(place.parent.low, place.name),
                               [this](Id holder) { return trial_.skipped(holder); });
  };
  const std::optional<Listed>& entry = former_entries_.at(*former);
  if (!entry) return nullptr;
  const bool is_file = entry->attributes.type == FileType::kRegular;
  return std::ranges::any_of(*wayUp(place), failed) || (is_file && unread_file()) ? &*entry : nullptr;
}

bool Inheritance::hasName(const Listed& object, const Place& place) const {
  const Listed* former = formerAt(place);
  return former != nullptr && (isStandIn(object.id) ? isCopyOf(object, *former) : former->id == object.id);
}

bool Inheritance::hasCopy(const Listed& object) const {
  return std::ranges::any_of(object.names, [&](const Place& place) {
    const Listed* former = formerAt(place);
    return former != nullptr && isCopyOf(object, *former) && (former->id == object.id || object.isHeir());
  });
}

}  // namespace sheaf::simfs
