#include "backup/catchup/witnesses.h"

#include <algorithm>
#include <ranges>

#include "backup/walk/by_place.h"
#include "backup/walk/evidence.h"
#include "backup/walk/predecessors.h"
#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostPlaces = 1024;
constexpr size_t kMostWays = 64;

// As the records have it, also if the object is stored as name~id.
Place asLogged(ObjectId id, Place place) {
  if (const Bytes suffix = '~' + formatId(id); place.name.ends_with(suffix))
    place.name.resize(place.name.size() - suffix.size());
  return place;
}

// The parents of the places of one kind, but for those that are of the other kind too.
std::vector<ObjectId> parentsOnlyAt(const LateHistory& history, LateMark::Kind kind, LateMark::Kind other) {
  std::vector<ObjectId> parents;
  for (const Place& place : history.at(kind)) {
    if (!history.at(other).contains(place)) parents.push_back(place.parent);
  }
  return parents;
}

std::vector<ObjectId> allParents(const LateHistory& history) {
  std::vector<ObjectId> parents = parentsOnlyAt(history, LateMark::kDeparted, LateMark::kArrived);
  for (const Place& place : history.at(LateMark::kArrived)) parents.push_back(place.parent);
  return parents;
}

bool mayBeRewritten(const LateHistory& history) {
  return history.has(LateMark::kChanged) || history.has(LateMark::kWritten) || history.has(LateMark::kHeldOpen);
}

// Then no earlier record has shown it to be out of date.
bool predatesCatchUp(CatchUpTools& tools, ObjectId id) {
  const Cursor rows = tools.catalog.objects.scan(partRange(id, ObjectPart::kRecord));
  return rows.row() && rows.row()->stamp <= tools.walk.state.closing.walk_stamp;
}

bool isStillAsSaved(CatchUpTools& tools, const LateEntry& file) {
  const Attributes& saved = file.record.attributes;
  Capture now;
  if (file.record.old || !captureById(tools.walk, {file.id}, saved.type, {}, now).ok()) return false;
  return now.attributes.mtime == saved.mtime && now.attributes.size == saved.size &&
         admitsNoMore(saved, now.attributes, kRightToRead) &&
         (now.version == file.record.version || !tools.walk.source.info().trust.exactVersions());
}

}  // namespace

const Witnesses::Node& Witnesses::node(ObjectId directory) {
  if (const auto known = nodes_.find(directory); known != nodes_.end()) return known->second;
  const std::optional<ObjectRecord> record = tools_.catalog.record(directory);
  Node node{LateHistory(tools_, directory), tools_.catalog.places(directory, kMostPlaces)};
  for (Place& place : node.places) place = asLogged(directory, std::move(place));
  const bool has_changed = node.history.has(LateMark::kChanged);
  const bool is_read = record && !record->old;
  node.saved = record ? record->attributes : unknownGuard();
  Attributes live = node.saved;
  if (has_changed || tools_.walk.state.lacksALog() || (!is_read && (record || node.history.hasMoved()))) {
    Capture now;
    const Outcome outcome = captureById(tools_.walk, {directory}, FileType::kUnknown, {}, now);
    node.is_unread = !is_read && !outcome.gone();
    // Its record stands if the log knows of no new attributes, and no error may have hidden some on earlier nights.
    const bool is_as_saved = record && !has_changed && !node.history.has(LateMark::kSetEarly) &&
                             !tools_.walk.state.lacksALog() && (outcome.gone() || isPostponed(outcome));
    live = now.attributes.type == FileType::kDirectory && !outcome.gone() ? now.attributes
           : is_as_saved                                                  ? node.saved
                                                                          : unknownGuard();
  }
  node.rights.fill({is_read ? node.saved : live, live});
  const bool is_from_before = is_read && predatesCatchUp(tools_, directory) && !tools_.walk.state.lacksALog();
  if (has_changed && !is_read) {
    node.rights.fill({unknownGuard()});
  } else if (has_changed && !is_from_before && node.history.has(LateMark::kWidened)) {
    node.rights[kStart] = node.rights[kAny] = {unknownGuard()};
  } else if (has_changed || is_from_before) {
    node.rights[kStart] = {node.saved};
  }
  return nodes_.try_emplace(directory, std::move(node)).first->second;
}

