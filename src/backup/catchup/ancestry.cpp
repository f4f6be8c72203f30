#include "backup/catchup/ancestry.h"

#include "backup/run/marks.h"

namespace sheaf {
namespace {

constexpr size_t kMostRemembered = 65536;

}  // namespace

std::vector<ObjectId> Ancestry::parentsOf(ObjectId directory) {
  if (const auto found = parents_.find(directory); found != parents_.end()) return found->second;
  std::vector<ObjectId> parents;
  for (const Place& place : catalog_.places(directory, SIZE_MAX)) parents.push_back(place.parent);
  if (parents_.size() >= kMostRemembered) parents_.clear();
  return parents_[directory] = parents;
}

std::vector<ObjectId> Ancestry::tops(ObjectId directory) {
  std::vector<ObjectId> nameless;
  // Rows seen at different times can form a cycle.
  std::set<ObjectId> passed{directory};
  for (std::vector<ObjectId> open{directory}; !open.empty();) {
    const ObjectId id = open.back();
    open.pop_back();
    if (id == catalog_.root) return {id};
    const std::vector<ObjectId> parents = parentsOf(id);
    if (parents.empty()) nameless.push_back(id);
    for (const ObjectId parent : parents) {
      if (passed.insert(parent).second) open.push_back(parent);
    }
  }
  return nameless;
}

// A row at a place where it did not arrive late was true at the instant. Otherwise it was at one of its rows, or has
// left its place since. Where the log hides victims its later places count too, since a link that the rules let in
// there may be the last one of a file that was replaced unseen.
std::vector<Place> Ancestry::candidates(ObjectId directory) {
  const std::vector<Place> rows = catalog_.places(directory, SIZE_MAX);
  std::vector<Place> sure = rows;
  std::set<Place> possible(rows.begin(), rows.end());
  std::vector<Place> later;
  for (Cursor marks = late_.scan(prefixRange(idKey(directory))); marks.row(); marks.next()) {
    const LateMark mark = parseLateMark(marks.row()->key, marks.row()->value);
    if (mark.kind == LateMark::kArrived || mark.kind == LateMark::kDoubted) std::erase(sure, mark.place);
    if (mark.kind == LateMark::kDeparted) possible.insert(mark.place);
    if (mark.kind == LateMark::kFallback) later.push_back(mark.place);
  }
  if (!sure.empty()) possible = {sure.begin(), sure.end()};
  possible.insert(later.begin(), later.end());
  return {possible.begin(), possible.end()};
}

std::set<Bytes> Ancestry::statesBelow(const std::set<Bytes>& above, const Place& place) const {
  std::set<Bytes> below;
  for (const Bytes& state : above) {
    if (!rules_.match(state, place.name, true)) below.insert(rules_.descend(state, place.name));
  }
  return below;
}

// The places may form cycles. So it goes up to the directories whose states it knows, and passes those down until
// they add nothing.
std::set<Bytes> Ancestry::states(ObjectId directory) {
  std::map<ObjectId, std::set<Bytes>> found{{directory, {}}};
  std::map<ObjectId, std::vector<std::pair<ObjectId, Place>>> children;
  std::set<ObjectId> grown;
  for (std::vector<ObjectId> open{directory}; !open.empty();) {
    const ObjectId id = open.back();
    open.pop_back();
    if (id == catalog_.root || states_.contains(id)) {
      found[id] = id == catalog_.root ? std::set{rules_.rootState()} : states_[id];
      grown.insert(id);
      continue;
    }
    for (const Place& place : candidates(id)) {
      if (found.try_emplace(place.parent).second) open.push_back(place.parent);
      children[place.parent].emplace_back(id, place);
    }
  }
  while (!grown.empty()) {
    const ObjectId parent = grown.extract(grown.begin()).value();
    for (const auto& [id, place] : children[parent]) {
      for (const Bytes& state : statesBelow(found[parent], place)) {
        if (found[id].insert(state).second) grown.insert(id);
      }
    }
  }
  if (states_.size() >= kMostRemembered) states_.clear();
  states_.insert(found.begin(), found.end());
  return found[directory];
}

}  // namespace sheaf
