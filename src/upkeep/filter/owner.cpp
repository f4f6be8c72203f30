// Chooses all names of one user's objects, but for the directories below which others own something.
// The directories of `~lost` go by the same rule.

#include "upkeep/filter/tasks.h"

namespace sheaf::filter {
namespace {

Bytes staysKey(ObjectId directory) { return idKey(directory) + '\1'; }

void findOwned(Tools& tools, const Task& task, Step& step) {
  std::map<uint32_t, bool> known;
  const auto isOwner = [&](uint32_t user) {
    if (tools.selection.owner) return user == tools.selection.owner;
    const auto [answer, is_new] = known.try_emplace(user);
    if (is_new) answer->second = digestOfOwner(tools.repository.sealer(), user) == tools.selection.owner_digest;
    return answer->second;
  };
  scanVersionRows(tools.cache, task, 0, step, [&](const Row& row, const SnapshotSet& snapshots) {
    if (parseObjectKey(row.key).part == ObjectPart::kRecord && isOwner(decodeRecord(row.value).attributes.uid))
      mark(step, kOwned, row.key, snapshots);
  });
}

// With all above them.
void letStay(Tools& tools, const std::map<ObjectId, SnapshotSet>& directories, Step& step) {
  std::map<ObjectId, SnapshotSet> marked;
  for (const auto& [directory, snapshots] : directories) {
    tools.history().climb(directory, snapshots, [&](ObjectId id, const SnapshotSet& come) {
      const SnapshotSet unmarked = come - marked[id];
      marked[id].add(come);
      return unmarked;
    });
    step.noteProgress();
  }
  for (const auto& [directory, snapshots] : marked) mark(step, kOwned, staysKey(directory), snapshots);
}

// Those that have nothing of it but a name, and so do not know its owner.
SnapshotSet asBareName(History& history, ObjectId id) {
  SnapshotSet bare;
  for (VersionCursor rows = history.objects().scan(prefixRange(recordKey(id))); rows.row(); rows.next()) {
    const ObjectRecord record = decodeRecord(rows.row()->value);
    const bool is_unread =
        record.data == ObjectRecord::kMissing || (record.old && record.attributes.type == FileType::kDirectory);
    if (is_unread && record.attributes.uid == 0 && record.attributes.ctime == Time{}) bare.add(rows.won());
  }
  if (bare.empty()) return bare;
  for (VersionCursor rows = history.names().scan(prefixRange(idKey(id))); rows.row(); rows.next())
    bare.remove(rows.won());
  return bare;
}

void findOthers(Tools& tools, const Task& task, Step& step) {
  TableReader& owned = tools.table(kOwned);
  MarkCursor directories(owned, {});
  std::map<ObjectId, SnapshotSet> shared;
  scanVersionRows(tools.cache, task, 0, step, [&](const Row& row, const SnapshotSet& snapshots) {
    const SnapshotSet& own = directories.at(recordKey(keyId(row.key)));
    if (!own.meets(snapshots)) return;
    const NameRow entry = decodeName(row.value);
    if (entry.excluded) return mark(step, kChosenNames, row.key, own & snapshots);
    const Bytes backlink = backlinkKey(entry.id, keyId(row.key), row.key.substr(kIdBytes));
    SnapshotSet others = (own & snapshots) - marksAt(owned, recordKey(entry.id));
    if (!others.empty()) others.remove(marksAt(tools.table(kMet), backlink));
    if (others.empty()) return;
    const SnapshotSet bare = others & asBareName(tools.history(), entry.id);
    mark(step, kMet, backlink, bare);
    shared[keyId(row.key)].add(others - bare);
    step.noteProgress();
  });
  letStay(tools, shared, step);
}

// The directories of `~lost` are there only for its files, and bear the names of the real ones.
void findLost(Tools& tools, const Task& task, Step& step) {
  std::map<ObjectId, SnapshotSet> in_use;
  scanVersionRows(tools.cache, task, 0, step, [&](const Row& row, const SnapshotSet& snapshots) {
    const ObjectId id = decodeName(row.value).id;
    if (isInLost(id)) return mark(step, kOwned, recordKey(id), snapshots);
    const auto [parent, name] = parseNameKey(row.key);
    in_use[parent].add(snapshots - marksAt(tools.table(kMet), backlinkKey(id, parent, name)));
  });
  letStay(tools, in_use, step);
}

void chooseOwned(Tools& tools, const Task& task, Step& step) {
  Counting counting;
  tools.visitObjects(kOwned, task, step, [&](ObjectId id, MarkCursor& owned, VersionCursor& objects) {
    auto marks = owned.takeObject();
    for (const auto& [key, snapshots] : ObjectVersions(objects, id).backlinks) {
      const SnapshotSet own = snapshots & marks[recordKey(id)];
      mark(step, kMet, key, own - marks[staysKey(id)]);
      if (!isInLost(id)) ++counting.in(own & marks[staysKey(id)]).spared;
    }
  });
  counting.write(step);
}

}  // namespace

void addChoosingByOwner(TaskKinds& kinds, Tools& tools) {
  kinds.add(kFindOwned, std::bind_front(findOwned, std::ref(tools)));
  kinds.add(kFindOthers, std::bind_front(findOthers, std::ref(tools)));
  kinds.add(kFindLost, std::bind_front(findLost, std::ref(tools)));
  kinds.add(kChooseOwned, std::bind_front(chooseOwned, std::ref(tools)));
}

}  // namespace sheaf::filter
