#include "base/spill_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/statfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstdlib>

#include "base/blocking.h"
#include "base/buffer.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

constexpr uint64_t kMostSpilledBytes = uint64_t{32} << 30;
// On tmpfs the file counts towards a batch job's memory.
constexpr uint64_t kMostSpilledBytesInMemory = 256 * kMiB;
// A disk that leaves a call unanswered for so long is given up. Its machine would soon count as hung, and no job could
// end.
constexpr Duration kLongestDiskCall = 10s;

// Its calls block.
class TemporaryFile {
 public:
  bool write(uint64_t position, ByteView bytes) {
    if (!most_bytes_) open();
    const uint64_t end = position + bytes.size();
    if (end > size_ && (end > most_bytes_ || freeBytesBeside(file_) < least_free_ + (end - size_))) return false;
    if (std::cmp_not_equal(pwrite(file_.get(), bytes.data(), bytes.size(), position), bytes.size())) return false;
    size_ = std::max(size_, end);
    return true;
  }

  std::optional<Bytes> read(uint64_t position, uint64_t size, int flags) const {
    Bytes bytes;
    resizeUninitialized(bytes, size);
    const iovec buffer{bytes.data(), size};
    if (std::cmp_not_equal(preadv2(file_.get(), &buffer, 1, position, flags), size)) return std::nullopt;
    return bytes;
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

class TemporarySpillFile final : public SpillFile {
 public:
  bool write(uint64_t position, std::shared_ptr<const Bytes> bytes) override {
    return perform([file = file_, position, bytes = std::move(bytes)] { return file->write(position, *bytes); });
  }

  std::optional<Bytes> read(uint64_t position, uint64_t size) override {
    if (is_given_up_) return std::nullopt;
    if (std::optional<Bytes> cached = file_->read(position, size, RWF_NOWAIT)) return cached;
    return perform([file = file_, position, size] { return file->read(position, size, 0); });
  }

 private:
  template <typename Call>
  std::invoke_result_t<Call> perform(Call call) {
    std::optional<std::invoke_result_t<Call>> answer;
    if (is_given_up_) return {};
    try {
      offload([&] { answer = answerWithin(kLongestDiskCall, std::move(call)); });
    } catch (const std::system_error&) {
      // There was no thread for it.
      return {};
    }
    is_given_up_ |= !answer;
    return std::move(answer).value_or(std::invoke_result_t<Call>());
  }

  std::shared_ptr<TemporaryFile> file_ = std::make_shared<TemporaryFile>();
  bool is_given_up_ = false;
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
