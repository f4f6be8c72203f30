#include "simfs/server/metadata_server.h"

#include <algorithm>

namespace sheaf::simfs {
namespace {

// Well below a client's, so that a client hears from this server while another is down.
constexpr Duration kPeerPatience = 1s;

}  // namespace

std::unique_ptr<Server> makeMetadataServer(const State& state, const Config& config, Network& network) {
  return std::make_unique<MetadataServer>(state, config, network);
}

MetadataServer::MetadataServer(const State& state, const Config& config, Network& network)
    : Server(state, config), names_(generator_, config.server), counters_{ids_.end(), config.server} {
  for (const std::string& address : config.cluster.metadata_servers) {
    const Channel::Peer peer{address, config.cluster.filesystem, static_cast<uint32_t>(peers_.size())};
    peers_.push_back(std::make_unique<Channel>(peer, ClientOptions{kPeerPatience, &network}));
  }
}

void MetadataServer::start(Group& fibers) {
  fibers_ = &fibers;
  reserveIds();
  fibers.spawn([this] { resolveOldHolds(); });
}

Errno MetadataServer::handle(Request& request, Bytes& out) {
  if (request.op >= Op::kInspect && request.op <= Op::kAskOutcome) return servePeer(request, out);
  if (request.op == Op::kLookUp) return lookUp(request, out);
  if (request.op == Op::kGetAttributes || request.op == Op::kGetXattrs) return describe(request, out);
  occupySlot(request);
  switch (request.op) {
    case Op::kOpen:
    case Op::kReadLink:
    case Op::kGetChangeTime:
      return readInode(request.op, valueOf(request.body), out);
    case Op::kClose:
      return 0;
    case Op::kList:
      return list(decode<List>(request.body), out);
    case Op::kLog:
      return serveLog(decode<LogRequest>(request.body), out);
    default:
      return isChange(request.op) ? makeChange(request, out) : ENOSYS;
  }
}

void MetadataServer::charge(Request& request, bool cached) {
  if (cached) {
    request.is_free = true;
    --stats_.requests[static_cast<size_t>(request.op)];
  } else {
    occupySlot(request);
  }
}

Errno MetadataServer::describe(Request& request, Bytes& out) {
  const auto [id, holder] = decode<CachedRequest<Op::kGetAttributes>>(request.body);
  const size_t start = out.size();
  const Errno error = readInode(request.op, id, out);
  charge(request, error == 0 && caches_.repeats(holder, request.op, id, {}, ByteView(out).substr(start)));
  return error;
}

Errno MetadataServer::readInode(Op op, Id id, Bytes& out) {
  if (locks_.hides(id)) return EAGAIN;
  if (op == Op::kOpen || op == Op::kGetAttributes) return names_.describe(id, out) ? 0 : ENOENT;
  InodeEvent inode;
  if (!names_.get(id, inode)) return ENOENT;
  if (op == Op::kGetChangeTime) {
    Encoder(out).put(ChangeTimes{.metadata = {{config_.server, changeTime(id)}}});
    return 0;
  }
  if (op == Op::kGetXattrs) {
    Encoder(out).put(inode.attributes.xattrs);
    return 0;
  }
  Encoder(out).put(inode.attributes.link_target);
  return inode.attributes.type == FileType::kSymlink ? 0 : EINVAL;
}

Errno MetadataServer::checkStripe(Id directory) const {
  if (locks_.hides(directory)) return EAGAIN;
  if (const Errno error = names_.checkDirectory(directory)) return error;
  const FailedStripe stripe{directory, names_.stripeOf(directory)};
  return std::ranges::count(settings_.failed_stripes, stripe) > 0 ? EIO : 0;
}

Errno MetadataServer::lookUp(Request& request, Bytes& out) {
  const auto [directory, name, holder] = decode<CachedLookUp>(request.body);
  Errno error = checkStripe(directory);
  if (error == 0 && locks_.hides(directory, name)) error = EAGAIN;
  const Entry entry = error == 0 ? names_.find(directory, name) : Entry{};
  const size_t start = out.size();
  Encoder(out).put(entry);
  const size_t inode_start = out.size();
  const bool whole_here = entry.id != 0 && serverOf(entry.id) == config_.server && stripesOf(entry.id) == 1;
  if (holder != 0 && whole_here && readInode(Op::kGetAttributes, entry.id, out) == 0) {
    caches_.repeats(holder, Op::kGetAttributes, entry.id, {}, ByteView(out).substr(inode_start));
  }
  charge(request, entry.id != 0 && caches_.repeats(holder, request.op, directory, name, ByteView(out).substr(start)));
  return error != 0 ? error : entry.id == 0 ? ENOENT : 0;
}

Errno MetadataServer::list(const List& request, Bytes& out) const {
  if (const Errno error = checkStripe(request.directory)) return error;
  const ListHead head{settings_.opaque_cookies, settings_.cookie_epoch};
  const std::optional<uint64_t> cookie = head.opaque ? readOpaque(request.cookie, head.epoch) : request.cookie;
  if (!cookie || *cookie >= kEndCookie) return ESTALE;
  Encoder(out).put(head);
  const uint32_t hash_bits = head.opaque ? std::min(settings_.hash_bits, kOpaqueHashBits) : settings_.hash_bits;
  // Only a name that exists is ever locked for a change, to be taken away.
  bool hidden = false;
  names_.list(request.directory, *cookie, request.most, hash_bits, out,
              [&](ByteView name) { hidden = hidden || locks_.hides(request.directory, name); });
  return hidden ? EAGAIN : 0;
}

Errno MetadataServer::serveLog(const LogRequest& request, Bytes& out) {
  if (request.verb == LogRequest::kLife) {
    Encoder(out).put(journal_.life());
    return 0;
  }
  const Errno error = log_.serve(request, out);
  const bool reads = request.verb == LogRequest::kPoint || request.verb == LogRequest::kRead;
  if (error == 0 && !reads) journal_.add(Note::kLogRequest, request);
  if (request.verb == LogRequest::kLoseTail || request.verb == LogRequest::kDropReaders) noteFaults(true);
  return error;
}

void MetadataServer::apply(const Effects& effects, Stamp stamp) {
  witness(stamp);
  for (const InodeEvent& event : effects.inodes) {
    Decoder noted(journal_.add(Note::kInode, stamp, event));
    noted.varint();
    names_.apply(event, noted.rest());
    noteChange(event.id, stamp);
  }
  for (const NameEvent& event : effects.names) {
    journal_.add(Note::kName, stamp, event);
    names_.apply(event);
    noteChange(event.parent, stamp);
  }
}

Errno MetadataServer::describeChange(Op op, Id id, Bytes& out) {
  if (op == Op::kCreate) Encoder(out).put(Inode{id});
  return op != Op::kOpenForWriting || names_.describe(id, out) ? 0 : ENOENT;
}

void MetadataServer::recover(Note note, Decoder& body, uint64_t /*end*/) {
  if (note == Note::kLogRequest) {
    Bytes ignored;
    log_.serve(body.get<LogRequest>(), ignored);
    return;
  }
  if (note == Note::kFinished) {
    locks_.release(body.get<ChangeId>());
    return;
  }
  if (note == Note::kForgotten) {
    decided_.erase(body.varint());
    return;
  }
  const Stamp stamp = body.varint();
  witness(stamp);
  switch (note) {
    case Note::kInode: {
      const auto event = decode<InodeEvent>(body.rest());
      noteChange(event.id, stamp);
      return names_.apply(event, body.rest());
    }
    case Note::kName: {
      const auto event = body.get<NameEvent>();
      const uint64_t serial = serialOf(event.entry.id);
      if (wasCreated(event.entry.id) && serial >> Plan::kCounterBits == config_.server) {
        counters_.objects = std::max(counters_.objects, serial % (uint64_t{1} << Plan::kCounterBits) + 1);
      }
      noteChange(event.parent, stamp);
      return names_.apply(event);
    }
    case Note::kRecord:
      log_.add(stamp, body.get<Record>());
      return;
    case Note::kPrepared:
      return locks_.prepare(body.get<Prepare>(), stamp);
    case Note::kDecided:
      decided_[body.varint()] = stamp;
      return;
    default:
      Decoder::malformed();
  }
}

}  // namespace sheaf::simfs
