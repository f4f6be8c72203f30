#include "browse/file_reader.h"

#include <algorithm>

#include "base/codec.h"
#include "base/fiber.h"
#include "repository/content_digest.h"
#include "store/unserved.h"

namespace sheaf {
namespace {

constexpr size_t kPiecesInFlight = 8;

FilePiece wholePiece(const ObjectRecord& record) {
  return {0, {record.attributes.size, record.content, record.spans, record.digest}};
}

[[noreturn]] void failGap(ObjectId id, uint64_t offset) {
  fail(Fault::kDamaged, "the catalog lacks the part of object {} at offset {}", formatId(id), offset);
}

// Where a piece that covers `offset` can start at the earliest. Only a hole may start before that.
uint64_t earliestStart(uint64_t offset) { return offset < kChunkBytes ? 0 : offset - kChunkBytes + 1; }

// The start of the piece that covers `offset`. Cursors only go forward, so it looks back ever further.
uint64_t startOfPiece(SnapshotReader& snapshot, ObjectId id, uint64_t attempt, uint64_t offset) {
  for (uint64_t from = earliestStart(offset);; from -= std::min(from, offset - from)) {
    std::optional<uint64_t> start;
    Cursor cursor = snapshot.objects().scan({chunkKey(id, attempt, from), chunkKey(id, attempt, offset + 1)});
    for (; cursor.row() != nullptr; cursor.next()) start = parseObjectKey(cursor.row()->key).second;
    if (start) return *start;
    if (from == 0) failGap(id, offset);
  }
}

// The spans of data that end after `offset`, until `visit` returns false.
void forEachDataSpan(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record, uint64_t offset,
                     const std::function<bool(Span)>& visit) {
  forEachPiece(snapshot, id, record, {offset, UINT64_MAX}, [&](FilePiece piece) {
    if (piece.chunk.spans.empty()) piece.chunk.spans.push_back({piece.offset, piece.chunk.size});
    return std::ranges::all_of(piece.chunk.spans,
                               [&](Span span) { return span.offset + span.size <= offset || visit(span); });
  });
}

}  // namespace

uint64_t nextData(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record, uint64_t offset) {
  uint64_t data = record.attributes.size;
  forEachDataSpan(snapshot, id, record, offset, [&](Span span) {
    data = std::max(offset, span.offset);
    return false;
  });
  return data;
}

uint64_t nextHole(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record, uint64_t offset) {
  uint64_t hole = offset;
  forEachDataSpan(snapshot, id, record, offset, [&](Span span) {
    if (span.offset > hole) return false;
    hole = span.offset + span.size;
    return true;
  });
  return hole;
}

void forEachPiece(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record, Span range,
                  const std::function<bool(FilePiece)>& visit) {
  const uint64_t size = record.attributes.size;
  if (range.offset >= size || range.size == 0) return;
  if (record.data != ObjectRecord::kChunked) {
    if (record.content.size != 0) visit(wholePiece(record));
    return;
  }
  const uint64_t end = range.offset + std::min(range.size, size - range.offset);
  uint64_t offset = range.offset == 0 ? 0 : startOfPiece(snapshot, id, record.attempt, range.offset);
  Cursor cursor = snapshot.objects().scan({chunkKey(id, record.attempt, offset), chunkKey(id, record.attempt, end)});
  for (; offset < end; cursor.next()) {
    const Row* row = cursor.row();
    if (row == nullptr || parseObjectKey(row->key).second != offset) failGap(id, offset);
    FilePiece piece{offset, decode<Chunk>(row->value)};
    offset += piece.chunk.size;
    if (piece.chunk.content.size != 0 && !visit(std::move(piece))) return;
  }
}

std::optional<FilePiece> nextPiece(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record, uint64_t offset) {
  std::optional<FilePiece> next;
  forEachPiece(snapshot, id, record, {offset, UINT64_MAX}, [&](FilePiece piece) {
    next = std::move(piece);
    return false;
  });
  return next;
}

bool matchesDigest(Sealer& sealer, const Chunk& chunk, ByteView bytes) {
  return chunk.digest.empty() || isDigestOf(sealer, chunk.digest, chunk.spans, bytes);
}

Contents readPieceUnnoted(ContentReader& reader, const FilePiece& piece) {
  const Chunk& chunk = piece.chunk;
  if (chunk.content.size == 0) return {};
  Contents contents{chunk.spans, reader.read(chunk.content)};
  if (contents.spans.empty()) contents.spans.push_back({piece.offset, chunk.size});
  uint64_t covered = 0;
  for (const Span& span : contents.spans) covered += span.size;
  if (covered != contents.bytes.size()) fail(Fault::kDamaged, "stored contents do not have the size in the catalog");
  if (!matchesDigest(reader.sealer(), chunk, contents.bytes)) {
    fail(Fault::kDamaged, "its stored bytes at offset {} do not match their digest", piece.offset);
  }
  return contents;
}

Contents readPiece(ContentReader& reader, const FilePiece& piece) try {
  return readPieceUnnoted(reader, piece);
} catch (const Error& error) {
  if (error.fault() == Fault::kDamaged && !isUnserved(error)) reader.noteDamaged(piece.chunk.content.pack);
  throw;
}

Contents readWhole(ContentReader& reader, const ObjectRecord& record) { return readPiece(reader, wholePiece(record)); }

void DenseWriter::operator()(uint64_t offset, ByteView bytes) {
  const Bytes zeros(std::min<uint64_t>(offset - std::min(offset, written_), kMiB), '\0');
  for (; written_ < offset; written_ += std::min<uint64_t>(zeros.size(), offset - written_)) {
    write_(ByteView(zeros).substr(0, offset - written_));
  }
  if (!bytes.empty()) write_(bytes);
  written_ += bytes.size();
}

void forEachSpan(const Contents& contents, const std::function<void(uint64_t, ByteView)>& visit) {
  ByteView rest = contents.bytes;
  for (const Span& span : contents.spans) {
    visit(span.offset, rest.substr(0, span.size));
    rest.remove_prefix(span.size);
  }
}

void overlay(const Contents& contents, uint64_t offset, Bytes& out) {
  forEachSpan(contents, [&](uint64_t start, ByteView bytes) {
    const uint64_t from = std::max(start, offset);
    const uint64_t to = std::min(start + bytes.size(), offset + out.size());
    if (from < to) bytes.copy(out.data() + (from - offset), to - from, from - start);
  });
}

Bytes readRange(SnapshotReader& snapshot, ContentReader& reader, ObjectId id, const ObjectRecord& record, Span range) {
  if (range.offset >= record.attributes.size) return {};
  Bytes out(std::min(range.size, record.attributes.size - range.offset), '\0');
  forEachPiece(snapshot, id, record, range, [&](const FilePiece& piece) {
    try {
      overlay(readPiece(reader, piece), range.offset, out);
    } catch (const Error& error) {
      if (error.fault() == Fault::kDamaged && !isUnserved(error) && reader.on_damage)
        reader.on_damage(snapshot.snapshot(), id, piece.chunk.content.pack);
      throw;
    }
    return true;
  });
  return out;
}

void streamFile(SnapshotReader& snapshot, ContentReader& reader, ObjectId id, const ObjectRecord& record,
                const std::function<void(uint64_t, ByteView)>& visit) {
  std::vector<FilePiece> pieces;
  const auto drain = [&] {
    std::vector<Contents> contents(pieces.size());
    parallelFor(pieces.size(), kPiecesInFlight, [&](size_t i) { contents[i] = readPiece(reader, pieces[i]); });
    for (const Contents& part : contents) forEachSpan(part, visit);
    pieces.clear();
  };
  forEachPiece(snapshot, id, record, {0, record.attributes.size}, [&](FilePiece piece) {
    pieces.push_back(std::move(piece));
    if (pieces.size() == kPiecesInFlight) drain();
    return true;
  });
  drain();
}

}  // namespace sheaf
