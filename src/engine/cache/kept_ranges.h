#pragma once

#include <deque>
#include <map>

#include "base/budget.h"
#include "base/spill_file.h"

namespace sheaf {

// Ranges of objects. The newest lie in memory, and the others go round a file, where the oldest give way. A disk that
// is full, slow or missing only makes it forget sooner.
class KeptRanges {
 public:
  KeptRanges(std::unique_ptr<SpillFile> file, uint64_t memory_bytes)
      : file_(std::move(file)), memory_bytes_(memory_bytes) {}

  // It does not wait.
  void keep(const std::string& object, uint64_t offset, std::shared_ptr<const Bytes> bytes);
  // Both are true only of what lies within one range.
  bool holds(const std::string& object, uint64_t offset, uint64_t size) const;
  std::optional<Bytes> read(const std::string& object, uint64_t offset, uint64_t size);

 private:
  using Start = std::pair<std::string, uint64_t>;
  struct Range {
    Start start;
    uint64_t size = 0;
    std::shared_ptr<const Bytes> bytes;  // until it is in the file
    uint64_t position = 0;               // there
    bool is_forgotten = false;

    uint64_t end() const { return start.second + size; }
  };

  std::shared_ptr<Range> find(const std::string& object, uint64_t offset, uint64_t size) const;
  std::optional<Bytes> readFile(uint64_t position, uint64_t size);
  void forget(Range& range);
  void spill();
  bool writeAt(uint64_t position, const Range& range);

  std::unique_ptr<SpillFile> file_;
  uint64_t memory_bytes_;
  std::map<Start, std::shared_ptr<Range>> ranges_;  // none lies within another
  std::deque<std::shared_ptr<Range>> in_memory_;    // oldest first
  uint64_t bytes_in_memory_ = 0;
  std::deque<std::shared_ptr<Range>> in_file_;  // likewise
  uint64_t next_position_ = 0;
  size_t late_reads_ = 0;
  Budget reads_{16};
  Group spilling_;
  Group reading_;
};

}  // namespace sheaf
