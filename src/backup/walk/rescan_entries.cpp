#include "backup/walk/rescan_entries.h"

#include <algorithm>

#include "backup/run/change_signs.h"
#include "backup/walk/decide.h"
#include "backup/walk/paths.h"
#include "backup/walk/postpone.h"
#include "backup/walk/sightings.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

constexpr size_t kRowsPerCopy = 16384;
// More in one directory are a drop, which waits with what is outstanding.
constexpr size_t kNewNamesAtOnce = 64;

bool wasUnscanned(Walk& walk, ObjectId directory, const Entry& entry) {
  return hasRow(walk, kLastUnscannedTable, nameKey(directory, entry.listed.name));
}

// Whether a change at `instant` would get a later stamp, from a clock that is so far behind.
bool isBefore(Time stamp, Time instant, int64_t lag_ms) {
  const int64_t tick_ms = stamp.nanoseconds != 0 ? 20 : 2020;
  const int64_t limit_ms = instant.seconds * 1000 + instant.nanoseconds / 1'000'000 - std::max(lag_ms, tick_ms);
  return stamp < Time{limit_ms / 1000, stamp.nanoseconds != 0 ? static_cast<uint32_t>(limit_ms % 1000) * 1'000'000 : 0};
}

bool isSaved(const Entry& entry) { return !entry.isUnheld() && !entry.held->excluded; }

// As far as the listing alone tells, the catalog has another object under that name, or none.
bool isNew(const Entry& entry) {
  const DirectoryEntry& listed = entry.listed;
  if (!isSaved(entry)) return true;
  if (listed.id) return listed.id != entry.held->id;
  return listed.type != FileType::kUnknown && listed.type != entry.held->type;
}

// A file that an earlier night has looked at, and left unread.
bool isOutstanding(Walk& walk, ObjectId directory, const Entry& entry) {
  return isSaved(entry) && entry.held->type != FileType::kDirectory &&
         hasRow(walk, kLastPendingTable, idKey(entry.held->id)) && !wasUnscanned(walk, directory, entry);
}

bool listingsTellApart(const Walk& walk, ObjectId id) {
  return walk.source.info().lists_ids || walk.source.numberOf(id) != 0;
}

bool isLinkedOrLarge(Walk& walk, ObjectId id, const ObjectRecord& record) {
  return record.attributes.links > 1 || walk.catalog.places(id, 2).size() > 1 || waitsForTurn(record);
}

bool isSmallAndOutstanding(Walk& walk, ObjectId directory, const Entry& entry) {
  if (!isOutstanding(walk, directory, entry)) return false;
  return !isTakenAlone(walk, entry.held->id, walk.catalog.record(entry.held->id).value_or(ObjectRecord{}));
}

// It was set aside as small with no lookup, and the listing cannot show that its name has gone to another file. Later
// nights ask for such a file alone, which would never save the other.
bool isOutstandingAndMayBeReplaced(Walk& walk, ObjectId directory, const Entry& entry) {
  if (!isOutstanding(walk, directory, entry) || listingsTellApart(walk, entry.held->id)) return false;
  return !isLinkedOrLarge(walk, entry.held->id, walk.catalog.record(entry.held->id).value_or(ObjectRecord{}));
}

bool wasRead(Walk& walk, ObjectId id) {
  const std::optional<ObjectRecord> record = walk.catalog.record(id);
  return record && !record->old && record->data != ObjectRecord::kMissing;
}

// It may have been set aside as small, and its file have been met under another name since. This name may have another.
bool isOutstandingAndWasMet(Walk& walk, ObjectId directory, const Entry& entry) {
  if (!isOutstanding(walk, directory, entry)) return false;
  const auto is_new = [&](const Place& place) {
    return walk.base().name(place).value_or(NameRow{}).id != entry.held->id;
  };
  return wasRead(walk, entry.held->id) ||
         std::ranges::any_of(walk.catalog.places(entry.held->id, kMostPlacesOfOutstanding), is_new);
}

