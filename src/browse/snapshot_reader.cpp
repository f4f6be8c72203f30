#include "browse/snapshot_reader.h"

#include <fmt/format.h>

#include <set>

#include "base/error.h"

namespace sheaf {
namespace {

constexpr size_t kPathCacheBytes = 16 * kMiB;
constexpr size_t kPathOverheadBytes = 96;

KeyRange backlinkRange(ObjectId id) { return prefixRange(idKey(id) + static_cast<char>(ObjectPart::kBacklink)); }

}  // namespace

std::vector<ByteView> splitPath(ByteView path) {
  std::vector<ByteView> names;
  while (!path.empty()) {
    const ByteView name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(name.size() + 1, path.size()));
    if (name == "..") {
      if (names.empty()) fail(Fault::kUsage, "a path may not lead above the snapshot's root with \"..\"");
      names.pop_back();
    } else if (!name.empty() && name != ".") {
      names.push_back(name);
    }
  }
  return names;
}

Bytes normalPath(ByteView path) {
  Bytes normal;
  for (const ByteView name : splitPath(path)) normal.append(normal.empty() ? "" : "/").append(name);
  return normal;
}

Bytes joinPath(ByteView directory, ByteView name) {
  Bytes path;
  path.reserve(directory.size() + 1 + name.size());
  path.append(directory);
  if (!directory.empty() && !name.empty()) path.push_back('/');
  return path.append(name);
}

bool pathWithin(ByteView path, ByteView directory) {
  if (directory.empty()) return true;
  return path.starts_with(directory) && (path.size() == directory.size() || path[directory.size()] == '/');
}

std::optional<ByteView> seekEncodedRecord(Cursor& objects, ObjectId id) {
  const Bytes key = recordKey(id);
  objects.seek(key);
  const Row* row = objects.row();
  if (row == nullptr || row->key != key) return std::nullopt;
  return row->value;
}

SnapshotReader::SnapshotReader(SegmentCache& cache, Snapshot snapshot)
    : snapshot_(std::move(snapshot)),
      names_(cache, snapshot_.tables[kNamesTable]),
      objects_(cache, snapshot_.tables[kObjectsTable]),
      notes_(cache, snapshot_.tables[kNotesTable]) {}

std::optional<ObjectRecord> SnapshotReader::record(ObjectId id) {
  const std::optional<Bytes> value = objects_.get(recordKey(id));
  if (!value) return std::nullopt;
  return decodeRecord(*value);
}

ObjectRecord SnapshotReader::requireRecord(ObjectId id) {
  std::optional<ObjectRecord> found = record(id);
  if (!found) fail(Fault::kDamaged, "the catalog has no record of object {}", formatId(id));
  return std::move(*found);
}

std::optional<NameRow> SnapshotReader::lookUp(ObjectId parent, ByteView name) {
  const std::optional<Bytes> value = names_.get(nameKey(parent, name));
  if (!value) return std::nullopt;
  const NameRow row = decodeName(*value);
  if (row.excluded) return std::nullopt;
  return row;
}

std::optional<SnapshotEntry> SnapshotReader::findAny(ByteView path) {
  SnapshotEntry entry{.id = root()};
  for (const ByteView name : splitPath(path)) {
    const std::optional<NameRow> row = lookUp(entry.id, name);
    if (!row) return std::nullopt;
    entry.place = {entry.id, Bytes(name)};
    entry.id = row->id;
  }
  entry.record = requireRecord(entry.id);
  return entry;
}

std::optional<SnapshotEntry> SnapshotReader::find(ByteView path) {
  std::optional<SnapshotEntry> entry = findAny(path);
  if (entry && entry->record.data == ObjectRecord::kMissing) return std::nullopt;
  return entry;
}

SnapshotEntry SnapshotReader::resolve(ByteView path) {
  std::optional<SnapshotEntry> entry = findAny(path);
  if (!entry) {
    fail(Fault::kNotFound, "snapshot {} has no {:?} (paths are relative to its root)", snapshot_.info.id, path);
  }
  if (entry->record.data == ObjectRecord::kMissing) {
    fail(Fault::kNotFound, "{:?} was skipped by snapshot {}: `sheaf skipped` tells why", path, snapshot_.info.id);
  }
  return std::move(*entry);
}

void SnapshotReader::forEachPlace(ObjectId id, const std::function<bool(const Place&)>& visit) {
  for (Cursor cursor = objects_.scan(backlinkRange(id)); cursor.row() != nullptr; cursor.next()) {
    const ObjectKey key = parseObjectKey(cursor.row()->key);
    if (!visit({key.parent, Bytes(key.name)})) return;
  }
}

std::optional<Place> SnapshotReader::firstPlace(ObjectId id) {
  std::optional<Place> first;
  forEachPlace(id, [&](const Place& place) {
    first = place;
    return false;
  });
  return first;
}

Bytes SnapshotReader::pathOf(ObjectId id) {
  Bytes path;
  std::vector<std::pair<ObjectId, Bytes>> below;
  std::set<ObjectId> seen;  // only a damaged catalog has a cycle
  while (id != root()) {
    if (const auto known = paths_.find(id); known != paths_.end()) {
      path = known->second;
      break;
    }
    std::optional<Place> place = seen.insert(id).second ? firstPlace(id) : std::nullopt;
    if (!place) {
      path = "<" + formatId(id) + ">";
      break;
    }
    below.emplace_back(id, std::move(place->name));
    id = place->parent;
  }
  for (auto step = below.rbegin(); step != below.rend(); ++step) {
    path = joinPath(path, step->second);
    remember(step->first, path);
  }
  return path;
}

void SnapshotReader::remember(ObjectId id, const Bytes& path) {
  if (path_bytes_ > kPathCacheBytes) {
    paths_.clear();
    path_bytes_ = 0;
  }
  paths_.emplace(id, path);
  path_bytes_ += path.size() + kPathOverheadBytes;
}

}  // namespace sheaf
