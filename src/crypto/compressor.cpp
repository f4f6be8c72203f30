#include "crypto/compressor.h"

#include <zstd.h>

#include <algorithm>

#include "base/codec.h"
#include "crypto/owned.h"

namespace sheaf {
namespace {

// zstd's levels, but for the first.
enum class Effort : int8_t { kNone = 0, kFast = -7, kFull = 1 };

constexpr size_t kLeastCompressedBytes = 64;
// A table's blocks are this small. Much of what their rows share is shorter than the 6 bytes that zstd would look for.
constexpr size_t kLargestSmallBytes = 32 * kKiB;
constexpr int kShortestMatchInSmall = 4;
// Blocks from this size are judged by a sample, of a 128th of their bytes from all over them.
constexpr size_t kLeastSampledBytes = 256 * kKiB;
constexpr size_t kSampleSlices = 8;
constexpr size_t kLeastSliceBytes = 2 * kKiB;
constexpr size_t kSampledShare = 128;
// How much more a lesser effort may store than the full one.
constexpr double kAllowedLoss = 1.02;
constexpr double kAllowedLossInHaste = 1.15;
// A sample cannot see what repeats far apart. So one block in this many is compressed both ways, and if the sample
// was wrong, so many get the full effort.
constexpr unsigned kBlocksBetweenChecks = 48;
constexpr double kSampleError = 1.01;

}  // namespace

struct Compressor::State {
  // With a `shortest_match` of 0, zstd chooses.
  size_t run(Effort effort, ByteView plain, char* out, int shortest_match = 0) {
    if (effort == Effort::kNone) return plain.size();
    if (!compressor) compressor.reset(ZSTD_createCCtx());
    ZSTD_CCtx_setParameter(compressor.get(), ZSTD_c_compressionLevel, static_cast<int>(effort));
    ZSTD_CCtx_setParameter(compressor.get(), ZSTD_c_minMatch, shortest_match);
    const size_t size = ZSTD_compress2(compressor.get(), out, bound(plain.size()), plain.data(), plain.size());
    SHEAF_ASSERT(ZSTD_isError(size) == 0);
    return size;
  }

  static bool isAllowed(Effort effort, double size, double full_size, bool hurried) {
    return size <= full_size * (effort == Effort::kNone && hurried ? kAllowedLossInHaste : kAllowedLoss);
  }

  Effort effortBySample(ByteView plain, char* out, bool hurried) {
    const size_t slice = std::max(plain.size() / kSampledShare / kSampleSlices, kLeastSliceBytes);
    sample.clear();
    for (size_t i = 0; i < kSampleSlices; ++i) sample += plain.substr(plain.size() / kSampleSlices * i, slice);
    const size_t full_size = run(Effort::kFull, sample, out);
    for (const Effort effort : {Effort::kNone, Effort::kFast}) {
      if (isAllowed(effort, run(effort, sample, out), full_size, hurried)) return effort;
    }
    return Effort::kFull;
  }

  size_t compressLarge(ByteView plain, char* out, bool hurried) {
    if (blocks_distrusted > 0) {
      --blocks_distrusted;
      return run(Effort::kFull, plain, out);
    }
    const Effort effort = effortBySample(plain, out, hurried);
    const size_t size = run(effort, plain, out);
    if (effort == Effort::kFull) return size;
    if (blocks_trusted > 0) {
      --blocks_trusted;
      return size;
    }
    const size_t full_size = run(Effort::kFull, plain, out);
    const bool was_right = isAllowed(effort, size, kSampleError * full_size, hurried);
    (was_right ? blocks_trusted : blocks_distrusted) = kBlocksBetweenChecks;
    return full_size;
  }

  Owned<ZSTD_CCtx, ZSTD_freeCCtx> compressor;
  Owned<ZSTD_DCtx, ZSTD_freeDCtx> decompressor;
  Bytes sample;
  unsigned blocks_trusted = 0;
  unsigned blocks_distrusted = 0;
};

Compressor::Compressor() : state_(std::make_unique<State>()) {}
Compressor::~Compressor() = default;

size_t Compressor::bound(size_t plain_bytes) { return ZSTD_compressBound(plain_bytes); }

std::optional<size_t> Compressor::compress(ByteView plain, char* out, bool hurried) {
  if (plain.size() < kLeastCompressedBytes) return std::nullopt;
  const int shortest_match = plain.size() <= kLargestSmallBytes ? kShortestMatchInSmall : 0;
  const size_t size = plain.size() < kLeastSampledBytes ? state_->run(Effort::kFull, plain, out, shortest_match)
                                                        : state_->compressLarge(plain, out, hurried);
  return size < plain.size() ? std::optional(size) : std::nullopt;
}

void Compressor::decompress(ByteView packed, size_t most_bytes, const std::function<char*(size_t)>& room) {
  const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > most_bytes) Decoder::malformed();
  if (!state_->decompressor) state_->decompressor.reset(ZSTD_createDCtx());
  if (ZSTD_decompressDCtx(state_->decompressor.get(), room(size), size, packed.data(), packed.size()) != size) {
    Decoder::malformed();
  }
}

}  // namespace sheaf
