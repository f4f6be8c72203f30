#include "backup/keep/tidy.h"

#include <algorithm>
#include <ranges>

#include "backup/keep/last_entries.h"
#include "backup/night/wind_down.h"
#include "backup/walk/sightings.h"
#include "backup/walk/unseen.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

// The lookups that a task has in flight.
constexpr size_t kAtOnce = 16;
constexpr size_t kRowsPerDrop = 16384;
// An object is met in one more place only if it moves while it is walked.
constexpr size_t kMostPlaces = 1024;
constexpr size_t kMostRemembered = 250'000;

struct DropTask {
  bool entries = false;  // `range` is of the names table, and otherwise of the rows of `id`
  KeyRange range;
  ObjectId id;
  std::vector<uint64_t> keep_attempts;
  bool may_pass_on = false;  // the entries, to an heir
};

Partitioning tidying(SegmentCache& cache, const Tables& tables, size_t width) {
  const uint64_t rows = joinRows(cache, tableOf(tables, inputOf(kOrphanTable)), tableOf(tables, kObjectsTable), 2048);
  return {BackupTask::kTidy, rows, kIdBytes, shareOf(width, 2)};
}

Partitioning salvaging(size_t width) { return {BackupTask::kSalvageNames, 4096, 0, shareOf(width, 2)}; }
Partitioning mending(size_t width) { return {BackupTask::kMendBacklinks, 4096, 0, shareOf(width, 2)}; }

// The seal would have to look the object up to find this out of date.
void dropNote(ObjectId id, Step& step) { step.erase(kNotesTable, noteKey({.reason = Note::kVanished, .id = id})); }

// False if it takes more than the summary.
bool tidyBySummary(ObjectId id, const std::optional<ObjectSummary>& summary, Step& step) {
  if (!summary || summary->type == FileType::kDirectory) return false;
  if (!summary->places.empty()) return true;
  if (!summary->bare) return false;
  step.erase(kObjectsTable, recordKey(id));
  if (summary->old) dropNote(id, step);
  return true;
}

}  // namespace

void planTidy(Planner& run) { run.partition(inputOf(kOrphanTable), tidying(run.cache, run.stage.tables, run.width)); }

void planMending(Planner& run) {
  const Table changed = newerThan(run.stage.tables[kObjectsTable], run.state.base_stamp);
  planPartitions(run.cache, changed, mending(run.width), run.stage.tasks);
}

void planSalvagingNames(Planner& run) {
  const Table changed = newerThan(run.stage.tables[kNamesTable], run.state.base_stamp);
  planPartitions(run.cache, changed, salvaging(run.width), run.stage.tasks);
}

Tidier::Tidier(Walk& walk, const Stage& stage)
    : walk_(walk),
      state_(walk.state),
      catalog_(walk.catalog),
      width_(walk.source.info().width),
      judge_(walk.cache, stage.tables, catalog_, state_.base_stamp),
      leaves_pending_(state_.base && leftNamesPending(stage.counters, state_)),
      orphans_(walk.cache, tableOf(stage.tables, inputOf(kOrphanTable))),
      changed_(walk.cache, newerThan(tableOf(stage.tables, kObjectsTable), state_.base_stamp)),
      summaries_(walk.cache, stage.tables),
      tidying_(tidying(walk.cache, stage.tables, width_)) {}

void Tidier::addTasks(TaskKinds& kinds) {
  kinds.add(BackupTask::kTidy, *this, &Tidier::tidy);
  kinds.add(BackupTask::kDrop, [this](const Task& task, Step& step) { drop(task.state, step); });
  kinds.add(BackupTask::kSalvageNames, *this, &Tidier::salvageNames);
  kinds.add(BackupTask::kMendBacklinks, *this, &Tidier::mendBacklinks);
}

