#include "source/posix/mappings.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

namespace sheaf::posix {
namespace {

constexpr long kCachestat = 451;  // since Linux 6.5
constexpr uint64_t kWindow = 16 * kMiB;
constexpr uint64_t kPresent = uint64_t{1} << 63;
constexpr uint64_t kExclusive = uint64_t{1} << 56;

// True also if the kernel will not tell.
bool mayBeDirty(const Node& file, Span range) {
  struct {
    uint64_t cached, dirty, under_writeback, evicted, lately_evicted;
  } pages{};
  return ::syscall(kCachestat, file.fd(), &range, &pages, 0) != 0 || pages.dirty != 0;
}

}  // namespace

std::vector<Span> dataSpans(const Node& file, Span range, uint64_t& next_data) {
  std::vector<Span> spans;
  const uint64_t end = next_data = range.offset + range.size;
  // Most ranges start with data, and then one call is enough.
  for (uint64_t at = range.offset; at < end;) {
    const off_t hole = ::lseek(file.fd(), static_cast<off_t>(at), SEEK_HOLE);
    if (hole < 0 && errno == EINVAL) return {range};
    if (hole < 0 && errno == ENXIO) break;
    const uint64_t stop = std::min<uint64_t>(checked(hole), end);
    if (stop > at) spans.push_back({at, stop - at});
    if (stop == end) break;
    const off_t data = ::lseek(file.fd(), hole, SEEK_DATA);
    at = data < 0 && errno == ENXIO ? UINT64_MAX : checked(data);
    next_data = std::max(at, end);
  }
  return spans;
}

Mappings::Finding Mappings::examine(const Node& file, uint64_t size, const Traits& traits) const {
  // In memory there is no writeback, so every page counts as dirty.
  const auto dirty = [&](Span range) { return !traits.stamps_mapped_writes || mayBeDirty(file, range); };
  if (size == 0 || !dirty({0, size})) return kClean;
  if (!page_map_) return kDirty;
  // Mapping a hole would fill it, on tmpfs.
  uint64_t next_data = 0;
  for (const Span& data : dataSpans(file, {0, size}, next_data)) {
    for (uint64_t done = 0; done < data.size; done += kWindow) {
      const Span window{data.offset + done, std::min(kWindow, data.size - done)};
      if ((size <= kWindow || dirty(window)) && mappedElsewhere(file, window)) return kShared;
    }
  }
  return kDirty;
}

bool Mappings::mappedElsewhere(const Node& file, Span span) const {
  const uint64_t page = ::getpagesize();
  const uint64_t start = span.offset / page * page;
  const uint64_t size = span.offset + span.size - start;
  std::vector<uint64_t> entries((size + page - 1) / page);
  void* mapping = ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.fd(), static_cast<off_t>(start));
  if (mapping == MAP_FAILED) return errno != ENODEV;
  const auto at = static_cast<off_t>(reinterpret_cast<uintptr_t>(mapping) / page * sizeof(uint64_t));
  const bool told = ::pread(page_map_.fd(), entries.data(), entries.size() * sizeof(uint64_t), at) > 0;
  ::munmap(mapping, size);
  return !told ||
         std::ranges::any_of(entries, [](uint64_t entry) { return (entry & (kPresent | kExclusive)) == kPresent; });
}

}  // namespace sheaf::posix
