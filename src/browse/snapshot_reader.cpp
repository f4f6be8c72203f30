#include "browse/snapshot_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "format/projects.h"

namespace sheaf {
namespace {

constexpr size_t kPlacesKept = 16384;
// Only the cycle of a damaged catalog is deeper.
constexpr size_t kMostDepth = size_t{1} << 20;

Bytes backlinkPrefix(ObjectId id) { return idKey(id) + static_cast<char>(ObjectPart::kBacklink); }
KeyRange backlinkRange(ObjectId id) { return prefixRange(backlinkPrefix(id)); }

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
    : cache_(cache),
      snapshot_(std::move(snapshot)),
      names_(cache, snapshot_.tables[kNamesTable]),
      objects_(cache, snapshot_.tables[kObjectsTable]),
      notes_(cache, snapshot_.tables[kNotesTable]),
      projects_(cache, snapshot_.tables[kProjectsTable]) {}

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

std::optional<FileType> SnapshotReader::excludedType(ObjectId parent, ByteView name) {
  const std::optional<Bytes> value = names_.get(nameKey(parent, name));
  const NameRow row = value ? decodeName(*value) : NameRow{};
  return row.excluded ? std::optional(row.type) : std::nullopt;
}

bool SnapshotReader::excludes(ByteView path) {
  ObjectId directory = root();
  for (const ByteView name : splitPath(path)) {
    const std::optional<Bytes> value = names_.get(nameKey(directory, name));
    if (!value) return false;
    const NameRow row = decodeName(*value);
    if (row.excluded) return true;
    directory = row.id;
  }
  return false;
}

SnapshotEntry SnapshotReader::resolve(ByteView path) {
  std::optional<SnapshotEntry> entry = findAny(path);
  if (!entry) {
    fail(Fault::kNotFound, "snapshot {} of {:?} has no {:?}: `sheaf explain` tells why", snapshot_.info.id,
         snapshot_.info.location, path);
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

void SnapshotReader::learnPaths(std::vector<ObjectId> ids) {
  if (first_places_.size() > kPlacesKept) first_places_.clear();
  const auto known = [&](ObjectId id) { return !id || id == root() || first_places_.contains(id); };
  for (std::erase_if(ids, known); !ids.empty(); std::erase_if(ids, known)) {
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
    Cursor cursor = objects_.scan({backlinkRange(ids.front()).from, backlinkRange(ids.back()).to});
    for (ObjectId& id : ids) {
      const Bytes prefix = backlinkPrefix(id);
      cursor.seek(prefix);
      Place place;
      if (cursor.row() != nullptr && cursor.row()->key.starts_with(prefix)) {
        place = parseNameKey(cursor.row()->key.substr(prefix.size()));
      }
      id = (first_places_[id] = std::move(place)).parent;
    }
  }
}

Bytes SnapshotReader::pathOf(ObjectId id) {
  Bytes backwards;
  for (size_t depth = 0; id != root();) {
    const auto known = first_places_.find(id);
    if (known == first_places_.end() && id) {
      learnPaths({id});
      continue;
    }
    if (!backwards.empty()) backwards.push_back('/');
    if (!id || !known->second.parent || ++depth > kMostDepth) {
      const std::string unreached = "<" + formatId(id) + ">";
      backwards.append(unreached.rbegin(), unreached.rend());
      break;
    }
    const size_t start = backwards.size();
    backwards.append(known->second.name);
    std::reverse(backwards.begin() + static_cast<ptrdiff_t>(start), backwards.end());
    id = known->second.parent;
  }
  std::ranges::reverse(backwards);
  return backwards;
}

}  // namespace sheaf
