// Gives each object that moved after the first cut one place that it had: directories from the root
// down, and then files.

#include <algorithm>
#include <queue>
#include <set>

#include "backup/catchup/worker.h"
#include "backup/walk/scans.h"
#include "backup/walk/unsure_rules.h"

namespace sheaf {
namespace {

constexpr size_t kChoicesAtOnce = 4;

bool taken(CatalogView& catalog, const Place& place) {
  const std::optional<NameRow> row = catalog.name(place);
  return row && !row->excluded;
}

void giveName(CatchUpTools& tools, Step& step, const Place& place, const NameRow& row) {
  putName(step, place, row);
  markNamed(step, row.id);
  if (row.type == FileType::kDirectory) doubtPath(tools.walk, row.id, step);
  if (!tools.walk.hasUnseenEntries(row.id) || tools.walk.hasUnseenEntries(place.parent)) return;
  // It has turned up too late to be read. In a rescan, nothing but the lack of time need have kept it from view.
  if (tools.walk.state.wind_down.rescan_progress.marked) return putUnlisted(step, row.id, kPostponed.error);
  hideEntries(row.id, {Outcome::kHidden}, step);
}

// Stores the object as name~id, and lists it.
void putRenamed(CatchUpTools& tools, ObjectId id, const MovedObject& moved, const Place& wanted, Step& step) {
  const Place place = placeWithIdSuffix(tools.catalog, wanted, id);
  giveName(tools, step, place, {id, moved.type});
  putNote(step, {.reason = Note::kRenamed, .id = id, .place = place});
  // The next run may read no record of the object, as when it only succeeded another.
  leaveOutstandingLookup(step, tools.walk.state, place);
}

// One choice of one directory. The least is tried first.
struct Option {
  bool taken = false;
  size_t rank = 0;
  ObjectId id;
  auto operator<=>(const Option&) const = default;
};

// The file that has won the place in an earlier round, or zero.
ObjectId winnerOf(CatchUpTools& tools, const Place& place) {
  const Cursor claims = tools.table(kClaims).scan(prefixRange(placeKey(place)));
  return claims.row() != nullptr ? parsePlaceKey(claims.row()->key).second : ObjectId{};
}

// Files that have no name go first, then those with contents, and of those the ones that the snapshot must hold.
void claim(ObjectId id, const MovedObject& moved, uint64_t choice, Step& step) {
  Bytes key = placeKey(moved.choices[choice]);
  Encoder out(key);
  out.byte(4 * (moved.names > 0) + 2 * moved.empty + moved.newborn);
  out.fixed64(choice);
  step.put(kClaims, key + idKey(id), {});
}

bool usable(CatchUpTools& tools, const Place& place) { return place.parent && tools.ancestry.reached(place.parent); }

// A place that it has got is no choice any more.
void useChoice(MovedObject& moved, Place& place) {
  place = {};
  ++moved.names;
}

uint64_t liveLinks(CatchUpTools& tools, ObjectId id) {
  const std::optional<Attributes> live = tools.probe(id);
  if (!live) return tools.state.traits.ids_migrate ? 1 : 0;
  return live->type == FileType::kUnknown ? UINT64_MAX : live->links;
}

// Its places are all taken. Only links that still exist are worth an odd name.
void renameRest(CatchUpTools& tools, ObjectId id, MovedObject& moved, Step& step) {
  std::optional<uint64_t> live;
  for (Place& place : moved.choices) {
    if (moved.names >= moved.links || !usable(tools, place)) continue;
    if (!live) live = liveLinks(tools, id);
    if (moved.names >= *live) return;
    putRenamed(tools, id, moved, place, step);
    useChoice(moved, place);
  }
}

void arbitrateFile(CatchUpTools& tools, ObjectId id, MovedObject moved, Step& step) {
  if (moved.next == 0 && moved.links > 1) {
    const bool moved_since = moved.looked_up && tools.table(kLateMarks).scan(prefixRange(idKey(id))).row() != nullptr;
    moved.unsure |= moved_since;
    if (!moved_since && moved.held < moved.choices.size()) moved.choices.resize(moved.held);
    // The record's count may be from before the run, if the file could not be read again.
    if (moved.unsure) moved.links = std::clamp<uint64_t>(liveLinks(tools, id), 1, moved.links);
  }
  for (const ObjectId parent : std::exchange(moved.fixed_parents, {})) moved.names += tools.ancestry.reached(parent);
  for (const uint64_t choice : std::exchange(moved.claimed, {})) {
    Place& place = moved.choices[choice];
    if (winnerOf(tools, place) != id) continue;
    giveName(tools, step, place, {id, moved.type});
    useChoice(moved, place);
  }
  const size_t end = tools.state.claim_rounds < kMostClaimRounds ? moved.choices.size() : 0;
  for (; moved.next < end && moved.names + moved.claimed.size() < moved.links; ++moved.next) {
    const Place& place = moved.choices[moved.next];
    if (!usable(tools, place) || taken(tools.catalog, place) || winnerOf(tools, place)) continue;
    claim(id, moved, moved.next, step);
    moved.claimed.push_back(moved.next);
  }
  if (!moved.claimed.empty()) {
    step.put(kContestedFiles, placeKey(moved.choices[moved.claimed[0]]) + idKey(id), encode(moved));
    return;
  }
  if (!moved.newborn) renameRest(tools, id, moved, step);
  if (moved.unsure && moved.names > 1) putNote(step, {.reason = Note::kStillChanging, .id = id});
}

// The names that the rows' keys begin with, and the ways up from them. A file that has claimed its name was checked
// then.
void prefetchPlaces(CatchUpTools& tools, Rows rows) {
  std::vector<Bytes> names;
  std::vector<ObjectId> parents;
  for (const BatchRow& row : rows) {
    if (!decode<MovedObject>(row.value).claimed.empty()) continue;
    const Place place = parsePlaceKey(row.key).first;
    names.push_back(nameKey(place.parent, place.name));
    parents.push_back(place.parent);
  }
  tools.catalog.names.prefetch(std::move(names));
  tools.catalog.prefetchWaysUp(std::move(parents));
}

}  // namespace

// These are the choices that arbitrateDirectories() would grant first.
void giveFirstPlaces(CatchUpTools& tools, Rows rows, Step& step) {
  tools.fanOut(rows.size(), [&](size_t i) {
    const auto [place, id] = parsePlaceKey(rows[i].key);
    const bool first =
        tools.table(inputOf(kContestedDirectories)).scan(prefixRange(placeKey(place))).row()->key == rows[i].key;
    const bool is_its = first && place.parent && !taken(tools.catalog, place);
    const std::vector<ObjectId> tops = is_its ? tools.ancestry.tops(place.parent) : std::vector<ObjectId>{};
    if (tops == std::vector{tools.catalog.root}) return giveName(tools, step, place, {id, FileType::kDirectory});
    if (tops.size() == 1) step.put(kHangingTable, idKey(tops[0]) + rows[i].key, {});
    step.put(kContestedDirectories, rows[i].key, rows[i].value);
  });
}

void findHanging(CatchUpTools& tools, const KeyRange& range, Step& step) {
  TableReader& hanging = tools.table(inputOf(kHangingTable));
  const Partitioning how = partitioningOf(BackupTask::kFindHanging, tools.context.source.info().width);
  if (spawnPartitions(hanging, range, how, step)) return;
  for (Cursor rows = hanging.scan(range); rows.row();) {
    const ObjectId top = keyId(rows.row()->key);
    const KeyRange below = prefixRange(idKey(top));
    if (!tools.catalog.places(top, 1).empty()) step.spawn(makeTask(BackupTask::kPlaceHanging, below));
    if (below.to.empty()) break;
    rows.seek(below.to);
  }
}

void placeHanging(CatchUpTools& tools, const KeyRange& range, Step& step) {
  TableReader& hanging = tools.table(inputOf(kHangingTable));
  const auto state = [](const KeyRange& part) { return encode(part); };
  takeSomeNames(tools.walk, hanging, range, BackupTask::kPlaceHanging, state, step, [&](const Row& row) {
    const ByteView choice = row.key.substr(kIdBytes);
    const auto [place, id] = parsePlaceKey(choice);
    giveName(tools, step, place, {id, FileType::kDirectory});
    step.erase(kContestedDirectories, choice);
    const KeyRange below = prefixRange(idKey(id));
    if (hanging.scan(below).row()) step.spawn(makeTask(BackupTask::kPlaceHanging, below));
    return true;
  });
}

void checkPlaces(CatchUpTools& tools, Rows rows, Step& step) {
  prefetchPlaces(tools, rows);
  tools.fanOut(rows.size(), [&](size_t i) {
    auto moved = decode<MovedObject>(rows[i].value);
    moved.statuses.resize(moved.choices.size());
    parallelFor(moved.choices.size(), kChoicesAtOnce, [&](size_t rank) {
      const Place& place = moved.choices[rank];
      moved.statuses[rank] = {taken(tools.catalog, place), tools.ancestry.tops(place.parent)};
    });
    step.put(kCheckedDirectories, idKey(parsePlaceKey(rows[i].key).second), encode(moved));
  });
}

void arbitrateDirectories(CatchUpTools& tools, Step& step) {
  std::map<ObjectId, MovedObject> directories;
  // An option opens once any nameless directory that it hangs from has been placed.
  std::map<ObjectId, std::vector<Option>> waiting;
  for (Cursor cursor = tools.table(inputOf(kCheckedDirectories)).scan({}); cursor.row() != nullptr; cursor.next()) {
    const ObjectId id = keyId(cursor.row()->key);
    const MovedObject& moved = directories[id] = decode<MovedObject>(cursor.row()->value);
    for (size_t rank = 0; rank < moved.statuses.size(); ++rank) {
      const PlaceStatus& status = moved.statuses[rank];
      for (const ObjectId top : status.tops) waiting[top].push_back({status.taken, rank, id});
    }
  }

  std::priority_queue<Option, std::vector<Option>, std::greater<>> open;
  std::set<ObjectId> placed;
  std::set<Place> given;
  const auto reach = [&](ObjectId id) {
    placed.insert(id);
    for (const Option& option : waiting[id]) open.push(option);
  };
  for (reach(tools.catalog.root); !open.empty(); yieldIfBusy()) {
    const Option option = open.top();
    open.pop();
    const Place& place = directories.at(option.id).choices[option.rank];
    if (placed.contains(option.id)) continue;
    if (option.taken) {
      putRenamed(tools, option.id, directories.at(option.id), place, step);
    } else if (given.insert(place).second) {
      giveName(tools, step, place, {option.id, FileType::kDirectory});
    } else {
      open.push({true, option.rank, option.id});
      continue;
    }
    reach(option.id);
  }
}

void arbitrateFiles(CatchUpTools& tools, Rows rows, Step& step) {
  prefetchPlaces(tools, rows);
  tools.fanOut(rows.size(), [&](size_t i) {
    arbitrateFile(tools, parsePlaceKey(rows[i].key).second, decode<MovedObject>(rows[i].value), step);
  });
}

}  // namespace sheaf
