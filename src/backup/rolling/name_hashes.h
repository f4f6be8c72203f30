#pragma once

// The sweep compares a directory's names by hashes.

#include <xxhash.h>

#include "backup/walk/walk.h"

namespace sheaf {

inline uint64_t hashOfBytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// Of a name, given by its hashOfBytes(), with its object. The upper half is the name's.
inline uint64_t hashOfEntry(uint64_t name, ObjectId object) {
  return (name & ~uint64_t{UINT32_MAX}) | (XXH3_64bits_withSeed(&object, sizeof object, name) & UINT32_MAX);
}

inline uint64_t hashOfSaved(const Walk& walk, uint64_t name, const NameRow& row) {
  return hashOfEntry(name, walk.source.info().lists_ids ? row.id : ObjectId{0, walk.source.numberOf(row.id)});
}

// Nothing if the listing does not tell its object.
inline std::optional<uint64_t> hashOfListed(const Walk& walk, uint64_t name, const DirectoryEntry& entry) {
  if (!entry.id && entry.number == 0) return std::nullopt;
  return hashOfEntry(name, walk.source.info().lists_ids ? entry.id : ObjectId{0, entry.number});
}

}  // namespace sheaf
