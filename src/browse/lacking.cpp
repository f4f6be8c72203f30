#include "browse/lacking.h"

#include <set>

#include "browse/gaps.h"

namespace sheaf {

bool holdsOnlyMounts(SnapshotReader& snapshot, ObjectId directory) {
  constexpr size_t kMostDirectories = 1000;
  bool has_mount = false;
  std::vector<ObjectId> met{directory};
  for (size_t next = 0; next < met.size(); ++next) {
    for (Cursor names = snapshot.names().scan(prefixRange(idKey(met[next]))); names.row() != nullptr; names.next()) {
      const NameRow row = decodeName(names.row()->value);
      if (row.excluded) continue;
      if (row.type != FileType::kDirectory || met.size() == kMostDirectories) return false;
      met.push_back(row.id);
    }
    has_mount = has_mount || snapshot.notes().get(noteKey({.reason = Note::kMountPoint, .id = met[next]}));
  }
  return has_mount;
}

Lacking lackingBelow(SnapshotReader& snapshot, ByteView directory) {
  Lacking lacking;
  forEachSkipped(snapshot, [&](const SkippedName& skipped) {
    const Lack lack = lackOf(skipped.note);
    if (lack.why == Lack::kUnproved && lack.extent == Lack::kAnywhere) lacking.unproved = skipped;
    if (skipped.path == directory || !pathWithin(skipped.path, directory)) return true;
    if (isGap(snapshot, skipped) || lack.why == Lack::kUnproved || skipped.note.reason == Note::kMountPoint) {
      lacking.names.add(lack.why, 1);
      if (!lacking.example || skipped.path < lacking.example->path) lacking.example = skipped;
    }
    return true;
  });
  return lacking;
}

bool hasSavedFiles(SnapshotReader& snapshot, ObjectId directory) {
  // A damaged catalog could lead in a circle.
  std::set<ObjectId> met{directory};
  for (std::vector<ObjectId> waiting{directory}; !waiting.empty();) {
    Cursor names = snapshot.names().scan(prefixRange(idKey(waiting.back())));
    for (waiting.pop_back(); names.row() != nullptr; names.next()) {
      const NameRow row = decodeName(names.row()->value);
      if (row.excluded) continue;
      if (row.type != FileType::kDirectory) {
        if (snapshot.requireRecord(row.id).data != ObjectRecord::kMissing) return true;
      } else if (met.insert(row.id).second) {
        waiting.push_back(row.id);
      }
    }
  }
  return false;
}

}  // namespace sheaf
