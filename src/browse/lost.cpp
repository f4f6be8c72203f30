#include "browse/lost.h"

#include "base/fiber.h"
#include "engine/partition.h"
#include "format/lost.h"

namespace sheaf {

Snapshot loadTree(Repository& repository, const SnapshotInfo& info, bool with_lost) {
  return with_lost ? withLost(repository.load(info)) : repository.load(info);
}

std::vector<Bytes> lostNights(SnapshotReader& snapshot) {
  std::vector<Bytes> paths;
  for (Cursor rows = snapshot.names().scan(prefixRange(idKey(kLostId))); rows.row() != nullptr; rows.next())
    paths.push_back(joinPath(snapshot.pathOf(kLostId), rows.row()->key.substr(kIdBytes)));
  return paths;
}

std::vector<Bytes> lostPaths(SnapshotReader& snapshot, const std::vector<Bytes>& nights, ByteView path) {
  std::vector<Bytes> found;
  for (const Bytes& night : nights) {
    if (Bytes lost = joinPath(night, path); snapshot.find(lost)) found.push_back(std::move(lost));
  }
  return found;
}

std::multimap<ObjectId, Bytes> lostPathsOf(SnapshotReader& snapshot, const std::set<ObjectId>& directories) {
  std::multimap<ObjectId, Bytes> paths;
  TableReader originals(snapshot.cache(), tableOf(snapshot.snapshot().tables, kLostOriginalsTable));
  for (Cursor rows = originals.scan({}); rows.row() != nullptr; rows.next(), yieldIfBusy()) {
    if (const ObjectId original = keyId(rows.row()->value); directories.contains(original))
      paths.emplace(original, snapshot.pathOf(keyId(rows.row()->key)));
  }
  return paths;
}

std::vector<Bytes> lostNightsOutside(SnapshotReader& snapshot, const std::set<Bytes>& paths,
                                     const std::set<Bytes>& parts) {
  const auto has_none = [&](const Bytes& night) {
    for (std::vector<std::pair<ObjectId, Bytes>> left{{snapshot.resolve(night).id, ""}}; !left.empty();) {
      const auto [directory, above] = std::move(left.back());
      left.pop_back();
      for (Cursor rows = snapshot.names().scan(prefixRange(idKey(directory))); rows.row() != nullptr; rows.next()) {
        const Bytes path = joinPath(above, rows.row()->key.substr(kIdBytes));
        const auto leads_on = [](const std::set<Bytes>& all, const Bytes& way) {
          const auto next = all.lower_bound(way + '/');
          return next != all.end() && pathWithin(*next, way);
        };
        if (paths.contains(path) || parts.contains(joinPath(night, path))) continue;
        // It holds no empty directories.
        if (!leads_on(paths, path) && !leads_on(parts, joinPath(night, path))) return false;
        left.emplace_back(decodeName(rows.row()->value).id, path);
      }
    }
    return true;
  };
  std::vector<Bytes> nights = lostNights(snapshot);
  std::erase_if(nights, has_none);
  return nights;
}

std::optional<Bytes> findInLost(Repository& repository, const SnapshotInfo& info, ByteView path) {
  if (info.verdict == Verdict::kComplete && info.extract_of.empty()) return std::nullopt;
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, withLost(repository.load(info)));
  const std::vector<Bytes> found = lostPaths(snapshot, lostNights(snapshot), path);
  return found.empty() ? std::nullopt : std::optional(found.back());
}

}  // namespace sheaf
