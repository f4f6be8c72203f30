// Keeps new bytes from showing under a name that the log says was left.
//
// The snapshot has the names and modes of one instant, but contents are read later, by id. What has gone behind a
// closed directory since, and was written there, would be open to all at its old path. Such a file is saved closed to
// others. No clock shows that it was written during the run, so it is held back only if the log shows a change.

#include <algorithm>
#include <ranges>

#include "backup/catchup/worker.h"
#include "backup/run/closed.h"
#include "backup/run/orphans.h"
#include "backup/walk/guards.h"
#include "backup/walk/predecessors.h"
#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 1024;

// As the records have it, also if the object is stored as name~id.
Place asLogged(ObjectId id, Place place) {
  if (const Bytes suffix = '~' + formatId(id); place.name.ends_with(suffix))
    place.name.resize(place.name.size() - suffix.size());
  return place;
}

// One object's rows in kLateHistory.
class History {
 public:
  History(CatchUpTools& tools, ObjectId id) {
    for (Cursor rows = tools.table(kLateHistory).scan(prefixRange(idKey(id))); rows.row(); rows.next()) {
      LateMark mark = parseLateMark(rows.row()->key, rows.row()->value);
      moved_between_cuts |= mark.kind == LateMark::kArrived && mark.records == 0;
      left_between_cuts |= mark.kind == LateMark::kDeparted && mark.records == 0 && tools.state.logs.size() > 1;
      places_[mark.kind].insert(std::move(mark.place));
    }
  }

  const std::set<Place>& at(LateMark::Kind kind) const { return places_[kind]; }
  bool has(LateMark::Kind kind) const { return !at(kind).empty(); }

  bool moved_between_cuts = false;
  bool left_between_cuts = false;

 private:
  std::array<std::set<Place>, LateMark::kKinds> places_;
};

enum class Opened : uint8_t { kNo, kPerhaps, kSeen };

// Tells whether a place in the catalog may be open to people who have since lost their way to what it shows.
class Exposure {
 public:
  // With a `user`, only a directory that surely shuts out that one counts as closed.
  explicit Exposure(CatchUpTools& tools, std::optional<uint32_t> user = {}) : tools_(tools), user_(user) {}

  // In a night that closes, a directory can have several names until the seal chooses one. So every way up counts.
  bool ofDirectory(ObjectId directory) {
    std::map<ObjectId, ObjectId> reached_from{{directory, {}}};
    for (std::vector<ObjectId> open{directory}; !open.empty();) {
      ObjectId id = open.back();
      open.pop_back();
      const auto known = known_.find(id);
      bool exposed = known != known_.end() && known->second;
      if (known == known_.end()) {
        const History history(tools_, id);
        exposed = wasClosed(id, history);
        for (const Place& place : tools_.catalog.places(id, kMostLinks)) {
          exposed = exposed || wentBehindGuard(history, place.parent);
          if (reached_from.emplace(place.parent, id).second) open.push_back(place.parent);
        }
      }
      if (!exposed) continue;
      for (; id; id = reached_from.at(id)) known_[id] = true;
      return true;
    }
    for (const auto& [id, below] : reached_from) known_.emplace(id, false);
    return false;
  }

  bool ofFile(ObjectId id, const History& history, const Place& place) {
    if (ofDirectory(place.parent)) return true;
    const bool is_renamed = place.name.ends_with(formatId(id));
    if (!history.at(LateMark::kDeparted).contains(place) && !is_renamed) return false;
    // It may have lived on under a link that is older than these records, anywhere.
    const std::set<Place>& unlinked = history.at(LateMark::kUnlinked);
    if (!user_ && (unlinked.size() > 1 || (!unlinked.empty() && tools_.probe(id)))) return true;
    if (!user_ && unlinked.contains(place) && history.has(LateMark::kLinked)) return true;
    const bool ended_here = unlinked.contains(place) && history.has(LateMark::kNewborn) &&
                            std::ranges::includes(history.at(LateMark::kDeparted), history.at(LateMark::kArrived));
    return !ended_here && wentBehindGuard(history, place.parent);
  }

