// tmpfs moves no time for a store through a mapping that was read first. But making a mapping moves the atime, so the
// status vouches for a file that nobody has accessed since it changed. Of any other, only the bytes tell. The high half
// of a number stands for the status, and the low half for the bytes.

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include "source/versions/times.h"

namespace sheaf::posix {
namespace {

// A file up to this size is read whole, and then numberWith() has its bytes for nothing.
constexpr uint64_t kSmallFile = 4 * kMiB;
// Larger files are not hashed in one call. They are read again as if they had changed, and equal chunks are kept.
constexpr uint64_t kLargestHashed = 256 * kMiB;
constexpr uint64_t kStep = 256 * kKiB;

uint64_t hashOf(const std::vector<Span>& spans) { return XXH3_64bits(spans.data(), spans.size() * sizeof(Span)); }

uint64_t hashOf(const Node& file, uint64_t size) {
  const std::vector<Span> spans = dataSpans(file, {0, size});
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset(&state);
  Bytes part(std::min(size, kStep), '\0');
  for (const Span& span : spans) {
    for (uint64_t done = 0; done < span.size; done += kStep) {
      const size_t step = std::min(kStep, span.size - done);
      if (!file.readAt(span.offset + done, part.data(), step)) return randomNumber();
      XXH3_64bits_update(&state, part.data(), step);
    }
  }
  return XXH3_64bits_digest(&state) + hashOf(spans);
}

class MemoryVersions : public TimeVersions {
 public:
  explicit MemoryVersions(const Volume& volume) : TimeVersions(volume), keeps_atimes_(volume.mount().keeps_atimes) {}

  Comparison compare(const Status& status, uint64_t known) const override {
    if (!sameHigh(versionOf(status), known)) return kChanged;
    return mayHaveBeenMapped(status) ? kUnknown : kSame;
  }

  Version of(const Node& node, Status& status, Moment moment, std::optional<uint64_t> known) const override {
    Version version = TimeVersions::of(node, status, moment, known);
    const Comparison comparison = known ? compare(status, *known) : kChanged;
    if (comparison == kSame) {
      version.number = *known;
    } else if (mayHaveBeenMapped(status) && !node.pathOnly() &&
               (comparison == kUnknown || status.stx_size > kSmallFile)) {
      const uint64_t bytes = status.stx_size <= kLargestHashed ? hashOf(node, status.stx_size) : randomNumber();
      version.number = joinHalves(version.number, bytes);
    }
    return version;
  }

  uint64_t numberWith(const Contents& whole, uint64_t number) const override {
    return joinHalves(number, XXH3_64bits(whole.bytes.data(), whole.bytes.size()) + hashOf(whole.spans));
  }

 private:
  bool mayHaveBeenMapped(const Status& status) const {
    return S_ISREG(status.stx_mode) && status.stx_size > 0 &&
           (!keeps_atimes_ || timeOf(status.stx_atime) > timeOf(status.stx_ctime));
  }

  bool keeps_atimes_;
};

}  // namespace

std::unique_ptr<Versions> memoryVersions(const Volume& volume) { return std::make_unique<MemoryVersions>(volume); }

}  // namespace sheaf::posix
