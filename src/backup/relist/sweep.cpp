// Holding the tree of the instant against the catalog. The sweep sees the catalog as it was before the instant, since a
// stage does not see its own rows.

#include <algorithm>

#include "backup/relist/project_proofs.h"
#include "backup/relist/proof_tasks.h"
#include "backup/run/change_signs.h"
#include "backup/walk/paths.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr size_t kMostLinks = 65536;
constexpr size_t kMostProjectLevels = 1024;

std::optional<PinnedDirectory> pinnedAs(Walk& walk, ObjectId id) {
  const std::optional<Bytes> row = walk.table(kInstantTable).get(idKey(id));
  return row ? std::optional(decode<PinnedDirectory>(*row)) : std::nullopt;
}

// Of a table of pinKey()s.
std::vector<ObjectId> projectsOf(TableReader& table, ObjectId directory) {
  std::vector<ObjectId> projects;
  for (Cursor rows = table.scan(prefixRange(idKey(directory))); rows.row(); rows.next())
    projects.push_back(keyId(rows.row()->key.substr(kIdBytes)));
  return projects;
}

void spoil(ObjectId project, Step& step) {
  step.count(kSpoiledCounter);
  if (project) notePinning(project, Pinning::kSpoiled, step);
}

void noteStill(ObjectId id, Step& step) {
  step.erase(kNotesTable, noteKey({.reason = Note::kStillChanging, .id = id}));
}

void enter(Walk& walk, const Node& directory, std::vector<ObjectId> above, ObjectId project, Step& step) {
  const Bytes key = idKey(directory.handle.id);
  step.put(kSweptTable, pinKey(directory.handle.id, project), {});
  // No name is empty.
  const SweepTask task{{directory, {key + '\0', prefixRange(key).to}}, std::move(above), project};
  step.spawn(makeTask(BackupTask::kSweep, task, walk.weighRequests(2)));
}

// False if it is not pinned. A directory can be mounted below itself.
bool enterIfPinned(Walk& walk, ObjectId id, std::vector<ObjectId> above, ObjectId project, Step& step) {
  const std::optional<PinnedDirectory> pinned = pinnedAs(walk, id);
  if (!pinned || std::ranges::count(above, id) > 0) return pinned.has_value();
  // It has moved, and what is known of it may be of another project's instant.
  if (project && projectsOf(walk.table(kStillChangingProjectsTable), id) != std::vector{project}) {
    spoil(pinned->node, Unrest::kChanged, project, step);
    return true;
  }
  if (!pinned->listed) noteStill(id, step);
  above.push_back(id);
  enter(walk, pinned->node, std::move(above), project, step);
  return true;
}

class Sweep {
 public:
  Sweep(Walk& walk, const SweepTask& task, Step& step)
      : walk_(walk), task_(task), parent_(task.names.directory), step_(step) {}

  void run() {
    const std::vector<DirectoryEntry> entries = subdirectories();
    std::vector<std::pair<const DirectoryEntry*, std::vector<DirectoryVisit>>> cold;
    for (const DirectoryEntry& entry : entries) {
      if (enterIfPinned(walk_, entry.id, task_.above, task_.project, step_)) continue;
      std::vector<DirectoryVisit> visits = visitsOf(walk_, entry.id);
      if (!walk_.catalog.record(entry.id) || (visits.empty() && listed_)) {
        spoil(parent_, Unrest::kDoubted, task_.project, step_);
      } else if (!visits.empty()) {  // one that was never entered, as a mount point, is listed
        cold.emplace_back(&entry, std::move(visits));
      }
    }
    if (cold.empty()) return;
    if (!walk_.source.info().trust.opensById()) {
      const Outcome outcome = walk_.source.openDirectory(parent_.handle, directory_);
      if (!outcome.ok() && !isExcused(walk_, parent_.handle.id, outcome))
        spoil(parent_, Unrest::kChanged, task_.project, step_);
      if (!outcome.ok()) return;
    }
    parallelFor(cold.size(), kRelistConcurrency, [&](size_t i) { ask(*cold[i].first, cold[i].second); });
  }

 private:
  // Leaves the rest to other tasks, if there are many.
  std::vector<DirectoryEntry> subdirectories() {
    listed_ = pinnedAs(walk_, parent_.handle.id).value_or(PinnedDirectory{}).listed;
    TableReader& table = listed_ ? walk_.table(kInstantTable) : walk_.catalog.names;
    const auto state = [&](const KeyRange& part) {
      return encode(SweepTask{{parent_, part}, task_.above, task_.project});
    };
    std::vector<DirectoryEntry> entries;
    takeSomeNames(walk_, table, task_.names.range, BackupTask::kSweep, state, step_, [&](const Row& row) {
      const NameRow name = listed_ ? nameOf(decode<PinnedEntry>(row.value)) : decodeName(row.value);
      if (name.type != FileType::kDirectory || name.excluded) return false;
      entries.push_back({parseNameKey(row.key).name, name.type, name.id});
      return true;
    });
    return entries;
  }

