#include "crypto/scrypt.h"

#include <endian.h>
#include <openssl/evp.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <system_error>
#include <thread>
#include <vector>

#include "base/process.h"

namespace sheaf {
namespace {

// Further lanes run at once only within this.
constexpr size_t kMostBytes = 128 * kMiB;

using Words [[gnu::vector_size(16)]] = uint32_t;

// The 16 words of Salsa20 by their diagonals, so that one step works on four columns. Place i holds word 5i mod 16.
struct Block {
  Words a, b, c, d;
};

size_t wordAtPlace(size_t place) { return place / 16 * 16 + place * 5 % 16; }

// To or from little-endian.
void copyWord(const char* from, char* to) {
  uint32_t word = 0;
  std::memcpy(&word, from, sizeof word);
  word = le32toh(word);
  std::memcpy(to, &word, sizeof word);
}

[[gnu::always_inline]] inline Words rotated(Words words, int bits) { return words << bits | words >> (32 - bits); }

// Leaves the rows where the columns were.
[[gnu::always_inline]] inline Block round(Block x) {
  x.b ^= rotated(x.a + x.d, 7);
  x.c ^= rotated(x.b + x.a, 9);
  x.d ^= rotated(x.c + x.b, 13);
  x.a ^= rotated(x.d + x.c, 18);
  return {x.a, __builtin_shufflevector(x.d, x.d, 1, 2, 3, 0), __builtin_shufflevector(x.c, x.c, 2, 3, 0, 1),
          __builtin_shufflevector(x.b, x.b, 3, 0, 1, 2)};
}

[[gnu::always_inline]] inline Block operator^(const Block& x, const Block& y) {
  return {x.a ^ y.a, x.b ^ y.b, x.c ^ y.c, x.d ^ y.d};
}

// scryptBlockMix, of 2r blocks.
[[clang::no_sanitize("address", "thread", "undefined")]] void mix(const Block* in, size_t r, Block* out) {
  Block x = in[2 * r - 1];
  for (size_t i = 0; i < 2 * r; ++i) {
    const Block start = x ^ in[i];
    x = start;
    for (int rounds = 0; rounds < 8; rounds += 2) x = round(round(x));
    out[i / 2 + i % 2 * r] = x = {x.a + start.a, x.b + start.b, x.c + start.c, x.d + start.d};
  }
}

[[clang::no_sanitize("address", "thread", "undefined")]] void add(const Block* in, size_t r, Block* out) {
  for (size_t i = 0; i < 2 * r; ++i) out[i] = out[i] ^ in[i];
}

// scryptROMix. `table` has room for n + 2 lanes.
void mixLane(char* lane, const PasswordCost& cost, Block* table) {
  const auto row = [&](uint64_t number) { return table + number * 2 * cost.r; };
  for (size_t place = 0; place < 32 * cost.r; ++place)
    copyWord(lane + 4 * wordAtPlace(place), reinterpret_cast<char*>(table) + 4 * place);
  for (uint64_t i = 0; i < cost.n; ++i) mix(row(i), cost.r, row(i + 1));
  Block* x = row(cost.n);
  Block* next = row(cost.n + 1);
  for (uint64_t i = 0; i < cost.n; ++i, std::swap(x, next)) {
    add(row(x[2 * cost.r - 1].a[0] & (cost.n - 1)), cost.r, x);
    mix(x, cost.r, next);
  }
  for (size_t place = 0; place < 32 * cost.r; ++place)
    copyWord(reinterpret_cast<char*>(x) + 4 * place, lane + 4 * wordAtPlace(place));
}

std::optional<Bytes> pbkdf2(ByteView password, ByteView salt, size_t size) {
  Bytes out(size, '\0');
  const bool made =
      PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()),
                        reinterpret_cast<const unsigned char*>(salt.data()), static_cast<int>(salt.size()), 1,
                        EVP_sha256(), static_cast<int>(size), reinterpret_cast<unsigned char*>(out.data())) == 1;
  return made ? std::optional(std::move(out)) : std::nullopt;
}

}  // namespace

std::optional<Bytes> scryptSideBySide(ByteView password, ByteView salt, const PasswordCost& cost, size_t key_bytes) {
  const size_t lane_bytes = 2 * cost.r * sizeof(Block);
  const size_t table_bytes = (cost.n + 2) * lane_bytes;
  std::optional<Bytes> lanes = pbkdf2(password, salt, cost.p * lane_bytes);
  if (!lanes) return std::nullopt;
  std::atomic<size_t> next = 0;
  const auto mixLanes = [&, first = lanes->data()] {
    // Not mapAtHugePage(), whose mappings the kernel does not hold to RLIMIT_DATA.
    void* const table = mmap(nullptr, table_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (table == MAP_FAILED) return;
    madvise(table, table_bytes, MADV_HUGEPAGE);
    for (size_t lane = next++; lane < cost.p; lane = next++)
      mixLane(first + lane * lane_bytes, cost, static_cast<Block*>(table));
    munmap(table, table_bytes);
  };
  std::vector<std::jthread> helpers;
  try {
    const auto at_once = std::min<size_t>({cost.p, usableCores(), kMostBytes / table_bytes});
    while (helpers.size() + 1 < at_once) helpers.emplace_back(mixLanes);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the others take its lanes
  }
  mixLanes();
  helpers.clear();
  std::optional<Bytes> key = next >= cost.p ? pbkdf2(password, *lanes, key_bytes) : std::nullopt;
  OPENSSL_cleanse(lanes->data(), lanes->size());
  if (next < cost.p) throw std::bad_alloc();
  return key;
}

}  // namespace sheaf