void Tidier::tidy(const KeyRange& range, Step& step) {
  if (spawnPartitions(orphans_, range, tidying_, step)) return;
  std::vector<Bytes> keys;
  std::vector<Bytes> nameless;
  std::vector<ObjectId> renamed;
  for (Cursor rows = orphans_.scan(range); rows.row(); rows.next()) {
    const ByteView key = rows.row()->key;
    if (!rows.row()->value.empty()) {
      // It has a name again. Only the records of late moves could tell that this is not below itself.
      if (state_.missesRecords()) renamed.push_back(keyId(key));
      continue;
    }
    if (key.substr(kIdBytes) != OrphanRow::kDead) {
      (key.size() == kIdBytes ? nameless : keys).emplace_back(key);
    } else if (isCutShort(walk_)) {
      // Any other run can ask.
      step.put(kDeletedTable, key.substr(0, kIdBytes), {});
    }
  }
  const std::vector<std::optional<ObjectSummary>> summaries = summaries_.of(nameless);
  for (size_t i = 0; i < nameless.size(); ++i) {
    if (!tidyBySummary(keyId(nameless[i]), summaries[i], step)) {
      keys.push_back(nameless[i]);
    } else if (summaries[i]->places.empty() && !summaries[i]->missing) {
      countDropped(keyId(nameless[i]), step);
    }
  }
  std::ranges::sort(keys);
  for (std::span<const Bytes> rest(keys); !rest.empty();) {
    const std::span<const Bytes> some = rest.first(std::min(rest.size(), CatalogView::kMostPrefetched));
    prefetch(some);
    parallelFor(some.size(), kAtOnce, [&](size_t i) { tidyOne(some[i], step); });
    rest = rest.subspan(some.size());
  }
  parallelFor(renamed.size(), kBatchConcurrency, [&](size_t i) {
    const std::optional<ObjectRecord> record = catalog_.record(renamed[i]);
    if (record && record->attributes.type == FileType::kDirectory) dropIfDetached(renamed[i], step);
  });
}

void Tidier::prefetch(std::span<const Bytes> keys) {
  std::vector<Bytes> ids;
  for (const Bytes& key : keys) ids.push_back(key.substr(0, kIdBytes));
  catalog_.objects.prefetch(std::move(ids));
  std::vector<ObjectId> climbing;
  for (const Bytes& key : keys) {
    // A file that may be nameless stays if it has any name at all.
    const std::optional<ObjectRecord> record = catalog_.record(keyId(key));
    if (key.size() > kIdBytes || !record || record->attributes.type == FileType::kDirectory)
      climbing.push_back(keyId(key));
  }
  catalog_.prefetchWaysUp(std::move(climbing));
}

void Tidier::tidyOne(ByteView key, Step& step) {
  const ObjectId id = keyId(key);
  const ByteView what = key.substr(kIdBytes);
  if (what == OrphanRow::kSurplusNames) {
    trimNames(id, step);
  } else if (what == OrphanRow::kEntries) {
    dropFormerEntries(id, step);
  } else if (what == OrphanRow::kBroken) {
    salvage(id, step);
  } else if (what == OrphanRow::kTooFewLinks) {
    raiseCount(id, *catalog_.record(id), catalog_.places(id, SIZE_MAX).size(), step);
  } else if (what == OrphanRow::kChunks) {
    const std::optional<ObjectRecord> record = catalog_.record(id);
    std::vector<uint64_t> used;
    if (record && record->data == ObjectRecord::kChunked) used.push_back(record->attempt);
    if (record && record->unfinished) used.push_back(record->unfinished->attempt);
    dropRows(id, partRange(id, ObjectPart::kChunk), used, step);
  } else if (id != catalog_.root) {
    dropIfDetached(id, step);
  }
}

bool Tidier::mayPassOn(ObjectId directory) {
  return leaves_pending_ && wasInherited(walk_, directory) && !orphans_.get(deathKey(directory));
}

void Tidier::countDropped(ObjectId id, Step& step) {
  if (!orphans_.get(deathKey(id))) step.count(kDroppedObjectsCounter);
}

void Tidier::dropIfDetached(ObjectId id, Step& step) {
  const std::optional<ObjectRecord> record = catalog_.record(id);
  const bool file = record && record->attributes.type != FileType::kDirectory;
  const std::vector<Place> places = catalog_.places(id, file ? 1 : kMostPlaces);
  if (places.empty()) {
    const bool may_pass_on = record && !file && mayPassOn(id);
    if (may_pass_on && passOnToHeir(walk_, id, step)) return;
    dropRows(id, prefixRange(idKey(id)), {}, step);
    if (record && record->data != ObjectRecord::kMissing) countDropped(id, step);
    if (record && record->old) dropNote(id, step);
    if (file) return;
    const DropTask entries{.entries = true, .range = prefixRange(idKey(id)), .may_pass_on = may_pass_on};
    return step.spawn(makeTask(BackupTask::kDrop, entries, shareOf(width_, 64)));
  }
  // Directories that were listed at different times can hold one another.
  if (file || isReached(id)) return;
  for (const Place& place : places) takeName(id, place, step);
  dropIfNameless(step, id);
}