// In a night that closes, a directory can have several names until the seal chooses one.
std::vector<Witnesses::Way> Witnesses::waysTo(ObjectId directory) {
  std::vector<Way> ways;
  size_t forks = 0;
  for (std::vector<std::pair<ObjectId, Way>> open{{directory, {}}}; !open.empty();) {
    auto [id, way] = std::move(open.back());
    open.pop_back();
    while (way.try_emplace(id).second && id != tools_.catalog.root && !node(id).places.empty()) {
      const std::vector<Place>& places = node(id).places;
      for (const Place& other : std::span(places).subspan(1)) {
        if (++forks > kMostWays) return {Way{}};
        open.emplace_back(other.parent, way).second[id] = other;
      }
      way[id] = places[0];
      id = places[0].parent;
    }
    if (id == tools_.catalog.root) ways.push_back(std::move(way));
  }
  return ways;
}

bool Witnesses::isUnsure(const Way& way) {
  return tools_.walk.state.lacksALog() || std::ranges::any_of(std::views::keys(way), [&](ObjectId id) {
           return node(id).is_unread || node(id).history.has(LateMark::kLeft);
         });
}

ClosedWay Witnesses::savedGuards(const Way& way) {
  ClosedWay guards;
  for (const auto& [id, place] : way) {
    if (!isOpenToAll(node(id).saved)) guards.push_back(node(id).saved);
    // The guard closes it.
    if (node(id).history.at(LateMark::kLeft).contains(place)) guards.push_back(openOnlyTo(node(id).saved.uid));
  }
  return guards;
}

ClosedWay Witnesses::guardsAt(Moment moment, std::vector<ObjectId> directories, const Way& way) {
  ClosedWay guards;
  for (std::set<ObjectId> passed; !directories.empty();) {
    const ObjectId id = directories.back();
    directories.pop_back();
    if (!passed.insert(id).second) continue;
    const Node& own = node(id);
    const LateHistory& history = own.history;
    std::ranges::remove_copy_if(own.rights[moment], std::back_inserter(guards), isOpenToAll);
    if (id == tools_.catalog.root) continue;
    const auto saved = way.find(id);
    std::vector<ObjectId> parents;
    if (moment == kStart) parents = parentsOnlyAt(history, LateMark::kDeparted, LateMark::kArrived);
    if (moment == kEnd) parents = parentsOnlyAt(history, LateMark::kArrived, LateMark::kDeparted);
    if (parents.empty()) parents = allParents(history);
    for (const Place& place : history.hasMoved() ? std::span<const Place>() : own.places) {
      if (saved == way.end() || place == saved->second) parents.push_back(place.parent);
    }
    // Only a lookup stands in for a silent log.
    const std::set<Place>& lost = history.at(tools_.walk.state.lacksALog() ? LateMark::kDoubted : LateMark::kLeft);
    const bool is_astray = saved == way.end() ? !lost.empty() : lost.contains(saved->second);
    if (parents.empty() || is_astray) guards.push_back(unknownGuard());
    directories.insert(directories.end(), parents.begin(), parents.end());
  }
  return guards;
}

// A link that is older than the history may be anywhere.
bool Witnesses::mayHaveUnknownName(const LateEntry& file, const Place& place, Moment moment) {
  const LateHistory& history = file.history;
  const bool has_origin =
      history.has(LateMark::kNewborn) || !parentsOnlyAt(history, LateMark::kDeparted, LateMark::kArrived).empty();
  if (moment != kEnd && history.cameTo(place) && !has_origin) return true;
  if (moment == kStart) return false;
  const size_t lost = history.at(LateMark::kUnlinked).size();
  if (lost > 0) return lost > 1 || history.has(LateMark::kLinked) || tools_.probe(file.id);
  // A log that hides victims shows the loss of a name only as a change.
  if (tools_.state.traits.names_victims || !history.has(LateMark::kChanged)) return false;
  const auto is_there = [&](const Place& each) {
    NameRow now;
    return tools_.lookUp(each, now).ok() && now.id == file.id;
  };
  if (history.has(LateMark::kLinked)) return std::ranges::none_of(history.at(LateMark::kArrived), is_there);
  return !history.left(place) && !is_there(place) && tools_.probe(file.id);
}

ClosedWay Witnesses::guardsOf(const LateEntry& entry, const Place& place, Moment moment, const Way& way) {
  const LateHistory& history = entry.history;
  const bool came = history.cameTo(place);
  const bool may_be_replaced =
      history.at(LateMark::kFallback).contains(place) && (!came || history.has(LateMark::kChanged));
  const bool left = history.left(place) || (may_be_replaced && (!came || history.has(LateMark::kLinked)));
  if (!(came && moment != kEnd) && !(left && moment != kStart)) return guardsAt(moment, {place.parent}, way);
  std::vector<ObjectId> parents = allParents(history);
  parents.push_back(place.parent);
  ClosedWay guards = guardsAt(moment, std::move(parents), way);
  if (entry.record.attributes.type != FileType::kDirectory && mayHaveUnknownName(entry, place, moment))
    guards.push_back(unknownGuard());
  return guards;
}

