#include "source/changes/fanotify.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <xxhash.h>

#include <deque>
#include <thread>

#include "base/codec.h"
#include "base/fiber.h"
#include "source/changes/fanotify_events.h"

namespace sheaf::posix {
namespace {

constexpr size_t kMostKeptBytes = 512 * kMiB;
constexpr size_t kReplyBytes = 128 * kKiB;
constexpr size_t kLargestPacket = kReplyBytes + 4 * kKiB;
// A drain stops here even if events keep coming. By then it has read far more than the queue holds.
constexpr size_t kMostDrainedBytes = 256 * kMiB;
// Waking for every event would cost more than the events do.
constexpr int kGatherMilliseconds = 2;
// A recorder that is silent for so long has been stopped with its process. That costs a rescan, and no more.
constexpr timeval kPatience{.tv_sec = 8};
constexpr int kRecorderNiceness = -20;

struct Request {
  enum Verb : uint8_t { kEnd, kRead, kClear, kStop };
  Verb verb = kEnd;
  uint64_t from = 0;
  uint64_t to = 0;
};

struct Reply {
  bool gap = true;
  uint64_t epoch = 0;
  uint64_t first = 0;
  uint64_t reached = 0;
  std::vector<Bytes> changes;
};

// In the abstract namespace, so that nothing is left behind.
sockaddr_un addressOf(const std::string& reader) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string name = fmt::format("sheaf-changes-{:016x}", XXH3_64bits(reader.data(), reader.size()));
  name.copy(address.sun_path + 1, name.size());
  return address;
}

Descriptor makeSocket(int flags = 0) {
  Descriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0));
  if (!socket) failSystem("cannot make a socket for the change log");
  return socket;
}

// Anyone may bind or connect to an abstract name.
bool peerIsUs(const Descriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == ::geteuid();
}

bool sendPacket(const Descriptor& socket, ByteView packet) {
  return TEMP_FAILURE_RETRY(::send(socket.get(), packet.data(), packet.size(), MSG_NOSIGNAL)) > 0;
}

// Empty if the other end has gone.
Bytes receivePacket(const Descriptor& socket, size_t largest) {
  Bytes packet(largest, '\0');
  packet.resize(std::max<ssize_t>(0, TEMP_FAILURE_RETRY(::recv(socket.get(), packet.data(), packet.size(), 0))));
  return packet;
}

