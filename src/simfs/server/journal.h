#pragma once

// All that a server keeps: an append-only file, from which it rebuilds its memory when it starts.
// The file is blocks, each a size, a checksum and entries. A block counts whole or not at all.

#include <filesystem>
#include <functional>

#include "base/descriptor.h"
#include "simfs/client/protocol.h"

namespace sheaf::simfs {

enum class Note : uint8_t {
  kName,  // these three are a stamp and an event
  kInode,
  kData,
  kRecord,
  kLogRequest,
  kSettings,
  kClock,
  kAnswered,
  kPrepared,
  kFinished,
  kDecided,
  kForgotten,
  kFault,  // a stamp and an event
};

// Calls visit(note, body) for each entry of a block.
template <typename Visit>
void forEachNote(ByteView entries, const Visit& visit) {
  for (Decoder in(entries); !in.done();) {
    const auto note = static_cast<Note>(in.byte());
    visit(note, in.sized());
  }
}

// The reply is the offset to go on from, the journal's size, and entries. It is refused with EAGAIN
// while a change with a stamp before `complete_to` may still be missing.
struct GetHistory {
  static constexpr Op kOp = Op::kGetHistory;
  uint64_t offset = 0;
  uint64_t complete_to = 0;
};

class Journal {
 public:
  // A block's entries, and their offset in the file.
  using BlockVisitor = std::function<void(ByteView entries, uint64_t offset)>;

  explicit Journal(const std::filesystem::path& path);

  // Visits all blocks, and cuts off a torn end. It comes before any add().
  void replay(const BlockVisitor& visit);
  // Visits some MiB of blocks, and returns the offset after them.
  uint64_t readBlocks(uint64_t offset, const BlockVisitor& visit) const;
  void read(uint64_t offset, size_t size, char* out);

  // The entry is the fields, one after another. The result is its bytes, until the next call.
  template <typename... Fields>
  ByteView add(Note note, const Fields&... fields) {
    entry_.clear();
    (Encoder(entry_).put(fields), ...);
    append(note);
    return entry_;
  }
  // Ends the block, so call it only between changes. From then on a killed server still has it.
  void flush();
  void flushIfFull() {
    if (block_.size() > kMiB) flush();
  }
  // Makes what was flushed before the call safe against a loss of power. Any thread may call it.
  void sync() const;

  // Another one after each start at which something that had been flushed may have been missing. Never zero.
  uint64_t life() const { return mark_.life; }
  uint64_t flushed() const { return flushed_; }
  // The offset after the last entry.
  uint64_t end() const { return flushed_ + block_.size(); }

 private:
  // Kept beside the journal and never synced, so that it holds only until the machine starts again.
  struct Mark {
    uint64_t boot = 0;
    uint64_t life = 0;
    uint64_t flushed = 0;
  };

  void append(Note note);
  void goOnWithLife();
  void writeMark();

  std::string path_;
  Descriptor file_;
  Descriptor mark_file_;
  Mark mark_;
  uint64_t flushed_ = 0;
  Bytes block_;
  Bytes entry_;
};

}  // namespace sheaf::simfs
