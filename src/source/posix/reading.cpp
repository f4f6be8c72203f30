#include "source/posix/reading.h"

#include <algorithm>
#include <cstring>

#include "posix/bulk.h"
#include "posix/read_turns.h"
#include "source/posix/holes.h"
#include "source/versions/mappings.h"

namespace sheaf::posix {
namespace {

// A file that reads beyond this, against what its size says, is taken to have no end.
constexpr uint64_t kLargestHiddenSize = uint64_t{1} << 44;
constexpr size_t kBlock = 4 * kKiB;
constexpr size_t kFirstStep = 128 * kKiB;
constexpr size_t kLongestStep = kMiB;
constexpr uint64_t kLongestRead = 4 * kMiB;
constexpr size_t kCompareBytes = 32 * kKiB;

bool allZero(ByteView bytes) { return bytes[0] == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1); }

// The bytes from `start` on are the file's from `at` on, and have no spans yet. Those of a dense file stay where they
// are.
void dropZeroBlocks(Contents& contents, size_t start, uint64_t at) {
  Buffer& bytes = contents.bytes;
  size_t kept = start;
  for (size_t next = start; next < bytes.size();) {
    const ByteView block = ByteView(bytes).substr(next, kBlock - at % kBlock);
    if (!allZero(block)) {
      if (endOf(contents) != at || contents.spans.empty()) contents.spans.push_back({at, 0});
      contents.spans.back().size += block.size();
      if (kept != next) std::memmove(bytes.data() + kept, block.data(), block.size());
      kept += block.size();
    }
    next += block.size();
    at += block.size();
  }
  bytes.resize(kept);
}

Contents withoutZeroBlocks(const Contents& dense) {
  Contents sparse;
  ByteView rest = dense.bytes;
  for (const Span& span : dense.spans) {
    const size_t start = sparse.bytes.size();
    sparse.bytes += rest.substr(0, span.size);
    dropZeroBlocks(sparse, start, span.offset);
    rest.remove_prefix(span.size);
  }
  return sparse;
}

void read(const Found& file, Span span, char* out) {
  const Traits& traits = file.parts->traits();
  const bool whole = file.status.stx_size > kMiB ? readBulk(file.node, traits, span, out)
                     : traits.local              ? file.node.readAt(span.offset, out, span.size)
                                                 : readFromServer(file.node, span, out);
  if (!whole) refuse(Outcome::kBusy);
}

Contents readSpans(const Found& file, std::vector<Span> spans) {
  uint64_t total = 0;
  for (const Span& span : spans) total += span.size;
  Contents contents{.spans = std::move(spans)};
  contents.bytes.resize(total);
  char* out = contents.bytes.data();
  for (const Span& span : contents.spans) {
    read(file, span, out);
    out += span.size;
  }
  return contents;
}

// The first offset from `at` on that has to be read.
uint64_t pastHole(const Found& file, uint64_t at) {
  const uint64_t data = nextData(file.node, at);
  return data > at && maySkipHoles(file.node, file.status, file.parts->traits()) ? data : at;
}

// Seeking for a hole scans the file as far as the next one, which for every range of a large file would
// take quadratic time. So this seeks only for data, and finds where it ends by its zeros. Returns how
// far it got. `at` is where data is thought to start.
uint64_t readUpToHoles(const Found& file, uint64_t at, uint64_t end, size_t first_step, Contents& contents) {
  for (size_t step = first_step; at < end;) {
    const size_t start = contents.bytes.size();
    const size_t size = std::min(step, end - at);
    contents.bytes.resize(start + size);
    read(file, {at, size}, contents.bytes.data() + start);
    dropZeroBlocks(contents, start, at);
    at += size;
    const uint64_t next = endOf(contents) == at || at == end ? at : pastHole(file, at);
    step = next == at ? std::min(4 * step, kLongestStep) : kFirstStep;
    at = next;
  }
  return at;
}

// A client keeps a file's pages while its times stay, and may have fetched them in the middle of a write. Reading ahead
// is of no use either, since the next range drops what it fetched.
void bypassCache(const Node& file, Span range, uint64_t size) {
  const bool to_end = range.offset + range.size == size;
  ::posix_fadvise(file.fd(), static_cast<off_t>(range.offset), to_end ? 0 : static_cast<off_t>(range.size),
                  POSIX_FADV_DONTNEED);
  if (!to_end) ::posix_fadvise(file.fd(), 0, 0, POSIX_FADV_RANDOM);
}

// After it has lost its server, sshfs can give a descriptor another file's bytes, and its end.
Node openAgain(const Node& file) {
  return checked(openQuietly(O_RDONLY, [&](int flags) { return file.reopen(flags); }));
}

uint64_t findEnd(const Node& file, uint64_t shown) {
  const auto reaches = [&](uint64_t size) {
    char last = 0;
    return size == 0 || (size <= INT64_MAX && file.readAt(size - 1, &last, 1));
  };
  // The end is at `low` or beyond, and before `high`.
  uint64_t low = shown;
  uint64_t high = low + 1;
  if (!reaches(low)) high = std::exchange(low, 0);
  for (; reaches(high); high *= 2) {
    if (high > kLargestHiddenSize) refuseErrno(EFBIG);
    low = high;
  }
  while (high - low > 1) {
    const uint64_t middle = low + (high - low) / 2;
    (reaches(middle) ? low : high) = middle;
  }
  return low;
}

// Whether the range has a whole unit of CephFS's smallest stripes that is zero. The file's last may be short.
bool hasZeroUnit(const Contents& contents, Span range, uint64_t size) {
  constexpr uint64_t kUnit = 64 * kKiB;
  if (contents.bytes.empty() || allZero(contents.bytes)) return true;
  const auto holdsUnit = [&](uint64_t from, uint64_t to) {
    from = (from + kUnit - 1) / kUnit * kUnit;
    return from < to && (to - from >= kUnit || to == size);
  };
  uint64_t at = range.offset;
  for (const Span& span : contents.spans) {
    if (holdsUnit(std::exchange(at, span.offset + span.size), span.offset)) return true;
  }
  return holdsUnit(at, range.offset + std::min(range.size, size - range.offset));
}

Contents readAsShown(const Found& file, uint64_t size, Span range, uint64_t& next_data, Holes holes) {
  const Traits& traits = file.parts->traits();
  next_data = range.offset + std::min(range.size, UINT64_MAX - range.offset);
  if (range.offset >= size) return {};
  range.size = std::min(range.size, size - range.offset);

  // On XFS only reading waits for a write, and a file that seems all hole would not be read.
  if (char beyond = 0; traits.handles == Traits::kXfs)
    file.node.readAt(std::min<uint64_t>(size, INT64_MAX - 1), &beyond, 1);
  if (traits.local && range.size == size && holes == Holes::kSought) {
    std::vector<Span> spans = dataSpans(file.node, range);
    const bool has_holes = spans.size() != 1 || spans[0] != range;
    if (!has_holes || maySkipHoles(file.node, file.status, traits)) return readSpans(file, std::move(spans));
  }
  if (!traits.local && !traits.coherent) bypassCache(file.node, range, size);
  // Seeking would go by the size that is shown.
  if (size != file.status.stx_size || holes == Holes::kRead) return withoutZeroBlocks(readSpans(file, {range}));

  const bool looks_dense = file.status.stx_blocks * 512 >= size;
  const bool sparse = size > kBlock && (traits.hides_holes || !looks_dense);
  // On a server, seeking costs a request. Here it is also what waits for a write.
  const bool in_hole =
      (traits.local || (!looks_dense && range.size < size)) && nextData(file.node, range.offset) > range.offset;
  if (!sparse && !in_hole) return readSpans(file, {range});
  // A server may count no blocks at all. So even a hole that is believed must begin with zeros.
  const size_t first_step = in_hole ? kBlock : looks_dense ? std::min(range.size, kLongestRead) : kFirstStep;
  Contents contents;
  if (!in_hole) contents.bytes.reserve(range.size);
  const uint64_t next = readUpToHoles(file, range.offset, range.offset + range.size, first_step, contents);
  next_data = std::max(next_data, std::min(next, size));
  return contents;
}

}  // namespace