  // Whether it has come to that place late, from one that was more closed, or that the catalog lacks.
  bool cameOutLate(const History& history, const Place& place) {
    if (!history.at(LateMark::kArrived).contains(place)) return false;
    return std::ranges::any_of(history.at(LateMark::kDeparted), [&](const Place& left) {
      if (left.parent == place.parent) return false;
      const std::optional<ClosedWay> earlier = guards_.of(tools_.catalog, left.parent);
      return !earlier || ofDirectory(left.parent) || !isAsGuarded(place.parent, *earlier);
    });
  }

  bool wentToPrivatePlace(const History& history, const Place& place) {
    return std::ranges::any_of(history.at(LateMark::kArrived), [&](const Place& arrival) {
      const std::optional<ClosedWay> guards = guards_.of(tools_.catalog, arrival.parent);
      return guards ? !isAsGuarded(place.parent, *guards) : wentBehindGuard(history, place.parent);
    });
  }

  // Whether it or a directory above it has such a move. What followed that may lie before the cut of its own log.
  bool movedBetweenCuts(const History& history, const Place& place) {
    if (tools_.state.logs.size() == 1 || !history.has(LateMark::kDeparted)) return false;
    const auto moved = [&](const Place& up) { return History(tools_, up.parent).moved_between_cuts; };
    return history.moved_between_cuts || moved(place) ||
           std::ranges::any_of(tools_.catalog.wayUp(place.parent).value_or(std::vector<Place>{}), moved);
  }

  bool wasMoreGuardedLastNight(ObjectId directory) {
    return !isAsGuarded(directory, last_guards_.of(tools_.walk.base(), directory).value_or(ClosedWay{}));
  }

  // Whether the catalog may have wider rights for it, or for one above it, than it had at the first cut.
  Opened openedLate(ObjectId directory) {
    const auto known = opened_.try_emplace(directory).first;
    if (known->second) return *known->second;
    Opened opened = wasOpened(directory);
    for (const Place& up : tools_.catalog.wayUp(directory).value_or(std::vector<Place>{}))
      opened = std::max(opened, wasOpened(up.parent));
    known->second = opened;
    return opened;
  }

 private:
  bool isAsGuarded(ObjectId directory, const ClosedWay& other) {
    return other.empty() || guardAsWell(guards_.of(tools_.catalog, directory).value_or(other), other);
  }

  Opened wasOpened(ObjectId directory) {
    const History history(tools_, directory);
    const std::optional<Place> place =
        history.has(LateMark::kArrived) ? tools_.catalog.placeOf(directory) : std::nullopt;
    if (place && cameOutLate(history, asLogged(directory, *place))) return Opened::kSeen;
    if (!history.has(LateMark::kChanged)) return Opened::kNo;
    const Cursor rows = tools_.catalog.objects.scan(partRange(directory, ObjectPart::kRecord));
    if (!rows.row() || rows.row()->stamp <= tools_.walk.state.closing.walk_stamp) return Opened::kNo;
    const Attributes saved = decodeRecord(rows.row()->value).attributes;
    if ((saved.mode & 077) == 0) return Opened::kNo;
    return history.has(LateMark::kWidened) ? Opened::kSeen : Opened::kPerhaps;
  }

  bool isClosed(const Attributes& directory) const {
    if (!user_) return !isOpenToAll(directory);
    return directory.type == FileType::kDirectory && directory.uid != *user_ && (directory.mode & 011) == 0;
  }

  bool wasBornOpen(ObjectId directory, const History& history) {
    return history.has(LateMark::kNewborn) && history.has(LateMark::kArrived) && !history.has(LateMark::kChanged) &&
           isOpenToAll(tools_.probe(directory).value_or(Attributes{}));
  }

  bool wasClosed(ObjectId directory, const History& history) {
    if (!history.has(LateMark::kChanged)) return false;
    const std::optional<ObjectRecord> record = tools_.catalog.record(directory);
    const Attributes live = tools_.probe(directory).value_or(Attributes{});
    return isClosed(live) &&
           !(record && (admitTheSame(record->attributes, live) ||
                        (live.type == FileType::kDirectory && !user_ && admitsNoMore(record->attributes, live))));
  }