bool hasOtherNumber(const Walk& walk, const Entry& entry) {
  const uint64_t held = walk.source.numberOf(entry.held->id);
  return held != 0 && entry.listed.number != 0 && entry.listed.number != held;
}

// A saved entry that the run has not reached by its wind-down. One that is outstanding is found by any of its file's
// names, so this one must be known to be still that file's.
bool needsLook(Walk& walk, ObjectId directory, const Entry& entry) {
  return isSaved(entry) && (!isOutstanding(walk, directory, entry) || isNew(entry) || hasOtherNumber(walk, entry));
}

// Reading what is outstanding could take the whole night, in which nobody's edits would be found.
void postponeOutstanding(Walk& walk, const Node& directory, std::vector<Entry>& entries, Step& step) {
  const ObjectId id = directory.handle.id;
  const bool drop = hasRow(walk, kLastPendingTable, idKey(id)) ||
                    std::ranges::count_if(entries, std::mem_fn(&Entry::isUnheld)) > std::ptrdiff_t{kNewNamesAtOnce};
  const size_t postponed = std::erase_if(entries, [&](const Entry& entry) {
    const bool waits = entry.isUnheld()
                           ? drop
                           : isSmallAndOutstanding(walk, id, entry) && !isNew(entry) && !hasOtherNumber(walk, entry);
    // A later night may take it by its id, to which no rule applies.
    return waits && !urgencyBelow(walk, directory, entry.listed.name).any() && !ruleAgainstHeld(walk, directory, entry);
  });
  if (postponed == 0) return;
  Node rest = directory;
  rest.takes = Node::kOutstanding;
  leaveOutstandingListing(id, ListTask{std::move(rest)}, step);
}

// A subdirectory that surely has the name still is left by its id, which spares the next night this listing.
void leaveUnscanned(Walk& walk, ObjectId directory, const Entry& entry, Step& step) {
  const NameRow& held = *entry.held;
  const DirectoryEntry& listed = entry.listed;
  const bool same =
      listed.id ? listed.id == held.id : listed.number != 0 && listed.number == walk.source.numberOf(held.id);
  if (held.type != FileType::kDirectory || !same || isNew(entry)) return requireRescan(step, {directory, listed.name});
  putUnlisted(step, held.id, kPostponed.error);
  leaveListing(walk, {{held.id}, kRescan}, step);
}

// A list and the catch-up also try again what the walk could not list.
bool leavesToRescan(const Walk& walk, const Node& directory) {
  return keepsPlace(walk.state) && (walk.state.during(kWalkPhase) || directory.policy == kRescan);
}

}  // namespace

bool isLooking(const BackupState& state) { return state.during(kTreeWalk) || state.during(kDamagedWalk); }

bool isPartOfRescan(Walk& walk, ObjectId directory) {
  const auto has_rows = [&](TableReader& table) { return table.scan(prefixRange(idKey(directory))).row() != nullptr; };
  // Single names count too: their listing would take the place of the one that is outstanding, and leave out what is
  // new.
  return has_rows(walk.catalog.names) || has_rows(walk.table(kLastUnscannedTable)) ||
         walk.base().fullyListed(directory);
}

// A listing would leave it to a later stage, which a short night may never reach.
bool isTakenAlone(Walk& walk, ObjectId id, const ObjectRecord& record) {
  const bool may_have_grown = record.old && walk.state.wind_down.goes_on;
  return record.attributes.type == FileType::kDirectory || isLinkedOrLarge(walk, id, record) || may_have_grown;
}

void copyUnscanned(Walk& walk, const KeyRange& range, Step& step) {
  size_t count = 0;
  for (Cursor rows = walk.table(kLastUnscannedTable).scan(range); rows.row(); rows.next()) {
    if (++count > kRowsPerCopy)
      return step.spawn(makeTask(BackupTask::kCopyUnscanned, KeyRange{Bytes(rows.row()->key), range.to}));
    requireRescan(step, parseNameKey(rows.row()->key));
  }
}

