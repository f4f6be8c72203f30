#include "backup/relist/exposure.h"

#include <algorithm>

#include "backup/night/closing.h"
#include "backup/relist/tasks.h"
#include "backup/run/marks.h"
#include "backup/walk/by_place.h"
#include "backup/walk/evidence.h"
#include "backup/walk/paths.h"
#include "model/rights.h"

namespace sheaf {
namespace {

constexpr size_t kMostPlaces = 1024;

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

// When an object's way counts as changed before its reading. Where the source gives no answers, as after `abort
// --keep`, only what is surely younger than the run is in doubt.
enum Doubt : uint8_t { kNone, kOnSigns, kWithoutAnswer };

// An object's rows in kFreshTable.
struct Seen {
  Seen(Walk& walk, ObjectId id) : saved(walk.catalog.places(id, kMostPlaces)) {
    for (Cursor rows = walk.table(inputOf(kFreshTable)).scan(prefixRange(idKey(id))); rows.row(); rows.next()) {
      const LateMark mark = parseLateMark(rows.row()->key, rows.row()->value);
      // The catch-up has judged the rest.
      if (walk.state.logged && mark.kind != LateMark::kReadById) continue;
      if (mark.kind != LateMark::kArrived)
        doubt = std::max(doubt, mark.kind == LateMark::kFresh ? kOnSigns : kWithoutAnswer);
      if (mark.kind == LateMark::kArrived) places.insert(mark.place);
    }
    if (places.empty()) places.insert(saved.begin(), saved.end());
  }

  std::vector<Place> saved;
  std::set<Place> places;
  Doubt doubt = kNone;
};

// Compares the ways of one task's objects with the source as it is now.
class LiveWays {
 public:
  explicit LiveWays(Walk& walk) : walk_(walk) {}

  void closeIfExposed(ObjectId id, Step& step) {
    const std::optional<ObjectRecord> record = walk_.catalog.record(id);
    if (!record || record->data == ObjectRecord::kMissing || record->attributes.type == FileType::kSymlink) return;
    const Attributes& entry = record->attributes;
    const Seen seen(walk_, id);
    if (walk_.state.logged && (seen.doubt == kNone || wasListedAbove(seen))) return;
    if (entry.type == FileType::kDirectory && !mayHaveComeOut(id, entry, seen)) return;
    ClosedWay guards = guardsSeen(seen.places, seen.doubt);
    if (seen.doubt != kNone && entry.type != FileType::kDirectory && livesElsewhere(id, seen))
      guards.push_back(unknownGuard());
    // Where nothing can be asked, the names of an older file are taken for links that it has had all along.
    const bool are_links = !walk_.source.allows(ClosingSource::Calls::kNames) && seen.doubt != kWithoutAnswer &&
                           seen.places.size() == seen.saved.size();
    ClosedWay lacking;
    for (const Place& place : seen.saved) {
      const std::optional<ClosedWay> saved = saved_guards_.of(walk_.catalog, place.parent);
      if (!saved) continue;
      const ClosedWay own =
          lackingFor(entry, *saved, are_links && seen.saved.size() > 1 ? guardsSeen({place}, seen.doubt) : guards);
      if (!own.empty() && !isStillAsOpen(id, seen, entry, *saved)) lacking = joined(std::move(lacking), own);
    }
    if (!lacking.empty()) closeAndList(step, id, *record, closingFor(entry, lacking));
  }

 private:
  struct Ancestor {
    Seen seen;
    Attributes saved;
    std::optional<Attributes> live;
    bool is_unanswered = false;
    bool has_moved = false;
  };

  bool opensById() const { return walk_.source.info().trust.opensById(); }

  Found find(ObjectId id, const Place& place) {
    if (!opensById() && !walk_.state.closing.goes_on) return findAt(walk_, id, place);
    if (!opensById()) {
      PathFinder finder(walk_);
      std::optional<Handle> handle = finder.find(id, place);
      return {.handle = std::move(handle), .failed = !finder.failure().ok()};
    }
    std::unique_ptr<Directory> parent;
    Handle handle;
    FileType type = FileType::kUnknown;
    Outcome outcome = openDirectoryById(walk_, {place.parent}, parent);
    if (outcome.ok()) outcome = parent->lookUp(place.name, handle, type);
    if (outcome.ok() && handle.id == id) return {std::move(handle)};
    return {.failed = outcome.code == Outcome::kFailed};
  }

  const Ancestor& directory(ObjectId id) {
    if (const auto known = directories_.find(id); known != directories_.end()) return known->second;
    Ancestor own{Seen(walk_, id), walk_.catalog.record(id).value_or(ObjectRecord{}).attributes};
    std::optional<Handle> handle;
    if (id == walk_.catalog.root) handle = walk_.source.info().root;
    for (auto place = own.seen.places.begin(); !handle && place != own.seen.places.end(); ++place) {
      Found found = find(id, *place);
      own.is_unanswered |= found.failed;
      handle = std::move(found.handle);
    }
    Capture now;
    Outcome outcome{Outcome::kAbsent};
    if (handle || opensById())
      outcome = walk_.source.capture(handle.value_or(Handle{id}), FileType::kDirectory, {}, now);
    if (outcome.ok()) own.live = std::move(now.attributes);
    own.has_moved = own.seen.places.size() > 1 || (!handle && !own.is_unanswered && !outcome.gone());
    // Without an id that opens, only a proof tells a removal from a move.
    own.is_unanswered |=
        outcome.code == Outcome::kFailed || (outcome.gone() && !opensById() && !walk_.state.relist.proved);
    return directories_.try_emplace(id, std::move(own)).first->second;
  }