// Nothing unless the last snapshot has the same contents, and lets as many read them.
std::optional<ClosedWay> Witnesses::guardsLastNight(const LateEntry& file, const Place& place) {
  CatalogView& base = tools_.walk.base();
  const std::optional<ObjectRecord> last = base.record(file.id);
  if (!last || last->data != file.record.data || last->version != file.record.version ||
      !admitsNoMore(file.record.attributes, last->attributes, kRightToRead))
    return std::nullopt;
  const std::vector<Place> places = base.places(file.id, kMostPlaces);
  if (places.empty()) return std::nullopt;
  return last_guards_.of(base, (std::ranges::count(places, place) > 0 ? place : places[0]).parent);
}

bool Witnesses::hasOtherWitness(const LateEntry& entry, const Place& place, const Way& way) {
  const bool is_directory = entry.record.attributes.type == FileType::kDirectory;
  const ClosedWay saved = savedGuards(way);
  const auto covers = [&](const ClosedWay& guards, Moment moment) {
    if (!is_directory) return lackingFor(entry.record.attributes, saved, guards).empty();
    const Node& own = node(entry.id);
    return guardAsWell(joined(saved, {own.saved}), joined(guards, own.rights[moment]));
  };
  const auto holds_at = [&](Moment moment) { return covers(guardsOf(entry, place, moment, way), moment); };
  const bool is_constant =
      is_directory || !(mayBeRewritten(entry.history) || (entry.history.has(LateMark::kFresh) && isUnsure(way)));
  if ((is_constant || predatesCatchUp(tools_, entry.id)) && holds_at(kStart)) return true;
  // Whenever it had this name.
  if (is_constant && covers(guardsAt(kAny, {place.parent}, way), kAny)) return true;
  if (is_directory) return holds_at(kEnd);
  const std::optional<ClosedWay> last = guardsLastNight(entry, place);
  // The file is asked after its directories, so that it was as saved when they answered.
  return (last && covers(*last, kStart)) || (holds_at(kEnd) && isStillAsSaved(tools_, entry));
}

// The history begins after the reading of such a copy, and perhaps after the end of its contents.
Testimony Witnesses::hearOutdated(const LateEntry& file, const Place& place, const Way& way) {
  // The seal holds an earlier night's copy against that night's way.
  if (isCopyOfAnother(file.record) || guardsLastNight(file, place)) return {};
  if (!hasReadBeforeCuts(tools_.walk.state)) return hear(file, place, way);
  const auto has_stirred = [&](ObjectId id) {
    return node(id).history.has(LateMark::kMovedEarly) || node(id).history.has(LateMark::kWidened);
  };
  const bool was_read_there = tools_.state.retakes == 0 && !tools_.walk.state.missesRecords() &&
                              !file.history.has(LateMark::kMovedEarly) &&
                              std::ranges::none_of(std::views::keys(way), has_stirred);
  ClosedWay lacking = lackingFor(file.record.attributes, savedGuards(way),
                                 was_read_there ? guardsOf(file, place, kStart, way) : ClosedWay{unknownGuard()});
  return {lacking.empty(), std::move(lacking)};
}

Testimony Witnesses::hear(const LateEntry& entry, const Place& place, const Way& way) {
  const LateHistory& history = entry.history;
  const bool is_unsure = history.has(LateMark::kFresh) && isUnsure(way);
  if (!history.hasMoved() && !mayBeRewritten(history) && !is_unsure) return {};
  // The moment of its reading, which may be any.
  ClosedWay lacking = lackingFor(entry.record.attributes, savedGuards(way), guardsOf(entry, place, kAny, way));
  return {lacking.empty() || hasOtherWitness(entry, place, way), std::move(lacking)};
}

void Witnesses::hear(const LateEntry& entry, const Place& place, Testimony& all) {
  const Place logged = asLogged(entry.id, place);
  const bool is_outdated = entry.record.old && entry.record.data != ObjectRecord::kNone;
  for (const Way& way : waysTo(place.parent)) {
    const Testimony own = is_outdated ? hearOutdated(entry, logged, way) : hear(entry, logged, way);
    all = {all.has_witness && own.has_witness, joined(std::move(all.lacking), own.lacking)};
  }
}

bool Witnesses::mayBeHidden(ObjectId directory) {
  return std::ranges::any_of(waysTo(directory), [&](const Way& way) {
    return !guardAsWell(savedGuards(way), guardsAt(kAny, {directory}, way));
  });
}

}  // namespace sheaf
