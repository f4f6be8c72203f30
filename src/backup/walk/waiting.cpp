#include "backup/walk/waiting.h"

#include <set>

#include "backup/walk/rescan_entries.h"

namespace sheaf {
namespace {

// `way` gets the object, and the directories above it in its project.
Bytes rankOf(Walk& walk, ObjectId id, std::set<ObjectId>& way) {
  for (; id && way.insert(id).second; id = walk.catalog.placeOf(id).value_or(Place{}).parent) {
    if (std::optional<Bytes> rank = walk.table(kTurnOrderTable).get(idKey(id))) return std::move(*rank);
  }
  return TurnRank{}.key();
}

bool mayWait(Walk& walk, const ListTask& listing) {
  const Node& directory = listing.directory;
  if (!keepsPlace(walk.state) || !walk.state.base || !isLooking(walk.state)) return false;
  if (directory.policy != kRescan || listing.part != ListTask::kWhole || directory.urgency.any()) return false;
  if (directory.handle.id == walk.catalog.root || !walk.source.allows(WindDownSource::Calls::kAll)) return false;
  // What the last night has left is listed once it is found, so that every night gains.
  return directory.takes == Node::kAll && !hasRow(walk, kLastUnscannedTable, idKey(directory.handle.id));
}

void put(Walk& walk, const Waiting& waiting, Step& step) {
  std::set<ObjectId> way;
  const Bytes rank = hasRows(walk.tables, kTurnOrderTable) ? rankOf(walk, waiting.id, way) : TurnRank{}.key();
  step.put(kWaitingTable, rank + idKey(waiting.id), encode(waiting));
}

}  // namespace

Bytes TurnRank::key() const {
  Bytes key(1, static_cast<char>(is_long));
  Encoder out(key);
  out.fixed64(saved);
  out.raw(idKey(project));
  out.fixed64(share);
  return key;
}

TurnRank TurnRank::of(ByteView key) {
  Decoder in(key.substr(1));
  return {key[0] != 0, in.fixed64(), keyId(in.raw(kIdBytes)), in.fixed64()};
}

bool waitForTurn(Walk& walk, const ListTask& listing, Step& step) {
  const bool waits = hasRow(walk, kTurnOrderTable, idKey(listing.directory.handle.id)) && mayWait(walk, listing);
  if (waits) put(walk, {listing.directory.handle.id, Node::kAll, listing}, step);
  return waits;
}

bool waitIfLate(Walk& walk, const ListTask& listing, Step& step) {
  const std::optional<Time>& backlog_starts_at = walk.state.wind_down.backlog_starts_at;
  const bool waits = backlog_starts_at && wallClock() >= *backlog_starts_at && mayWait(walk, listing);
  if (waits) put(walk, {listing.directory.handle.id, Node::kAll, listing}, step);
  return waits;
}

void waitForTurn(Walk& walk, ObjectId directory, Node::Takes takes, Step& step) { put(walk, {directory, takes}, step); }

bool waitBehindTurn(Walk& walk, ObjectId id, Step& step) {
  if (!hasRows(walk.tables, kWaitingTable)) return false;
  for (auto [from, passed] = std::pair(id, std::set<ObjectId>()); from && passed.insert(from).second;) {
    std::set<ObjectId> way;
    const Bytes rank = rankOf(walk, from, way);
    for (const ObjectId directory : way) {
      if (!hasRow(walk, kWaitingTable, rank + idKey(directory))) continue;
      step.put(kWaitingTable, rank + idKey(directory) + idKey(id), encode(Waiting{id, Node::kOutstanding}));
      return true;
    }
    // The directories above its project may wait too.
    const ObjectId project = TurnRank::of(rank).project;
    from = project ? walk.catalog.placeOf(project).value_or(Place{}).parent : ObjectId{};
  }
  return false;
}

}  // namespace sheaf
