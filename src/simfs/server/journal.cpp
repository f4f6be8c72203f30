#include "simfs/server/journal.h"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>

#include "base/fiber.h"

namespace sheaf::simfs {
namespace {

// No block is larger: it is flushed after 1 MiB, and one change is a few MiB at most.
constexpr size_t kReadBytes = 8 * kMiB;

struct [[gnu::packed]] BlockHeader {
  uint32_t size = 0;
  uint64_t checksum = 0;
};

uint64_t checksumOf(ByteView entries) { return XXH3_64bits(entries.data(), entries.size()); }

}  // namespace

Journal::Journal(const std::filesystem::path& path)
    : path_(path),
      file_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644)),
      mark_file_(open((path_ + ".life").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644)) {
  if (!file_ || !mark_file_) failSystem("cannot open " + path_);
  flushed_ = std::filesystem::file_size(path);
}

void Journal::replay(const BlockVisitor& visit) {
  uint64_t offset = 0;
  for (uint64_t next = 0; (next = readBlocks(offset, visit)) != offset;) offset = next;
  if (offset != flushed_) {
    fmt::print(stderr, "simfs: dropping {} torn bytes from the end of {}\n", flushed_ - offset, path_);
    if (ftruncate(file_.get(), static_cast<off_t>(offset)) != 0) failSystem("cannot truncate " + path_);
    flushed_ = offset;
  }
  goOnWithLife();
}

void Journal::goOnWithLife() {
  std::string boot_id;
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot_id);
  const uint64_t boot = checksumOf(boot_id);
  const bool marked = pread(mark_file_.get(), &mark_, sizeof mark_, 0) == sizeof mark_;
  if (!marked || mark_.boot != boot || mark_.flushed > flushed_) mark_ = {boot, randomNumber() | 1};
  writeMark();
}

void Journal::writeMark() {
  mark_.flushed = flushed_;
  if (pwrite(mark_file_.get(), &mark_, sizeof mark_, 0) != sizeof mark_) failSystem("cannot write beside " + path_);
}

uint64_t Journal::readBlocks(uint64_t offset, const BlockVisitor& visit) const {
  if (offset >= flushed_) return offset;
  Bytes buffer(std::min<uint64_t>(kReadBytes, flushed_ - offset), '\0');
  const ssize_t count = pread(file_.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset));
  if (count < 0) failSystem("cannot read " + path_);
  for (ByteView rest(buffer.data(), count); rest.size() >= sizeof(BlockHeader);) {
    BlockHeader header;
    std::memcpy(&header, rest.data(), sizeof header);
    const ByteView entries = rest.substr(sizeof header, header.size);
    if (entries.size() != header.size || checksumOf(entries) != header.checksum) break;
    visit(entries, offset + sizeof header);
    offset += sizeof header + entries.size();
    rest.remove_prefix(sizeof header + entries.size());
  }
  return offset;
}

void Journal::read(uint64_t offset, size_t size, char* out) {
  if (offset >= flushed_) {
    std::memcpy(out, block_.data() + (offset - flushed_), size);
  } else if (pread(file_.get(), out, size, static_cast<off_t>(offset)) != static_cast<ssize_t>(size)) {
    failSystem("cannot read " + path_);
  }
}

void Journal::append(Note note) {
  if (block_.empty()) block_.resize(sizeof(BlockHeader));
  Encoder out(block_);
  out.byte(static_cast<uint8_t>(note));
  out.sized(entry_);
}

void Journal::flush() {
  if (block_.empty()) return;
  const ByteView entries = ByteView(block_).substr(sizeof(BlockHeader));
  SHEAF_ASSERT(block_.size() <= kReadBytes);
  const BlockHeader header{static_cast<uint32_t>(entries.size()), checksumOf(entries)};
  std::memcpy(block_.data(), &header, sizeof header);
  for (size_t done = 0; done < block_.size();) {
    const ssize_t count =
        pwrite(file_.get(), block_.data() + done, block_.size() - done, static_cast<off_t>(flushed_ + done));
    if (count < 0) failSystem("cannot write to " + path_);
    done += count;
  }
  flushed_ += block_.size();
  block_.clear();
  writeMark();
}

void Journal::sync() const {
  if (fdatasync(file_.get()) != 0) failSystem("cannot sync " + path_);
}

}  // namespace sheaf::simfs