void selectEntries(Walk& walk, const Node& directory, std::vector<Entry>& entries, Step& step) {
  const ObjectId id = directory.handle.id;
  if (directory.policy == kFillIn) {
    std::erase_if(entries, std::not_fn(isNew));
  } else if (directory.policy != kRescan) {
    return;
  } else if (directory.takes == Node::kOutstanding) {
    std::erase_if(entries, [&](const Entry& entry) {
      return !isNew(entry) && !isSmallAndOutstanding(walk, id, entry) && !isOutstandingAndWasMet(walk, id, entry) &&
             !isOutstandingAndMayBeReplaced(walk, id, entry);
    });
  } else if (directory.takes == Node::kUnscanned) {
    std::erase_if(entries, [&](const Entry& entry) { return !wasUnscanned(walk, id, entry); });
  } else if ((walk.state.during(kTreeWalk) || walk.state.during(kListPhase)) &&
             walk.state.wind_down.postponing == WindDownState::kListingsToo) {
    postponeOutstanding(walk, directory, entries, step);
  }
}

namespace {

// One view needs no proof.
bool provesByStillness(const Walk& walk) {
  const BackupState& state = walk.state;
  return keepsPlace(state) && (state.during(kWalkPhase) || state.during(kListPhase)) &&
         (state.wind_down.goes_on || !walk.source.info().trust.frozen());
}

// Whether its names can have changed since the rescan began, though its times are older.
bool mayHideChange(const Walk& walk, const Capture& directory) {
  const WindDownState& wind_down = walk.state.wind_down;
  const Time began = wind_down.rescan_progress.began;
  if (walk.source.info().trust.frozen() && wind_down.tonight == began) return directory.misses_names;
  return directory.misses_names ||
         (directory.clients_stamp && !isBefore(directory.attributes.ctime, began, kSlowestClient / 1ms));
}

struct Stillness {
  Outcome outcome;
  Capture status;
  bool changed_lately = false;  // during its listing, perhaps
};

// Signs of change the directory unless it is as when the rescan began. Without a listing it is being asked again.
Stillness askStillness(Walk& walk, const Handle& directory, std::optional<Time> listing_began, Step& step) {
  const bool frozen = walk.source.info().trust.frozen();
  Capture now;
  const Outcome outcome = walk.source.capture(directory, FileType::kDirectory, {.status_only = true}, now);
  if (isPostponed(outcome)) return {outcome};
  if (frozen) now.stale_for = {};
  const RescanProgress& rescan_progress = walk.state.wind_down.rescan_progress;
  const Attributes& attributes = now.attributes;
  const auto is_old = [&](int64_t lag_ms) {
    return !rescan_progress.undated && isBefore(attributes.ctime, rescan_progress.began, lag_ms);
  };
  // Where no record says that it has changed at all, a server that shows no new stamps is believed to within a day.
  int64_t shown_lag_ms = std::min<Duration>(now.clock_lag, 24h) / 1ms;
  bool still = outcome.ok() && is_old(std::max(walk.source.info().clock_lag_ms, shown_lag_ms));
  bool differs = !outcome.ok();
  // A record needs no clock: one from before the rescan can prove it still, and a later one that it was not.
  const Cursor rows = walk.catalog.objects.scan(partRange(directory.id, ObjectPart::kRecord));
  if (const ObjectRecord last = rows.row() ? decodeRecord(rows.row()->value) : ObjectRecord{.old = true};
      outcome.ok() && !last.old) {
    const bool same = last.attributes.ctime == attributes.ctime && last.attributes.mtime == attributes.mtime;
    differs = !same;
    if (!same) shown_lag_ms = now.clock_lag / 1ms;
    // Its listing has answered for the server's clock, of which this walker may have seen less.
    if (same && !listing_began) shown_lag_ms = 0;
    still = is_old(std::max(walk.source.info().clock_lag_ms, shown_lag_ms));
    // So can one of the view on which it began, unless that was made within the stamp's tick.
    const bool is_older =
        rows.row()->stamp <= rescan_progress.stamp || (rows.row()->stamp <= rescan_progress.view_stamp && is_old(0));
    still = is_older ? still || (same && (last.settled || frozen)) : still && same;
  }
  // Passes compare the names there, but they serve only one night, and may be cut.
  if (still && mayHideChange(walk, now)) {
    step.count(kDisturbedRescanCounter);
    noteChange(step, directory.id, ChangeSign::kEarlier);
  }
  if (still) return {{}, std::move(now)};
  const auto predates = [&](Time time) {
    return outcome.ok() &&
           isBefore(attributes.ctime, time, std::max(walk.state.wind_down.source.clock_lag_ms, shown_lag_ms));
  };
  const bool is_earlier =
      !rescan_progress.undated && walk.state.wind_down.goes_on && predates(walk.state.wind_down.tonight);
  step.count(kDisturbedRescanCounter);
  noteChange(step, directory.id, is_earlier ? ChangeSign::kEarlier : ChangeSign::kSinceRescan);
  // Doubt about the server's clock alone names no directory.
  const Time since = listing_began.value_or(rescan_progress.began);
  const int64_t lag_ms = walk.state.wind_down.source.clock_lag_ms;
  const bool is_recent = !isBefore(attributes.ctime, since, lag_ms) && !isBefore(wallClock(), attributes.ctime, lag_ms);
  const bool changed_lately = !frozen && (is_recent || (differs && !predates(since)));
  return {{}, std::move(now), changed_lately};
}

// Its one listing may lack a name that was being saved over. A log would bring that name, and a pass takes this back.
void listAsChanging(const Walk& walk, ObjectId directory, Step& step) {
  if (!walk.state.logged) putNote(step, {.reason = Note::kStillChanging, .id = directory});
}

}  // namespace

