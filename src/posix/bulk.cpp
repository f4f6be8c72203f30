#include "posix/bulk.h"

#include <algorithm>
#include <atomic>

#include "base/direct_io.h"
#include "base/fiber.h"
#include "posix/read_turns.h"

namespace sheaf::posix {
namespace {

// For less, waiting for the disk costs more than the copy.
constexpr size_t kLeastDirectBytes = 128 * kKiB;

constexpr uint64_t kLeastStep = 64 * kKiB;
constexpr uint64_t kFirstStep = 128 * kKiB;
constexpr uint64_t kLongestStep = 4 * kMiB;
constexpr Duration kLateAnswer = 500ms;

}  // namespace

bool readFromServer(const Node& file, Span range, char* out) {
  static std::atomic<uint64_t> shared_step = kFirstStep;
  // What was read ahead comes at once, and a queue shows only with a late answer. So the step waits for one to come.
  static std::atomic<Instant> grows_from = Instant();
  ReadTurn turn;
  for (uint64_t done = 0; done < range.size;) {
    const uint64_t step = shared_step;
    const uint64_t size = std::min(step, range.size - done);
    const Instant asked = now();
    if (!file.readAt(range.offset + done, out + done, size)) return false;
    const Duration took = now() - asked;
    if (took > kLateAnswer) shared_step = std::max(step / 2, kLeastStep);
    const bool grows = took < kLateAnswer / 4 && size == step && asked >= grows_from.load();
    if (grows) shared_step = std::min(2 * step, kLongestStep);
    if (grows || took > kLateAnswer) grows_from = now() + kLateAnswer;
    done += size;
    if (done < range.size) turn.await(took);
  }
  return true;
}

bool readBulk(const Node& file, const Traits& traits, Span range, char* out) {
  if (traits.in_memory || range.size == 0) return file.readAt(range.offset, out, range.size);
  if (!traits.local) {
    const bool whole = readFromServer(file, range, out);
    dropCached(file, range);
    return whole;
  }
  const CachedPages before(file.fd(), range.offset, range.size);
  // A direct read would have dirty pages written, which are the sign of a writer.
  const size_t done = traits.direct_io && before.none() ? readDirectly(file.fd(), range.offset, {out, range.size}) : 0;
  // What is read ahead would pass for somebody else's.
  if (done < range.size) ::posix_fadvise(file.fd(), 0, 0, POSIX_FADV_RANDOM);
  const bool whole = file.readAt(range.offset + done, out + done, range.size - done);
  before.dropOthers();
  return whole;
}

void writeBulk(const Node& file, const Traits& traits, const Contents& contents) {
  ByteView rest = contents.bytes;
  for (const Span& span : contents.spans) {
    const ByteView bytes = rest.substr(0, span.size);
    const bool direct = traits.direct_io && span.size >= kLeastDirectBytes;
    const size_t done = direct ? checked(writeDirectly(file.fd(), span.offset, bytes)) : 0;
    file.writeAt(span.offset + done, bytes.substr(done));
    rest.remove_prefix(span.size);
  }
}

void dropCached(const Node& file, Span range) {
  ::posix_fadvise(file.fd(), static_cast<off_t>(range.offset), static_cast<off_t>(range.size), POSIX_FADV_DONTNEED);
}

void allotBlocks(const Node& file, const std::vector<Span>& spans) {
  for (const Span& span : spans) {
    if (::fallocate(file.fd(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(span.offset), static_cast<off_t>(span.size)) !=
        0)
      return;
  }
}

}  // namespace sheaf::posix
