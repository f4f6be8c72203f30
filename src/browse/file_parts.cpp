#include "browse/file_parts.h"

#include "base/fiber.h"
#include "base/process.h"
#include "browse/file_reader.h"

namespace sheaf {
namespace {

constexpr size_t kPiecesInPage = 8;
constexpr size_t kLeastInFlight = 8;

struct File {
  ObjectId id;
  ObjectRecord record;
  WriteSpan visit;
  // With few threads, each has several reads at the store.
  size_t pieces_in_part = (kLeastInFlight - 1) / usableCores() + 1;
};

Part readingWork(const std::shared_ptr<const File>& file, std::vector<FilePiece> pieces) {
  size_t bytes = 0;
  for (const FilePiece& piece : pieces) bytes += piece.chunk.content.size;
  auto work = [file, bytes, pieces = std::move(pieces)](Readers& readers) {
    const auto contents = std::make_shared<std::vector<Contents>>(pieces.size());
    parallelFor(pieces.size(), pieces.size(),
                [&](size_t i) { (*contents)[i] = readPiece(readers.contents, pieces[i]); });
    const auto stream = [file, contents](Readers& /*readers*/, const Write& write) {
      for (const Contents& piece : *contents)
        forEachSpan(piece, [&](uint64_t offset, ByteView data) { file->visit(offset, data, write); });
    };
    return std::vector<Part>{{.stream = stream, .held_bytes = bytes}};
  };
  return {.work = std::move(work), .held_bytes = bytes};
}

// `from` is where a piece starts.
Part pageWork(const std::shared_ptr<const File>& file, uint64_t from) {
  return {.work = [file, from](Readers& readers) {
    std::vector<Part> parts;
    std::vector<FilePiece> pieces;
    std::optional<uint64_t> rest;
    forEachPiece(readers.snapshot, file->id, file->record, {from, UINT64_MAX}, [&](FilePiece piece) {
      if (parts.size() * file->pieces_in_part >= kPiecesInPage) rest = piece.offset;
      if (!rest) pieces.push_back(std::move(piece));
      if (pieces.size() == file->pieces_in_part) parts.push_back(readingWork(file, std::exchange(pieces, {})));
      return !rest;
    });
    if (!pieces.empty()) parts.push_back(readingWork(file, std::move(pieces)));
    if (rest) parts.push_back(pageWork(file, *rest));
    return parts;
  }};
}

}  // namespace

Part fileWork(ObjectId id, const ObjectRecord& record, WriteSpan visit) {
  return pageWork(std::make_shared<const File>(id, record, std::move(visit)), 0);
}

}  // namespace sheaf
