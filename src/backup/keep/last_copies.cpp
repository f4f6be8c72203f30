#include "backup/keep/last_copies.h"

#include "backup/keep/last_entries.h"
#include "backup/keep/new_ids.h"
#include "backup/walk/predecessors.h"
#include "backup/walk/scans.h"

namespace sheaf {
namespace {

constexpr size_t kAtOnce = 16;
constexpr size_t kMostLinks = 1024;

Partitioning finding(size_t width) { return {BackupTask::kFindLastCopies, 512, kIdBytes, shareOf(width, 3)}; }

bool hasVanished(Walk& walk, ObjectId id) {
  const std::optional<Note> skip = reasonToSkip(walk.table(kNotesTable), id, walk.state.base_stamp);
  return skip && lackOf(*skip).left_its_name;
}

// Whether `former` leaves its copy to the unread file that has taken its place.
bool leavesCopy(Walk& walk, Predecessors& predecessors, ObjectId id, ObjectId former, const Place& before) {
  if (former == id) return true;
  if (predecessors.hasMoved(former, before)) return false;
  // A name that is gone itself needs no second copy of a file that its other links keep.
  return !(walk.state.base && walk.catalog.record(former) && hasVanished(walk, id));
}

// The names of an unread file that one file of the last snapshot had, or that none had.
struct Replaced {
  std::vector<Place> places;
  std::optional<ObjectRecord> copy;  // unless it has none, or needs none here
};

std::map<ObjectId, Replaced> replacedBy(Walk& walk, Predecessors& predecessors, ObjectId id) {
  const std::vector<Place> places = walk.catalog.places(id, kMostLinks + 1);
  std::map<ObjectId, Replaced> replaced;
  for (const Place& place : places.size() > kMostLinks ? std::span<const Place>() : places) {
    const Place before{predecessors.directoryFor(place.parent), place.name};
    const ObjectId former = predecessors.fileIn(before.parent, before.name);
    Replaced& file = replaced[former];
    file.places.push_back(place);
    if (former && file.places.size() == 1 && leavesCopy(walk, predecessors, id, former, before))
      file.copy = predecessors.copyOf(former);
  }
  return replaced;
}

// Links of one file, that nights have met one by one, have its copy under several ids.
bool isSameCopy(const ObjectRecord& one, const ObjectRecord& other) {
  const auto parts = [](const ObjectRecord& record) {
    return std::tie(record.content, record.attempt, record.attributes.size, record.attributes.ctime);
  };
  return parts(one) == parts(other);
}

// The names go to a stand-in, until a later night looks them up again.
void splitOff(Walk& walk, Predecessors& predecessors, ObjectId id, ObjectId former, Replaced file, Step& step) {
  const ObjectId stand_in = newStandIn(walk, idKey(id) + idKey(former));
  Note note = reasonToSkip(walk.table(kNotesTable), id, walk.state.base_stamp).value();
  note.id = stand_in;
  // No later night could look for a stand-in, so what is pending is its names.
  if (!lackOf(note).isPending()) putNote(step, note);
  for (const Place& place : file.places) {
    eraseName(step, place, {id, FileType::kRegular});
    putName(step, place, {stand_in, FileType::kRegular});
    if (lackOf(note).isPending()) putLookupFailed(step, place, note.error);
    leaveOutstandingLookup(step, walk.state, place);
  }
  file.copy->old = !lackOf(note).isPending();
  file.copy->attributes.links = file.places.size();
  predecessors.put(stand_in, former, std::move(*file.copy), step);
}

void giveLastCopy(Walk& walk, Predecessors& predecessors, ObjectId id, Step& step) {
  const std::optional<ObjectRecord> unread = walk.catalog.record(id);
  if (!unread || isStandIn(id) || unread->attributes.type != FileType::kRegular) return;
  const bool has_one = unread->old && isCopyOfAnother(*unread);
  if (unread->data != ObjectRecord::kMissing && !has_one) return;
  std::map<ObjectId, Replaced> replaced = replacedBy(walk, predecessors, id);
  if (replaced.empty()) return;
  // All names of one file show one copy, and none may get that of another path. So it keeps those of one file.
  const auto own = std::ranges::max_element(
      replaced, {}, [&](const auto& file) { return std::pair(has_one && file.first == id, !file.second.copy); });
  std::optional<ObjectRecord>& copy = own->second.copy;
  for (const auto& [former, file] : replaced) {
    if (former == own->first || !file.copy) continue;
    if (!copy || !isSameCopy(*copy, *file.copy)) splitOff(walk, predecessors, id, former, file, step);
  }
  if (!copy || (has_one && own->first == id)) return;
  if (has_one) eraseChunks(walk, id, *unread, step);
  copy->old = true;
  copy->attributes.links = unread->attributes.links;
  copy->unfinished = unread->unfinished;
  predecessors.put(id, own->first, std::move(*copy), step);
}

void findLastCopies(Walk& walk, const KeyRange& range, Step& step) {
  TableReader notes(walk.cache, tonightsNotes(walk.tables, walk.state));
  if (spawnPartitions(notes, range, finding(walk.source.info().width), step)) return;
  std::vector<ObjectId> ids;
  for (Cursor rows = notes.scan(range); rows.row(); rows.next()) {
    if (!isTonights(walk, *rows.row())) continue;
    const auto note = decode<Note>(rows.row()->value);
    if (note.id && lackOf(note).explains_skip && (ids.empty() || ids.back() != note.id)) ids.push_back(note.id);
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
  if (run.state.repairs == 0) planLastEntries(run);
}

void addLastCopyTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kFindLastCopies, walk, findLastCopies);
  addChunkCopyTasks(kinds, walk);
  addLastEntryTasks(kinds, walk);
}

}  // namespace sheaf
