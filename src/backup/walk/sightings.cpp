#include "backup/walk/sightings.h"

namespace sheaf {
namespace {

void putLoss(ObjectId directory, uint32_t pass, Step& step) {
  step.put(kLossesTable, lossKey(directory, LossRow::kLost) + encode(pass), {});
}

Bytes unsettledKey(ObjectId id, UnsettledRow row) { return idKey(id) + static_cast<char>(row); }

}  // namespace

Bytes lossKey(ObjectId id, LossRow row) { return idKey(id) + static_cast<char>(row); }

Bytes visitKey(const DirectoryVisit& visit) {
  return idKey(visit.node.handle.id) + encode(visit.stamp) + encode(visit.settled);
}

DirectoryVisit visitOf(Node node, const Capture& capture) {
  return {std::move(node), DirectoryStamp{capture.attributes.ctime, capture.attributes.mtime}, capture.settled};
}

void noteVisit(Walk& walk, const DirectoryVisit& visit, Step& step) {
  step.put(kVisitsTable, visitKey(visit), encode(visit));
  noteCaught(walk, visit.node.handle.id, step);
  step.count(kChangesCounter);
}

void spawnRevisit(Walk& walk, const DirectoryVisit& met, Step& step) {
  step.spawn(makeTask(WalkTask::kRevisit, met, walk.weighRequests(2)));
}

void loseListing(Walk& walk, const Node& directory, Outcome outcome, Step& step) {
  if (!walk.relists || outcome.code == Outcome::kDeleted) return;
  const DirectoryVisit unproved{directory};
  step.put(kVisitsTable, visitKey(unproved), encode(unproved));
  noteLoss(walk, directory.handle.id, step);
  if (!directory.listed_before) step.put(kLossesTable, lossKey(directory.handle.id, LossRow::kOwedListing), {});
}

void noteLoss(const Walk& walk, ObjectId directory, Step& step) {
  step.count(kChangesCounter);
  // Only an id shows that what was lost twice is one directory, and a path is all that can be lost.
  if (walk.source.info().trust.ids == Trust::Ids::kStable) putLoss(directory, walk.state.relist.pass, step);
}

void oweFile(ObjectId id, Step& step) {
  step.put(kLossesTable, lossKey(id, LossRow::kOwedFile), {});
  step.count(kChangesCounter);
}

void noteUncaught(const Walk& walk, ObjectId parent, uint64_t number, Step& step) {
  step.put(kLossesTable, lossKey({0, number}, LossRow::kUncaught), encode(Uncaught{parent, walk.state.relist.pass}));
  step.count(kChangesCounter);
}

void noteCaught(Walk& walk, ObjectId directory, Step& step) {
  if (!walk.has_losses) return;
  const Bytes key = lossKey({0, walk.source.numberOf(directory)}, LossRow::kUncaught);
  const std::optional<Bytes> row = walk.table(kLossesTable).get(key);
  if (!row) return;
  step.erase(kLossesTable, key);
  putLoss(directory, decode<Uncaught>(*row).pass, step);
}

// Within a stage the greater value wins, so a directory that has only been renamed counts as shown.
void noteParent(ObjectId directory, ObjectId parent, Step& step) {
  step.put(kLossesTable, lossKey(directory, LossRow::kParent), parent ? idKey(parent) : Bytes());
}

void markUnsettled(ObjectId id, uint32_t links, Step& step) {
  step.put(kUnsettledTable, unsettledKey(id, UnsettledRow::kLinks) + encode(links), {});
}

void noteLaterPlace(ObjectId directory, const Place& place, Step& step) {
  const Bytes key = nameKey(place.parent, place.name);
  step.put(kNamesTable, key, encodeName({directory, FileType::kDirectory}));
  step.put(kUnsettledTable, unsettledKey(directory, UnsettledRow::kLaterPlace) + key, {});
}

}  // namespace sheaf
