#include "simfs/server/server.h"

#include <ctime>
#include <queue>

namespace sheaf::simfs {
namespace {

constexpr Duration kLeastFreeze = 2s;
constexpr size_t kParcelReplies = 256;
constexpr size_t kParcelBytes = 256 * kKiB;
constexpr uint32_t kMaxSlots = 1'000'000;
constexpr uint64_t kMaxLatencyNs = 60'000'000'000;

Stamp trueTime() { return toStamp(wallClock()); }

}  // namespace

Server::Server(State state, Config config)
    : state_(std::move(state)),
      config_(std::move(config)),
      generator_(config_.shape),
      journal_(state_.path() / "journal") {
  stats_.requests.resize(kOpCount);
}

void Server::run(Listener& listener) {
  adopt(config_.settings);
  journal_.replay([this](ByteView entries, uint64_t offset) {
    forEachNote(entries, [&](Note note, ByteView body) {
      recoverNote(note, body, offset + (body.data() + body.size() - entries.data()));
    });
  });
  noteFaults(/*upsets_log=*/false, clock_);
  Group fibers;
  start(fibers);
  fibers.spawn([this] { syncOnDemand(); });
  fibers.spawn([this] { noteFreezes(); });
  fibers.spawn([&] {
    while (true) fibers.spawn([this, stream = std::shared_ptr(listener.accept())] { serve(*stream); });
  });
  fibers.wait();
}

void Server::recoverNote(Note note, ByteView body, uint64_t end) {
  Decoder in(body);
  if (note == Note::kSettings) return adopt(in.get<Settings>());
  if (note == Note::kClock || note == Note::kFault) return witness(in.varint());
  if (note != Note::kAnswered) return recover(note, in, end);
  const uint64_t client = in.varint();
  const auto once = in.get<Once>();
  remember(client, once, in.varint());
}

void Server::serve(Stream& stream) {
  const auto outbox = std::make_shared<Outbox>();
  const auto connection = std::make_shared<Connection>();
  connections_.remove_if([](const auto& each) { return each.expired(); });
  connections_.push_back(connection);
  try {
    race({[&] { receive(stream, outbox, *connection); }, [&] { outbox->drain(stream, [this] { journal_.flush(); }); }});
  } catch (const Error& error) {
    // A client that has gone, or that sends nonsense, loses its connection and no more.
    if (error.fault() != Fault::kUnavailable && error.fault() != Fault::kDamaged) throw;
  }
}

void Server::receive(Stream& stream, const std::shared_ptr<Outbox>& outbox, Connection& connection) {
  MessageReader reader(stream);
  Request request{.outbox = outbox};
  std::priority_queue<Instant, std::vector<Instant>, std::greater<>> dues;  // of the requests that count as in flight
  while (true) {
    reader.fill();
    ++stats_.receives;
    connection.heard = request.arrival = now();
    for (Header header; reader.next(header, request.body);) {
      request.op = static_cast<Op>(header.code);
      request.tag = header.tag;
      request.due = request.arrival;
      request.is_free = false;
      if (request.op == Op::kOpen) {
        if (connection.opened.size() == Connection::kOpensKept) connection.opened.pop_front();
        connection.opened.push_back(valueOf(request.body));
      }
      Bytes& out = outbox->open();
      const size_t start = beginMessage(out);
      const Errno error = dispatch(request, out);
      if (error != 0) out.resize(error == kLater ? start : start + sizeof header);
      const uint8_t code = error == 0 && request.is_free ? kFreeReply : static_cast<uint8_t>(error);
      if (error != kLater) endMessage(out, start, request.tag, code);
      outbox->added(request.due);
      journal_.flushIfFull();

      if (settings_.in_flight > 0) dues.push(request.due);
      const bool at_limit = settings_.in_flight > 0 && dues.size() >= settings_.in_flight;
      if (!at_limit && outbox->unsealed() < kParcelReplies && out.size() < kParcelBytes) continue;
      outbox->seal();
      at_limit ? sleepFor(dues.top() - now()) : yield();
      outbox->awaitRoom();
      if (at_limit) request.arrival = now();
      while (!dues.empty() && dues.top() <= now()) dues.pop();
    }
    outbox->seal();
    outbox->awaitRoom();
  }
}

void Server::answerLater(const Request& request, Errno error, ByteView body) {
  Bytes& out = request.outbox->open();
  const size_t start = beginMessage(out);
  if (error == 0) out += body;
  endMessage(out, start, request.tag, static_cast<uint8_t>(error));
  request.outbox->added(request.due);
  request.outbox->seal();
}

Errno Server::dispatch(Request& request, Bytes& out) {
  if (static_cast<size_t>(request.op) >= kOpCount || (request.client == 0 && request.op != Op::kHello)) {
    Decoder::malformed();
  }
  ++stats_.requests[static_cast<size_t>(request.op)];
  if (request.op < Op::kLookUp) return control(request, out);
  return isChange(request.op) ? change(request, out) : handle(request, out);
}

Errno Server::change(Request& request, Bytes& out) {
  Decoder in(request.body);
  in.get(request.once);
  request.body = in.rest();
  if (const auto answers = answers_.find(request.client); answers != answers_.end()) {
    // Only a connection that its client has given up brings so old a request.
    if (request.once.number < answers->second.oldest) return EALREADY;
    const auto made = answers->second.firstFrom(request.once.number);
    if (made != answers->second.changes.end() && made->first == request.once.number) {
      occupySlot(request);
      return describeChange(request.op, made->second, out);
    }
  }
  return handle(request, out);
}

void Server::noteAnswered(const Request& request, Id id) {
  journal_.add(Note::kAnswered, request.client, request.once, id);
  remember(request.client, request.once, id);
}

void Server::noteFaults(bool upsets_log, std::optional<Stamp> down_since) {
  FaultEvent event{settings_.failed_files, upsets_log, down_since};
  for (const FailedStripe& stripe : settings_.failed_stripes) event.failing.push_back(stripe.directory);
  journal_.add(Note::kFault, nextStamp(), event);
}

// To its clients, a server that stands still is down.
void Server::noteFreezes() {
  while (true) {
    const Stamp before = trueTime();
    sleepFor(kLeastFreeze / 4);
    if (std::chrono::nanoseconds(static_cast<int64_t>(trueTime() - before)) > kLeastFreeze)
      noteFaults(/*upsets_log=*/false, before);
  }
}

void Server::remember(uint64_t client, Once once, Id id) {
  Answers& answers = answers_[client];
  answers.oldest = std::max(answers.oldest, once.oldest);
  while (!answers.changes.empty() && answers.changes.front().first < answers.oldest) answers.changes.pop_front();
  answers.changes.emplace(answers.firstFrom(once.number), once.number, id);
}

Server::Answers::Changes::iterator Server::Answers::firstFrom(uint64_t number) {
  if (changes.empty() || changes.back().first < number) return changes.end();
  return std::ranges::lower_bound(changes, std::pair(number, Id{0}));
}

Errno Server::control(Request& request, Bytes& out) {
  Encoder reply(out);
  switch (request.op) {
    case Op::kHello: {
      const auto hello = decode<Hello>(request.body);
      if (hello.version != kProtocolVersion) return EPROTO;
      if (request.client == 0) request.client = hello.client;
      reply.put(Welcome{config_.cluster, config_.server, settings_});
      return 0;
    }
    case Op::kGetStats:
      reply.put(currentStats());
      return 0;
    case Op::kSetSettings: {
      Settings wanted = decode<SetSettings>(request.body).settings;
      if (wanted.slots - 1 >= kMaxSlots || wanted.hash_bits - 1 >= 63 || wanted.latency_ns > kMaxLatencyNs)
        return EINVAL;
      journal_.add(Note::kSettings, wanted);
      const bool upsets_log = wanted.hasLog() != settings_.hasLog() || wanted.log_limit != settings_.log_limit;
      adopt(std::move(wanted));
      noteFaults(upsets_log);
      return 0;
    }
    case Op::kSync:
      journal_.flush();
      wanted_durable_ = std::max(wanted_durable_, std::min(valueOf(request.body), journal_.flushed()));
      sync_wanted_.notifyOne();
      reply.put(SyncState{journal_.flushed(), durable_});
      reply.put(journal_.life());
      return 0;
    case Op::kGetLastOpens:
      reply.put(lastOpens(std::chrono::seconds(static_cast<uint32_t>(valueOf(request.body)))));
      return 0;
    case Op::kGetShape:
      reply.put(config_.shape);
      return 0;
    case Op::kAdvanceClock:
      witness(std::max(valueOf(request.body), trueTime()));
      journal_.add(Note::kClock, clock_);
      reply.put(clock_);
      return 0;
    default:
      return sendHistory(decode<GetHistory>(request.body), out);
  }
}

Errno Server::sendHistory(const GetHistory& request, Bytes& out) {
  if (!completeTo(request.complete_to)) return EAGAIN;
  journal_.flush();
  Bytes history;
  const uint64_t next = journal_.readBlocks(request.offset, [&](ByteView entries, uint64_t) { history += entries; });
  if (next == request.offset && next < journal_.flushed()) return EIO;
  Encoder reply(out);
  reply.varint(next);
  reply.varint(journal_.flushed());
  reply.raw(history);
  return 0;
}

std::vector<Id> Server::lastOpens(Duration silence) const {
  // An id takes at most ten bytes of the reply.
  constexpr size_t kMostIds = kMaxMessageBytes / 10 - Connection::kOpensKept - 1;
  std::vector<Id> ids;
  for (const auto& each : connections_) {
    const auto connection = each.lock();
    if (!connection || now() - connection->heard < silence || ids.size() > kMostIds) continue;
    ids.insert(ids.end(), connection->opened.begin(), connection->opened.end());
  }
  return ids;
}

Stats Server::currentStats() const {
  Stats stats = stats_;
  stats.settings = settings_;
  stats.uptime_ns = (now() - started_).count();
  timespec cpu{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
  stats.cpu_ns = cpu.tv_sec * 1'000'000'000 + cpu.tv_nsec;
  stats.journal_bytes = journal_.end();
  addStats(stats);
  return stats;
}

void Server::adopt(Settings settings) {
  settings_ = std::move(settings);
  if (slots_.size() != settings_.slots) {
    // What is booked already must end before any of the new slots is used.
    slots_.assign(settings_.slots, slots_.empty() ? Instant() : *std::ranges::max_element(slots_));
    next_slot_ = 0;
  }
  settingsChanged();
}

void Server::occupySlot(Request& request) {
  Instant& free_at = slots_[next_slot_];
  if (++next_slot_ == slots_.size()) next_slot_ = 0;
  free_at = std::max(free_at, request.arrival) + Duration(settings_.latency_ns);
  request.due = std::max(request.due, free_at);
  stats_.busy_ns += settings_.latency_ns;
  ++stats_.operations;
}

int64_t Server::seconds() const {
  return (static_cast<int64_t>(trueTime() / 1'000'000) + settings_.clock_skew_ms) / 1000;
}

// The low bits are the server's number, so that no two changes share a stamp.
Stamp Server::nextStamp() {
  constexpr Stamp kServers = 2 * kMaxServers;
  clock_ = (std::max(clock_, trueTime()) / kServers + 1) * kServers + config_.server;
  return clock_;
}

void Server::syncOnDemand() {
  while (true) {
    sync_wanted_.await([this] { return wanted_durable_ > durable_; });
    const uint64_t flushed = journal_.flushed();
    offload([this, first = durable_ == 0] {
      journal_.sync();
      if (first) state_.sync();
    });
    durable_ = flushed;
  }
}

}  // namespace sheaf::simfs
