#pragma once

#include <deque>
#include <map>

#include "simfs/truth/event.h"

namespace sheaf::simfs {

// One metadata server's log and its readers. The same calls in the same order give the same log.
class ChangeLog {
 public:
  // Without readers nothing is logged, but open files are still counted. False if the record changed nothing.
  bool add(Stamp stamp, const Record& record);
  Errno serve(const LogRequest& request, Bytes& out);
  void adopt(const Settings& settings);
  void addStats(Stats& stats) const;

 private:
  static constexpr uint64_t kChunkRecords = 1024;

  struct Chunk {
    Bytes records;
    std::vector<uint32_t> starts;
    std::vector<Stamp> stamps;  // they serve as the records' hashes
  };

  const Chunk& chunkOf(uint64_t index) const { return chunks_[index / kChunkRecords - first_chunk_]; }
  void append(Stamp stamp, const Record& record);
  void read(uint64_t from, uint64_t to, Bytes& out) const;
  void loseTail(uint64_t records);
  uint64_t oldestNeeded() const;
  void trim();

  bool enabled_ = true;
  bool muted_ = false;
  uint64_t limit_ = UINT64_MAX;
  std::map<Bytes, uint64_t, std::less<>> readers_;  // how far each has cleared
  std::map<Id, uint32_t> writers_;                  // the handles of each file that is open for writing
  std::deque<Chunk> chunks_;
  uint64_t first_chunk_ = 0;
  uint64_t end_ = 0;
};

}  // namespace sheaf::simfs