  static NameRow nameOf(const PinnedEntry& entry) { return {entry.id, entry.type}; }

  void ask(const DirectoryEntry& entry, const std::vector<DirectoryVisit>& visits) {
    Node node = visits.back().node;
    Capture capture;
    const CaptureRequest status{.status_only = true,
                                .known_id = entry.id,
                                .known_mounts = &walk_.state.wind_down.source.mounts,
                                .run_began = walk_.run_began};
    const Outcome outcome = directory_ ? directory_->capture({entry.name, entry.type}, status, capture)
                                       : walk_.source.capture(node.handle, entry.type, status, capture);
    if (capture.newly_covers) listNewlyCovered({parent_.handle.id, entry.name}, step_);
    if (isExcused(walk_, entry.id, outcome)) return;
    if (!outcome.ok() || capture.handle.id != entry.id) return spoil(parent_, Unrest::kDoubted, task_.project, step_);
    if (directory_) node.handle = capture.handle;
    if (!provesListing(visits, visitOf(node, capture))) {
      spoil(node, Unrest::kChanged, task_.project, step_);
    } else if (!node.policy.replace_names) {
      noteStill(entry.id, step_);
    }
    std::vector<ObjectId> above = task_.above;
    // Listings of different times can form a cycle. Only the whole tree's pin is sure to hold one of its directories.
    if (task_.project) {
      if (above.size() > kMostProjectLevels || std::ranges::count(above, entry.id) > 0)
        return spoil(task_.project, step_);
      above.push_back(entry.id);
    }
    // The next try is to know all that are still changing.
    enter(walk_, node, std::move(above), task_.project, step_);
  }

  Walk& walk_;
  const SweepTask& task_;
  const Node& parent_;
  Step& step_;
  bool listed_ = false;  // its entries are in kInstantTable
  std::unique_ptr<Directory> directory_;
};

using NewEntries = std::vector<std::pair<Place, PinnedEntry>>;

// Calls `body` for each directory that the pin has listed, with those of its entries that the catalog lacked.
void forEachListed(Walk& walk, BackupTask kind, const KeyRange& range, Step& step,
                   const std::function<void(const Node&, const NewEntries&)>& body) {
  forEachId(walk, walk.table(kInstantTable), kind, range, step, [&](ObjectId, auto rows) {
    const auto pinned = decode<PinnedDirectory>(rows[0].value);
    NewEntries entries;
    for (const OwnedRow& row : rows.subspan(1)) {
      const auto entry = decode<PinnedEntry>(row.value);
      if (entry.is_new) entries.emplace_back(parseNameKey(row.key), entry);
    }
    if (pinned.listed) body(pinned.node, entries);
  });
}

bool wasSwept(Walk& walk, ObjectId directory) { return !projectsOf(walk.table(kSweptTable), directory).empty(); }

bool isEntered(Walk& walk, ObjectId directory) {
  return walk.catalog.record(directory) && !visitsOf(walk, directory).empty();
}

void spoilListed(Walk& walk, ObjectId directory, Step& step) {
  const std::vector<DirectoryVisit> visits = visitsOf(walk, directory);
  for (const ObjectId project : projectsOf(walk.table(kSweptTable), directory))
    visits.empty() ? spoil(project, step) : spoil(visits.back().node, Unrest::kChanged, project, step);
}

// The catalog keeps a subdirectory that had left by the instant, so nothing is proved of a project there.
void noteChangeIfLeft(Walk& walk, ObjectId directory, Step& step) {
  for (Cursor rows = walk.catalog.names.scan(prefixRange(idKey(directory))); rows.row(); rows.next()) {
    const NameRow held = decodeName(rows.row()->value);
    if (held.type != FileType::kDirectory || held.excluded || visitsOf(walk, held.id).empty()) continue;
    const std::optional<Bytes> pinned = walk.table(kInstantTable).get(rows.row()->key);
    if (!pinned || decode<PinnedEntry>(*pinned).id != held.id) noteChange(step, held.id, ChangeSign::kLeft);
  }
}

