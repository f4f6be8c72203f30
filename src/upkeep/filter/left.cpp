// What a copy remembers of an erasure that has left other names, and what it takes out of later snapshots (erased.h).

#include "upkeep/filter/erased.h"

namespace sheaf::filter {
namespace {

// It lasts until a backup stores the file anew.
Bytes versionMark(Tools& tools, ObjectId id, const ObjectRecord& record) {
  return markOf(tools, id, "version " + idKey(id) + encode(std::pair(record.content, record.attempt)));
}

// A key of kErasedRows: a pull has found the object's erased contents outside the selection.
Bytes movedKey(ObjectId id) { return idKey(id) + 'm'; }

void rememberVersions(Tools& tools, const Task& task, Step& step) {
  ErasedPart part;
  const Time erased_at = timeOfErasure(tools.state);
  tools.visitObjects(kMet, task, step, [&](ObjectId id, MarkCursor& met, VersionCursor& objects) {
    ObjectMarks marks = met.takeObject();
    const SnapshotSet chosen = withChosenName(marks);
    const ObjectVersions object(objects, id);
    SnapshotSet named;
    for (const auto& [key, snapshots] : object.backlinks) {
      if (!marks[key].empty()) part.names.push_back(nameMark(tools, key));
      named.add(snapshots);
    }
    // What had left the selection is new there if it comes back.
    if (named.empty() || !chosen.has(latestOf(tools.state, named))) return;
    part.rows.emplace_back(partlyKey(id), erased_at);
    for (const auto& [record, snapshots] : object.records) {
      if (snapshots.meets(chosen)) part.rows.emplace_back(versionMark(tools, id, record), Time());
    }
  });
  remember(tools, part);
}

void findCarriedInside(Tools& tools, const Task& task, Step& step) {
  ErasedPart moved;
  tools.visitObjects(kShared, task, step, [&](ObjectId id, MarkCursor& shared, VersionCursor& objects) {
    const ObjectVersions object(objects, id);
    const SnapshotSet with_contents = sharesChosenContents(tools, id, shared.takeObject(), object);
    if (object.records.empty()) return;
    const auto inside = [&](const Bytes& backlink) {
      SnapshotSet found = marksAt(tools.table(kInside), backlink);
      found.add(marksAt(tools.table(kInside), recordKey(id)));
      return found;
    };
    SnapshotSet outside;
    for (const auto& [key, snapshots] : object.backlinks) outside.add(snapshots - inside(key));
    mark(step, kOwned, recordKey(id), with_contents);
    ErasedRows erased = erasedRowsOf(tools, id);
    // Nothing tells whether it was handed over before the erasure, or moved after it.
    if (erased.erase(movedKey(id)) == 0 && with_contents.meets(outside)) {
      step.put(kMovedOut, idKey(id), {});
      moved.rows.emplace_back(movedKey(id), Time());
    }
    if (erased.empty()) return;
    // An erased link stays out even after an edit, if the file arrives under another name.
    SnapshotSet carried = outside;
    for (const auto& [record, snapshots] : object.records) {
      if (erased.contains(versionMark(tools, id, record))) carried.add(snapshots);
    }
    carried.remove(whereSeenAnew(tools, id, object, erased));
    for (const auto& [key, snapshots] : object.backlinks) {
      const SnapshotSet chosen = snapshots & carried & inside(key);
      mark(step, kOwned, recordKey(id), chosen & object.asDirectory());
      mark(step, kMet, key, chosen - object.asDirectory());
    }
  });
  remember(tools, moved);
}

}  // namespace

void addLeft(TaskKinds& kinds, Tools& tools) {
  kinds.add(kRememberVersions, std::bind_front(rememberVersions, std::ref(tools)));
  kinds.add(kFindCarriedInside, std::bind_front(findCarriedInside, std::ref(tools)));
}

}  // namespace sheaf::filter
