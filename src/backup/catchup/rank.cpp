// Finds the objects that moved after the first cut and need a place, and ranks the places that they had.

#include <algorithm>
#include <set>

#include "backup/catchup/worker.h"

namespace sheaf {
namespace {

// Counting too few of a file's other names can only give it one more.
constexpr size_t kMostFixedParents = 64;

// An object's departures from one place, or its arrivals there.
struct PlaceCount {
  Time first;
  int64_t records = 0;
  bool between_cuts = false;  // some are, and those are not counted

  void add(const LateMark& mark) {
    first = std::min(first, mark.time);
    records += static_cast<int64_t>(mark.records);
    between_cuts |= mark.records == 0;
  }
};

// The late marks of one object.
struct Moves {
  explicit Moves(Rows group) {
    for (const BatchRow& row : group) {
      LateMark mark = parseLateMark(row.key, row.value);
      if (mark.kind == LateMark::kNewborn) newborn = true;
      if (mark.kind == LateMark::kSuccessor) inherited.push_back(mark.place);
      if (mark.kind == LateMark::kDeparted) departed.try_emplace(mark.place, mark.time).first->second.add(mark);
      if (mark.kind == LateMark::kArrived) arrived.try_emplace(mark.place, mark.time).first->second.add(mark);
      if (mark.kind == LateMark::kDoubted) doubted.insert(mark.place);
      if (mark.kind == LateMark::kUnlinked) unlinked.insert(mark.place);
      if (mark.kind == LateMark::kFallback) fallbacks.push_back(mark.place);
    }
  }

  // Clocks only rank them. First come those that it had at the cut, one for each link.
  std::vector<Place> left() const {
    std::vector<std::tuple<int, bool, Time, Place>> ranked;
    for (const auto& [place, tally] : departed) {
      const auto arrival = arrived.find(place);
      const int doubt = arrival == arrived.end() ? 0 : tally.first <= arrival->second.first ? 1 : 2;
      ranked.emplace_back(doubt, unlinked.contains(place), tally.first, place);
    }
    std::ranges::sort(ranked);
    std::vector<Place> places;
    places.reserve(ranked.size());
    for (auto& each : ranked) places.push_back(std::move(std::get<Place>(each)));
    return places;
  }

  bool newborn = false;
  std::vector<Place> inherited;
  std::vector<Place> fallbacks;
  std::map<Place, PlaceCount> departed;
  std::map<Place, PlaceCount> arrived;
  std::set<Place> doubted;
  std::set<Place> unlinked;
};

struct LateObject : ObjectSummary {
  ObjectId id;
  Moves moves;