// One registration. Its thread uses no fibers, so a busy process cannot make the kernel's queue overflow.
class Recorder {
 public:
  // Indexes start at the time of day, so that they lie beyond those of any earlier registration.
  Recorder(Descriptor listener, Descriptor watch, const Node& root, const Volume& volume)
      : listener_(std::move(listener)),
        watch_(std::move(watch)),
        translator_(root, volume),
        epoch_(randomNumber()),
        first_(static_cast<uint64_t>(wallClock().seconds) * 1'000'000'000 + wallClock().nanoseconds),
        thread_([this](const std::stop_token& stop) { serve(stop); }) {}

 private:
  void serve(const std::stop_token& stop) {
    const std::stop_callback wake(stop, [this] { ::shutdown(listener_.get(), SHUT_RDWR); });
    ::setpriority(PRIO_PROCESS, ::gettid(), kRecorderNiceness);
    while (!stop.stop_requested()) {
      pollfd ready[] = {{listener_.get(), POLLIN}, {watch_.get(), POLLIN}};
      ::poll(ready, 2, -1);
      if (ready[0].revents == 0) ::poll(ready, 1, kGatherMilliseconds);
      drain(stop);
      const Descriptor client(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
      if (client && peerIsUs(client)) attend(client, stop);
    }
  }

  void attend(const Descriptor& client, const std::stop_token& stop) {
    constexpr int kMostWaits = 1000;
    pollfd asked{client.get(), POLLIN};
    for (int waits = 0; ::poll(&asked, 1, kGatherMilliseconds) <= 0; ++waits) {
      if (waits == kMostWaits || stop.stop_requested()) return;
      drain(stop);
    }
    const Bytes request = receivePacket(client, sizeof(Request) * 2);
    const int room = 2 * kLargestPacket;
    ::setsockopt(client.get(), SOL_SOCKET, SO_SNDBUFFORCE, &room, sizeof room);
    if (!request.empty()) sendPacket(client, encode(answer(decode<Request>(request), stop)));
  }

  Reply answer(const Request& request, const std::stop_token& stop) {
    if (request.verb == Request::kEnd) drain(stop);
    if (request.verb == Request::kStop || stop.stop_requested()) stopWatching();
    if (request.verb == Request::kClear) {
      for (; first_ < request.to && !records_.empty(); ++first_) {
        kept_bytes_ -= records_.front().size() + sizeof(Bytes);
        records_.pop_front();
      }
    }
    Reply reply{.gap = !watch_, .epoch = epoch_, .first = first_, .reached = first_ + records_.size()};
    if (request.verb != Request::kRead) return reply;
    reply.gap |= request.from < first_ || request.to > reply.reached;
    reply.reached = request.from;
    for (size_t bytes = 0; !reply.gap && reply.reached < request.to && bytes < kReplyBytes; ++reply.reached) {
      bytes += reply.changes.emplace_back(records_[reply.reached - first_]).size() + 2;
    }
    return reply;
  }

  void drain(const std::stop_token& stop) {
    std::vector<Change> changes;
    for (size_t drained = 0; watch_ && drained < kMostDrainedBytes && !stop.stop_requested();) {
      const ssize_t size = ::read(watch_.get(), buffer_.data(), buffer_.size());
      if (size < 0 && errno == EAGAIN) return;
      timespec now{};
      ::clock_gettime(CLOCK_REALTIME, &now);
      changes.clear();
      const bool whole = size > 0 && translator_.translate(ByteView(buffer_.data(), size),
                                                           {now.tv_sec, static_cast<uint32_t>(now.tv_nsec)}, changes);
      for (const Change& change : changes) kept_bytes_ += records_.emplace_back(encode(change)).size() + sizeof(Bytes);
      drained += size;
      if (!whole || kept_bytes_ > kMostKeptBytes) stopWatching();
      // With many writers there is always another event, so no read would ever find none.
      if (EventTranslator::hasEmptiedQueue(size)) return;
    }
  }

  void stopWatching() {
    watch_ = Descriptor();
    records_.clear();
  }

  Descriptor listener_;
  Descriptor watch_;  // closed after a gap
  EventTranslator translator_;
  Bytes buffer_ = Bytes(EventTranslator::kReadBytes, '\0');
  uint64_t epoch_;
  uint64_t first_;
  std::deque<Bytes> records_;
  size_t kept_bytes_ = 0;
  std::jthread thread_;
};

class FanotifyLog : public ChangeLog {
 public:
  FanotifyLog(const Node& root, const Volume& volume) : root_(root), volume_(volume) {}

  std::vector<Bytes> logs() override { return {"fanotify"}; }
  bool persistent() const override { return false; }
  // The kernel may merge the event of a file that is replaced into an earlier one that is still queued.
  LogTraits traits() const override { return {.names_victims = false}; }

  std::optional<std::string> enroll(const std::string& reader) override {
    if (!ask(reader, {}).gap) return std::nullopt;
    recorder_.reset();
    Descriptor listener = makeSocket(SOCK_NONBLOCK);
    Descriptor watch = watchFilesystem(root_);
    const sockaddr_un address = addressOf(reader);
    if (!watch || ::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
        ::listen(listener.get(), SOMAXCONN) != 0) {
      if (errno == EADDRINUSE) return "the kernel's reports of changes had a gap before the walk began";
      return fmt::format("fanotify cannot be used: {}", std::generic_category().message(errno));
    }
    recorder_.emplace(std::move(listener), std::move(watch), root_, volume_);
    recorded_for_ = reader;
    return std::nullopt;
  }

  // Another process's recorder may be asleep, so this waits for no answer.
  void withdraw(const std::string& reader) override {
    if (reader == recorded_for_) recorder_.reset();
    send(makeSocket(SOCK_NONBLOCK), reader, {Request::kStop});
  }

  std::optional<LogPosition> end(const std::string& reader, size_t /*log*/) override {
    const Reply reply = ask(reader, {});
    if (reply.gap) return std::nullopt;
    return LogPosition{reply.reached, reply.epoch};
  }

  std::optional<uint64_t> read(const std::string& reader, size_t /*log*/, uint64_t from, uint64_t to,
                               std::vector<Change>& changes) override {
    const Reply reply = ask(reader, {Request::kRead, from, to});
    if (reply.gap) return std::nullopt;
    for (const Bytes& change : reply.changes) changes.push_back(decode<Change>(change));
    return reply.reached;
  }

  bool continues(const std::string& reader, size_t /*log*/, LogPosition position) override {
    const Reply reply = ask(reader, {});
    return !reply.gap && reply.epoch == position.hash && reply.first <= position.index &&
           position.index <= reply.reached;
  }

  void clear(const std::string& reader, size_t /*log*/, uint64_t index) override {
    ask(reader, {Request::kClear, 0, index});
  }

 private:
  static bool send(const Descriptor& socket, const std::string& reader, const Request& request) {
    const sockaddr_un address = addressOf(reader);
    return ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
           peerIsUs(socket) && sendPacket(socket, encode(request));
  }

  // A recorder that is not there, or silent, is a gap. One that hung up on a client that was slow is asked again.
  static Reply ask(const std::string& reader, const Request& request) {
    constexpr int kAttempts = 3;
    Bytes packet;
    offload([&] {
      for (int attempt = 0; attempt < kAttempts && packet.empty(); ++attempt) {
        const Descriptor socket = makeSocket();
        for (const int way : {SO_SNDTIMEO, SO_RCVTIMEO})
          ::setsockopt(socket.get(), SOL_SOCKET, way, &kPatience, sizeof kPatience);
        errno = 0;
        if (send(socket, reader, request)) packet = receivePacket(socket, kLargestPacket);
        if (errno == EAGAIN) return;
      }
    });
    return packet.empty() ? Reply{} : decode<Reply>(packet);
  }

  const Node& root_;
  const Volume& volume_;
  std::optional<Recorder> recorder_;
  std::string recorded_for_;
};

}  // namespace

std::unique_ptr<ChangeLog> openFanotifyLog(const Node& root, const Volume& volume) {
  return canWatchFilesystem(root) ? std::make_unique<FanotifyLog>(root, volume) : nullptr;
}

}  // namespace sheaf::posix