Outcome checkStillness(Walk& walk, const Handle& directory, Time began, Step& step) {
  if (!provesByStillness(walk)) return {};
  const auto [outcome, status, changed_lately] = askStillness(walk, directory, began, step);
  if (!outcome.ok()) return outcome;
  if (changed_lately) listAsChanging(walk, directory.id, step);
  if (status.stale_for > 0s) {
    step.put(kUnconfirmedTable, idKey({}), encode<uint64_t>(status.stale_for / 1s));
    step.put(kUnconfirmedTable, idKey(directory.id), {});
  } else {
    leaveOutstandingWayTo(walk, directory.id, status, step);
  }
  return {};
}

Outcome confirmStillness(Walk& walk, const Handle& directory, Step& step) {
  const auto [outcome, status, changed] = askStillness(walk, directory, std::nullopt, step);
  if (changed && status.stale_for > 0s) listAsChanging(walk, directory.id, step);
  return outcome;
}

void leaveOutstandingWayTo(const Walk& walk, ObjectId id, const Capture& capture, Step& step) {
  if (!capture.by_path && walk.source.info().trust.ids != Trust::Ids::kByPath) return;
  step.count(kByPathCounter);
  if (id != walk.catalog.root) step.put(kUnconfirmedTable, wayToKey(id), {});
}

void checkEntry(Walk& walk, const Node& parent, const Facts& facts, Step& step) {
  if (!facts.captured || !keepsPlace(walk.state)) return;
  const Entry& entry = *facts.entry;
  const ObjectId id = parent.handle.id;
  if (isPostponed(*facts.captured) && isSaved(entry) &&
      (entry.held->type != FileType::kDirectory || !facts.id || facts.type != FileType::kDirectory) &&
      !ruleAgainstHeld(walk, parent, entry)) {
    leaveEntry(walk, parent, entry, step);
  }
  if (!walk.state.during(kWalkPhase)) return;
  const uint64_t number = facts.captured->ok() ? walk.source.numberOf(facts.id) : 0;
  const bool replaced = number != 0 && entry.listed.number != 0 && number != entry.listed.number && facts.id &&
                        facts.type != FileType::kDirectory;
  if (facts.captured->gone() || replaced) noteDisturbed(walk, id, step);
}

void noteDisturbed(const Walk& walk, ObjectId id, Step& step) {
  if (!keepsPlace(walk.state)) return;
  step.count(kDisturbedRescanCounter);
  noteChange(step, id, ChangeSign::kSinceRescan);
}

