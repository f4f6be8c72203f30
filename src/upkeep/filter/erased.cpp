#include "upkeep/filter/erased.h"

#include "repository/sealed_object.h"
#include "upkeep/filter/tasks.h"

namespace sheaf::filter {
namespace {

constexpr size_t kRowMarkBytes = 8;
// A false match only has a catalog written anew.
constexpr size_t kNameMarkBytes = 4;

// The keys of kErasedRows: the object has lost all of its names; it has kept some; one row that it has lost.
Bytes whollyKey(ObjectId id) { return idKey(id) + 'w'; }
Bytes partlyKey(ObjectId id) { return idKey(id) + 'p'; }
Bytes rowMark(Tools& tools, const Row& row) {
  const Bytes whole = "row " + encode(std::pair(Bytes(row.key), row.stamp)).append(row.value);
  return idKey(keyId(row.key)) + tools.repository.sealer().digest(whole).substr(0, kRowMarkBytes);
}

Bytes nameMark(Tools& tools, ByteView name_key) {
  return idKey(keyId(name_key)) + digestOfName(tools.repository.sealer(), name_key).substr(0, kNameMarkBytes);
}

ByteView nameKeyOf(ByteView backlink) { return backlink.substr(kIdBytes + 1); }

// An object with the rowMark() of each of its records and backlinks.
struct MarkedObject {
  MarkedObject(Tools& tools, VersionCursor& objects, ObjectId id)
      : versions(objects, id, [&](const Row& row) {
          (row.key == recordKey(id) ? record_marks : backlink_marks).push_back(rowMark(tools, row));
        }) {}

