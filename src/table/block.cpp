#include "table/block.h"

#include <algorithm>
#include <bit>

namespace sheaf {
namespace {

constexpr uint64_t kDeleted = 1;
constexpr uint64_t kNewStamp = 2;
constexpr int kFlagBits = 2;
constexpr size_t kMostHeaderBytes = 40;
constexpr uint64_t kMostKeyBytes = 256 * kMiB;

char* putVarint(char* out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  *out++ = static_cast<char>(value);
  return out;
}

size_t sharedBytes(ByteView a, ByteView b) {
  const size_t most = std::min(a.size(), b.size());
  size_t shared = 0;
  for (; shared + 8 <= most; shared += 8) {
    const uint64_t difference = keyWord(a, shared) ^ keyWord(b, shared);
    if (difference != 0) return shared + std::countl_zero(difference) / 8;
  }
  while (shared < most && a[shared] == b[shared]) ++shared;
  return shared;
}

}  // namespace

void BlockBuilder::add(const Row& row) {
  const ByteView last = lastKey();
  size_t shared = sharedBytes(last, row.key);
  const bool ascends = shared < row.key.size() && (shared == last.size() || static_cast<uint8_t>(row.key[shared]) >
                                                                                static_cast<uint8_t>(last[shared]));
  SHEAF_ASSERT(ascends || !started_);
  if (rows_ == 0) shared = 0;
  const ByteView suffix = row.key.substr(shared);

  char* out = keys_.room(kMostHeaderBytes + suffix.size());
  out = putVarint(out,
                  row.value.size() << kFlagBits | (row.stamp != stamp_ ? kNewStamp : 0) | (row.deleted ? kDeleted : 0));
  if (row.stamp != stamp_) out = putVarint(out, row.stamp);
  out = putVarint(putVarint(out, shared), suffix.size());
  keys_.advanceTo(std::copy_n(suffix.data(), suffix.size(), out));
  values_.advanceTo(std::copy_n(row.value.data(), row.value.size(), values_.room(row.value.size())));

  if (last_key_.size() < row.key.size()) last_key_.resize(row.key.size());
  suffix.copy(last_key_.data() + shared, suffix.size());
  last_key_size_ = row.key.size();
  key_bytes_ += row.key.size();
  stamp_ = row.stamp;
  started_ = true;
  ++rows_;
}

ByteView BlockBuilder::finish() {
  block_.clear();
  Encoder out(block_);
  out.varint(rows_);
  out.varint(key_bytes_);
  out.sized(keys_.take());
  out.raw(values_.take());
  rows_ = key_bytes_ = stamp_ = 0;
  return block_;
}

Block::Block(Bytes plain) : plain_(std::move(plain)) {
  Decoder values(plain_);
  const uint64_t count = values.varint();
  const uint64_t key_bytes = values.varint();
  Decoder keys(values.sized());
  if (count == 0 || count > keys.rest().size() || key_bytes > kMostKeyBytes) Decoder::malformed();
  keys_.resize(key_bytes);
  rows_.reserve(count);

  char* out = keys_.data();
  const char* const end = out + key_bytes;
  ByteView key = ByteView(keys_).substr(0, 0);
  uint64_t stamp = 0;
  for (uint64_t i = 0; i < count; ++i) {
    const uint64_t head = keys.varint();
    if ((head & kNewStamp) != 0) stamp = keys.varint();
    const ByteView value = values.raw(head >> kFlagBits);
    const uint64_t shared = keys.varint();
    const ByteView suffix = keys.sized();
    if (shared > key.size() || shared + suffix.size() > static_cast<size_t>(end - out)) Decoder::malformed();
    std::memcpy(out, key.data(), shared);
    std::memcpy(out + shared, suffix.data(), suffix.size());
    key = {out, shared + suffix.size()};
    out += key.size();
    rows_.emplace_back() = {key, value, stamp, (head & kDeleted) != 0};
  }
  if (!keys.done() || !values.done()) Decoder::malformed();
}

size_t Block::floor(ByteView key) const {
  return std::ranges::upper_bound(rows_.begin() + 1, rows_.end(), key, {}, &Row::key) - rows_.begin() - 1;
}

Bytes blockContext(const std::string& object, uint64_t offset) {
  Bytes context;
  context.reserve(object.size() + sizeof offset);
  Encoder out(context);
  out.raw(object);
  out.fixed64(offset);
  return context;
}

}  // namespace sheaf
