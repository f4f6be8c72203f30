#pragma once

// Files of several chunks: their ranges are read by many tasks, and a later stage writes the record.

#include "backup/walk/write.h"

namespace sheaf {

// One try at a large file, whose ranges are under way.
struct Attempt {
  FileTask file;
  ObjectRecord record;  // once they have all been read
  bool verify = false;  // and read again
};

// What a stage has deferred for one file.
struct DeferredFile {
  std::optional<FileTask> file;
  std::map<uint64_t, Attempt> attempts;
  std::map<uint64_t, Outcome> spoiled;
};

// `record` has the attributes and the version of `capture`, and is written once all chunks are there.
void readLargeFile(Walk& walk, const FileTask& file, ObjectRecord record, const Capture& capture,
                   const std::optional<Previous>& previous, Step& step);
// The same for a record whose chunks lie in kReusableTable, and need only their rows copied.
void adoptDetachedChunks(Walk& walk, const FileTask& file, ObjectRecord record, Step& step);
// Writes the file's record, reads it again, or gives it up.
void settleFile(Walk& walk, ObjectId id, DeferredFile& open, Step& step);

}  // namespace sheaf