  std::vector<Bytes> record_marks;
  std::vector<Bytes> backlink_marks;
  ObjectVersions versions;
};

void store(Tools& tools, std::string_view name, const auto& record) {
  putSealed(tools.repository.store(), tools.repository.sealer(),
            fmt::format("{}{}{}", tools.state.own_erased, name, randomName()), record);
}

void rememberSelection(Tools& tools, const Task& /*task*/, Step& /*step*/) {
  Selection selection = tools.selection;
  if (const auto owner = std::exchange(selection.owner, {}))
    selection.owner_digest = digestOfOwner(tools.repository.sealer(), *owner);
  if (selection.elsewhere == Selection::Elsewhere::kRefuse) selection.elsewhere = Selection::Elsewhere::kLeave;
  store(tools, kErasedSelectionName, selection);
}

void rememberRows(Tools& tools, const Task& task, Step& step) {
  ErasedPart part;
  const auto startOf = [&](size_t place) { return tools.state.snapshots[place].info.started; };
  tools.visitObjects(kMet, task, step, [&](ObjectId id, MarkCursor& met, VersionCursor& objects) {
    ObjectMarks marks = met.takeObject();
    if (withChosenName(marks).empty()) return;
    const MarkedObject object(tools, objects, id);
    bool is_whole = true;
    for (size_t i = 0; const auto& [key, snapshots] : object.versions.backlinks) {
      const Bytes& row = object.backlink_marks[i++];
      const SnapshotSet chosen = snapshots & marks[key];
      is_whole &= chosen == snapshots;
      // It stays if its directory has moved out of the selection since.
      if (!chosen.has(std::ranges::max(snapshots.places(), {}, startOf))) continue;
      part.rows.emplace_back(row, startOf(std::ranges::min(chosen.places(), {}, startOf)));
      part.names.push_back(nameMark(tools, nameKeyOf(key)));
    }
    part.rows.emplace_back(is_whole ? whollyKey(id) : partlyKey(id), Time());
    for (const Bytes& row : object.record_marks) part.rows.emplace_back(row, Time());
  });
  if (!part.rows.empty()) store(tools, kErasedPartName, part);
}

void rememberContents(Tools& tools, const Task& task, Step& step) {
  ErasedPart part{.contents = someChosenContents(tools, task, step)};
  if (tools.selection.elsewhere == Selection::Elsewhere::kLeave) std::ranges::for_each(part.contents, tieToItsId);
  if (!part.contents.empty()) store(tools, kErasedPartName, part);
}

void recall(Tools& tools, const std::string& key, Step& step) {
  const auto part = getSealed<ErasedPart>(tools.repository.store(), tools.repository.sealer(), key);
  for (const auto& [row, since] : part.rows) {
    step.put(kErasedRows, row, encode(since));
    if (const ObjectId id = keyId(row); row == whollyKey(id) || row == partlyKey(id))
      mark(step, kShared, row, tools.all());
  }
  for (const Bytes& name : part.names) step.put(kErasedNames, name, {});
  for (const Bytes& content : part.contents) step.put(kContents, content, {});
}

using ErasedRows = std::map<Bytes, Time>;

// Of one that has lost all of its names. It may have no contents to be known by.
SnapshotSet whereCarriedOn(const MarkedObject& object, const ErasedRows& erased) {
  SnapshotSet by_name;
  for (size_t i = 0; const auto& [key, snapshots] : object.versions.backlinks) {
    if (erased.contains(object.backlink_marks[i++]) || isInLost(parseObjectKey(key).parent)) by_name.add(snapshots);
  }
  SnapshotSet carried;
  for (size_t i = 0; const auto& [record, snapshots] : object.versions.records) {
    if (erased.contains(object.record_marks[i++])) carried.add(snapshots);
    if (record.content.size == 0 && record.data != ObjectRecord::kChunked) carried.add(snapshots & by_name);
  }
  return carried;
}

// A directory goes as an owner's does: unless something stays below it.
void findCarried(Tools& tools, const Task& task, Step& step) {
  tools.visitObjects(kShared, task, step, [&](ObjectId id, MarkCursor& shared, VersionCursor& objects) {
    const MarkedObject object(tools, objects, id);
    SnapshotSet carried = sharesChosenContents(tools, id, shared.takeObject(), object.versions);
    if (object.versions.records.empty()) return;
    ErasedRows erased;
    for (Cursor rows = tools.table(kErasedRows).scan(prefixRange(idKey(id))); rows.row(); rows.next())
      erased.emplace(rows.row()->key, decode<Time>(rows.row()->value));
    if (erased.contains(whollyKey(id))) carried.add(whereCarriedOn(object, erased));
    if (erased.contains(whollyKey(id)) || erased.empty()) return mark(step, kOwned, recordKey(id), carried);
    for (size_t i = 0; const auto& [key, snapshots] : object.versions.backlinks) {
      const auto since = erased.find(object.backlink_marks[i++]);
      if (since == erased.end()) continue;
      SnapshotSet chosen;
      for (const size_t place : snapshots.places()) {
        const SnapshotInfo& info = tools.state.snapshots[place].info;
        if (info.extract_of.empty() || info.started >= since->second) chosen.add(place);
      }
      mark(step, kOwned, recordKey(id), chosen & object.versions.asDirectory());
      mark(step, kMet, key, chosen - object.versions.asDirectory());
    }
  });
}

// A catalog keeps a deleted name until a merge, in the deletion and in the row below that.
void findTraces(Tools& tools, const Task& task, Step& step) {
  TableReader& names = tools.table(kErasedNames);
  readVersionPiece(tools.cache, task, 0, Deletions::kShow, step, [&](VersionCursor& rows) {
    for (; rows.row() != nullptr; rows.next(), yieldIfBusy()) {
      const ByteView key = rows.row()->key;
      const bool is_name = task.kind == kFindDeletedNames;
      if (!rows.row()->deleted || (!is_name && parseObjectKey(key).part != ObjectPart::kBacklink)) continue;
      if (names.get(nameMark(tools, is_name ? key : nameKeyOf(key)))) return step.put(kTraces, randomName(), {});
    }
  });
}

}  // namespace

void addErased(TaskKinds& kinds, Tools& tools) {
  kinds.add(kRememberSelection, std::bind_front(rememberSelection, std::ref(tools)));
  kinds.add(kRememberRows, std::bind_front(rememberRows, std::ref(tools)));
  kinds.add(kRememberContents, std::bind_front(rememberContents, std::ref(tools)));
  kinds.add(kRecall, tools, recall);
  kinds.add(kFindCarried, std::bind_front(findCarried, std::ref(tools)));
  for (const TaskKind kind : {kFindDeletedNames, kFindDeletedBacklinks})
    kinds.add(kind, std::bind_front(findTraces, std::ref(tools)));
}

}  // namespace sheaf::filter