  // Whether any place that it has come to may lie in a closed directory, other than those at and above `home`. One that
  // the catalog lacks counts as closed: it is excluded, outside the source, or newborn and not seen open.
  bool wentBehindGuard(const History& history, ObjectId home) {
    std::vector<ObjectId> open;
    for (const Place& place : history.at(LateMark::kArrived)) {
      if (place.parent != home) open.push_back(place.parent);
    }
    if (open.empty()) return false;
    std::set<ObjectId> passed{home};
    for (const Place& place : tools_.catalog.wayUp(home).value_or(std::vector<Place>{})) passed.insert(place.parent);
    while (!open.empty()) {
      const ObjectId id = open.back();
      open.pop_back();
      if (!passed.insert(id).second) continue;
      const std::optional<ObjectRecord> record = tools_.catalog.record(id);
      const std::vector<Place> places = tools_.catalog.places(id, kMostLinks);
      const History own(tools_, id);
      const bool is_unknown = !record || record->old || places.empty() || own.has(LateMark::kLeft);
      if (!user_ && is_unknown && !wasBornOpen(id, own)) return true;
      if ((record && isClosed(record->attributes)) || wasClosed(id, own)) return true;
      for (const Place& place : places) open.push_back(place.parent);
      for (const Place& place : own.at(LateMark::kArrived)) open.push_back(place.parent);
    }
    return false;
  }

  CatchUpTools& tools_;
  std::optional<uint32_t> user_;
  GuardFinder guards_;
  GuardFinder last_guards_;
  std::map<ObjectId, bool> known_;
  std::map<ObjectId, std::optional<Opened>> opened_;
};

bool mayBeWrittenLate(const CatchUpTools& tools, const History& history) {
  if (history.has(LateMark::kSuccessor) || history.has(LateMark::kWritten) || history.has(LateMark::kHeldOpen))
    return true;
  // The log of a local filesystem does not tell a write from another change.
  return history.has(LateMark::kChanged) && !tools.state.persistent;
}

// Closing a file keeps nothing from its owner, who may be shut out too while others write to it.
bool isKeptFromOwner(CatchUpTools& tools, ObjectId id, const History& history, const Attributes& file) {
  if (file.uid == 0 || (file.mode & 022) == 0) return false;
  Exposure exposure(tools, file.uid);
  return std::ranges::any_of(tools.catalog.places(id, kMostLinks),
                             [&](const Place& place) { return exposure.ofFile(id, history, place); });
}

// The xattrs that it had in the base, but with the rights that it has now.
std::vector<Xattr> lastXattrs(CatchUpTools& tools, ObjectId id, const ObjectRecord& record) {
  std::vector<Xattr> xattrs = tools.walk.base().record(id).value_or(ObjectRecord{}).attributes.xattrs;
  std::erase_if(xattrs, isAccessAcl);
  std::ranges::copy(aclsOf(record.attributes), std::back_inserter(xattrs));
  std::ranges::sort(xattrs, {}, &Xattr::name);
  return xattrs;
}

// Opens, closes and new rights need not stand for a write. The names of xattrs show whatever the mode.
bool hasSurelyChanged(CatchUpTools& tools, ObjectId id, const History& history, const ObjectRecord& record) {
  if (history.has(LateMark::kSuccessor) || history.has(LateMark::kNewborn)) return true;
  // A local filesystem's log gives a close as a change.
  return history.has(LateMark::kChanged) && tools.state.persistent && tools.walk.base().record(id) &&
         record.attributes.xattrs != lastXattrs(tools, id, record);
}

