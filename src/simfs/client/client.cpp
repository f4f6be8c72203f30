#include "simfs/client/client.h"

#include <algorithm>

#include "simfs/client/cached.h"
#include "simfs/client/channel.h"

namespace sheaf::simfs {
namespace {

constexpr Duration kSyncPoll = 1ms;

template <typename Add>
Errno once(Client& client, const Add& add) {
  Batch batch(client);
  add(batch);
  return batch.wait();
}

void readRecords(ByteView reply, void* result) {
  auto& records = *static_cast<std::vector<Record>*>(result);
  for (Decoder in(reply); !in.done();) in.get(records.emplace_back());
}

void readChangeTimes(ByteView reply, void* result) {
  auto& all = *static_cast<ChangeTimes*>(result);
  auto part = decode<ChangeTimes>(reply);
  all.metadata.merge(part.metadata);
  all.data.merge(part.data);
}

void readFound(ByteView reply, void* result) {
  Inode& inode = *static_cast<Inode*>(result);
  Decoder in(reply);
  inode.id = in.get<Entry>().id;
  if (!in.done()) in.get(inode);
}

struct ChangeReply {
  Inode* made;
  Lives& lives;
};

void readChange(ByteView reply, void* result) {
  const auto& [made, lives] = *static_cast<ChangeReply*>(result);
  Decoder in(reply);
  if (made != nullptr) in.get(*made);
  while (!in.done()) lives.note(in.get<ServerLife>());
}

Errno checkName(ByteView name) { return name.size() > kMaxNameBytes ? ENAMETOOLONG : 0; }

}  // namespace

Client::Client(const std::string& address, const ClientOptions& options)
    : Client(Channel({address}, options).ask<Welcome>(Hello{}), options) {}

Client::Client(Welcome welcome, const ClientOptions& options)
    : cluster_(std::move(welcome.cluster)), settings_(std::move(welcome.settings)), lives_(options.lives) {
  if (cluster_.metadata_servers.empty() || cluster_.data_servers.empty()) Decoder::malformed();
  const auto traffic = std::make_shared<Traffic>();
  for (const auto* servers : {&cluster_.metadata_servers, &cluster_.data_servers}) {
    for (const std::string& server : *servers) {
      const Channel::Peer peer{server, cluster_.filesystem, static_cast<uint32_t>(channels_.size())};
      channels_.push_back(std::make_unique<Channel>(peer, options, traffic));
    }
  }
  for (size_t i = 0; i < cluster_.metadata_servers.size(); ++i) channels_[i]->payFrom(throttle_, meterOfServer(i));
  for (size_t i = 0; i < channels_.size(); ++i) {
    Window& window = throttle_.window(meterOfServer(i));
    window.setKind(i < cluster_.metadata_servers.size() ? DelayKind::kMetadata : DelayKind::kData);
    channels_[i]->holdTo(window);
  }
}

Client::~Client() = default;

Channel& Client::metadataServer(Id id, uint32_t stripe) {
  return *channels_[(serverOf(id) + stripe) % static_cast<uint32_t>(cluster_.metadata_servers.size())];
}

Channel& Client::serverOfName(Id directory, ByteView name) {
  return *channels_[simfs::serverOfName(directory, name, cluster_.metadata_servers.size())];
}

Channel& Client::dataServer(uint32_t server) {
  if (server >= cluster_.data_servers.size()) fail(Fault::kUsage, "there is no data server {}", server);
  return *channels_[cluster_.metadata_servers.size() + server];
}

Channel& Client::logServer(uint32_t server) {
  if (server >= cluster_.metadata_servers.size()) fail(Fault::kUsage, "there is no metadata server {}", server);
  return *channels_[server];
}

uint64_t Client::operations() const {
  uint64_t sum = 0;
  for (size_t i = 0; i < cluster_.metadata_servers.size(); ++i) sum += channels_[i]->requests();
  return sum;
}

Errno Client::lookUp(Id directory, ByteView name, Entry& entry) {
  if (const Errno error = checkName(name)) return error;
  return serverOfName(directory, name).call(Named<Op::kLookUp>{directory, name}, entry);
}

Errno Client::lookUp(Id directory, ByteView name, uint64_t holder, Inode& inode) {
  if (const Errno error = checkName(name)) return error;
  Batch batch;
  batch.send(serverOfName(directory, name), CachedLookUp{directory, name, holder}, readFound, &inode);
  return batch.wait();
}

Errno Client::lookUp(Id directory, std::span<const ByteView> names, uint64_t holder, std::span<Inode> inodes) {
  Batch batch;
  for (size_t i = 0; i < names.size(); ++i) {
    if (const Errno error = checkName(names[i])) return error;
    batch.send(serverOfName(directory, names[i]), CachedLookUp{directory, names[i], holder}, readFound, &inodes[i]);
  }
  return batch.wait();
}

Errno Client::getAttributes(Id id, Inode& inode) {
  return once(*this, [&](Batch& batch) { batch.getAttributes(id, inode); });
}

Errno Client::getXattrs(Id id, std::vector<Xattr>& xattrs) {
  return once(*this, [&](Batch& batch) { batch.getXattrs(id, xattrs); });
}

Errno Client::readLink(Id id, Bytes& target) {
  return once(*this, [&](Batch& batch) { batch.readLink(id, target); });
}

Errno Client::open(Id id, Access access, File& file) {
  return once(*this, [&](Batch& batch) { batch.open(id, file, access); });
}

Errno Client::close(const File& file) {
  return once(*this, [&](Batch& batch) { batch.close(file); });
}

Errno Client::resolve(ByteView path, Entry& entry) {
  entry = {cluster_.root, FileType::kDirectory};
  while (!path.empty()) {
    const ByteView name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(path.size(), name.size() + 1));
    if (name.empty() || name == ".") continue;
    if (entry.type != FileType::kDirectory) return ENOTDIR;
    if (const Errno error = lookUp(entry.id, name, entry)) return error;
  }
  return 0;
}

