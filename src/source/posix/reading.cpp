#include "source/posix/reading.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace sheaf::posix {
namespace {

// The kernel stamps a write before it copies the bytes. These are how long such a write may go on
// where no call can wait for it: a direct one here, or any on another machine.
constexpr Duration kLongestLocalWrite = 10s;
constexpr Duration kLongestRemoteWrite = 10min;
// How long a file must stand still where nothing can wait for its writer. A store through a mapping may
// be held up by the disk, when it faults on a page that is being written back.
constexpr Duration kStandStill = 250ms;
constexpr Duration kMappedStandStill = 2s;
constexpr size_t kBlock = 4 * kKiB;
constexpr size_t kFirstStep = 128 * kKiB;
constexpr size_t kLongestStep = kMiB;
constexpr size_t kCompareBytes = 32 * kKiB;

Duration age(Time then, Time now) {
  constexpr int64_t kYear = 365 * 86400;
  return std::chrono::seconds(now.seconds - std::clamp(then.seconds, now.seconds - kYear, now.seconds + kYear)) +
         Duration(int64_t{now.nanoseconds} - then.nanoseconds);
}

bool allZero(ByteView bytes) { return bytes[0] == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1); }

void appendWithoutZeroBlocks(uint64_t at, ByteView bytes, Contents& contents) {
  while (!bytes.empty()) {
    const ByteView block = bytes.substr(0, kBlock - at % kBlock);
    if (!allZero(block)) {
      if (endOf(contents) != at || contents.spans.empty()) contents.spans.push_back({at, 0});
      contents.spans.back().size += block.size();
      contents.bytes += block;
    }
    bytes.remove_prefix(block.size());
    at += block.size();
  }
}

Contents withoutZeroBlocks(const Contents& dense) {
  Contents sparse;
  ByteView rest = dense.bytes;
  for (const Span& span : dense.spans) {
    appendWithoutZeroBlocks(span.offset, rest.substr(0, span.size), sparse);
    rest.remove_prefix(span.size);
  }
  return sparse;
}

Contents readSpans(const Node& file, std::vector<Span> spans) {
  uint64_t total = 0;
  for (const Span& span : spans) total += span.size;
  Contents contents{std::move(spans), Bytes(total, '\0')};
  char* out = contents.bytes.data();
  for (const Span& span : contents.spans) {
    if (!file.readAt(span.offset, out, span.size)) refuse(Outcome::kBusy);
    out += span.size;
  }
  return contents;
}

// Seeking for a hole scans the file as far as the next one, which for every range of a large file would
// take quadratic time. So this seeks only for data, and finds where it ends by its zeros. Returns how
// far it got. `at` is where data is thought to start.
uint64_t readUpToHoles(const Node& file, uint64_t at, uint64_t end, Contents& contents) {
  Bytes part;
  for (size_t step = kFirstStep; at < end;) {
    part.resize(std::min(step, end - at));
    if (!file.readAt(at, part.data(), part.size())) refuse(Outcome::kBusy);
    appendWithoutZeroBlocks(at, part, contents);
    at += part.size();
    const bool in_data = endOf(contents) == at;
    step = in_data ? std::min(4 * step, kLongestStep) : kFirstStep;
    if (!in_data && at < end) at = nextData(file, at);
  }
  return at;
}

}  // namespace

uint64_t versionOf(const Status& status) {
  const uint64_t fields[] = {status.stx_ino,
                             status.stx_size,
                             static_cast<uint64_t>(status.stx_mtime.tv_sec),
                             static_cast<uint64_t>(status.stx_ctime.tv_sec),
                             uint64_t{status.stx_mtime.tv_nsec} << 32 | status.stx_ctime.tv_nsec,
                             uint64_t{status.stx_uid} << 32 | status.stx_gid,
                             uint64_t{status.stx_nlink} << 32 | status.stx_mode};
  return XXH3_64bits(fields, sizeof fields);
}

Caution cautionByAge(const Found& found, Time now) {
  const Traits& traits = found.volume->traits();
  const Duration since = age(timeOf(found.status.stx_ctime), now);
  // Small inodes of ext4 hold whole seconds only.
  const Duration tick = traits.tick + (found.status.stx_ctime.tv_nsec == 0 && traits.tick < 1s ? 1s : 0s);
  Caution caution{.settled = since > tick,
                  .second_read = since < (traits.local ? kLongestLocalWrite : kLongestRemoteWrite)};
  if (!traits.local && !caution.settled) caution.pause = kStandStill;
  return caution;
}

Caution cautionForReading(const Found& file, Time now, const Mappings& mappings) {
  Caution caution = cautionByAge(file, now);
  const Traits& traits = file.volume->traits();
  // A writer that is held up by writeback has just stamped the file, and may have left no page dirty.
  const bool suspect = !traits.shows_dirty_pages || (traits.local && caution.second_read);
  const Mappings::Finding finding = mappings.examine(file.node, file.status.stx_size, traits.local, suspect);
  if (finding == Mappings::kShared) return {.settled = false, .second_read = true, .pause = kMappedStandStill};
  caution.second_read |= finding == Mappings::kDirty;
  return caution;
}

Contents readRange(const Found& file, Span range, uint64_t& next_data) {
  const Traits& traits = file.volume->traits();
  const uint64_t size = file.status.stx_size;
  next_data = range.offset + std::min(range.size, UINT64_MAX - range.offset);
  if (range.offset >= size) return {};
  range.size = std::min(range.size, size - range.offset);

  const uint64_t end = range.offset + range.size;
  uint64_t next = 0;
  if (traits.local && range.size == size) return readSpans(file.node, dataSpans(file.node, range));

  const bool sparse = size > kBlock && (traits.hides_holes || file.status.stx_blocks * 512 < size);
  // On a server, seeking costs a request. Here it is also what waits for a write.
  const uint64_t start =
      traits.local || (sparse && range.size < size) ? nextData(file.node, range.offset) : range.offset;
  Contents contents;
  if (sparse || start > range.offset) {
    next = readUpToHoles(file.node, start, end, contents);
  } else {
    contents = readSpans(file.node, {range});
  }
  next_data = std::max(next_data, std::min(next, size));
  return contents;
}

void requireSameContents(const Found& file, const Contents& contents) {
  const uint64_t size = file.status.stx_size;
  uint64_t next_data = 0;
  // A write that began before the first read ends before this call does.
  const bool local = file.volume->traits().local;
  const std::vector<Span> spans = local ? dataSpans(file.node, {0, size}) : std::vector<Span>{{0, size}};
  if (!local || spans != contents.spans) {
    // Preallocated blocks turn from holes into zeros just by being cached.
    const Contents again = readRange(file, {0, size}, next_data);
    if (again != contents && withoutZeroBlocks(again) != withoutZeroBlocks(contents)) refuse(Outcome::kBusy);
    return;
  }
  char again[kCompareBytes];
  const char* first = contents.bytes.data();
  for (const Span& span : spans) {
    for (uint64_t done = 0; done < span.size; done += kCompareBytes) {
      const size_t part = std::min(kCompareBytes, span.size - done);
      if (!file.node.readAt(span.offset + done, again, part) || std::memcmp(again, first, part) != 0)
        refuse(Outcome::kBusy);
      first += part;
    }
  }
}

void requireSameVersion(const Found& file) {
  if (versionOf(file.node.status(AT_STATX_FORCE_SYNC)) != versionOf(file.status)) refuse(Outcome::kBusy);
}

}  // namespace sheaf::posix