// By any way up. It remembers the ways that it finds, or renaming each directory of a deep tree would cost its square.
bool Tidier::isReached(ObjectId directory) {
  std::map<ObjectId, ObjectId> came_from{{directory, {}}};
  for (std::vector<ObjectId> open{directory}; !open.empty();) {
    const ObjectId id = open.back();
    open.pop_back();
    if (id == catalog_.root || reached_.contains(id)) {
      if (reached_.size() > kMostRemembered) reached_.clear();
      for (ObjectId below = id; below; below = came_from.at(below)) reached_.insert(below);
      return true;
    }
    for (const Place& place : catalog_.places(id, kMostPlaces)) {
      if (came_from.try_emplace(place.parent, id).second) open.push_back(place.parent);
    }
  }
  return false;
}

void Tidier::takeName(ObjectId id, const Place& place, Step& step) {
  step.erase(kObjectsTable, backlinkKey(id, place.parent, place.name));
  const std::optional<NameRow> row = catalog_.name(place);
  if (row && row->id == id) eraseName(step, place, *row);
}

void Tidier::drop(ByteView task, Step& step) {
  const auto what = decode<DropTask>(task);
  if (what.id) dropRows(what.id, what.entries ? prefixRange(idKey(what.id)) : what.range, what.keep_attempts, step);
  if (what.entries) dropEntries(what.range, what.may_pass_on, step);
}

void Tidier::dropRows(ObjectId id, const KeyRange& range, const std::vector<uint64_t>& keep_attempts, Step& step) {
  if (range.contains(recordKey(id))) {
    forgetUnseenObject(walk_, id, step);
    forgetUnseen(walk_, id, kRescan, step);
  }
  size_t count = 0;
  for (Cursor rows = catalog_.objects.scan(range); rows.row(); rows.next()) {
    const ByteView key = rows.row()->key;
    if (++count > kRowsPerDrop) {
      const DropTask rest{false, {Bytes(key), range.to}, id, keep_attempts};
      return step.spawn(makeTask(BackupTask::kDrop, rest, shareOf(width_, 16)));
    }
    if (keep_attempts.empty() || std::ranges::count(keep_attempts, parseObjectKey(key).first) == 0)
      step.erase(kObjectsTable, key);
  }
}

void Tidier::dropEntries(const KeyRange& range, bool may_pass_on, Step& step) {
  const std::vector<KeyRange> parts = catalog_.names.divide(range, kRowsPerDrop, 256, 0);
  if (parts.size() > 1) {
    for (const KeyRange& part : parts) {
      const DropTask entries{.entries = true, .range = part, .may_pass_on = may_pass_on};
      step.spawn(makeTask(BackupTask::kDrop, entries, shareOf(width_, 16)));
    }
    return;
  }
  for (Cursor rows = catalog_.names.scan(range); rows.row(); rows.next()) {
    const NameRow row = decodeName(rows.row()->value);
    const Place place = parseNameKey(rows.row()->key);
    eraseName(step, place, row);
    if (row.excluded) continue;
    // Going down within the stage saves a deep tree one stage for each level.
    if (!may_pass_on && row.type == FileType::kDirectory && row.id != catalog_.root &&
        catalog_.places(row.id, 2) == std::vector{place}) {
      step.spawn(makeTask(BackupTask::kDrop, DropTask{true, prefixRange(idKey(row.id)), row.id}, shareOf(width_, 64)));
      // This stage takes it for one that stays, and may pass something on to it.
      if (leaves_pending_) dropIfNameless(step, row.id);
    } else {
      dropIfNameless(step, row.id);
    }
  }
}

void Tidier::dropFormerEntries(ObjectId id, Step& step) {
  const std::optional<ObjectRecord> record = catalog_.record(id);
  if (record && record->attributes.type == FileType::kDirectory) return;
  dropRows(id, partRange(id, ObjectPart::kListed), {}, step);
  step.spawn(makeTask(BackupTask::kDrop, DropTask{true, prefixRange(idKey(id))}, shareOf(width_, 64)));
}

void Tidier::salvage(ObjectId id, Step& step) {
  const std::optional<ObjectRecord> record = catalog_.record(id);
  std::vector<Place> places = catalog_.places(id, SIZE_MAX);
  dropFormerEntries(id, step);
  if (!record || (places.empty() && id != catalog_.root)) {
    for (const Place& place : places) takeName(id, place, step);
    if (places.empty()) places.push_back(placeWithIdSuffix(catalog_, {catalog_.root}, id));
    for (const Place& place : places) putLookupFailed(step, place, EIO);
    step.put(kOrphanTable, deathKey(id), {});
    return dropIfNameless(step, id);
  }
  if (record->attributes.type != FileType::kDirectory) return giveUpContents(step, id, *record);
  putUnlisted(step, id, EIO);
  if (record->old) putNote(step, {.reason = Note::kUnreadable, .id = id, .error = EIO});
}

