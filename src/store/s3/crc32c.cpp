#include "store/s3/crc32c.h"

#include <array>
#include <boost/crc.hpp>
#include <cstring>

#if defined(__x86_64__)
#define SHEAF_CRC_FEATURE "sse4.2"
#define SHEAF_CRC_OF_WORD __builtin_ia32_crc32di
#define SHEAF_CRC_OF_BYTE __builtin_ia32_crc32qi
#elif defined(__AARCH64EL__)
#include <sys/auxv.h>
#define SHEAF_CRC_FEATURE "crc"
#define SHEAF_CRC_OF_WORD __builtin_arm_crc32cd
#define SHEAF_CRC_OF_BYTE __builtin_arm_crc32cb
#endif

namespace sheaf {
namespace {

#ifdef SHEAF_CRC_FEATURE

bool hasInstruction() {
#ifdef __x86_64__
  return __builtin_cpu_supports(SHEAF_CRC_FEATURE);
#else
  return (getauxval(AT_HWCAP) & HWCAP_CRC32) != 0;
#endif
}

// The instruction takes three cycles, and one can start in each. So three lanes of the input are summed side by side.
constexpr size_t kLaneBytes = 8 * kKiB;

// A sum is a polynomial modulo the CRC's, whose highest bit stands for 1.
constexpr uint32_t kOne = 1U << 31;
constexpr uint32_t timesX(uint32_t sum) { return (sum >> 1) ^ ((sum & 1) * 0x82f63b78); }

// For each bit of a sum, what a lane of zeros makes of it.
constexpr auto kBitsAfterLane = [] {
  uint32_t power = kOne;
  for (size_t i = 0; i < 8 * kLaneBytes; ++i) power = timesX(power);
  std::array<uint32_t, 32> table{};
  for (int bit = 31; bit >= 0; --bit, power = timesX(power)) table[bit] = power;
  return table;
}();

uint32_t afterLaneOfZeros(uint32_t sum) {
  uint32_t moved = 0;
  for (int bit = 0; bit < 32; ++bit) moved ^= -((sum >> bit) & 1) & kBitsAfterLane[bit];
  return moved;
}

uint64_t wordAt(ByteView bytes, size_t offset) {
  uint64_t word = 0;
  std::memcpy(&word, bytes.data() + offset, sizeof word);
  return word;
}

[[gnu::target(SHEAF_CRC_FEATURE)]] uint32_t sumByInstruction(ByteView bytes, uint32_t before) {
  uint64_t sum = ~before;
  for (; bytes.size() >= 3 * kLaneBytes; bytes.remove_prefix(3 * kLaneBytes)) {
    uint64_t second = 0;
    uint64_t third = 0;
    for (size_t at = 0; at < kLaneBytes; at += 8) {
      sum = SHEAF_CRC_OF_WORD(sum, wordAt(bytes, at));
      second = SHEAF_CRC_OF_WORD(second, wordAt(bytes, at + kLaneBytes));
      third = SHEAF_CRC_OF_WORD(third, wordAt(bytes, at + 2 * kLaneBytes));
    }
    sum = afterLaneOfZeros(afterLaneOfZeros(sum) ^ second) ^ third;
  }
  for (; bytes.size() >= 8; bytes.remove_prefix(8)) sum = SHEAF_CRC_OF_WORD(sum, wordAt(bytes, 0));
  for (const char byte : bytes) sum = SHEAF_CRC_OF_BYTE(sum, byte);
  return ~sum;
}

#endif

}  // namespace

uint32_t crc32c(ByteView bytes, uint32_t before) {
#ifdef SHEAF_CRC_FEATURE
  if (hasInstruction()) return sumByInstruction(bytes, before);
#endif
  boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true> sum(__builtin_bitreverse32(~before));
  sum.process_bytes(bytes.data(), bytes.size());
  return sum.checksum();
}

}  // namespace sheaf
