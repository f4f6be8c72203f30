#include "backup/walk/forecast.h"

#include "backup/walk/write.h"
#include "format/catalog.h"
#include "table/block.h"

namespace sheaf {
namespace {

constexpr uint64_t kWindowBytes = 512 * kKiB;
constexpr uint64_t kWindowsOfBytes = 256;
constexpr uint64_t kWindowEntries = 8192;
constexpr uint64_t kWindowsOfEntries = 8;
// Sparse files can be of any size, and their sum must not overflow.
constexpr uint64_t kLongestStream = uint64_t{1} << 62;

}  // namespace

std::vector<Comb::Piece> Comb::pass(uint64_t size) {
  const uint64_t from = length_;
  length_ += std::min(size, kLongestStream - length_);
  std::vector<Piece> pieces;
  while (std::max(start_, from) < length_) {
    const uint64_t begin = std::max(start_, from);
    pieces.push_back({window_, {begin - from, std::min(start_ + width_, length_) - begin}});
    if (length_ < start_ + width_) break;
    start_ += width_ * weight(window_++);
  }
  return pieces;
}

void Forecast::Ratio::add(uint64_t weight, uint64_t stored_bytes, uint64_t window_length) {
  stored += static_cast<double>(weight) * static_cast<double>(stored_bytes);
  length += static_cast<double>(weight) * static_cast<double>(window_length);
}

Forecast::Forecast(Source& source)
    : source_(source), entries_(kWindowEntries, kWindowsOfEntries), contents_(kWindowBytes, kWindowsOfBytes) {}

void Forecast::add(const Place& place, const Capture& capture) {
  addRows(place, capture);
  // Each name brings its share, so that no list of the linked files is needed.
  const uint64_t links = std::max(1U, capture.attributes.links);
  if (capture.attributes.size > 0) digest_bytes_ += kFileDigestBytes / links;
  const std::vector<Comb::Piece> pieces = contents_.pass(capture.attributes.size / links);
  for (const Comb::Piece& piece : pieces) sample(capture.handle, piece);
}

void Forecast::addRows(const Place& place, const Capture& capture) {
  const std::vector<Comb::Piece> pieces = entries_.pass(1);
  if (pieces.empty()) return;
  if (pieces[0].window != window_of_rows_) closeRows(std::exchange(window_of_rows_, pieces[0].window));
  const ObjectId id = capture.handle.id;
  ObjectRecord record{.attributes = capture.attributes, .version = capture.version};
  if (capture.attributes.type == FileType::kRegular) {
    record.data = ObjectRecord::kWhole;
    record.content.offset = contents_.length() % kMiB;
    record.content.size = std::min(capture.attributes.size, kChunkBytes);
  }
  names_[nameKey(place.parent, place.name)] = encodeName({id, capture.attributes.type});
  objects_[recordKey(id)] = encodeRecord(record);
  objects_.try_emplace(backlinkKey(id, place.parent, place.name));
}

void Forecast::closeRows(uint64_t window) {
  const uint64_t entries = names_.size();
  uint64_t stored = 0;
  for (std::map<Bytes, Bytes>* rows : {&names_, &objects_}) {
    BlockBuilder block;
    for (const auto& [key, value] : *rows) {
      block.add({.key = key, .value = value});
      if (block.size() >= BlockBuilder::kFullBytes) stored += packedSize(block.finish());
    }
    if (!block.empty()) stored += packedSize(block.finish());
    rows->clear();
  }
  stored_rows_.add(entries_.weight(window), stored, entries);
}

void Forecast::sample(const Handle& file, const Comb::Piece& piece) {
  Contents contents;
  uint64_t next_data = 0;
  // What cannot be read, as a file on tape, is taken to shrink like the rest.
  const bool was_read = source_.read(file, std::nullopt, piece.span, contents, next_data).ok();
  Window& window = windows_[piece.window];
  if (was_read) {
    window.bytes.append(contents.bytes);
    window.read += piece.span.size;
    sampled_bytes_ += contents.bytes.size();
  }
  window.tried += piece.span.size;
  if (window.tried == kWindowBytes) closeContents(piece.window);
}

void Forecast::closeContents(uint64_t window) {
  const auto closed = windows_.extract(window);
  stored_contents_.add(contents_.weight(window), packedSize(closed.mapped().bytes), closed.mapped().read);
}

uint64_t Forecast::packedSize(ByteView plain) {
  Bytes packed(Compressor::bound(plain.size()), '\0');
  return compressor_.compress(plain, packed.data(), false).value_or(plain.size());
}

uint64_t Forecast::storedBytes() {
  closeRows(window_of_rows_);
  while (!windows_.empty()) closeContents(windows_.begin()->first);
  // With nothing to go by, nothing shrinks.
  if (stored_contents_.length == 0) stored_contents_.add(1, 1, 1);
  const double catalog = stored_rows_.times(entries_.length()) + static_cast<double>(digest_bytes_);
  // Each segment has a twin.
  return static_cast<uint64_t>(2 * catalog + stored_contents_.times(contents_.length()));
}

}  // namespace sheaf