  // All that have been seen above these places.
  ClosedWay guardsSeen(const std::set<Place>& places, Doubt doubt) {
    ClosedWay guards;
    std::set<ObjectId> passed;
    for (std::vector open(places.begin(), places.end()); !open.empty();) {
      const ObjectId id = open.back().parent;
      open.pop_back();
      if (!passed.insert(id).second) continue;
      const Ancestor& own = directory(id);
      guards.push_back(own.saved);
      if (doubt != kNone && own.live) guards.push_back(*own.live);
      // By its id, a directory that has moved is also read at places where no pass has found it.
      if ((doubt != kNone && own.has_moved && opensById()) || (doubt == kWithoutAnswer && own.is_unanswered))
        guards.push_back(unknownGuard());
      open.insert(open.end(), own.seen.places.begin(), own.seen.places.end());
    }
    return guards;
  }

  // Before the run met it. Otherwise what is old in it was as open when the run began, and the rest answers for itself.
  bool mayHaveComeOut(ObjectId id, const Attributes& directory, const Seen& seen) {
    if (seen.doubt == kNone) return false;
    const std::optional<ObjectRecord> last = walk_.base().record(id);
    return !last || !admitsNoMore(directory, last->attributes) || walk_.base().places(id, kMostPlaces) != seen.saved;
  }

  // Then the rescan and the log have shown its whole way.
  bool wasListedAbove(const Seen& seen) {
    if (walk_.state.rolling.rescan_was_cut || walk_.state.missesRecords()) return false;
    const auto is_unlisted = [&](const Place& place) {
      return walk_.table(kUnlistedTable).get(idKey(place.parent)).has_value();
    };
    return std::ranges::none_of(seen.saved, [&](const Place& place) {
      return is_unlisted(place) ||
             std::ranges::any_of(walk_.catalog.wayUp(place.parent).value_or(std::vector<Place>{}), is_unlisted);
    });
  }

  bool livesElsewhere(ObjectId id, const Seen& seen) {
    const auto has_left = [&](const Place& place) {
      const Found found = find(id, place);
      return !found.handle && (!found.failed || seen.doubt == kWithoutAnswer);
    };
    Capture now;
    return opensById() && std::ranges::all_of(seen.places, has_left) &&
           !walk_.source.capture({id}, FileType::kUnknown, {}, now).gone();
  }

  bool isStillAsOpen(ObjectId id, const Seen& seen, const Attributes& entry, const ClosedWay& saved) {
    if (entry.type == FileType::kDirectory && opensById()) {
      const std::optional<ClosedWay> guards = liveGuardsAbove(walk_, id);
      return guards && lackingFor(entry, saved, *guards).empty();
    }
    return std::ranges::any_of(seen.places, [&](const Place& place) {
      const std::optional<Attributes>& parent = directory(place.parent).live;
      const std::optional<ClosedWay> guards =
          opensById() ? liveGuardsAbove(walk_, place.parent) : guardsSeen({place}, kWithoutAnswer);
      if (!parent || !guards || !lackingFor(entry, saved, joined(*guards, {*parent})).empty()) return false;
      const std::optional<Handle> handle = find(id, place).handle;
      Capture now;
      return handle && walk_.source.capture(*handle, entry.type, {}, now).ok() && admitsNoMore(entry, now.attributes) &&
             (entry.type == FileType::kDirectory ||
              (now.attributes.mtime == entry.mtime && now.attributes.size == entry.size));
    });
  }

  Walk& walk_;
  GuardFinder saved_guards_;
  std::map<ObjectId, Ancestor> directories_;
};

void findExposed(Walk& walk, const KeyRange& range, Step& step) {
  LiveWays ways(walk);
  forEachId(walk, walk.table(inputOf(kFreshTable)), BackupTask::kFindExposed, range, step,
            [&](ObjectId id, auto /*rows*/) { ways.closeIfExposed(id, step); });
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

void noteSightings(ObjectId id, const std::vector<Place>& places, Step& step) {
  for (const Place& place : places) markIn(step, kFreshTable, id, {LateMark::kArrived, place});
}

bool mayHaveExposed(Planner& run) {
  if (run.state.logged) {
    const bool is_whole = !cutRescanShort(run) && !run.state.missesRecords() && !run.has(kUnlistedTable);
    return !is_whole && hasRescannedById(run.state, run.context.source.info(), run.context.filter) &&
           run.has(kFreshTable);
  }
  const bool was_still = run.state.relist.proved && counter(run.stage.counters, kChangesCounter) == 0;
  return !was_still && run.has(kFreshTable);
}

void planFindingExposed(Planner& run) {
  run.state.rolling.rescan_was_cut = run.state.base && cutRescanShort(run);
  run.partition(inputOf(kFreshTable), partitioningOf(BackupTask::kFindExposed, run.width));
}

void addExposureTasks(TaskKinds& kinds, Walk& walk) { kinds.add(BackupTask::kFindExposed, walk, findExposed); }

}  // namespace sheaf
