// The generator's sizes, holes and bytes.

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numbers>

#include "simfs/generator/mix.h"

namespace sheaf::simfs {
namespace {

constexpr uint64_t kSmallBytes = 64 * kKiB;
constexpr uint64_t kDenseBytes = 64 * kMiB;
constexpr uint64_t kBlockBytes = 4 * kKiB;
constexpr uint64_t kLongestRunBytes = 2 * kMiB;

// Contents are lines, of which one half is random and the other is one of a few phrases.
constexpr size_t kLineBytes = 64;
constexpr size_t kPhraseBytes = 32;
constexpr ByteView kPhrases =
    " step converged, residual below\n"
    " 0.000000e+00 0.000000e+00 1.00\n"
    " ATOM  CA  ALA A  occupancy 1.0\n"
    " <cell type=\"hex\" order=\"two\"/>\n"
    " GATTACAGATTACACCGGTTAACCGGTTAA\n"
    " INFO rank finished its exchange"
    " \"units\": \"kelvin\", \"fill\": -99\n"
    " temperature,pressure,velocity,\n";
static_assert(kPhrases.size() == 8 * kPhraseBytes);

double uniform(uint64_t random) { return (static_cast<double>(random >> 32) + 0.5) / 4294967296.0; }

// A median of 4 KiB, and 95% under 64 KiB.
uint64_t logNormal(uint64_t random) {
  const double normal =
      std::sqrt(-2 * std::log(uniform(random))) * std::cos(2 * std::numbers::pi * uniform(random << 32));
  return static_cast<uint64_t>(4096 * std::exp(1.68 * normal));
}

// A Pareto tail of exponent 1/2 from 64 KiB to 9.5 GB, whose mean is the two's geometric mean: 25 MB.
uint64_t tail(uint64_t random) {
  const double root = 1 - uniform(random) * (1 - kSmallBytes / 24.96e6);
  return static_cast<uint64_t>(kSmallBytes / (root * root));
}

template <size_t count>
std::array<uint64_t, count> randomWords(uint64_t key, uint64_t line) {
  std::array<uint64_t, count> words;
  words[0] = mix(key + line * 0x9e3779b97f4a7c15);
  for (size_t i = 1; i < words.size(); ++i) {
    const __uint128_t product = static_cast<__uint128_t>(words[0] + i) * (words[0] ^ 0xe7037ed1a0b428db * i);
    words[i] = static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }
  return words;
}

void writeLine(Filling filling, uint64_t key, uint64_t line, char* out) {
  if (filling == Filling::kHalf) {
    const auto words = randomWords<4>(key, line);
    std::memcpy(out, words.data(), sizeof words);
    std::memcpy(out + sizeof words, kPhrases.data() + words[0] % 8 * kPhraseBytes, kPhraseBytes);
    return;
  }
  auto words = randomWords<kLineBytes / 8>(key, line);
  if (filling == Filling::kFloats) {
    // Values from 256 to 512 that drift slowly, with noise in the low 48 bits.
    const uint64_t level = (0x4070 + line / 4096 % 16) << 48;
    for (uint64_t& word : words) word = level | word >> 16;
  }
  std::memcpy(out, words.data(), sizeof words);
}

}  // namespace

uint64_t Generator::size(Id id) const {
  if (shape_.huge_file_bytes > 0 && serialOf(id) == directories()) return shape_.huge_file_bytes;
  const uint64_t random = draw(Draw::kSize, serialOf(id));
  switch (shape_.sizes) {
    case Sizes::kTiny:
      return below(random, 257);
    case Sizes::kSmall:
      return std::min<uint64_t>(logNormal(random), kMiB);
    case Sizes::kReal:
      return mix(random) % 10 == 0 ? tail(random) : logNormal(random) % kSmallBytes;
    case Sizes::kLarge:
      return below(random, random % 4 == 0 ? kDenseBytes : 6 * kGiB);
  }
  return 0;
}

// A sparse file has one run of data in each period. Zero for a file without holes.
uint64_t Generator::holePeriod(Id id, uint64_t size) const {
  if (size <= kDenseBytes || (shape_.huge_file_bytes > 0 && serialOf(id) == directories())) return 0;
  if (shape_.sizes == Sizes::kLarge) return 128 * kMiB;
  return draw(Draw::kHoles, serialOf(id)) % 20 == 0 ? 4 * kMiB : 0;
}

Span Generator::nextData(Id id, uint64_t offset) const {
  const uint64_t end = size(id);
  if (offset >= end) return {};
  const uint64_t period = holePeriod(id, end);
  if (period == 0) return {offset, end - offset};
  for (uint64_t base = offset / period * period;; base += period) {
    const uint64_t random = mix(draw(Draw::kHoles, serialOf(id)) + base);
    const uint64_t start = base + below(random, (period - kLongestRunBytes) / kBlockBytes) * kBlockBytes;
    const uint64_t stop = std::min(end, start + (1 + random % (kLongestRunBytes / kBlockBytes)) * kBlockBytes);
    if (start >= end) return {};
    if (stop > offset) return {std::max(start, offset), stop - std::max(start, offset)};
  }
}

void Generator::fill(Id id, Span range, char* out) const {
  const uint64_t key = draw(Draw::kContents, serialOf(id));
  uint64_t line = range.offset / kLineBytes;
  size_t skip = range.offset % kLineBytes;
  for (uint64_t left = range.size; left > 0; ++line, skip = 0) {
    const size_t count = std::min<uint64_t>(left, kLineBytes - skip);
    if (count == kLineBytes) {
      writeLine(shape_.filling, key, line, out);
    } else {
      std::array<char, kLineBytes> whole;
      writeLine(shape_.filling, key, line, whole.data());
      std::memcpy(out, whole.data() + skip, count);
    }
    out += count;
    left -= count;
  }
}

Contents Generator::contents(Id id, Span range) const {
  Contents contents;
  const uint64_t end = range.offset + std::min(range.size, UINT64_MAX - range.offset);
  for (Span run = nextData(id, range.offset); run.size > 0 && run.offset < end;) {
    run.size = std::min(run.size, end - run.offset);
    contents.spans.push_back(run);
    contents.bytes.resize(contents.bytes.size() + run.size);
    fill(id, run, contents.bytes.data() + contents.bytes.size() - run.size);
    if (run.offset + run.size == end) break;
    run = nextData(id, run.offset + run.size);
  }
  return contents;
}

}  // namespace sheaf::simfs
