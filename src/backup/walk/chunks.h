#pragma once

// One chunk of a large file: comparing it with a stored one, and storing it.

#include "backup/walk/write.h"

namespace sheaf {

// The rows that one attempt at a file has written.
struct ChunkRows {
  ObjectId id;
  uint64_t attempt = 0;
  bool detached = false;  // they lie in kReusableTable, and not in the catalog

  Bytes key(uint64_t offset) const { return chunkKey(id, attempt, offset); }
  // Those that start in [from, to), as they were when this stage began.
  Cursor scan(Walk& walk, uint64_t from, uint64_t to) const;
  std::optional<Chunk> find(Walk& walk, uint64_t offset) const;
};

inline uint64_t chunkStart(uint64_t offset) { return offset / kChunkBytes * kChunkBytes; }

// Whether two readings of `range` agree. A hole equals zeros, since a filesystem may show the same bytes either way.
bool sameBytes(const Contents& one, const Contents& other, Span range);
// The same for a stored chunk that starts where `range` does.
bool holds(Walk& walk, const Chunk& stored, Span range, const Contents& contents);
// By reading them back, where there is no digest to compare.
bool isStoredAs(Walk& walk, const ContentRef& content, ByteView bytes);

// The row for `range`. The bytes are stored unless `earlier` holds them.
Chunk storeChunk(Walk& walk, Span range, const Contents& contents, const std::optional<Chunk>& earlier);

}  // namespace sheaf
