#pragma once

// Reads the rows of many snapshots, visiting each segment once however many share it.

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
  void keep(const SnapshotSet& only);
  bool meets(const SnapshotSet& other) const;
  bool holds(const SnapshotSet& other) const;
  bool has(size_t place) const;
  void clear() { words_.clear(); }
  bool empty() const;
  std::vector<size_t> places() const;
  const std::vector<uint64_t>& words() const { return words_; }

  friend SnapshotSet operator&(SnapshotSet set, const SnapshotSet& only) { return set.keep(only), set; }
  friend SnapshotSet operator-(SnapshotSet set, const SnapshotSet& less) { return set.remove(less), set; }
  auto operator<=>(const SnapshotSet&) const = default;
  void encodeTo(Encoder& out) const { out.put(words_); }
  void decodeFrom(Decoder& in) { in.get(words_); }

 private:
  void trim();

  std::vector<uint64_t> words_;  // the last is not zero
};

// A key range of one table of a source's snapshots: the state of a task.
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

// Collects segments or lists, each with the snapshots that hold it.
class SharedSegments {
 public:
  SnapshotSet& holdersOf(const Segment& segment);
  std::vector<VersionRange::Share> shares() const;

 private:
  struct Held {
    Segment segment;
    SnapshotSet snapshots;
  };

  std::map<Bytes, Held> held_;
};

// Collects snapshots, each with its place in the caller's list.
class VersionPlanner {
 public:
  void add(size_t place, const Snapshot& snapshot, TableId table);
  // All of its rows that refer to contents.
  void add(size_t place, const Snapshot& snapshot);
  // One for each table of each source, so that no row hides that of another table.
  std::vector<VersionRange> finish() const;

 private:
  std::map<std::pair<std::string, TableId>, SharedSegments> tables_;
};

// Runs a task whose state is a VersionRange: spawns its pieces, or visits its lists and segments. Each is visited once
// among all pieces, with the snapshots that hold it. A damaged list is visited without its segments.
void visitSharedObjects(SegmentCache& cache, const Task& task, Step& step,
                        const std::function<void(const Segment&, const SnapshotSet&)>& visit);

// The rows of many snapshots in key order, each with those in which it wins. The rows of one key come best first.
class VersionCursor {
 public:
  struct Share {
    const SnapshotSet* snapshots = nullptr;
    std::optional<Cursor> cursor;
  };
  VersionCursor(std::vector<Share> shares, Deletions deletions);

  // Null at the end. These three are valid until the cursor moves.
  const Row* row() const { return heap_.empty() ? nullptr : heap_.front().cursor->row(); }
  const SnapshotSet& won() const { return won_; }
  const SnapshotSet& holders() const { return *heap_.front().snapshots; }
  bool isAt(ByteView prefix) const { return row() != nullptr && row()->key.starts_with(prefix); }
  void next();
  // As Cursor::seek().
  void seek(ByteView key);

 private:
  template <typename Move>
  void moveFirst(const Move& move);
  void settle();

  std::vector<Share> heap_;
  Deletions deletions_;
  Bytes key_;
  SnapshotSet taken_;  // by the better rows of that key
  SnapshotSet won_;
};

// Any number of fibers may share it; it must outlive its cursors.
class VersionReader {
 public:
  VersionReader(SegmentCache& cache, const std::vector<VersionRange::Share>& shares);
  // `whole` is as for TableReader::scanWhole().
  VersionCursor scan(const KeyRange& range, Deletions deletions = Deletions::kHide, bool whole = false);

 private:
  std::vector<std::pair<SnapshotSet, std::unique_ptr<TableReader>>> shares_;
};

// Runs a task whose state is a VersionRange: spawns its pieces, or calls `read` once.
void readVersionPiece(SegmentCache& cache, const Task& task, size_t group_bytes, Deletions deletions, Step& step,
                      const std::function<void(VersionCursor&)>& read);

// A row, and the snapshots in which it wins.
using RowVisitor = std::function<void(const Row& row, const SnapshotSet& snapshots)>;

// Runs a task whose state is a VersionRange: spawns its pieces, or visits its rows in key order. Keys that share their
// first `group_bytes` stay in one piece.
void scanVersionRows(SegmentCache& cache, const Task& task, size_t group_bytes, Step& step, const RowVisitor& visit);

// What a row of the objects table says of contents. Its `content` may be empty.
Chunk pieceOf(const Row& row);

// The key of a row that refers to contents, what it says of them, and the snapshots in which that row wins.
using VersionVisitor = std::function<void(ByteView key, const Chunk& piece, const SnapshotSet& snapshots)>;

// The same scan, of such rows alone.
void scanVersions(SegmentCache& cache, const Task& task, Step& step, const VersionVisitor& visit);

}  // namespace sheaf
