#include "backup/last_copies.h"

#include "backup/last_entries.h"
#include "backup/predecessors.h"

namespace sheaf {
namespace {

constexpr size_t kAtOnce = 16;
constexpr size_t kMostLinks = 1024;

Partitioning finding(size_t width) { return {LastCopyTask::kFindFiles, 512, kIdBytes, shareOf(width, 3)}; }

bool hasVanished(Walk& walk, ObjectId id) {
  const std::optional<Note> skip = reasonToSkip(walk.table(kNotesTable), id, walk.state.base_stamp);
  return skip && (skip->reason == Note::kVanished || skip->reason == Note::kSlipped);
}

void giveLastCopy(Walk& walk, Predecessors& predecessors, ObjectId id, Step& step) {
  const std::optional<ObjectRecord> unread = walk.catalog.record(id);
  if (!unread || unread->data != ObjectRecord::kMissing || unread->attributes.type != FileType::kRegular) return;
  const std::vector<Place> places = walk.catalog.places(id, kMostLinks + 1);
  std::map<ObjectId, Place> formers;
  for (const Place& place : places) {
    const Place before{predecessors.directoryFor(place.parent), place.name};
    formers.emplace(predecessors.fileIn(before.parent, before.name), before);
  }
  formers.erase(ObjectId{});
  // All its names show one copy, and none may get that of another path.
  if (formers.size() != 1 || places.size() > kMostLinks) return;
  const auto& [former, before] = *formers.begin();
  if (former != id && predecessors.hasMoved(former, before)) return;
  // A name that is gone itself needs no second copy of a file that its other links keep.
  if (former != id && walk.state.base && walk.catalog.record(former) && hasVanished(walk, id)) return;
  std::optional<ObjectRecord> copy = predecessors.copyOf(former);
  if (!copy || (former != id && walk.isDamaged(former))) return;
  copy->old = true;
  copy->attributes.links = unread->attributes.links;
  copy->unfinished = unread->unfinished;
  predecessors.put(id, former, std::move(*copy), step);
}

void findLastCopies(Walk& walk, const KeyRange& range, Step& step) {
  TableReader notes(walk.cache, tonightsNotes(walk.tables, walk.state));
  if (spawnPartitions(notes, range, finding(walk.source.info().width), step)) return;
  std::vector<ObjectId> ids;
  for (Cursor rows = notes.scan(range); rows.row(); rows.next()) {
    const auto note = decode<Note>(rows.row()->value);
    if (note.id && explainsSkip(note.reason) && (ids.empty() || ids.back() != note.id)) ids.push_back(note.id);
  }
  Predecessors predecessors(walk);
  parallelFor(ids.size(), kAtOnce, [&](size_t i) { giveLastCopy(walk, predecessors, ids[i], step); });
}

}  // namespace

bool mayLackCopies(Planner& run) {
  return (run.state.base || run.state.former) && !run.state.gave_up_contents &&
         !tonightsNotes(run.stage.tables, run.state).empty();
}

void planLastCopies(Planner& run) {
  planPartitions(run.cache, tonightsNotes(run.stage.tables, run.state), finding(run.width), run.stage.tasks);
  // What a repair has taken out must stay out.
  if (run.state.repairs == 0 && run.state.failed_seals == 0) planLastEntries(run);
}

void addLastCopyTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(LastCopyTask::kFindFiles, walk, findLastCopies);
  addChunkCopyTasks(kinds, walk);
  addLastEntryTasks(kinds, walk);
}

}  // namespace sheaf