// Whether the catch-up has stored something of the object that may be from after the first cut.
bool holdsLateBytes(CatchUpTools& tools, ObjectId id, const History& history, const ObjectRecord& record,
                    bool may_be_written) {
  if (record.data == ObjectRecord::kMissing) return false;
  if (record.data == ObjectRecord::kNone && !history.has(LateMark::kChanged)) return false;
  const uint64_t stamp = tools.catalog.objects.scan(partRange(id, ObjectPart::kRecord)).row()->stamp;
  // A successor has come to its name late, whenever it was read.
  if (stamp <= tools.walk.state.closing.walk_stamp && !history.has(LateMark::kSuccessor)) return false;
  if (record.data == ObjectRecord::kNone) return record.attributes.xattrs != lastXattrs(tools, id, record);
  const std::optional<ObjectRecord> last = tools.walk.base().record(id);
  const bool differs = !last || last->version != record.version || last->content != record.content;
  if (differs && may_be_written) return true;
  return history.has(LateMark::kChanged) && record.attributes.xattrs != last.value_or(ObjectRecord{}).attributes.xattrs;
}

// For what has no contents, such as a directory.
void keepLastXattrs(CatchUpTools& tools, ObjectId id, ObjectRecord record, Step& step) {
  record.attributes.xattrs = lastXattrs(tools, id, record);
  record.settled = false;
  step.put(kObjectsTable, recordKey(id), encodeRecord(record));
  putNote(step, {.reason = Note::kLacksAttributes, .id = id, .error = EBUSY});
  oweVisit(step, id, record.attributes.type);
}

void keepLastVersion(CatchUpTools& tools, ObjectId id, const ObjectRecord& record, Step& step) {
  Predecessors predecessors(tools.walk);
  const std::optional<ObjectRecord> copy = tools.walk.state.base ? predecessors.copyOf(id) : std::nullopt;
  ObjectRecord kept = copy.value_or(ObjectRecord{record.attributes, ObjectRecord::kMissing});
  if (!copy) kept.attributes.xattrs.clear();
  kept.old = copy.has_value();
  kept.attributes.links = record.attributes.links;
  step.put(kObjectsTable, recordKey(id), encodeRecord(kept));
  predecessors.putChunks(id, id, kept, step);
  if (record.data == ObjectRecord::kChunked || record.unfinished) dropUnusedChunks(step, id);
  step.erase(kNotesTable, noteKey({.reason = Note::kPrefix, .id = id}));
  putNote(step, {.reason = Note::kBusy, .id = id});
  oweVisit(step, id, FileType::kRegular);
}

// A run that opens ids reads it, and what lies in it, wherever it is now.
bool mayHoldNews(Walk& walk, ObjectId id, const ObjectRecord& record) {
  if (!walk.source.info().trust.opensById() || keepsPlace(walk.state)) return false;
  if (record.attributes.type == FileType::kDirectory) return true;
  if (record.attributes.type != FileType::kRegular || record.data == ObjectRecord::kMissing) return false;
  const ObjectRecord last = walk.base().record(id).value_or(ObjectRecord{});
  // The mode differs if the night before has closed it.
  return last.version != record.version || last.attributes.mode != record.attributes.mode;
}

// For an object that the snapshot shows at a place which it has left. The directories that guard it now are not known.
void closeIfItMayHoldNews(Walk& walk, ObjectId id, ObjectRecord record, Step& step) {
  if (mayHoldNews(walk, id, record)) closeAndList(step, id, std::move(record));
}

// Whether it came there after the second cut, and was not in the tree before, so that the snapshot may as well lack
// that name.
bool cameFromNowhere(CatchUpTools& tools, const History& history, const Place& place) {
  const auto in_tree = [&](const Place& left) { return tools.catalog.record(left.parent).has_value(); };
  return !history.moved_between_cuts && history.at(LateMark::kArrived).contains(place) &&
         std::ranges::none_of(history.at(LateMark::kDeparted), in_tree);
}

