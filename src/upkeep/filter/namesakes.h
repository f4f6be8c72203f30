#pragma once

// Two files share their stored contents only if one has replaced the other between two nights, and is not small. After
// `--full`, or a deletion and a restore, only their path and their bytes lead from one to the other.

#include "browse/file_reader.h"
#include "upkeep/filter/tasks.h"

namespace sheaf::filter {

// For one task.
class Namesakes {
 public:
  Namesakes(Tools& tools, Step& step) : tools_(tools), step_(step) {}

  // For a version of a file, which those snapshots have: a piece of each file with its owner and its bytes that has
  // replaced it, or that it has replaced, and so on. A file replaces the one that had its path the night before, and
  // one that was last seen where it is first seen. Those that it cannot compare go into kExamples.
  std::vector<ContentRef> contentsLike(ObjectId id, const ObjectRecord& record, const SnapshotSet& snapshots);

 private:
  using Objects = std::map<ObjectId, SnapshotSet>;
  // In one snapshot.
  struct Directory {
    Objects namesakes;           // itself, and the others while they had its path
    std::optional<Bytes> state;  // the Matcher's. Unset if all at that path is chosen, and then it has no namesakes.
  };
  struct Life {
    ObjectVersions versions;
    SnapshotSet all;  // that have it outside `~lost`
  };
  class Pieces;
  enum class Likeness : uint8_t { kEqual, kOther, kUnknown };

  // Adds what has that name in any of those.
  void lookUp(const Objects& directories, ByteView name, Objects& found);
  const Directory& directory(ObjectId id, size_t snapshot);
  Life lifeOf(ObjectId id);
  // What has replaced it, and what it has replaced, whatever their bytes.
  std::set<ObjectId> neighboursOf(const Life& life);
  bool followsAtOnce(size_t snapshot, const SnapshotSet& others, bool forwards) const;
  // The first or the last of those. An extract has the time of its snapshot.
  SnapshotSet endOf(const SnapshotSet& snapshots, bool is_last) const;
  Time startOf(const SnapshotSet& snapshots) const;
  // If it `reads`, then only what the digests leave open, and nothing from tape.
  Likeness compare(Pieces one, Pieces other, bool reads);
  Likeness compareBytes(const FilePiece& one, const FilePiece& other);
  void noteUncompared(ObjectId id, const SnapshotSet& snapshots);

  Tools& tools_;
  Step& step_;
  std::map<std::pair<ObjectId, size_t>, Directory> directories_;
};

}  // namespace sheaf::filter
