#include "base/direct_io.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/buffer_pool.h"

namespace sheaf {
namespace {

ssize_t moveDirectly(int file, uint64_t offset, ByteView memory, absl::FunctionRef<ssize_t(size_t size)> move) {
  if ((offset | reinterpret_cast<uintptr_t>(memory.data())) % kPageBytes != 0 || memory.size() < kPageBytes) return 0;
  const int flags = ::fcntl(file, F_GETFL);
  if (flags < 0 || ::fcntl(file, F_SETFL, flags | O_DIRECT) != 0) return 0;
  const ssize_t moved = move(memory.size() / kPageBytes * kPageBytes);
  const int error = errno;
  if (::fcntl(file, F_SETFL, flags) != 0) return -1;
  errno = error;
  // EINVAL: this filesystem wants another alignment.
  return moved < 0 && (error == EINVAL || error == EINTR) ? 0 : moved;
}

}  // namespace

size_t readDirectly(int file, uint64_t offset, std::span<char> out) {
  const auto read = [&](size_t size) { return ::pread(file, out.data(), size, static_cast<off_t>(offset)); };
  // After an error, the usual call tells what it means.
  return std::max<ssize_t>(moveDirectly(file, offset, {out.data(), out.size()}, read), 0);
}

ssize_t writeDirectly(int file, uint64_t offset, ByteView bytes) {
  return moveDirectly(file, offset, bytes,
                      [&](size_t size) { return ::pwrite(file, bytes.data(), size, static_cast<off_t>(offset)); });
}

// cachestat(2) would need no mapping, but RHEL 8 lacks it, and it gives only sums.
CachedPages::CachedPages(int file, uint64_t offset, size_t size)
    : file_(file), start_(offset - offset % getpagesize()) {
  size += offset - start_;
  cached_.assign((size + getpagesize() - 1) / getpagesize(), '\1');
  void* const mapped = ::mmap(nullptr, size, PROT_NONE, MAP_SHARED, file, static_cast<off_t>(start_));
  if (mapped == MAP_FAILED) return;
  ::mincore(mapped, size, reinterpret_cast<unsigned char*>(cached_.data()));
  ::munmap(mapped, size);
  for (char& flags : cached_) flags &= 1;
}

void CachedPages::dropOthers() const {
  for (size_t first = 0; (first = cached_.find('\0', first)) != Bytes::npos;) {
    const size_t end = std::min(cached_.find('\1', first), cached_.size());
    ::posix_fadvise(file_, static_cast<off_t>(start_ + first * getpagesize()),
                    static_cast<off_t>((end - first) * getpagesize()), POSIX_FADV_DONTNEED);
    first = end;
  }
}

}  // namespace sheaf