Errno Client::stat(Id id, Attributes& attributes) {
  Inode inode;
  if (const Errno error = getAttributes(id, inode)) return error;
  attributes = inode.attributes;
  DataState data;
  Batch batch(*this);
  if (attributes.type == FileType::kRegular) batch.getData(inode, data);
  if (attributes.type == FileType::kSymlink) batch.readLink(id, attributes.link_target);
  if (inode.more_xattrs) batch.getXattrs(id, attributes.xattrs);
  const Errno error = batch.wait();
  merge(attributes, data);
  return error;
}

Errno Client::getChangeTimes(Id id, ChangeTimes& times) {
  Inode inode;
  if (const Errno error = getAttributes(id, inode)) return error;
  times = {};
  Batch batch;
  const auto ask = [&](Channel& server) { batch.send(server, Plain<Op::kGetChangeTime>{id}, readChangeTimes, &times); };
  for (uint32_t stripe = 0; stripe < stripesOf(id); ++stripe) ask(metadataServer(id, stripe));
  if (inode.attributes.type != FileType::kRegular) return batch.wait();
  for (const LayoutExtent& extent : inode.attributes.layout.extents) {
    for (const uint32_t server : extent.servers) ask(dataServer(server));
  }
  return batch.wait();
}

Errno Client::getData(const Inode& file, DataState& state) {
  return once(*this, [&](Batch& batch) { batch.getData(file, state); });
}

Errno Client::read(const File& file, Span range, Contents& contents) {
  return once(*this, [&](Batch& batch) { batch.read(file, range, contents); });
}

Errno Client::write(const File& file, uint64_t offset, ByteView bytes, bool keep_mtime) {
  return once(*this, [&](Batch& batch) { batch.write(file, offset, bytes, keep_mtime); });
}

Errno Client::truncate(const File& file, uint64_t size, bool keep_mtime) {
  return once(*this, [&](Batch& batch) { batch.truncate(file, size, keep_mtime); });
}

template <typename Request>
Errno Client::change(Channel& coordinator, const Request& request, Inode* made) {
  ChangeReply reply{made, *lives_};
  Batch batch;
  batch.send(coordinator, request, readChange, &reply);
  return batch.wait();
}

