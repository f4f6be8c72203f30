#pragma once

// Reads the contents that many snapshots refer to, visiting each segment once however many share it.

#include "engine/program.h"
#include "format/catalog.h"
#include "repository/repository.h"

namespace sheaf {

// Places in a list of snapshots.
class SnapshotSet {
 public:
  SnapshotSet() = default;
  explicit SnapshotSet(std::vector<uint64_t> words) : words_(std::move(words)) {}

  void add(size_t place);
  void add(const SnapshotSet& more);
  void remove(const SnapshotSet& less);
  void clear() { words_.clear(); }
  bool empty() const;
  std::vector<size_t> places() const;
  const std::vector<uint64_t>& words() const { return words_; }

 private:
  std::vector<uint64_t> words_;
};

// A key range of the objects tables of one source's snapshots: the state of a task.
struct VersionRange {
  // Segments that the same snapshots hold.
  struct Share {
    std::vector<uint64_t> snapshots;
    Table segments;
  };

  std::vector<Share> shares;
  KeyRange range;
  uint64_t piece = 0;  // the first step chooses it
};

// Collects snapshots, each with its place in the caller's list.
class VersionPlanner {
 public:
  void add(size_t place, const Snapshot& snapshot);
  // One for each source.
  std::vector<VersionRange> finish() const;

 private:
  struct Held {
    Segment segment;
    SnapshotSet snapshots;
  };

  std::map<std::string, std::map<Bytes, Held>> by_source_;
};

// The key of a row that refers to contents, what it says of them, and the snapshots in which that row wins.
using VersionVisitor = std::function<void(ByteView key, const Chunk& piece, const SnapshotSet& snapshots)>;

// Runs a task whose state is a VersionRange: spawns its pieces, or visits its rows in key order.
void scanVersions(SegmentCache& cache, const Task& task, Step& step, const VersionVisitor& visit);

}  // namespace sheaf
