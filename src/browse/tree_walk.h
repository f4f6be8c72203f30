#pragma once

// Listing in name order, in bounded memory however large a directory is.

#include "browse/snapshot_reader.h"

namespace sheaf {

struct ListedName {
  Bytes name;
  NameRow row;
  Bytes record;  // encoded; empty unless records were asked for
};

// Fills in their records, in id order. False if there are several, and those take over `most_bytes`.
bool joinRecords(SnapshotReader& snapshot, std::vector<ListedName*> names, size_t most_bytes);

// One page of a directory: the first `most` names at most in a range of its keys, less those of files
// that were never read. Returns the rest of the range, if there is any.
std::optional<KeyRange> listPage(SnapshotReader& snapshot, const KeyRange& range, size_t most, bool records,
                                 std::vector<ListedName>& page);

struct WalkOptions {
  bool recursive = true;
  bool records = true;  // if false, only the type in an entry's record is set, and the walk is far cheaper
};

// Sets all but the parent.
void fillEntry(const ListedName& listed, WalkOptions options, SnapshotEntry& entry);

// What lies below `directory`, whose path is `path`: each directory, then its entries. It stops when
// `visit` returns false.
void walkTree(SnapshotReader& snapshot, ObjectId directory, Bytes path, WalkOptions options,
              const std::function<bool(const Bytes& path, const SnapshotEntry&)>& visit);

}  // namespace sheaf
