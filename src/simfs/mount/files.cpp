#include <fcntl.h>

#include "simfs/mount/mount.h"
#include "simfs/survey/observe.h"

namespace sheaf::simfs {
namespace {

constexpr uint64_t kHoleSearchBytes = kMiB;

Access accessOf(const fuse_file_info* info) {
  return (info->flags & O_ACCMODE) == O_RDONLY ? Access::kRead : Access::kWrite;
}

// The kernel holds the file until its release.
void handOver(File file, fuse_file_info* info) {
  info->fh = reinterpret_cast<uint64_t>(std::make_unique<File>(std::move(file)).release());
  info->direct_io = 1;
}

}  // namespace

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

void Mount::write(fuse_req_t request, Node, const char* bytes, size_t size, off_t offset, fuse_file_info* info) {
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

void Mount::sync(fuse_req_t request, Node, int, fuse_file_info*) {
  client_.sync();
  fuse_reply_err(request, 0);
}

void Mount::release(fuse_req_t request, Node, fuse_file_info* info) {
  const std::unique_ptr<File> file(&fileOf(info));
  fuse_reply_err(request, isKernelsOwn(info) ? 0 : client_.close(*file));
}

}  // namespace sheaf::simfs
