#include "simfs/client/protocol.h"

#include <xxhash.h>

#include <algorithm>

namespace sheaf::simfs {
namespace {

constexpr size_t kLongMessageBytes = 64 * kKiB;
constexpr size_t kLeastPeekedBytes = 64;
constexpr size_t kReadAfterLongBytes = 4 * kKiB;
constexpr size_t kLeastBufferBytes = 32 * kKiB;
constexpr int kEpochBits = 63 - kOpaqueHashBits;
constexpr uint64_t kEpochMask = (uint64_t{1} << kEpochBits) - 1;
constexpr uint64_t kCookieMask = (uint64_t{1} << 63) - 1;
constexpr uint64_t kScramble = 0x9e3779b97f4a7c15;
constexpr uint64_t kUnscramble = 0xf1de83e19937733d;
static_assert(kScramble * kUnscramble == 1);

// Never zero, which is the start of a directory.
uint64_t epochTag(uint32_t epoch) { return epoch % kEpochMask + 1; }

}  // namespace

std::optional<uint64_t> numberIn(ByteView name) {
  std::optional<uint64_t> number;
  for (const char letter : name) {
    if (letter >= '0' && letter <= '9') {
      number = number.value_or(0) * 10 + (letter - '0');
    } else if (number) {
      break;
    }
  }
  return number;
}

uint32_t serverOfName(Id directory, ByteView name, uint32_t servers) {
  if (stripesOf(directory) == 1) return serverOf(directory) % servers;
  // Going by the number lets a computed stripe be listed without looking at the other stripes' names.
  const std::optional<uint64_t> number = numberIn(name);
  const uint64_t stripe = (number ? *number : XXH3_64bits(name.data(), name.size())) % stripesOf(directory);
  return (serverOf(directory) + stripe) % servers;
}

uint64_t makeOpaque(uint64_t hash, uint32_t epoch) {
  return ((hash & ~kEpochMask) * kScramble & kCookieMask) | epochTag(epoch);
}

std::optional<uint64_t> readOpaque(uint64_t cookie, uint32_t epoch) {
  if (cookie == 0) return 0;
  if ((cookie & kEpochMask) != epochTag(epoch)) return std::nullopt;
  return (cookie & ~kEpochMask) * kUnscramble & kCookieMask;
}

bool MessageReader::next(Header& header, ByteView& body) {
  wanted_ = 0;
  if (end_ - begin_ < sizeof header) return false;
  std::memcpy(&header, buffer_.data() + begin_, sizeof header);
  wanted_ = sizeof header + header.size;
  if (end_ - begin_ < wanted_) return false;
  body = ByteView(buffer_.data() + begin_ + sizeof header, header.size);
  begin_ += std::exchange(wanted_, 0);
  return true;
}

bool MessageReader::peekLong(Header& header, ByteView& start) const {
  if (wanted_ < kLongMessageBytes || end_ - begin_ < kLeastPeekedBytes) return false;
  std::memcpy(&header, buffer_.data() + begin_, sizeof header);
  start = ByteView(buffer_).substr(begin_ + sizeof header, end_ - begin_ - sizeof header);
  return true;
}

void MessageReader::readRest(char* out) {
  const size_t rest = wanted_ - (end_ - begin_);
  begin_ = end_ = wanted_ = 0;
  after_long_ = true;
  stream_.readExactly(out, rest);
}

void MessageReader::fill() {
  if (wanted_ > kMaxMessageBytes) fail(Fault::kUnavailable, "the other end does not speak simfs's protocol");
  const bool was_full = end_ == buffer_.size() && end_ < kMaxTransferBytes / 4;
  if (begin_ > 0) std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  buffer_.resize(std::max({kLeastBufferBytes, wanted_, buffer_.size() * (was_full ? 2 : 1)}));
  // After one long message another is likely, and should not pass through this buffer.
  const size_t most = after_long_ ? kReadAfterLongBytes : buffer_.size();
  const size_t count = stream_.read(buffer_.data() + end_, std::min(most, buffer_.size() - end_));
  if (count == most) after_long_ = false;
  if (count == 0) fail(Fault::kUnavailable, "the connection was closed");
  end_ += count;
}

}  // namespace sheaf::simfs
