#include "backup/walk/chunks.h"

#include "base/retry.h"
#include "repository/content_digest.h"

namespace sheaf {
namespace {

TableReader& tableWith(Walk& walk, const ChunkRows& rows) {
  return rows.detached ? walk.table(kReusableTable) : walk.catalog.objects;
}

Bytes withZeros(const Contents& contents, Span range) {
  Bytes bytes(range.size, '\0');
  size_t taken = 0;
  for (const Span& span : contents.spans) {
    bytes.replace(span.offset - range.offset, span.size, contents.bytes, taken, span.size);
    taken += span.size;
  }
  return bytes;
}

// The bytes in `spans`, provided that all others are zero.
std::optional<Bytes> within(const std::vector<Span>& spans, const Contents& contents, Span range) {
  Bytes rest = withZeros(contents, range);
  Bytes bytes;
  for (const Span& span : spans) {
    bytes.append(rest, span.offset - range.offset, span.size);
    rest.replace(span.offset - range.offset, span.size, span.size, '\0');
  }
  return rest.find_first_not_of('\0') == Bytes::npos ? std::optional(bytes) : std::nullopt;
}

}  // namespace

Cursor ChunkRows::scan(Walk& walk, uint64_t from, uint64_t to) const {
  return tableWith(walk, *this).scan({key(from), key(to)});
}

std::optional<Chunk> ChunkRows::find(Walk& walk, uint64_t offset) const {
  const auto value = tableWith(walk, *this).get(key(offset));
  return value ? std::optional(decode<Chunk>(*value)) : std::nullopt;
}

bool sameBytes(const Contents& one, const Contents& other, Span range) {
  return one.spans == other.spans ? one.bytes == other.bytes : withZeros(one, range) == withZeros(other, range);
}

bool holds(Walk& walk, const Chunk& stored, Span range, const Contents& contents) {
  if (stored.content.size == 0) return stored.size >= range.size && within({}, contents, range);
  if (stored.size != range.size) return false;
  const std::vector<Span> spans = stored.spans.empty() ? std::vector{range} : stored.spans;
  if (spans == contents.spans) return isDigestOf(walk.sealer, stored.digest, stored.spans, contents.bytes);
  const std::optional<Bytes> bytes = within(spans, contents, range);
  return bytes && isDigestOf(walk.sealer, stored.digest, stored.spans, *bytes);
}

bool isStoredAs(Walk& walk, const ContentRef& content, ByteView bytes) {
  bool same = false;
  if (content.size > 0 && content.size == bytes.size())
    tolerate(Fault::kDamaged, [&] { same = walk.storedContents().read(content) == bytes; });
  return same;
}

Chunk storeChunk(Walk& walk, Span range, const Contents& contents, const std::optional<Chunk>& earlier) {
  Chunk chunk{.size = range.size};
  if (contents.bytes.empty()) return chunk;
  chunk.spans = storedSpans(contents.spans, range);
  chunk.digest = digestOf(walk.sealer, chunk.spans, contents.bytes);
  const bool same = earlier && earlier->size == chunk.size && !walk.predatesFull(earlier->content) &&
                    isDigestOf(walk.sealer, earlier->digest, chunk.spans, contents.bytes, chunk.digest);
  chunk.content = same ? earlier->content : walk.contents.addChunk(contents.bytes);
  return chunk;
}

}  // namespace sheaf
