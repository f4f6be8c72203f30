#pragma once

// Tasks that each take one chunk of a large file, and leave the rest of their range to further ones.

#include "backup/walk/chunks.h"

namespace sheaf {

struct RangeTask {
  enum Action : uint8_t {
    kRead,         // and write the rows
    kCopy,         // the rows of `previous`
    kConfirm,      // read again what the rows hold: a difference spoils the attempt
    kRefresh,      // the same, but a chunk that differs gets a new row
    kConfirmHole,  // the range lies within one row, which is a hole
    kGoOn,         // with an unfinished attempt: read what has no row, or one whose contents are lost
    kConfirmRest,  // kConfirm, but for the rows that are proved
  };
  Action action = kRead;
  Handle handle;
  ChunkRows chunks;  // of this attempt
  // The file must have this version, unless it has grown past `size`. Unset once that is known.
  std::optional<uint64_t> version;
  uint64_t size = 0;
  uint64_t from = 0;
  uint64_t to = 0;
  std::optional<ChunkRows> previous;    // whose contents may serve
  std::optional<ChunkRows> unfinished;  // likewise
  uint32_t pause_ms = 0;                // before its first read
  bool proves = false;                  // what it reads or confirms is marked as Chunk::proved
  bool uncapped = false;
};

void spawnRanges(Walk& walk, const RangeTask& task, Step& step);
void runRange(Walk& walk, RangeTask task, Step& step);

}  // namespace sheaf
