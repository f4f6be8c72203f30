#include <fcntl.h>

#include "simfs/mount/mount.h"
#include "simfs/survey/observe.h"

namespace sheaf::simfs {
namespace {

constexpr uint64_t kHoleSearchBytes = kMiB;

Access accessOf(const fuse_file_info* info) {
  return (info->flags & O_ACCMODE) == O_RDONLY ? Access::kRead : Access::kWrite;
}

}  // namespace

// The kernel holds the file until its release.
void Mount::handOver(File file, fuse_file_info* info) {
  info->fh = reinterpret_cast<uint64_t>(std::make_unique<OpenFile>(std::move(file), client_.endedLives()).release());
  info->direct_io = 1;
}

uint64_t Mount::sizeOf(const File& file) {
  DataState data;
  require(client_.getData(file, data));
  return data.size;
}

void Mount::truncate(Id id, uint64_t size, const fuse_file_info* info) {
  if (info != nullptr) return require(client_.truncate(fileOf(info), size));
  nodes_.takeUnopened(id);
  File file;
  require(client_.open(id, Access::kWrite, file));
  const Errno error = client_.truncate(file, size);
  client_.close(file);
  require(error);
}

void Mount::open(fuse_req_t request, Node node, fuse_file_info* info) {
  const Id id = nodes_.idOf(node);
  nodes_.takeUnopened(id);
  File file;
  const Errno error = isKernelsOwn(info) ? fetchInode(id, file) : client_.open(id, accessOf(info), file);
  require(error == ENOENT ? ESTALE : error);
  handOver(std::move(file), info);
  fuse_reply_open(request, info);
}

void Mount::create(fuse_req_t request, Node parent, const char* name, mode_t mode, fuse_file_info* info) {
  File file = make(request, parent, name, mode, {}, Access::kWrite);
  const fuse_entry_param entry = entryOf(file);
  handOver(std::move(file), info);
  fuse_reply_create(request, &entry, info);
}

void Mount::read(fuse_req_t request, Node, size_t size, off_t offset, fuse_file_info* info) {
  const auto start = static_cast<uint64_t>(offset);
  Contents contents;
  DataState data;
  Batch batch(client_);
  batch.read(fileOf(info), {start, size}, contents);
  batch.getData(fileOf(info), data);
  require(batch.wait());
  // What is not data is a hole, up to the end of the file.
  uint64_t end = std::clamp(data.size, start, start + size);
  if (!contents.spans.empty()) end = std::max(end, contents.spans.back().offset + contents.spans.back().size);
  const Bytes bytes = flatten(contents, {start, end - start});
  fuse_reply_buf(request, bytes.data(), bytes.size());
}

void Mount::write(fuse_req_t request, Node node, const char* bytes, size_t size, off_t offset, fuse_file_info* info) {
  const auto change = changing(node);
  const File& file = fileOf(info);
  // The kernel's idea of the end misses what other clients have appended.
  require(client_.write(file, (info->flags & O_APPEND) != 0 ? sizeOf(file) : offset, {bytes, size}));
  fuse_reply_write(request, size);
}

// Data servers tell where data starts, but where it ends shows only in a read.
uint64_t Mount::nextHole(const File& file, uint64_t offset, uint64_t size) {
  while (offset < size) {
    const uint64_t end = offset + kHoleSearchBytes;
    Contents contents;
    require(client_.read(file, {offset, kHoleSearchBytes}, contents));
    for (const Span& span : contents.spans) {
      if (span.offset == offset) offset += span.size;
    }
    if (offset < end) break;
  }
  return std::min(offset, size);
}

void Mount::seek(fuse_req_t request, Node, off_t offset, int whence, fuse_file_info* info) {
  const File& file = fileOf(info);
  DataState data;
  uint64_t found = 0;
  Batch batch(client_);
  batch.getData(file, data);
  if (whence == SEEK_DATA) batch.seekData(file, offset, found);
  require(batch.wait());
  require(static_cast<uint64_t>(offset) >= data.size || found >= data.size ? ENXIO : 0);
  fuse_reply_lseek(request, static_cast<off_t>(whence == SEEK_DATA ? found : nextHole(file, offset, data.size)));
}

// As on Linux's own filesystems, changes that may have been lost are reported once.
Errno Mount::syncNode(Node node) {
  const std::optional<uint64_t> unsynced = nodes_.takeUnsynced(node);
  absl::Cleanup put_back = [&] {
    if (unsynced) nodes_.noteChange(node, *unsynced);
  };
  client_.sync();
  std::move(put_back).Cancel();
  if (unsynced && *unsynced != client_.endedLives()) return EIO;
  if (unsynced) nodes_.noteDurable(node, *unsynced);
  return 0;
}

// Each writer hears of it.
void Mount::syncFile(fuse_req_t request, Node node, int, fuse_file_info* info) {
  const Errno error = syncNode(node);
  OpenFile& file = fileOf(info);
  const uint64_t ended = client_.endedLives();
  fuse_reply_err(request, file.ended_lives.exchange(ended) != ended && file.access == Access::kWrite ? EIO : error);
}

// A program that begins again after such a failure must not meet the same loss in one directory after another.
void Mount::syncDirectory(fuse_req_t request, Node node, int, fuse_file_info* info) {
  const Errno error = syncNode(node);
  const uint64_t ended = client_.endedLives();
  const bool is_news = error != 0 && (nodes_.isFirstToHear(ended) || directoryOf(info).ended_lives != ended);
  fuse_reply_err(request, is_news || nodes_.refusesStep(node, ended) ? EIO : 0);
}

void Mount::release(fuse_req_t request, Node, fuse_file_info* info) {
  const std::unique_ptr<OpenFile> file(&fileOf(info));
  fuse_reply_err(request, isKernelsOwn(info) ? 0 : client_.close(*file));
}

}  // namespace sheaf::simfs
