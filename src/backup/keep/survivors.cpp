#include "backup/keep/survivors.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "backup/keep/kept.h"
#include "backup/keep/tidy.h"
#include "backup/run/stand_ins.h"
#include "backup/walk/predecessors.h"
#include "backup/walk/scans.h"
#include "backup/walk/unseen.h"

namespace sheaf {
namespace {

constexpr size_t kDeepest = 4096;

// One task's questions about objects that the run has dropped.
class Inquiry {
 public:
  explicit Inquiry(Walk& walk) : walk_(walk) {}

  void keepIfInside(ObjectId id, Step& step);

 private:
  struct Link {
    Place place;
    NameRow row;
  };

  std::vector<Link> droppedWay(NameRow row, Place place);
  bool isLetIn(const std::vector<Link>& way);
  bool hasHeir(const Place& place);
  bool wasHidden(ObjectId id);
  bool liesOutside(ObjectId directory);
  bool mayBeInside(ObjectId id);
  bool directoryMayBeInside(ObjectId directory);
  void putBack(const Link& link, bool is_top, Step& step);

  Walk& walk_;
  // These are of directories.
  std::map<ObjectId, bool> outside_;
  std::map<ObjectId, bool> inside_;
  std::set<ObjectId> put_back_;
};

// From that name of the last snapshot up to one in a directory that the run still has.
std::vector<Inquiry::Link> Inquiry::droppedWay(NameRow row, Place place) {
  std::vector<Link> way{{std::move(place), row}};
  while (!walk_.catalog.record(way.back().place.parent)) {
    const ObjectId parent = way.back().place.parent;
    std::vector<Place> before = walk_.base().places(parent, 1);
    if (before.empty()) return {};
    way.push_back({std::move(before[0]), {parent, FileType::kDirectory}});
  }
  return way;
}

bool Inquiry::isLetIn(const std::vector<Link>& way) {
  const Place& top = way.back().place;
  const std::optional<Bytes> path = walk_.catalog.path(top.parent);
  if (!path || walk_.catalog.record(top.parent)->attributes.type != FileType::kDirectory) return false;
  if (walk_.catalog.name(top).value_or(NameRow{}).excluded) return false;
  Bytes rules = walk_.filter.stateAt(*path);
  for (const auto& [place, row] : way | std::views::reverse) {
    if (walk_.filter.match({{place.parent}, {}, rules}, place.name, row.type, row.id)) return false;
    rules = walk_.filter.rules().descend(rules, place.name);
  }
  return true;
}

// A directory that cannot be listed has inherited what its path had (backup/keep/last_entries.h).
bool Inquiry::hasHeir(const Place& place) {
  const std::optional<NameRow> holder = walk_.catalog.name(place);
  return holder && holder->type == FileType::kDirectory && !walk_.catalog.fullyListed(holder->id);
}

// Whether the last snapshot listed it so, or a dropped directory above it.
bool Inquiry::wasHidden(ObjectId id) {
  while (!walk_.catalog.record(id)) {
    if (walk_.table(kNotesTable).get(noteKey({.reason = Note::kHidden, .id = id}))) return true;
    const std::vector<Place> before = walk_.base().places(id, 1);
    if (before.empty()) break;
    id = before[0].parent;
  }
  return false;
}

bool Inquiry::liesOutside(ObjectId directory) {
  if (const auto found = outside_.find(directory); found != outside_.end()) return found->second;
  Outcome outcome;
  ObjectId above = directory;
  for (size_t depth = 0; outcome.ok() && depth < kDeepest && !walk_.catalog.record(above); ++depth)
    outcome = walk_.source.parentOf({above}, above);
  return outside_[directory] = outcome.code == Outcome::kMountPoint;
}

bool Inquiry::mayBeInside(ObjectId id) {
  if (isStandIn(id) || walk_.source.isMountPoint(id)) return false;
  const ObjectRecord last = *walk_.base().record(id);
  Capture now;
  const Outcome outcome = walk_.source.capture({id}, last.attributes.type, {.status_only = true}, now);
  if (isPostponed(outcome)) return wasHidden(id);
  if (outcome.gone()) return false;
  if (last.attributes.type == FileType::kDirectory) return !liesOutside(id);
  // Nothing tells where a file is, but one that has kept its ctime is in the directories that it was in.
  if (!outcome.ok() || now.attributes.ctime != last.attributes.ctime) return true;
  return std::ranges::any_of(walk_.base().places(id, SIZE_MAX),
                             [&](const Place& place) { return !liesOutside(place.parent); });
}

bool Inquiry::directoryMayBeInside(ObjectId directory) {
  if (const auto found = inside_.find(directory); found != inside_.end()) return found->second;
  const bool inside = mayBeInside(directory);
  return inside_.try_emplace(directory, inside).first->second;
}

// Several tasks may write these rows for one directory, and all write the same.
void Inquiry::putBack(const Link& link, bool is_top, Step& step) {
  const ObjectId id = link.row.id;
  const bool taken = is_top && walk_.catalog.name(link.place);
  const Place place = taken ? placeWithIdSuffix(walk_.catalog, link.place, id) : link.place;
  ObjectRecord record = *walk_.base().record(id);
  if (link.row.type == FileType::kDirectory) {
    // One that was never read has made-up attributes, which must not pass for its own.
    putBackDirectory(id, {.attributes = record.attributes, .old = record.old}, place, step);
    step.put(kUnseenTable, idKey(id), {});
  } else {
    record.old = true;
    putBackFile(id, record, place, step);
  }
  if (is_top || record.old) putNote(step, {.reason = Note::kHidden, .id = id, .error = ENOENT});
  if (!is_top) return;
  step.put(kUnseenTable, unseenObjectKey(id), {});
  oweLookup(step, walk_.state, place);
}

void Inquiry::keepIfInside(ObjectId id, Step& step) {
  const ObjectRecord last = *walk_.base().record(id);
  const FileType type = last.attributes.type;
  const bool directory = type == FileType::kDirectory;
  if (last.data == ObjectRecord::kMissing || walk_.isDamaged(id)) return;
  if (!(directory ? directoryMayBeInside(id) : mayBeInside(id))) return;
  for (Place& place : walk_.base().places(id, SIZE_MAX)) {
    const std::vector<Link> way = droppedWay({id, type}, std::move(place));
    if (way.empty() || !isLetIn(way) || (directory && hasHeir(way.back().place))) continue;
    // The directories stay even if they are deleted, since they say who may read it.
    for (const Link& link : way) {
      if (link.row.type == FileType::kDirectory && !put_back_.insert(link.row.id).second) break;
      putBack(link, &link == &way.back(), step);
    }
    if (directory && way.size() > 1 && !directoryMayBeInside(way[1].row.id))
      putNote(step, {.reason = Note::kHidden, .id = id, .error = ENOENT});
  }
}

void runFind(Walk& walk, const KeyRange& range, Step& step) {
  const std::vector<ObjectId> dropped =
      droppedObjects(walk, range, BackupTask::kFindSurvivors, /*files_too=*/true, step);
  Inquiry inquiry(walk);
  parallelFor(dropped.size(), kRelistConcurrency, [&](size_t i) { inquiry.keepIfInside(dropped[i], step); });
}

// A later try may have succeeded, or the directory may be gone.
bool hidesNames(Walk& walk, const Note& note) {
  if (!lackOf(note).is_error) return false;
  if (note.reason == Note::kUnlisted) return walk.catalog.record(note.id) && !walk.catalog.fullyListed(note.id);
  return note.reason == Note::kLookupFailed && note.place.parent && walk.catalog.record(note.place.parent);
}

void runFindError(Walk& walk, bool /*nothing*/, Step& step) {
  TableReader notes(walk.cache, tonightsNotes(walk.tables, walk.state));
  for (Cursor rows = notes.scan({}); rows.row(); rows.next(), yieldIfBusy()) {
    if (rows.row()->stamp <= walk.state.base_stamp) continue;
    if (hidesNames(walk, decode<Note>(rows.row()->value)))
      return step.spawn(makeTask(BackupTask::kFindSurvivors, KeyRange{}));
  }
}

}  // namespace

// What a repair has taken out must stay out.
bool mayHaveSurvivors(Planner& run) {
  return run.state.base && run.state.repairs == 0 && !run.state.gave_up_contents &&
         run.context.source.info().trust.opensById() && counter(run.stage.counters, kFailedNamesCounter) > 0 &&
         counter(run.stage.counters, kDroppedObjectsCounter) > 0;
}

void planSurvivors(Planner& run) { run.stage.tasks.push_back(makeTask(BackupTask::kFindHidingError, true)); }

void addSurvivorTasks(TaskKinds& kinds, Walk& walk) {
  kinds.add(BackupTask::kFindHidingError, walk, runFindError);
  kinds.add(BackupTask::kFindSurvivors, walk, runFind);
}

}  // namespace sheaf