// Its owner may have taken it away in order to open that directory up. The logs have no order that would tell.
bool leftBeforeOpening(Exposure& exposure, const History& history, const Place& place) {
  if (!history.at(LateMark::kDeparted).contains(place)) return false;
  const auto is_elsewhere = [&](const Place& arrival) { return arrival.parent != place.parent; };
  const bool has_gone =
      history.has(LateMark::kUnlinked) || std::ranges::any_of(history.at(LateMark::kArrived), is_elsewhere);
  if (!has_gone) return false;
  // What followed such a move may lie before the cut of its own log.
  if (history.left_between_cuts && exposure.wasMoreGuardedLastNight(place.parent)) return true;
  // A new mtime is logged like a new mode. So unless wider rights were seen, it must have gone to a private place.
  const Opened opened = exposure.openedLate(place.parent);
  return opened == Opened::kSeen || (opened == Opened::kPerhaps && exposure.wentToPrivatePlace(history, place));
}

// Whether the place that it came to late was closed by then, or its bytes are from before it came out.
bool isEarlyAtLatePlace(Exposure& exposure, const History& history, const ObjectRecord& record, const Place& place) {
  if (!history.at(LateMark::kArrived).contains(place)) return false;
  const bool may_have_changed = record.old || history.has(LateMark::kChanged) || history.has(LateMark::kWritten) ||
                                history.has(LateMark::kHeldOpen);
  return exposure.ofDirectory(place.parent) || (may_have_changed && exposure.cameOutLate(history, place));
}

void guard(CatchUpTools& tools, Exposure& exposure, ObjectId id, Step& step) {
  const std::optional<ObjectRecord> record = tools.catalog.record(id);
  if (!record) return;
  const History history(tools, id);
  const bool is_late = holdsLateBytes(tools, id, history, *record, mayBeWrittenLate(tools, history));
  const bool is_new = is_late || holdsLateBytes(tools, id, history, *record, /*may_be_written=*/true);
  bool exposed = false;
  bool has_left = false;
  bool was_private = false;
  size_t names_seen = 0;
  for (const Place& place : tools.catalog.places(id, kMostLinks)) {
    if (cameFromNowhere(tools, history, place) && exposure.ofDirectory(place.parent)) {
      // A directory must stay, since a file of the tree may have been given a place in it.
      if (record->attributes.type == FileType::kDirectory) return closeIfItMayHoldNews(tools.walk, id, *record, step);
      eraseName(step, place, {id});
      markUnnamed(step, id);
      continue;
    }
    exposed = exposed ||
              (is_new && exposure.ofFile(id, history, place) && (is_late || exposure.movedBetweenCuts(history, place)));
    const Place logged = asLogged(id, place);
    was_private = was_private || leftBeforeOpening(exposure, history, logged) ||
                  isEarlyAtLatePlace(exposure, history, *record, logged);
    has_left |= history.at(LateMark::kLeft).contains(place);
    names_seen += !history.at(LateMark::kDoubted).contains(place);
  }
  if (exposed && record->data != ObjectRecord::kNone) {
    if (hasSurelyChanged(tools, id, history, *record) && !was_private) return keepLastVersion(tools, id, *record, step);
    const bool to_owner = isKeptFromOwner(tools, id, history, record->attributes);
    return closeAndList(step, id, *record, to_owner ? ClosedTo::kOwnerToo : ClosedTo::kOthers);
  }
  if (was_private && record->attributes.type != FileType::kSymlink) return closeAndList(step, id, *record);
  // The seal takes the old name from a file whose links have all been seen.
  const bool has_all = record->data != ObjectRecord::kNone && !record->old && names_seen == record->attributes.links;
  // Without the late records it may have gone anywhere. The run may have acknowledged it, so it stays.
  const bool may_have_left = tools.walk.state.missesRecords() && history.has(LateMark::kDatedLate);
  if ((has_left && !has_all) || may_have_left) return closeIfItMayHoldNews(tools.walk, id, *record, step);
  if (exposed) keepLastXattrs(tools, id, *record, step);
}

}  // namespace

void guardLateBytes(CatchUpTools& tools, Rows rows, Step& step) {
  const std::vector<Rows> objects = groupById(rows);
  Exposure exposure(tools);
  tools.fanOut(objects.size(), [&](size_t i) { guard(tools, exposure, keyId(objects[i][0].key), step); });
}

}  // namespace sheaf