void Tidier::salvageNames(const KeyRange& range, Step& step) {
  TableReader changed(walk_.cache, newerThan(tableOf(walk_.tables, kNamesTable), state_.base_stamp));
  if (spawnPartitions(changed, range, salvaging(width_), step)) return;
  for (Cursor rows = changed.scan(range, Deletions::kShow); rows.row(); rows.next()) {
    const Place place = parseNameKey(rows.row()->key);
    const NameRow row = catalog_.name(place).value_or(NameRow{.excluded = true});
    const auto links = [&](ObjectId id) { return catalog_.objects.get(backlinkKey(id, place.parent, place.name)); };
    const auto giveUp = [&](ObjectId id) {
      takeName(id, place, step);
      dropIfNameless(step, id);
      putLookupFailed(step, place, EIO);
      step.count(kSalvagedCounter);
    };
    const NameRow last = walk_.base().name(place).value_or(NameRow{.excluded = true});
    if (!last.excluded && (row.excluded || row.id != last.id) && links(last.id)) giveUp(last.id);
    if (row.excluded) continue;
    const std::optional<ObjectRecord> record = catalog_.record(row.id);
    if (!record || record->attributes.type != row.type || !links(row.id)) giveUp(row.id);
  }
}

void Tidier::trimNames(ObjectId id, Step& step) {
  const std::optional<ObjectRecord> record = catalog_.record(id);
  const bool file = record && record->attributes.type != FileType::kDirectory;
  const std::set<Place> unseen = file ? judge_.unseen(id) : std::set<Place>{};
  std::vector<Place> places;
  for (auto& [cost, place] : judge_.rank(id)) {
    if (!unseen.contains(place)) places.push_back(std::move(place));
  }
  size_t keeps = id == catalog_.root ? 0 : 1;
  // Such a count may be older than some of the names that were seen. But only a whole log vouches for those.
  if (file && (record->attributes.links > 1 || record->old || record->data == ObjectRecord::kMissing))
    keeps = std::max<size_t>({1, record->attributes.links, state_.missesRecords() ? 0 : places.size()});
  const size_t seen = places.size();
  places.insert(places.end(), unseen.begin(), unseen.end());
  if (file && places.size() > keeps && isCutShort(walk_) && !hasMovedBefore(walk_, id, *record, seen))
    return keepAllNames(id, *record, step);
  if (file && places.size() > keeps && seen < keeps) return raiseCount(id, *record, places.size(), step);
  for (const Place& place : places | std::views::drop(keeps)) {
    takeName(id, place, step);
    if (file) putNote(step, {.reason = Note::kSlipped, .place = place});
    leaveOutstandingLookup(step, state_, place);  // it may be the true one
  }
}

void Tidier::mendBacklinks(const KeyRange& range, Step& step) {
  if (spawnPartitions(changed_, range, mending(width_), step)) return;
  std::vector<std::tuple<Place, ObjectId, uint64_t>> backlinks;
  for (Cursor rows = changed_.scan(range); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    if (key.part != ObjectPart::kBacklink || rows.row()->stamp <= state_.base_stamp) continue;
    backlinks.emplace_back(Place{key.parent, Bytes(key.name)}, key.id, rows.row()->stamp);
  }
  std::ranges::sort(backlinks);
  parallelFor(backlinks.size(), kAtOnce, [&](size_t i) {
    const auto& [place, id, stamp] = backlinks[i];
    const std::optional<NameRow> row = catalog_.name(place);
    if (row && !row->excluded && row->id == id) return;
    // The rescan after a gap has gone by the names alone.
    if (stamp <= state_.gap_stamp) {
      step.erase(kObjectsTable, backlinkKey(id, place.parent, place.name));
      return dropIfNameless(step, id);
    }
    const bool parent_stays = row || catalog_.record(place.parent);
    // The passes have taken the loser for saved, with all that lies below it.
    if (parent_stays && !state_.logged && state_.during(kSealPhase)) return markContested(id, 0, step);
    // A name that is simply missing is no such loser, and the audit must refuse it at first.
    // But the winner's row may have been taken back, if the log has hidden the loser's end.
    if (!row && parent_stays && state_.catch_up.traits.names_victims) {
      if (state_.failed_seals == 0) return;
      putLookupFailed(step, place, EIO);
      step.count(kSalvagedCounter);
    }
    if (const auto record = !row && parent_stays ? catalog_.record(id) : std::nullopt) {
      return putName(step, place, {id, record->attributes.type});
    }
    if (!state_.logged) putNote(step, {.reason = Note::kSlipped, .place = place});
    step.erase(kObjectsTable, backlinkKey(id, place.parent, place.name));
    dropIfNameless(step, id);
  });
}

}  // namespace sheaf