// A file that has lost its name was touched, and is listed. Any other may be untouched.
void checkOutstandingFile(Walk& walk, ObjectId id, Step& step) {
  const std::optional<ObjectRecord> record = walk.catalog.record(id);
  if (!record || (!record->old && record->data != ObjectRecord::kMissing)) return;
  for (const Place& place : walk.catalog.places(id, kMostLinks)) {
    if (!wasSwept(walk, place.parent)) continue;
    const Found found = findAt(walk, id, place);
    if (found.handle || found.directory_lost || found.failed) spoilListed(walk, place.parent, step);
  }
}

void sweepFrom(Walk& walk, const Node& top, ObjectId project, Step& step) {
  const ObjectId id = top.handle.id;
  if (enterIfPinned(walk, id, {}, project, step)) return;
  DirectoryVisit met;
  const Outcome outcome = meet(walk, top, met);
  if (!project && isExcused(walk, id, outcome)) return;
  if (!outcome.ok() || !provesListing(visitsOf(walk, id), met)) spoil(top, Unrest::kChanged, project, step);
  enter(walk, top, {}, project, step);
}

}  // namespace

void spoil(const Node& directory, Unrest kind, ObjectId project, Step& step) {
  noteUnrest(directory, kind, step);
  spoil(project, step);
}

bool isExcused(Walk& walk, ObjectId id, Outcome outcome) {
  if (outcome.code == Outcome::kHidden || outcome.code == Outcome::kMountPoint) return true;
  const std::optional<ObjectRecord> record = outcome.code == Outcome::kFailed ? walk.catalog.record(id) : std::nullopt;
  return record && (record->old || !walk.catalog.fullyListed(id));
}

void runSweepRoot(Walk& walk, const RootTask& /*task*/, Step& step) {
  sweepFrom(walk, {walk.source.info().root, kPass}, {}, step);
}

void sweepIfPinned(Walk& walk, ObjectId project, Step& step) {
  if (!walk.table(kStillChangingProjectsTable).get(pinKey({}, project))) return;
  const std::vector<DirectoryVisit> visits = visitsOf(walk, project);
  // Its id would also lead to one that has left the source with a directory above it.
  const std::optional<Place> place = walk.catalog.placeOf(project);
  const bool is_there = !visits.empty() && place && PathFinder(walk).find(project, *place);
  if (!is_there) return spoil(project, step);
  sweepFrom(walk, visits.back().node, project, step);
}

void runSweep(Walk& walk, const SweepTask& task, Step& step) { Sweep(walk, task, step).run(); }

// A directory that is new is walked from the entry that leads to it.
void runTakeIn(Walk& walk, const KeyRange& range, Step& step) {
  forEachListed(walk, BackupTask::kTakeIn, range, step, [&](Node directory, const NewEntries& pinned) {
    if (pinned.empty() || !isEntered(walk, directory.handle.id)) return;
    directory.policy = kPass;
    directory.listed_before = true;
    std::vector<Entry> entries;
    for (const auto& [place, entry] : pinned) {
      // With no number it is looked up, though it may have that of the object whose name it has taken.
      entries.push_back({.listed = {place.name, entry.type}, .held = walk.catalog.name(place), .shown = false});
    }
    // These names are of another time than the rest.
    voidListing(directory, step);
    spawnBatches(walk, directory, std::move(entries), nullptr, step);
  });
}

void runCheckPinned(Walk& walk, const KeyRange& range, Step& step) {
  forEachListed(walk, BackupTask::kCheckPinned, range, step, [&](const Node& directory, const NewEntries& pinned) {
    if (!wasSwept(walk, directory.handle.id)) return;
    if (!isEntered(walk, directory.handle.id)) return step.count(kSpoiledCounter);
    noteChangeIfLeft(walk, directory.handle.id, step);
    // A file that keeps moving can have dodged every lookup, but not the instant.
    for (const auto& [place, entry] : pinned) {
      if (isHeld(walk, walk.catalog.name(place), entry)) continue;
      if (entry.type == FileType::kDirectory) {
        noteChange(step, place.parent, ChangeSign::kMoved);
      } else {
        putNote(step, {.reason = Note::kSlipped, .place = place});
      }
    }
  });
}

void runCheckLosses(Walk& walk, const KeyRange& range, Step& step) {
  forEachId(walk, walk.table(kLossesTable), BackupTask::kCheckLosses, range, step, [&](ObjectId id, auto rows) {
    for (const OwnedRow& row : rows) {
      const auto kind = static_cast<LossRow>(row.key[kIdBytes]);
      if (kind == LossRow::kOutstandingListing && wasSwept(walk, id)) spoilListed(walk, id, step);
      if (kind == LossRow::kOutstandingFile) checkOutstandingFile(walk, id, step);
    }
  });
}

}  // namespace sheaf
