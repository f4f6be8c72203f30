#include "source/versions/mappings.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/direct_io.h"

namespace sheaf::posix {
namespace {

constexpr long kCachestat = 451;  // since Linux 6.5
constexpr uint64_t kWindow = 16 * kMiB;
// So little is mapped without asking what is in memory: it is about to be read.
constexpr uint64_t kReadAnyway = 128 * kKiB;
constexpr uint64_t kReadWhole = kMiB;
// Of those that one entry of a page table maps, on any processor. A shorter mapping cannot hold one.
constexpr uint64_t kSmallestHugePage = kMiB;
constexpr uint64_t kPresent = uint64_t{1} << 63;
constexpr uint64_t kExclusive = uint64_t{1} << 56;

}  // namespace

std::optional<bool> hasDirtyPages(const Node& file, Span range) {
  struct {
    uint64_t cached, dirty, under_writeback, evicted, lately_evicted;
  } pages{};
  if (::syscall(kCachestat, file.fd(), &range, &pages, 0) != 0) return std::nullopt;
  // Writeback may have begun between two stores of one update.
  return pages.dirty != 0 || pages.under_writeback != 0;
}

bool writeBack(const Node& file) {
  constexpr unsigned kAll = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  return ::sync_file_range(file.fd(), 0, 0, kAll) == 0;
}

std::optional<Mappings::Finding> Mappings::examineDirty(const Node& file, uint64_t size) const {
  if (size == 0) return kClean;
  const std::optional<bool> dirty = hasDirtyPages(file, {0, size});
  if (!dirty) return std::nullopt;
  return *dirty ? std::max(kDirty, examine(file, size, /*only_dirty=*/true)) : kClean;
}

bool Mappings::hidesPages(const Node& file, uint64_t size) {
  // No page is cached that far beyond the end.
  return size > kReadWhole && !CachedPages(file.fd(), size + kGiB, 1).none();
}

Mappings::Finding Mappings::examineSample(const Node& file, uint64_t size) const {
  constexpr uint64_t kPlaces = 32;
  if (size <= kPlaces * kReadAnyway || !page_map_) return examineAll(file, size);
  for (uint64_t place = 0; place < kPlaces; ++place) {
    if (mappedElsewhere(file, {(size - kReadAnyway) / (kPlaces - 1) * place, kReadAnyway}, false)) return kShared;
    noteAnswer();
  }
  return kClean;
}

Mappings::Finding Mappings::examineRead(const Node& file, const std::vector<Span>& spans) const {
  if (!page_map_) return kDirty;
  const auto is_shared = [&](Span span) { return mappedElsewhere(file, span, /*only_cached=*/false); };
  return std::ranges::any_of(spans, is_shared) ? kShared : kClean;
}

Mappings::Finding Mappings::examineAll(const Node& file, uint64_t size) const {
  return examine(file, size, /*only_dirty=*/false);
}

Mappings::Finding Mappings::examine(const Node& file, uint64_t size, bool only_dirty) const {
  if (!page_map_) return kDirty;
  // Mapping a hole would fill it, on tmpfs.
  for (const Span& data : dataSpans(file, {0, size})) {
    for (uint64_t done = 0; done < data.size; done += kWindow) {
      const Span window{data.offset + done, std::min(kWindow, data.size - done)};
      if (only_dirty && size > kWindow && hasDirtyPages(file, window) == false) continue;
      if (mappedElsewhere(file, window, size > kReadAnyway)) return kShared;
      noteAnswer();
    }
  }
  return kClean;
}

// Pages that are not in memory are mapped by nobody, and mapping them would read them.
bool Mappings::mappedElsewhere(const Node& file, Span span, bool only_cached) const {
  const uint64_t page = ::getpagesize();
  const uint64_t start = span.offset / page * page;
  std::vector<unsigned char> resident((span.offset + span.size - start + page - 1) / page, 1);
  if (only_cached) {
    const size_t size = resident.size() * page;
    void* mapping = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file.fd(), static_cast<off_t>(start));
    if (mapping == MAP_FAILED) return errno != ENODEV;
    ::mincore(mapping, size, resident.data());
    ::munmap(mapping, size);
  }
  const auto in_memory = [](unsigned char flags) { return (flags & 1) != 0; };
  for (auto first = std::ranges::find_if(resident, in_memory); first != resident.end();) {
    const auto last = std::find_if_not(first, resident.end(), in_memory);
    if (pagesMappedElsewhere(file, {start + (first - resident.begin()) * page, (last - first) * page})) return true;
    first = std::find_if(last, resident.end(), in_memory);
  }
  return false;
}

bool Mappings::pagesMappedElsewhere(const Node& file, Span pages) const {
  const uint64_t page = ::getpagesize();
  const auto [start, size] = pages;
  std::vector<uint64_t> entries(size / page);
  // Where a huge page is mapped as one, the map says of all its parts what is true of the first. An address that is
  // one page out of step with the offset prevents that.
  char* room = nullptr;
  char* place = nullptr;
  if (size >= kSmallestHugePage) {
    room = static_cast<char*>(::mmap(nullptr, size + page, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    if (room == MAP_FAILED) return true;
    const bool in_step = (reinterpret_cast<uintptr_t>(room) - start) / page % 2 == 0;
    place = room + (in_step ? page : 0);
  }
  void* mapping = ::mmap(place, size, PROT_READ, MAP_SHARED | MAP_POPULATE | (place != nullptr ? MAP_FIXED : 0),
                         file.fd(), static_cast<off_t>(start));
  const absl::Cleanup release = [&] {
    if (room != nullptr) ::munmap(room, pages.size + page);
    if (room == nullptr && mapping != MAP_FAILED) ::munmap(mapping, pages.size);
  };
  if (mapping == MAP_FAILED) return errno != ENODEV;
  const auto at = static_cast<off_t>(reinterpret_cast<uintptr_t>(mapping) / page * sizeof(uint64_t));
  const bool told = ::pread(page_map_.fd(), entries.data(), entries.size() * sizeof(uint64_t), at) > 0;
  return !told ||
         std::ranges::any_of(entries, [](uint64_t entry) { return (entry & (kPresent | kExclusive)) == kPresent; });
}

}  // namespace sheaf::posix