Errno Client::create(Id directory, ByteView name, const Attributes& attributes, bool set_mtime, Access access,
                     File& made, Id fence) {
  if (const Errno error = checkName(name)) return error;
  const Bytes encoded = encode(attributes);
  if (encoded.size() > 2 * kMaxXattrTotalBytes) return E2BIG;
  made.access = attributes.type == FileType::kRegular ? access : Access::kRead;
  const Create request{directory, name, encoded, set_mtime, made.access == Access::kWrite, fence};
  Inode& inode = made;
  const Errno error = change(serverOfName(directory, name), request, &inode);
  if (error != 0 || made.attributes.type != FileType::kUnknown) return error;
  // The answer to a request that had to be sent again has only the id, and the object may be gone by now.
  const Id id = made.id;
  if (getAttributes(id, inode) != 0) inode = {id, {.type = attributes.type, .links = 0}};
  return 0;
}

Errno Client::link(Id id, Id directory, ByteView name) {
  if (const Errno error = checkName(name)) return error;
  return change(serverOfName(directory, name), Link{id, directory, name});
}

Errno Client::unlink(Id directory, ByteView name, Id fence) {
  if (const Errno error = checkName(name)) return error;
  return change(serverOfName(directory, name), Unlink{directory, name, fence});
}

Errno Client::rename(const Rename& request) {
  if (checkName(request.old_name) != 0 || checkName(request.name) != 0) return ENAMETOOLONG;
  return change(serverOfName(request.directory, request.name), request);
}

Errno Client::rename(Id old_directory, ByteView old_name, Id directory, ByteView name, bool replace) {
  return rename({old_directory, old_name, directory, name, replace ? Rename::kReplace : Rename::kFail});
}

Errno Client::exchange(Id old_directory, ByteView old_name, Id directory, ByteView name) {
  return rename({old_directory, old_name, directory, name, Rename::kExchange});
}

Errno Client::setAttributes(Id id, const AttributeChange& change) {
  if (change.layout && change.layout->extents.size() > kMaxExtents) return EINVAL;
  if (change.mtime) {
    // The data servers go first, so that the change is whole once its record can be read.
    Inode inode;
    if (const Errno error = getAttributes(id, inode)) return error;
    Batch batch(*this);
    if (inode.attributes.type == FileType::kRegular) batch.forgetMtime(inode);
    if (const Errno error = batch.wait()) return error;
  }
  return this->change(metadataServer(id), SetAttributes{id, change});
}

Errno Client::setXattr(Id id, ByteView name, std::optional<ByteView> value) {
  if (name.size() > kMaxNameBytes) return ERANGE;
  if (value && value->size() > kMaxXattrBytes) return E2BIG;
  return change(metadataServer(id), SetXattr{id, name, value});
}

void Client::sync() {
  const std::vector<uint32_t> servers = lives_->servers();
  parallelFor(servers.size(), channels_.size(), [&](size_t i) {
    Channel& channel = *channels_.at(servers[i]);
    auto state = channel.ask<SyncState>(Plain<Op::kSync>{UINT64_MAX});
    for (const uint64_t goal = state.written; state.durable < std::min(goal, state.written);) {
      sleepFor(kSyncPoll);
      state = channel.ask<SyncState>(Plain<Op::kSync>{goal});
    }
  });
}

Errno Client::registerReader(uint32_t server, ByteView reader) {
  if (const Errno error = checkName(reader)) return error;
  return logServer(server).call(LogRequest{LogRequest::kRegister, reader});
}

Errno Client::deregisterReader(uint32_t server, ByteView reader) {
  return logServer(server).call(LogRequest{LogRequest::kDeregister, reader});
}

Errno Client::logLife(uint32_t server, uint64_t& life) {
  return logServer(server).call(LogRequest{LogRequest::kLife}, life);
}

Errno Client::logPoint(uint32_t server, ByteView reader, std::optional<uint64_t> index, LogPoint& point) {
  return logServer(server).call(LogRequest{LogRequest::kPoint, reader, index}, point);
}

Errno Client::readLog(uint32_t server, ByteView reader, uint64_t from, uint64_t to, std::vector<Record>& records) {
  Batch batch;
  batch.send(logServer(server), LogRequest{LogRequest::kRead, reader, from, to}, readRecords, &records);
  return batch.wait();
}

Errno Client::logOpenFiles(uint32_t server, ByteView reader) {
  return logServer(server).call(LogRequest{LogRequest::kLogOpenFiles, reader});
}

Errno Client::clearLog(uint32_t server, ByteView reader, uint64_t index) {
  return logServer(server).call(LogRequest{LogRequest::kClear, reader, index});
}

}  // namespace sheaf::simfs
