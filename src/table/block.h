#pragma once

// The unit that segments are compressed and read in: some sorted rows (docs/format.md).

#include <utility>
#include <vector>

#include "base/codec.h"
#include "table/table.h"

namespace sheaf {

class BlockBuilder {
 public:
  static constexpr size_t kFullBytes = 16 * kKiB;

  // Keys must ascend, also from one block to the next.
  void add(const Row& row);
  bool empty() const { return rows_ == 0; }
  size_t size() const { return keys_.size() + values_.size(); }
  ByteView lastKey() const { return {last_key_.data(), last_key_size_}; }
  // The block, valid until the next call. The builder is empty afterwards.
  ByteView finish();

 private:
  // Appending to a std::string costs more than all else that a row takes.
  class Buffer {
   public:
    char* room(size_t size) {
      if (bytes_.size() < size_ + size) bytes_.resize(2 * (size_ + size));
      return bytes_.data() + size_;
    }
    void advanceTo(const char* end) { size_ = end - bytes_.data(); }
    size_t size() const { return size_; }
    ByteView take() { return {bytes_.data(), std::exchange(size_, 0)}; }

   private:
    Bytes bytes_;
    size_t size_ = 0;
  };

  Buffer keys_;
  Buffer values_;
  Bytes last_key_;
  size_t last_key_size_ = 0;
  bool started_ = false;
  uint64_t rows_ = 0;
  uint64_t key_bytes_ = 0;
  uint64_t stamp_ = 0;
  Bytes block_;
};

// A parsed block. It has at least one row.
class Block {
 public:
  // Throws Error(kDamaged).
  explicit Block(Bytes plain);
  Block(const Block&) = delete;
  Block& operator=(const Block&) = delete;

  const std::vector<Row>& rows() const { return rows_; }
  // The last row at or before `key`, or else the first.
  size_t floor(ByteView key) const;
  size_t memoryBytes() const { return plain_.size() + keys_.size() + rows_.size() * sizeof(Row); }

 private:
  Bytes plain_;
  Bytes keys_;
  std::vector<Row> rows_;
};

// The value of an index row, whose key is the first key of the block that it points to.
struct BlockPointer {
  uint64_t offset = 0;  // of a data block in the segment, or of a leaf in the index
  uint64_t size = 0;
  // Of all data blocks below.
  uint64_t rows = 0;
  uint64_t work = 0;
};

// A block opens only at its own offset in its own object.
Bytes blockContext(const std::string& object, uint64_t offset);

// A key's bytes [offset, offset + 8) as a number, padded with zeros: comparing it settles most orders.
inline uint64_t keyWord(ByteView key, size_t offset) {
  uint64_t word = 0;
  if (key.size() >= offset + sizeof word) {
    std::memcpy(&word, key.data() + offset, sizeof word);
  } else if (key.size() > offset) {
    std::memcpy(&word, key.data() + offset, key.size() - offset);
  }
  return be64toh(word);
}

}  // namespace sheaf
