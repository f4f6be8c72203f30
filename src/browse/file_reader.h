#pragma once

// The bytes of a snapshot's regular files. Whatever is missing, does not authenticate or does not match its digest
// throws Error(kDamaged).

#include "browse/snapshot_reader.h"
#include "repository/contents.h"

namespace sheaf {

// What one stored piece holds: the part [offset, offset + chunk.size) of a file.
struct FilePiece {
  uint64_t offset = 0;
  Chunk chunk;
};

// The pieces that overlap `range`, in order and without the holes. A small file is one piece. It
// checks that they leave no gap, and stops early when `visit` returns false.
void forEachPiece(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record, Span range,
                  const std::function<bool(FilePiece)>& visit);

// The first piece with data that ends after `offset`.
std::optional<FilePiece> nextPiece(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record, uint64_t offset);

// As lseek(2) has them, but the file's size if there is none.
uint64_t nextData(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record, uint64_t offset);
uint64_t nextHole(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record, uint64_t offset);

// Whoever has the master key can seal other bytes under a pack's name, and only the catalog's digest tells. The
// smallest files have none, and always match.
bool matchesDigest(Sealer& sealer, const Chunk& chunk, ByteView bytes);

Contents readPiece(ContentReader& reader, const FilePiece& piece);
// That notes damage in the repository. This is for those who do so themselves, or read what is noted.
Contents readPieceUnnoted(ContentReader& reader, const FilePiece& piece);
// Of a record whose data is not kChunked.
Contents readWhole(ContentReader& reader, const ObjectRecord& record);

// Copies what `contents` has of the bytes from `offset` on into `out`, and leaves the rest.
void overlay(const Contents& contents, uint64_t offset, Bytes& out);
// The part of `range` that lies in the file, with zeros for holes.
Bytes readRange(SnapshotReader& snapshot, ContentReader& reader, ObjectId id, const ObjectRecord& record, Span range);

// All of the file's data in order, in bounded memory, with several reads in flight.
void streamFile(SnapshotReader& snapshot, ContentReader& reader, ObjectId id, const ObjectRecord& record,
                const std::function<void(uint64_t offset, ByteView bytes)>& visit);

// Takes a file's data in order, and writes it with zeros for the holes. End with nothing at the file's size.
class DenseWriter {
 public:
  explicit DenseWriter(std::function<void(ByteView)> write) : write_(std::move(write)) {}
  void operator()(uint64_t offset, ByteView bytes);

 private:
  std::function<void(ByteView)> write_;
  uint64_t written_ = 0;
};

void forEachSpan(const Contents& contents, const std::function<void(uint64_t offset, ByteView bytes)>& visit);

}  // namespace sheaf
