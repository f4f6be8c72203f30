// Gives each object that moved after the first cut one place that it had: directories from the root
// down, and then files.

#include <algorithm>
#include <queue>
#include <set>

#include "backup/catchup/worker.h"

namespace sheaf {
namespace {

constexpr size_t kLongestName = 255;
constexpr size_t kChoicesAtOnce = 4;

struct LateObject {
  ObjectId id;
  Mover mover;
  std::vector<Place> unpinned;
};

bool taken(CatalogView& catalog, const Place& place) {
  const std::optional<NameRow> row = catalog.name(place);
  return row && !row->excluded;
}

void giveName(Step& step, const Place& place, const NameRow& row) {
  putName(step, place, row);
  markNamed(step, row.id);
}

// Clocks only rank the choices: heirs' places, places left from the earliest on, then the catalog's.
std::optional<LateObject> weigh(const CatchUpTools& tools, Rows group, Cursor& objects) {
  LateObject object{keyId(group[0].key)};
  const std::optional<ObjectRecord> record = seekRecord(objects, object.id);
  if (!record || object.id == tools.catalog.root) return std::nullopt;
  Mover& mover = object.mover;
  mover.type = record->attributes.type;
  mover.empty = record->old || record->data == ObjectRecord::kMissing;
  const bool directory = mover.type == FileType::kDirectory;

  std::vector<LateMark> marks;
  for (const BatchRow& row : group) marks.push_back(parseLateMark(row.key, row.value));
  std::ranges::sort(marks, {}, [](const LateMark& mark) { return std::tie(mark.kind, mark.time, mark.place); });
  std::set<Place> touched;
  std::set<Place> doubted;
  for (const LateMark& mark : marks) {
    if (mark.kind == LateMark::kNewborn) mover.newborn = true;
    if (mark.kind == LateMark::kHeir || mark.kind == LateMark::kDeparted) mover.choices.push_back(mark.place);
    if (mark.kind == LateMark::kDeparted || mark.kind == LateMark::kArrived) touched.insert(mark.place);
    if (mark.kind == LateMark::kDoubted && (directory || record->attributes.links <= 1)) doubted.insert(mark.place);
  }
  mover.doubted = !doubted.empty();
  const bool unpin_all = directory && tools.obeys(ChurnRule::kUnpinMovedDirectories);
  forEachBacklink(objects, object.id, [&](const Place& place) {
    if (unpin_all || touched.contains(place) || doubted.contains(place)) {
      object.unpinned.push_back(place);
    } else {
      mover.named = true;
    }
  });
  std::ranges::partition(object.unpinned, [&](const Place& place) { return !doubted.contains(place); });
  mover.choices.insert(mover.choices.end(), object.unpinned.begin(), object.unpinned.end());
  return object;
}

// Stores the object as name~id, shortened to what filesystems take, and lists it.
Place putRenamed(CatalogView& catalog, ObjectId id, const Mover& mover, const Place& wanted, Step& step) {
  Place place;
  for (Bytes suffix = "~" + formatId(id); place.name.empty() || taken(catalog, place); suffix.insert(0, "~")) {
    place = {wanted.parent, wanted.name.substr(0, kLongestName - suffix.size()) + suffix};
  }
  giveName(step, place, {id, mover.type});
  putNote(step, {.reason = Note::kRenamed, .id = id, .place = place});
  // The next run corrects the others when it reads their records again.
  if (mover.doubted) carryPlace(step, place);
  return place;
}

// One choice of one directory. The least is tried first.
struct Option {
  bool taken = false;
  size_t rank = 0;
  ObjectId id;
  auto operator<=>(const Option&) const = default;
};

// Whether the file still has a name that no late record touched, and that the root reaches.
bool stillNamed(CatchUpTools& tools, ObjectId id) {
  bool named = false;
  Cursor objects = tools.catalog.objects.scan(prefixRange(idKey(id)));
  forEachBacklink(objects, id, [&](const Place& place) { named = named || tools.ancestry.reached(place.parent); });
  return named;
}

// The file that has won the place in an earlier round, or zero.
ObjectId winnerOf(CatchUpTools& tools, const Place& place) {
  const Cursor claims = tools.table(kClaims).scan(prefixRange(placeKey(place)));
  return claims.row() != nullptr ? parsePlaceKey(claims.row()->key).second : ObjectId{};
}

// Files with contents go first, and of those the ones that the snapshot must hold.
void claim(ObjectId id, const Mover& mover, Step& step) {
  Bytes key = placeKey(mover.choices[mover.next - 1]);
  Encoder out(key);
  out.byte(2 * mover.empty + mover.newborn);
  out.fixed64(mover.next);
  step.put(kClaims, key + idKey(id), {});
  step.put(kUnsettledFiles, placeKey(mover.choices[mover.next - 1]) + idKey(id), encode(mover));
}

void settleFile(CatchUpTools& tools, ObjectId id, Mover mover, Step& step) {
  if (mover.claiming) {
    const Place& claimed = mover.choices[mover.next - 1];
    if (winnerOf(tools, claimed) == id) return giveName(step, claimed, {id, mover.type});
  } else if (mover.named && stillNamed(tools, id)) {
    return;
  }
  const auto usable = [&](const Place& place) {
    return tools.ancestry.reached(place.parent) && !tools.surelyExcluded(place, id, mover.type);
  };
  while (mover.next < mover.choices.size() && tools.state.claim_rounds < kMostClaimRounds) {
    const Place& place = mover.choices[mover.next++];
    if (!usable(place) || taken(tools.catalog, place) || winnerOf(tools, place)) continue;
    mover.claiming = true;
    return claim(id, mover, step);
  }
  if (mover.newborn) return;
  const auto wanted = std::ranges::find_if(mover.choices, usable);
  if (wanted != mover.choices.end() && tools.probe(id)) putRenamed(tools.catalog, id, mover, *wanted, step);
}

}  // namespace

void unpin(CatchUpTools& tools, Rows rows, Step& step) {
  Cursor objects = tools.catalog.objects.scan(idSpan(rows));
  for (const Rows group : groupById(rows)) {
    const std::optional<LateObject> object = weigh(tools, group, objects);
    if (!object) continue;
    const auto& [id, mover, unpinned] = *object;
    // If the row is another object's, the name changed hands late, and that one is unpinned too.
    for (const Place& place : unpinned) eraseName(step, place, {id});
    for (const Place& place : mover.choices) carryPlace(step, place);
    markUnnamed(step, id);
    const bool directory = mover.type == FileType::kDirectory;
    if (mover.choices.empty() || (directory && mover.newborn)) continue;
    step.put(directory ? kUnsettledDirectories : kUnsettledFiles, placeKey(mover.choices[0]) + idKey(id),
             encode(mover));
  }
}

void weighDirectories(CatchUpTools& tools, Rows rows, Step& step) {
  tools.fanOut(rows.size(), [&](size_t i) {
    auto mover = decode<Mover>(rows[i].value);
    mover.prospects.resize(mover.choices.size());
    parallelFor(mover.choices.size(), kChoicesAtOnce, [&](size_t rank) {
      const Place& place = mover.choices[rank];
      mover.prospects[rank] = {taken(tools.catalog, place), tools.ancestry.top(place.parent)};
    });
    step.put(kWeighedDirectories, idKey(parsePlaceKey(rows[i].key).second), encode(mover));
  });
}

void settleDirectories(CatchUpTools& tools, Step& step) {
  tools.ancestry.forgetPins();  // of an attempt that failed
  std::map<ObjectId, Mover> movers;
  // An option opens once the nameless directory that it hangs from has been placed.
  std::map<ObjectId, std::vector<Option>> waiting;
  for (Cursor cursor = tools.table(kWeighedDirectories).scan({}); cursor.row() != nullptr; cursor.next()) {
    const ObjectId id = keyId(cursor.row()->key);
    const Mover& mover = movers[id] = decode<Mover>(cursor.row()->value);
    for (size_t rank = 0; rank < mover.prospects.size(); ++rank) {
      waiting[mover.prospects[rank].top].push_back({mover.prospects[rank].taken, rank, id});
    }
  }
  const auto placeOf = [&](const Option& option) -> const Place& { return movers.at(option.id).choices[option.rank]; };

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
    Place place = placeOf(option);
    if (placed.contains(option.id) || tools.surelyExcluded(place, option.id, FileType::kDirectory)) continue;
    if (option.taken) {
      place = putRenamed(tools.catalog, option.id, movers.at(option.id), place, step);
    } else if (given.insert(place).second) {
      giveName(step, place, {option.id, FileType::kDirectory});
    } else {
      open.push({true, option.rank, option.id});
      continue;
    }
    tools.ancestry.pin(option.id, place);
    reach(option.id);
  }
}

void settleFiles(CatchUpTools& tools, Rows rows, Step& step) {
  tools.fanOut(rows.size(), [&](size_t i) {
    settleFile(tools, parsePlaceKey(rows[i].key).second, decode<Mover>(rows[i].value), step);
  });
}

}  // namespace sheaf
