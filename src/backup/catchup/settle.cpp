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

bool taken(CatalogView& catalog, const Place& place) {
  const std::optional<NameRow> row = catalog.name(place);
  return row && !row->excluded;
}

void giveName(Step& step, const Place& place, const NameRow& row) {
  putName(step, place, row);
  markNamed(step, row.id);
}

// Stores the object as name~id, shortened to what filesystems take, and lists it.
void putRenamed(CatalogView& catalog, ObjectId id, const Mover& mover, const Place& wanted, Step& step) {
  Place place;
  for (Bytes suffix = "~" + formatId(id); place.name.empty() || taken(catalog, place); suffix.insert(0, "~")) {
    place = {wanted.parent, wanted.name.substr(0, kLongestName - suffix.size()) + suffix};
  }
  giveName(step, place, {id, mover.type});
  putNote(step, {.reason = Note::kRenamed, .id = id, .place = place});
  // The next run corrects the others when it reads their records again.
  if (mover.doubted) carryPlace(step, place);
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
void claim(ObjectId id, const Mover& mover, uint64_t choice, Step& step) {
  Bytes key = placeKey(mover.choices[choice]);
  Encoder out(key);
  out.byte(4 * (mover.names > 0) + 2 * mover.empty + mover.newborn);
  out.fixed64(choice);
  step.put(kClaims, key + idKey(id), {});
}

bool usable(CatchUpTools& tools, const Place& place) { return place.parent && tools.ancestry.reached(place.parent); }

// A place that it has got is no choice any more.
void useChoice(Mover& mover, Place& place) {
  place = {};
  ++mover.names;
}

uint64_t liveLinks(CatchUpTools& tools, ObjectId id) {
  const std::optional<Attributes> live = tools.probe(id);
  return !live ? 0 : live->type == FileType::kUnknown ? UINT64_MAX : live->links;
}

// Its places are all taken. Only links that still exist are worth an odd name.
void renameRest(CatchUpTools& tools, ObjectId id, Mover& mover, Step& step) {
  std::optional<uint64_t> live;
  for (Place& place : mover.choices) {
    if (mover.names >= mover.links || !usable(tools, place)) continue;
    if (!live) live = liveLinks(tools, id);
    if (mover.names >= *live) return;
    putRenamed(tools.catalog, id, mover, place, step);
    useChoice(mover, place);
  }
}

void settleFile(CatchUpTools& tools, ObjectId id, Mover mover, Step& step) {
  if (mover.next == 0 && mover.links > 1) {
    const bool moved = mover.looked_up && tools.table(kLateMarks).scan(prefixRange(idKey(id))).row() != nullptr;
    mover.unsure |= moved;
    if (!moved && mover.held < mover.choices.size()) mover.choices.resize(mover.held);
    // The record's count may be from before the run, if the file could not be read again.
    if (mover.unsure) mover.links = std::clamp<uint64_t>(liveLinks(tools, id), 1, mover.links);
  }
  for (const ObjectId home : std::exchange(mover.homes, {})) mover.names += tools.ancestry.reached(home);
  for (const uint64_t choice : std::exchange(mover.claimed, {})) {
    Place& place = mover.choices[choice];
    if (winnerOf(tools, place) != id) continue;
    giveName(step, place, {id, mover.type});
    useChoice(mover, place);
  }
  const size_t end = tools.state.claim_rounds < kMostClaimRounds ? mover.choices.size() : 0;
  for (; mover.next < end && mover.names + mover.claimed.size() < mover.links; ++mover.next) {
    const Place& place = mover.choices[mover.next];
    if (!usable(tools, place) || taken(tools.catalog, place) || winnerOf(tools, place)) continue;
    claim(id, mover, mover.next, step);
    mover.claimed.push_back(mover.next);
  }
  if (!mover.claimed.empty()) {
    step.put(kUnsettledFiles, placeKey(mover.choices[mover.claimed[0]]) + idKey(id), encode(mover));
    return;
  }
  if (!mover.newborn) renameRest(tools, id, mover, step);
  if (mover.unsure && mover.names > 1) putNote(step, {.reason = Note::kStillChanging, .id = id});
}

}  // namespace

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
    const Place& place = movers.at(option.id).choices[option.rank];
    if (placed.contains(option.id)) continue;
    if (option.taken) {
      putRenamed(tools.catalog, option.id, movers.at(option.id), place, step);
    } else if (given.insert(place).second) {
      giveName(step, place, {option.id, FileType::kDirectory});
    } else {
      open.push({true, option.rank, option.id});
      continue;
    }
    reach(option.id);
  }
}

void settleFiles(CatchUpTools& tools, Rows rows, Step& step) {
  tools.fanOut(rows.size(), [&](size_t i) {
    settleFile(tools, parsePlaceKey(rows[i].key).second, decode<Mover>(rows[i].value), step);
  });
}

}  // namespace sheaf