void loseOutstandingFiles(Walk& walk, const NamesTask& task, Step& step) {
  if (spawnNameRanges(walk, walk.catalog.names, BackupTask::kLoseOutstanding, task, kBatchEntries, step)) return;
  for (Cursor rows = walk.catalog.names.scan(task.range); rows.row(); rows.next()) {
    const Entry entry{{parseNameKey(rows.row()->key).name}, decodeName(rows.row()->value)};
    if (isOutstanding(walk, task.directory.handle.id, entry) && !wasRead(walk, entry.held->id))
      skipObject(walk, {{{entry.held->id}, kRescan}, entry.held->type}, {Outcome::kAbsent}, {}, step);
  }
}

void leaveListing(Walk& walk, const Node& directory, Step& step) {
  if (!leavesToRescan(walk, directory)) return;
  const ObjectId id = directory.handle.id;
  if (directory.takes == Node::kUnscanned) return copyUnscanned(walk, prefixRange(idKey(id)), step);
  if (directory.takes == Node::kAll && isPartOfRescan(walk, id)) requireRescan(step, {id});
}

void leaveEntry(Walk& walk, const Node& directory, const Entry& entry, Step& step) {
  if (leavesToRescan(walk, directory) && needsLook(walk, directory.handle.id, entry))
    leaveUnscanned(walk, directory.handle.id, entry, step);
}

void leaveFile(Walk& walk, const FileTask& file, const Attributes& attributes, const ObjectRecord& saved, Step& step) {
  if (!keepsPlace(walk.state) || !walk.state.during(kWalkPhase) || file.type != FileType::kRegular || file.links > 1)
    return;
  // It waits behind what is outstanding, so to come back for it first would only take that time away.
  if (waitsForTurn(saved)) return;
  // Reading a young file again is part of the rescan. If the next rescan began first, it would ask for the same.
  const bool unchanged = attributes.type != FileType::kUnknown && attributes.ctime == saved.attributes.ctime;
  if (saved.settled || !(unchanged || (isLooking(walk.state) && attributes.type == FileType::kUnknown))) return;
  if (const std::optional<Place> place = walk.catalog.placeOf(file.node.handle.id)) requireRescan(step, *place);
}

bool locateFile(Walk& walk, FileTask& file, Step& step) {
  const ObjectId id = file.node.handle.id;
  PathFinder finder(walk, PathFinder::kRemembering);
  // Where listings do not show which file a name leads to, no other call finds that one has gone to a new file.
  const bool asks_all = !listingsTellApart(walk, id);
  // It may be pending for a name too many. Arbitration comes last, when the night may have no time to ask.
  const bool uncounted = walk.catalog.record(id).value_or(ObjectRecord{}).attributes.links == 0;
  std::optional<Handle> found;
  bool has_lost_name = false;
  for (const Place& place : walk.catalog.places(id, kMostPlacesOfOutstanding)) {
    if (found && !asks_all && !uncounted) break;
    std::optional<Handle> handle = finder.find(id, place);
    if (!handle && finder.failure().ok()) step.put(kLossesTable, missedNameKey(id, place), {});
    // If the rescan has seen the name gone, to miss it is no news.
    has_lost_name |= !handle && walk.catalog.path(place.parent);
    if (!found) found = std::move(handle);
  }
  has_lost_name &= walk.source.allows(WindDownSource::Calls::kAll);
  if (!found && has_lost_name && !finder.failure().ok()) {
    skipObject(walk, file, finder.failure(), {}, step);
    return false;
  }
  if (!found) {
    if (has_lost_name) loseInRescan(walk, id, step);
    return false;
  }
  if (has_lost_name && asks_all) noteDisturbed(walk, id, step);
  file.node.handle = std::move(*found);
  file.unlocated = false;
  return true;
}

void loseInRescan(Walk& walk, ObjectId id, Step& step) {
  putNote(step, {.reason = Note::kVanished, .id = id});
  noteDisturbed(walk, id, step);
}

}  // namespace sheaf
