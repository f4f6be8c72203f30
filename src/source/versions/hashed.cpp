// Where only the bytes tell. tmpfs moves no time for a store through a mapping, and an image that is built again has
// other files under the same numbers and times. The high half of a number stands for the status, and the low half for
// the bytes. A small file is read twice. A large one is hashed before it is read and after each chunk, since no second
// reading could be spread over several nights.

#define XXH_STATIC_LINKING_ONLY
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <xxhash.h>

#include "source/versions/times.h"

namespace sheaf::posix {
namespace {

// A file up to this size is read whole, and then numberWith() has its bytes for nothing.
constexpr uint64_t kSmallFile = 4 * kMiB;
// Files with more data are not hashed in one call. They are read as if they had changed, and equal chunks are kept.
constexpr uint64_t kLargestHashed = 256 * kMiB;
constexpr uint64_t kStep = 256 * kKiB;

uint64_t hashOf(const std::vector<Span>& spans) { return XXH3_64bits(spans.data(), spans.size() * sizeof(Span)); }

// Nothing if it has too much data.
std::optional<uint64_t> hashOf(const Node& file, uint64_t size, const Traits& traits) {
  const std::vector<Span> spans = dataSpans(file, {0, size});
  uint64_t data = 0;
  for (const Span& span : spans) data += span.size;
  if (data > kLargestHashed) return std::nullopt;
  // Under a cap, hashing what is saved would use up a short night. In memory it costs no server anything.
  if (traits.image) bytesOfProofs() += data;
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

// An overlay does not tell what lies beneath a file, but passes this question on. Disks' filesystems answer it.
bool isOnDisk(const Node& file) {
  fiemap extents{.fm_length = 1};
  return ::ioctl(file.fd(), FS_IOC_FIEMAP, &extents) == 0 || errno != ENOTSUP;
}

class HashedVersions : public TimeVersions {
 public:
  HashedVersions(const Volume& volume, const std::optional<Making>& making)
      : TimeVersions(volume, making), keeps_atimes_(volume.mount().keeps_atimes) {}

  Comparison compare(const Status& status, uint64_t known) const override {
    return sameHigh(numberOf(status), known) ? kUnknown : kChanged;
  }

  Version of(const Node& node, Status& status, Moment moment, std::optional<uint64_t> known) const override {
    Version version = TimeVersions::of(node, status, moment, known);
    if (S_ISREG(status.stx_mode) && node.pathOnly() && known && sameHigh(version.number, *known))
      version.number = *known;
    if (!isHashed(node, status)) return version;
    if (status.stx_size == 0) return {.number = version.number};
    const bool small = status.stx_size <= kSmallFile;
    if (small && traits_.local && !(known && sameHigh(version.number, *known))) {
      return {.number = version.number, .second_read = true, .by_contents = true};
    }
    const std::optional<uint64_t> bytes = hashOf(node, status.stx_size, traits_);
    return {.number = joinHalves(version.number, bytes ? *bytes : randomNumber()),
            .second_read = (small || !bytes) && !traits_.image,
            .by_contents = traits_.local};
  }

  void beforeReading(const Node& file, const Status& status, Moment moment, Version& version) const override {
    if (!isHashed(file, status)) return TimeVersions::beforeReading(file, status, moment, version);
    if (!traits_.image && status.stx_size > 0) heed(mappings_.examineAll(file, status.stx_size), version);
  }

  bool holds(const Node& file, uint64_t number) const override {
    const Status before = file.status();
    const bool hashes = isHashed(file, before) && !traits_.image && before.stx_size > kSmallFile &&
                        sameHigh(numberOf(before), number) && mayHaveBeenMapped(before);
    const std::optional<uint64_t> bytes = hashes ? hashOf(file, before.stx_size, traits_) : std::nullopt;
    return joinHalves(numberOf(file.status()), bytes.value_or(number)) == number;
  }

  uint64_t numberWith(const Contents& whole, uint64_t number) const override {
    return joinHalves(number, XXH3_64bits(whole.bytes.data(), whole.bytes.size()) + hashOf(whole.spans));
  }

 private:
  // Making a mapping moves the atime. That misses some, which the next run's hash finds, and spares most chunks a hash.
  bool mayHaveBeenMapped(const Status& status) const {
    return !keeps_atimes_ || timeOf(status.stx_atime) > timeOf(status.stx_ctime);
  }

  bool isHashed(const Node& node, const Status& status) const {
    return S_ISREG(status.stx_mode) && !node.pathOnly() && (traits_.handles != Traits::kOverlay || !isOnDisk(node));
  }

  bool keeps_atimes_;
};

}  // namespace

std::unique_ptr<Versions> hashedVersions(const Volume& volume, const std::optional<Making>& making) {
  return std::make_unique<HashedVersions>(volume, making);
}

}  // namespace sheaf::posix
