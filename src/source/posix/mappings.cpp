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

// Nothing if the kernel will not tell.
std::optional<bool> hasDirtyPages(const Node& file, Span range) {
  struct {
    uint64_t cached, dirty, under_writeback, evicted, lately_evicted;
  } pages{};
  if (::syscall(kCachestat, file.fd(), &range, &pages, 0) != 0) return std::nullopt;
  // Writeback may have begun between two stores of one update.
  return pages.dirty != 0 || pages.under_writeback != 0;
}

}  // namespace

Mappings::Finding Mappings::examine(const Node& file, uint64_t size, bool local, bool suspect) const {
  // A server's file is not mapped on a mere doubt: that would fetch it an extra time.
  const auto dirty = [&](Span range) { return suspect || hasDirtyPages(file, range).value_or(local); };
  if (size == 0 || !dirty({0, size})) return kClean;
  if (!page_map_) return kDirty;
  // Mapping a hole would fill it, on tmpfs.
  for (const Span& data : dataSpans(file, {0, size})) {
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
