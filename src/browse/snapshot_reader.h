#pragma once

// Reading one snapshot. Paths are relative to its root, which is the empty path.

#include <unordered_map>

#include "format/catalog.h"
#include "format/snapshot.h"
#include "table/reader.h"

namespace sheaf {

// One name of one object. The root has no place.
struct SnapshotEntry {
  Place place;
  ObjectId id;
  ObjectRecord record;

  bool isDirectory() const { return record.attributes.type == FileType::kDirectory; }
};

// A version that was kept has the count of links of its own day.
inline bool mayHaveSeveralNames(const ObjectRecord& record) { return record.attributes.links > 1 || record.old; }

// The names of a path as users type it: empty and "." parts mean nothing, and ".." takes one back.
// Throws Error(kUsage) if it leads above the root.
std::vector<ByteView> splitPath(ByteView path);
Bytes normalPath(ByteView path);
Bytes joinPath(ByteView directory, ByteView name);
// Whether `path` is `directory` or lies below it. Both are normal.
bool pathWithin(ByteView path, ByteView directory);

// Moves a cursor of the objects table forward to the record of `id`. The view lasts until it moves again.
std::optional<ByteView> seekEncodedRecord(Cursor& objects, ObjectId id);

// For any number of fibers of one thread. Excluded stubs are never shown.
class SnapshotReader {
 public:
  SnapshotReader(SegmentCache& cache, Snapshot snapshot);

  const Snapshot& snapshot() const { return snapshot_; }
  SegmentCache& cache() const { return cache_; }
  ObjectId root() const { return snapshot_.root; }
  TableReader& names() { return names_; }
  TableReader& objects() { return objects_; }
  TableReader& notes() { return notes_; }
  TableReader& projects() { return projects_; }

  // These two also show files that were never read.
  std::optional<ObjectRecord> record(ObjectId id);
  std::optional<NameRow> lookUp(ObjectId parent, ByteView name);
  // For an id that a name leads to: throws Error(kDamaged) if there is no record.
  ObjectRecord requireRecord(ObjectId id);

  // Symbolic links are not followed.
  std::optional<SnapshotEntry> find(ByteView path);
  // The type of what the run met under that name, if it left that out by a rule.
  std::optional<FileType> excludedType(ObjectId parent, ByteView name);
  // Whether the run met the path, or a directory on the way to it, and left that out by a rule.
  bool excludes(ByteView path);
  // Throws an Error(kNotFound) that names the cause.
  SnapshotEntry resolve(ByteView path);

  // Every name of an object, in the order of (parent, name), until `visit` returns false.
  void forEachPlace(ObjectId id, const std::function<bool(const Place&)>& visit);
  // By the object's first name. Where no chain of names leads to the root, the path starts with "<id>".
  // Cheap for ids that were asked for lately.
  Bytes pathOf(ObjectId id);
  Bytes pathOf(const Place& place) { return joinPath(pathOf(place.parent), place.name); }
  // Makes pathOf() cheap for these ids, at far less than the cost of asking for them one by one.
  void learnPaths(std::vector<ObjectId> ids);

 private:
  struct IdHash {
    size_t operator()(ObjectId id) const { return id.high * 0x9e3779b97f4a7c15 + id.low; }
  };

  std::optional<SnapshotEntry> findAny(ByteView path);

  SegmentCache& cache_;
  Snapshot snapshot_;
  TableReader names_;
  TableReader objects_;
  TableReader notes_;
  TableReader projects_;
  std::unordered_map<ObjectId, Place, IdHash> first_places_;  // zero for an object without a name
};

}  // namespace sheaf
