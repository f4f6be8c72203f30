#include "base/trace.h"
#include "simfs/client/channel.h"
#include "simfs/client/layout.h"
#include "simfs/client/split_read.h"

namespace sheaf::simfs {
namespace {

// Each stripe of a directory keeps its own times, and the latest show.
void readStripe(ByteView reply, void* result) {
  Inode& inode = *static_cast<Inode*>(result);
  if (inode.id == 0) return Decoder(reply).get(inode);
  const Attributes stripe = decode<Inode>(reply).attributes;
  inode.attributes.mtime = std::max(inode.attributes.mtime, stripe.mtime);
  inode.attributes.ctime = std::max(inode.attributes.ctime, stripe.ctime);
}

void readState(ByteView reply, void* result) { addState(*static_cast<DataState*>(result), decode<DataState>(reply)); }

void readLeast(ByteView reply, void* result) {
  uint64_t& least = *static_cast<uint64_t*>(result);
  least = std::min(least, decode<uint64_t>(reply));
}

void readCtime(ByteView reply, void* result) {
  auto* ctime = static_cast<Time*>(result);
  if (ctime != nullptr && !reply.empty()) ctime->seconds = std::max(ctime->seconds, decode<int64_t>(reply));
}

void readRuns(ByteView reply, void* result) {
  Contents& contents = *static_cast<Contents*>(result);
  for (Decoder in(reply); !in.done();) {
    const uint64_t offset = in.varint();
    const ByteView bytes = in.sized();
    appendSpan(contents.spans, {offset, bytes.size()});
    contents.bytes += bytes;
  }
}

}  // namespace

Batch::~Batch() { forget(); }

void Batch::forget() {
  if (waiting_ > 0) {
    for (const Sent& sent : sent_) sent.channel->forget(sent.number);
  }
  sent_.clear();
}

Errno Batch::wait() {
  const Traced traced(Activity::kSourceCall);
  done_.await([this] { return waiting_ == 0; });
  forget();
  for (const auto& read : std::exchange(split_reads_, {})) read->finish();
  const Errno error = std::exchange(error_, 0);
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  return error;
}

void Batch::open(Id id, File& file, Access access) {
  file.access = access;
  Inode& inode = file;
  Channel& server = client_->metadataServer(id);
  if (access == Access::kWrite) return send(server, Plain<Op::kOpenForWriting>{id}, Channel::readReply<Inode>, &inode);
  if (stripesOf(id) > 1) return getAttributes(id, inode);
  send(server, Plain<Op::kOpen>{id}, Channel::readReply<Inode>, &inode);
}

void Batch::getAttributes(Id id, Inode& inode) {
  inode.id = 0;
  for (uint32_t stripe = 0; stripe < stripesOf(id); ++stripe) {
    send(client_->metadataServer(id, stripe), Plain<Op::kGetAttributes>{id}, readStripe, &inode);
  }
}

void Batch::getXattrs(Id id, std::vector<Xattr>& xattrs) {
  send(client_->metadataServer(id), Plain<Op::kGetXattrs>{id}, Channel::readReply<std::vector<Xattr>>, &xattrs);
}

void Batch::readLink(Id id, Bytes& target) {
  send(client_->metadataServer(id), Plain<Op::kReadLink>{id}, Channel::readReply<Bytes>, &target);
}

void Batch::close(const File& file) {
  Channel& server = client_->metadataServer(file.id);
  if (file.access == Access::kWrite) return send(server, Plain<Op::kCloseAfterWriting>{file.id});
  send(server, Plain<Op::kClose>{file.id});
}

template <typename Visit>
void Batch::forEachObject(const Inode& file, const Visit& visit) {
  if (file.attributes.type != FileType::kRegular) {
    error_ = file.attributes.type == FileType::kDirectory ? EISDIR : EINVAL;
    return;
  }
  uint32_t object = 0;
  for (const LayoutExtent& extent : file.attributes.layout.extents) {
    for (const uint32_t server : extent.servers) visit(object++, client_->dataServer(server));
  }
}

void Batch::getData(const Inode& file, DataState& state) {
  state = {};
  forEachObject(file, [&](uint32_t object, Channel& server) {
    send(server, DataRequest<Op::kGetData>{file.id, object}, readState, &state);
  });
}

void Batch::seekData(const File& file, uint64_t offset, uint64_t& next_data) {
  next_data = UINT64_MAX;
  forEachObject(file, [&](uint32_t object, Channel& server) {
    send(server, DataRequest<Op::kSeekData>{file.id, object, offset}, readLeast, &next_data);
  });
}

void Batch::read(const File& file, Span range, Contents& contents) {
  contents.spans.clear();
  contents.bytes.clear();
  if (file.attributes.type != FileType::kRegular || range.size > kMaxReadBytes || range.offset > kMaxFileBytes) {
    error_ = EINVAL;
    return;
  }
  size_t parts = 0;
  forEachPart(file.attributes.layout, range, [&](uint32_t, uint32_t, Span) { ++parts; });
  if (parts > 1) split_reads_.push_back(std::make_shared<SplitRead>(contents, range));
  forEachPart(file.attributes.layout, range, [&](uint32_t object, uint32_t server, Span part) {
    const DataRequest<Op::kRead> request{file.id, object, part.offset, part.size};
    if (parts == 1) return send(client_->dataServer(server), request, readRuns, &contents);
    send(client_->dataServer(server), request, SplitRead::receive, split_reads_.back().get());
  });
}

void Batch::write(const File& file, uint64_t offset, ByteView bytes, bool keep_mtime, Time* ctime) {
  if (file.access != Access::kWrite || offset > kMaxFileBytes - bytes.size()) {
    error_ = file.access != Access::kWrite ? EBADF : EFBIG;
    return;
  }
  forEachPart(file.attributes.layout, {offset, bytes.size()}, [&](uint32_t object, uint32_t server, Span part) {
    send(client_->dataServer(server),
         ChangeData{ChangeData::kWrite, file.id, object, part.offset, keep_mtime,
                    bytes.substr(part.offset - offset, part.size)},
         readCtime, ctime);
  });
}

void Batch::truncate(const File& file, uint64_t size, bool keep_mtime, Time* ctime) {
  if (file.access != Access::kWrite || size > kMaxFileBytes) {
    error_ = file.access != Access::kWrite ? EBADF : EFBIG;
    return;
  }
  forEachObject(file, [&](uint32_t object, Channel& server) {
    send(server, ChangeData{ChangeData::kTruncate, file.id, object, size, keep_mtime}, readCtime, ctime);
  });
}

void Batch::forgetMtime(const Inode& file) {
  forEachObject(file, [&](uint32_t object, Channel& server) {
    send(server, ChangeData{ChangeData::kForgetMtime, file.id, object});
  });
}

}  // namespace sheaf::simfs
