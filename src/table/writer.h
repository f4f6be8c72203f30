#pragma once

#include <memory>
#include <utility>

#include "crypto/sealer.h"
#include "table/table.h"

namespace sheaf {

// Turns rows in ascending key order into segments of bounded size. No call waits.
class SegmentWriter {
 public:
  SegmentWriter(Sealer& sealer, ObjectSink& sink);
  ~SegmentWriter();
  void add(const Row& row);
  Table finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Rows in any order, in memory. No call waits. An empty one costs no allocation.
class RowBuffer {
 public:
  void add(const Row& row);
  void append(const RowBuffer& other);
  bool empty() const { return packed_.empty(); }
  size_t memoryBytes() const { return packed_.size(); }
  // Sorts the rows, writes the winner of each key, and is empty afterwards.
  Table drain(Sealer& sealer, ObjectSink& sink);
  // For another process of the same machine and build. addPacked() throws Error(kDamaged) unless it gets whole rows.
  Bytes takePacked() { return std::exchange(packed_, {}); }
  void addPacked(ByteView packed);

 private:
  Bytes packed_;
};

}  // namespace sheaf