Contents readRange(const Found& file, uint64_t size, Span range, uint64_t& next_data, Holes holes) {
  Contents contents = readAsShown(file, size, range, next_data, holes);
  const CephSnapshot* snapshot = file.parts->cephSnapshot();
  if (snapshot != nullptr && range.offset < size && hasZeroUnit(contents, range, size) && snapshot->isRemoved())
    refuseErrno(ENOENT);
  return contents;
}

void dropCleanPages(const Found& file, Span range) {
  // Dirty pages are the sign of a writer, and are newer than the disk.
  if (file.parts->traits().in_memory || hasDirtyPages(file.node, range) == true) return;
  dropCached(file.node, range.offset + range.size < file.status.stx_size ? range : Span{range.offset, 0});
}

void requireSameContents(const Found& file, uint64_t size, const Contents& contents) {
  uint64_t next_data = 0;
  bytesOfProofs() += contents.bytes.size();
  // A write that began before the first read ends before this call does.
  const bool local = file.parts->traits().local;
  if (local) dropCleanPages(file, {0, size});
  const std::vector<Span> spans = local ? dataSpans(file.node, {0, size}) : std::vector<Span>{{0, size}};
  if (!local || spans != contents.spans) {
    const ReadTurn::Ahead ahead;
    Found reopened{.status = file.status, .parts = file.parts};
    if (!file.parts->traits().known) reopened.node = openAgain(file.node);
    // Preallocated blocks turn from holes into zeros just by being cached.
    const Contents again = readRange(reopened.node ? reopened : file, size, {0, size}, next_data);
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
  if (size > kMiB) dropCleanPages(file, {0, size});
}

uint64_t readableSize(const Found& file) {
  const uint64_t shown = file.status.stx_size;
  const uint64_t size = findEnd(file.node, shown);
  if (size == shown) return size;
  // The kernel has taken that end for the file's, until it fetches the status again.
  const Node again = openAgain(file.node);
  again.status(AT_STATX_FORCE_SYNC);
  if (findEnd(again, shown) != size) refuse(Outcome::kBusy);
  return size;
}

}  // namespace sheaf::posix
