#include "backup/keep/names.h"

#include <algorithm>

#include "backup/run/tables.h"
#include "backup/walk/walk.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr size_t kMostRemembered = 65536;

// The audit drains the notes.
Table notesIn(const Tables& tables) {
  return tableOf(tables, hasRows(tables, inputOf(kNotesTable)) ? inputOf(kNotesTable) : kNotesTable);
}

}  // namespace

NameJudge::NameJudge(SegmentCache& cache, const Tables& tables, CatalogView& catalog, uint64_t base_stamp)
    : catalog_(catalog),
      unlisted_(cache, tableOf(tables, kUnlistedTable)),
      unseen_(cache, tableOf(tables, kUnseenTable)),
      notes_(cache, notesIn(tables)),
      base_stamp_(base_stamp) {}

std::vector<NameJudge::Name> NameJudge::namesOf(ObjectId id) {
  std::vector<Name> names;
  for (Cursor rows = catalog_.objects.scan(partRange(id, ObjectPart::kBacklink)); rows.row(); rows.next()) {
    const ObjectKey key = parseObjectKey(rows.row()->key);
    names.push_back({{key.parent, Bytes(key.name)}, rows.row()->stamp > base_stamp_});
  }
  const bool met = std::ranges::any_of(names, &Name::is_new);
  for (Name& name : names) name.outdated = met && !name.is_new;
  return names;
}

std::vector<NameJudge::Parent> NameJudge::parentsOf(ObjectId directory) {
  if (const auto known = parents_.find(directory); known != parents_.end()) return known->second;
  std::vector<Parent> parents;
  for (const Name& name : namesOf(directory)) parents.push_back({name.place.parent, name.outdated});
  if (parents_.size() > kMostRemembered) parents_.clear();
  return parents_[directory] = std::move(parents);
}

NameJudge::Cost NameJudge::cheapestWay(ObjectId directory) {
  std::set<ObjectId> passed;
  for (std::multimap<Cost, ObjectId> open{{{}, directory}}; !open.empty(); yieldIfBusy()) {
    const auto [cost, id] = *open.begin();
    open.erase(open.begin());
    if (id == catalog_.root) return cost;
    if (!passed.insert(id).second) continue;
    for (const Parent& parent : parentsOf(id))
      open.emplace(Cost{cost.outdated + parent.outdated, cost.depth + 1}, parent.id);
  }
  return {UINT32_MAX, UINT32_MAX};
}

NameJudge::Cost NameJudge::costOf(ObjectId directory) {
  if (const auto known = costs_.find(directory); known != costs_.end()) return known->second;
  const Cost cost = cheapestWay(directory);
  if (costs_.size() > kMostRemembered) costs_.clear();
  return costs_[directory] = cost;
}

std::multimap<NameJudge::Cost, Place> NameJudge::rank(ObjectId id) {
  std::vector<Name> names = namesOf(id);
  std::multimap<Cost, Place> ranked;
  for (Name& name : names) {
    Cost cost = names.size() > 1 ? costOf(name.place.parent) : Cost{};
    cost.outdated += name.outdated;
    ranked.emplace(cost, std::move(name.place));
  }
  return ranked;
}

bool NameJudge::hasNote(const Note& note) {
  const Bytes key = noteKey(note);
  const Cursor rows = notes_.scan({key, key + '\0'});
  return rows.row() != nullptr && rows.row()->stamp > base_stamp_;
}

bool NameJudge::liesUnseen(ObjectId directory) {
  if (unseen_.get(idKey(directory))) return true;
  for (std::set<ObjectId> passed; passed.insert(directory).second;) {
    if (unlisted_.get(idKey(directory)) || !catalog_.fullyListed(directory)) return true;
    if (directory == catalog_.root) return hasNote({.reason = Note::kPending, .id = directory});
    const std::multimap<Cost, Place> above = rank(directory);
    if (above.empty()) break;
    // It may have left that name.
    if (hasNote({.reason = Note::kLookupFailed, .place = above.begin()->second})) return true;
    directory = above.begin()->second.parent;
  }
  return false;
}

bool NameJudge::mayHaveLeft(ObjectId id) {
  return std::ranges::any_of(namesOf(id), [&](const Name& name) {
    return notes_.get(noteKey({.reason = Note::kLookupFailed, .place = name.place})) || liesUnseen(name.place.parent);
  });
}

std::set<Place> NameJudge::unseen(ObjectId id) {
  std::set<Place> places;
  for (Name& name : namesOf(id)) {
    if (hasNote({.reason = Note::kLookupFailed, .place = name.place}) ||
        (!name.is_new && liesUnseen(name.place.parent)))
      places.insert(std::move(name.place));
  }
  return places;
}

bool isCutShort(const Walk& walk) {
  return !walk.source.allows(WindDownSource::Calls::kAll) || walk.state.missesRecords();
}

bool hasMovedBefore(Walk& walk, ObjectId id, const ObjectRecord& record, size_t seen) {
  if (seen != 1 || record.attributes.links != 1 || record.attributes.ctime.seconds >= walk.state.walk_began.seconds)
    return false;
  // A server's clock may be behind ours. What is settled is old by that server's own.
  if (!walk.state.logged && !walk.source.info().is_local && !record.old && !record.settled) return false;
  // A rescan by id and the catch-up give a file a name without reading its count. Only a whole log shows a new link.
  const bool goes_by_id = canRescanById(walk.source.info(), walk.filter) && !keepsPlace(walk.state);
  if (walk.state.gap_stamp > 0 || (walk.state.logged ? walk.state.missesRecords() : goes_by_id)) return false;
  // One that is pending has an older ctime, and no count if it has changed since (walk/write_objects.cpp).
  return walk.catalog.objects.scan(partRange(id, ObjectPart::kRecord)).row()->stamp > walk.state.base_stamp;
}

bool hasSurplusNames(CatalogView& catalog, const Note& skip, const ObjectRecord& record) {
  const Lack lack = lackOf(skip);
  if (record.attributes.type == FileType::kDirectory || lack.why != Lack::kSkipped) return false;
  const size_t links = std::max(record.attributes.links, 1U);
  // One that is unreadable and no error was pending, and lies behind an error now.
  const bool may_have_moved = lack.left_its_name || skip.reason == Note::kBusy || skip.reason == Note::kUnreadable;
  return may_have_moved && catalog.places(skip.id, links + 1).size() > links;
}

void raiseCount(ObjectId id, ObjectRecord record, size_t names, Step& step) {
  record.attributes.links = names;
  // Its version need not show that the count is another, so the next run looks again.
  record.settled = false;
  step.put(kObjectsTable, recordKey(id), encodeRecord(record));
  leaveOutstandingVisit(step, id, record.attributes.type);
}

void keepAllNames(ObjectId id, ObjectRecord record, Step& step) {
  // A count of zero stands for none.
  record.attributes.links = 0;
  record.old = record.data != ObjectRecord::kMissing;
  step.put(kObjectsTable, recordKey(id), encodeRecord(record));
  putNote(step, {.reason = Note::kUnreadable, .id = id, .error = kPostponed.error});
}

}  // namespace sheaf