  bool directory() const { return type == FileType::kDirectory; }
  bool linked() const { return !directory() && links > 1; }
  bool empty() const { return old || missing; }
};

// Where a lookup failed, a listing may have given the name to its present holder, which need not be late.
void dropLostNames(CatalogView& catalog, LateObject& object, Step& step) {
  std::set<Place> lost;
  for (const Place& place : object.moves.doubted) {
    const std::optional<NameRow> row = catalog.name(place);
    if (row && !row->excluded && row->id == object.id) continue;
    step.erase(kObjectsTable, backlinkKey(object.id, place.parent, place.name));
    lost.insert(place);
  }
  std::erase_if(object.places, [&](const Place& place) { return lost.contains(place); });
}

// A row at a place where the object did not arrive late was true at the instant between the cuts, like
// those of the objects that never moved. So it can stand, with no look at its directory's ancestors.
// Null if there is none, or if the object may have had a second name then.
const Place* standingPlace(const LateObject& object) {
  const Moves& moves = object.moves;
  if (moves.newborn || object.linked() || object.empty() || !moves.doubted.empty() || !moves.inherited.empty())
    return nullptr;
  if (!object.directory() && !moves.unlinked.empty() && moves.departed.size() > 1) return nullptr;
  const auto stands = [&](const Place& place) { return !moves.arrived.contains(place); };
  if (std::ranges::count_if(object.places, stands) != 1) return nullptr;
  const Place& place = *std::ranges::find_if(object.places, stands);
  return moves.departed.contains(place) ? &place : nullptr;
}

// If the row is another object's, the name changed hands late, and that one loses its row too. But a log may hide that.
void takeBack(CatchUpTools& tools, ObjectId id, const Place& place, Step& step) {
  if (tools.state.traits.names_victims || tools.catalog.name(place).value_or(NameRow{}).id == id) {
    eraseName(step, place, {id});
  } else {
    step.erase(kObjectsTable, backlinkKey(id, place.parent, place.name));
  }
}

void keepPlace(CatchUpTools& tools, const LateObject& object, const Place& kept, Step& step) {
  for (const Place& place : object.places) {
    if (place != kept) takeBack(tools, object.id, place, step);
    leaveOutstandingLookup(step, tools.walk.state, place);
  }
  // A listing may have given the row to whatever arrived there later.
  putName(step, kept, {object.id, object.type});
  markNamed(step, object.id);
}

// Successors' places, places that it left, the catalog's, and then places that it came to.
std::vector<Place> rankChoices(const LateObject& object, std::vector<Place> taken_back) {
  const Moves& moves = object.moves;
  std::vector<Place> choices;
  std::set<Place> seen;
  const auto add = [&](const Place& place) {
    if (seen.insert(place).second) choices.push_back(place);
  };
  std::ranges::for_each(moves.inherited, add);
  std::ranges::for_each(moves.left(), add);
  std::ranges::partition(taken_back, [&](const Place& place) { return !moves.doubted.contains(place); });
  std::ranges::for_each(taken_back, add);
  for (const Place& place : moves.fallbacks) {
    if (!std::ranges::binary_search(object.places, place)) add(place);
  }
  return choices;
}

// Whether the file had that name at the instant between the cuts. Nothing if there is no telling.
std::optional<bool> heldAtCut(CatchUpTools& tools, const LateObject& file, const Place& place, MovedObject& moved) {
  const Moves& moves = file.moves;
  if (std::ranges::count(moves.inherited, place) > 0) return std::nullopt;
  if (std::ranges::binary_search(file.places, place) && !moves.arrived.contains(place)) return true;
  const auto at = [&](const std::map<Place, PlaceCount>& tallies) {
    return tallies.contains(place) ? tallies.at(place) : PlaceCount{{INT64_MAX}};
  };
  const PlaceCount left = at(moves.departed);
  const PlaceCount came = at(moves.arrived);
  if (tools.state.logs.size() == 1) return left.first < came.first;
  // Without an order, one link that moved twice looks like two that moved once. So count back from what is there now.
  NameRow now;
  if (left.between_cuts || came.between_cuts) return std::nullopt;
  const Outcome outcome = tools.lookUp(place, now);
  if (!outcome.ok() && !outcome.gone()) return std::nullopt;
  moved.looked_up = true;
  return (outcome.ok() && now.id == file.id) + left.records - came.records > 0;
}

// A file with several links gets the names that it had at one instant. Only then is none of them another's past.
void chooseLinks(CatchUpTools& tools, const LateObject& file, MovedObject& moved, Step& step) {
  moved.links = file.links;
  std::erase_if(moved.choices, [&](const Place& place) { return !tools.catalog.record(place.parent); });
  moved.held = moved.choices.size();
  if (moved.choices.size() + moved.fixed_parents.size() < 2) return;
  std::vector<Place> not_held;
  for (Place& place : std::exchange(moved.choices, {})) {
    const std::optional<bool> held = heldAtCut(tools, file, place, moved);
    moved.unsure |= !held;
    (held == false ? not_held : moved.choices).push_back(std::move(place));
  }
  // If it seems to have had no name at all, the log has not shown it lose one.
  const bool lost_unseen = !tools.state.traits.names_victims && moved.choices.empty() && moved.fixed_parents.empty();
  if (lost_unseen) moved.links = 1;
  moved.held = moved.choices.size();
  moved.choices.insert(moved.choices.end(), not_held.begin(), not_held.end());
  if (moved.looked_up) step.count(kLinksCounter);
}

// A night that winds down, lacks a server or cannot read a file may not know how many links that has. And no count
// tells which of the names that could not be looked up has gone. So the seal decides (backup/keep/names.h).
bool countCannotDecide(const CatchUpTools& tools, const LateObject& file) {
  if (file.directory()) return false;
  const auto is_doubted = [&](const Place& place) { return file.moves.doubted.contains(place); };
  return !tools.walk.source.allows(WindDownSource::Calls::kAll) ||
         (file.empty() && (file.links == 0 || tools.walk.state.missesRecords())) ||
         (file.places.size() > 1 && std::ranges::all_of(file.places, is_doubted));
}

void contest(CatchUpTools& tools, const LateObject& object, Step& step) {
  const Moves& moves = object.moves;
  MovedObject moved{object.type, moves.newborn, object.empty()};
  const bool doubt_all = object.directory() && tools.context.obeys(ChurnRule::kDoubtMovedDirectories);
  std::vector<Place> taken_back;
  for (const Place& place : object.places) {
    if (doubt_all || moves.departed.contains(place) || moves.arrived.contains(place) || moves.doubted.contains(place)) {
      taken_back.push_back(place);
      takeBack(tools, object.id, place, step);
    } else if (moved.fixed_parents.size() < kMostFixedParents) {
      moved.fixed_parents.push_back(place.parent);
    }
  }
  moved.choices = rankChoices(object, std::move(taken_back));
  for (const Place& place : moved.choices) leaveOutstandingLookup(step, tools.walk.state, place);
  // Arbitration may piece together a path that never existed, so the rules have their say before.
  std::erase_if(moved.choices, [&](const Place& place) { return tools.excluded(place, object.id, object.type, step); });
  if (object.linked()) chooseLinks(tools, object, moved, step);
  markUnnamed(step, object.id);
  if (moved.choices.empty() || (object.directory() && moved.newborn)) return;
  step.put(object.directory() ? kContestedDirectories : kContestedFiles, placeKey(moved.choices[0]) + idKey(object.id),
           encode(moved));
}

}  // namespace

void rankPlaces(CatchUpTools& tools, Rows rows, Step& step) {
  const std::vector<Rows> groups = groupById(rows);
  const std::vector<Bytes> ids = idKeys(rows);
  std::vector<std::optional<ObjectSummary>> summaries = tools.summaries.of(ids);
  std::vector<Bytes> sought;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (!summaries[i]) sought.push_back(ids[i]);
  }
  Cursor objects = tools.catalog.objects.scanKeys(std::move(sought));
  std::vector<LateObject> contested;
  for (size_t i = 0; i < groups.size(); ++i) {
    const ObjectId id = keyId(ids[i]);
    std::optional<ObjectSummary>& summary = summaries[i];
    if (const auto record = summary ? std::nullopt : seekRecord(objects, id)) summary = readSummary(objects, *record);
    if (!summary || id == tools.catalog.root) continue;
    LateObject object{std::move(*summary), id, Moves(groups[i])};
    std::ranges::sort(object.places);
    dropLostNames(tools.catalog, object, step);
    if (object.linked() || countCannotDecide(tools, object)) object.moves.doubted.clear();
    if (const Place* place = standingPlace(object)) {
      keepPlace(tools, object, *place, step);
    } else {
      contested.push_back(std::move(object));
    }
  }
  tools.fanOut(contested.size(), [&](size_t i) { contest(tools, contested[i], step); });
}

}  // namespace sheaf
