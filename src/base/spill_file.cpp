#include "base/spill_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/statfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstdlib>

#include "base/buffer.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr uint64_t kMostSpilledBytes = uint64_t{32} << 30;
// On tmpfs the file counts towards a batch job's memory.
constexpr uint64_t kMostSpilledBytesInMemory = 256 * kMiB;

class TemporarySpillFile final : public SpillFile {
 public:
  bool write(uint64_t position, ByteView bytes) override {
    bool written = false;
    offload([&] {
      if (!most_bytes_) open();
      const uint64_t end = position + bytes.size();
      if (end > size_ && (end > most_bytes_ || freeBytesBeside(file_) < least_free_ + (end - size_))) return;
      written = std::cmp_equal(pwrite(file_.get(), bytes.data(), bytes.size(), position), bytes.size());
      if (written) size_ = std::max(size_, end);
    });
    return written;
  }

  std::optional<Bytes> read(uint64_t position, uint64_t size) override {
    Bytes bytes;
    resizeUninitialized(bytes, size);
    const auto readWith = [&](int flags) {
      const iovec buffer{bytes.data(), size};
      return std::cmp_equal(preadv2(file_.get(), &buffer, 1, position, flags), size);
    };
    bool whole = readWith(RWF_NOWAIT);
    if (!whole) offload([&] { whole = readWith(0); });
    return whole ? std::optional(std::move(bytes)) : std::nullopt;
  }

 private:
  void open() {
    file_ = openTemporaryFile();
    least_free_ = freeBytesBeside(file_) / 4 * 3;
    struct statfs filesystem{};
    const bool is_in_memory = fstatfs(file_.get(), &filesystem) != 0 || filesystem.f_type == TMPFS_MAGIC;
    // A write beyond that limit would be answered with a signal.
    rlimit longest{};
    getrlimit(RLIMIT_FSIZE, &longest);
    most_bytes_ = std::min<uint64_t>(is_in_memory ? kMostSpilledBytesInMemory : kMostSpilledBytes, longest.rlim_cur);
  }

  Descriptor file_;
  std::optional<uint64_t> most_bytes_;
  uint64_t least_free_ = 0;
  uint64_t size_ = 0;
};

}  // namespace

Descriptor openTemporaryFile() {
  const char* folder = std::getenv("TMPDIR");
  return Descriptor(::open(folder != nullptr ? folder : "/var/tmp", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
}

uint64_t freeBytesBeside(const Descriptor& file) {
  struct statfs space{};
  return fstatfs(file.get(), &space) == 0 ? space.f_bavail * space.f_frsize : 0;
}

std::unique_ptr<SpillFile> makeSpillFile() { return std::make_unique<TemporarySpillFile>(); }

}  // namespace sheaf
