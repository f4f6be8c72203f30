#include "base/network.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/arrival_clock.h"
#include "base/error.h"
#include "base/fiber.h"
#include "base/host_names.h"

namespace sheaf {
namespace {

[[noreturn]] void failConnection(const std::string& what, int code = errno) {
  fail(Fault::kUnavailable, "{}: {}", what, std::generic_category().message(code));
}

void enable(const Descriptor& socket, int level, int option) {
  const int on = 1;
  setsockopt(socket.get(), level, option, &on, sizeof on);
}

class SocketStream : public Stream {
 public:
  explicit SocketStream(Descriptor socket) : socket_(std::move(socket)) {}

  size_t read(char* out, size_t capacity) override {
    while (true) {
      if (is_drained_) waitReadable(socket_.get());
      const Instant tried = now();
      const ssize_t count = receive(out, capacity);
      if (count < 0 && errno != EAGAIN && errno != EINTR) failConnection("connection lost");
      // After a short read, the next try would nearly always be in vain.
      is_drained_ = std::cmp_less(count, capacity);
      if (is_drained_) arrivals_.noteEmpty(tried);
      if (count >= 0) return count;
    }
  }

  void write(ByteView bytes) override {
    while (!bytes.empty()) {
      const ssize_t count = send(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count < 0 && errno != EAGAIN && errno != EINTR) failConnection("connection lost");
      if (count > 0) bytes.remove_prefix(count);
      if (!bytes.empty()) waitWritable(socket_.get());
    }
  }

  void dropUndeliveredOnClose() override {
    const linger reset{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  }

  void timeArrivals() override {
    enable(socket_, SOL_SOCKET, SO_TIMESTAMPNS);
    arrivals_.noteEmpty(now());
  }
  Duration lastWait() const override { return last_wait_; }

 private:
  ssize_t receive(char* out, size_t capacity) {  // NOLINT(readability-non-const-parameter)
    iovec buffer{out, capacity};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr message{
        .msg_iov = &buffer, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const ssize_t count = recvmsg(socket_.get(), &message, MSG_DONTWAIT);
    last_wait_ = {};
    if (const cmsghdr* stamp = count > 0 ? CMSG_FIRSTHDR(&message) : nullptr) {
      timespec came{};
      timespec present{};
      std::memcpy(&came, CMSG_DATA(stamp), sizeof came);
      clock_gettime(CLOCK_REALTIME, &present);
      last_wait_ =
          arrivals_.waitOf(1s * (present.tv_sec - came.tv_sec) + 1ns * (present.tv_nsec - came.tv_nsec), now());
    }
    return count;
  }

  Descriptor socket_;
  bool is_drained_ = false;
  ArrivalClock arrivals_;
  Duration last_wait_{};
};

class TcpListener : public Listener {
 public:
  explicit TcpListener(Descriptor socket) : socket_(std::move(socket)) {}

  std::unique_ptr<Stream> accept() override {
    while (true) {
      Descriptor peer(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (peer) {
        enable(peer, IPPROTO_TCP, TCP_NODELAY);
        return socketStream(std::move(peer));
      }
      // Any other error is one connection's, or a passing lack of descriptors.
      if (errno != EAGAIN) sleepFor(10ms);
      waitReadable(socket_.get());
    }
  }

  uint16_t port() const override {
    sockaddr_in6 address{};  // the port is in the same place in both families
    socklen_t size = sizeof address;
    getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    return ntohs(address.sin6_port);
  }

 private:
  Descriptor socket_;
};

using Address = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

std::vector<Address> resolve(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) fail(Fault::kUsage, "the address '{}' is not HOST:PORT", address);
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  HostAddresses found = awaitAddressesOf(host);
  std::vector<Address> resolved;
  for (const std::string& numeric : found.numeric) {
    const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
    addrinfo* one = nullptr;
    if (const int code = getaddrinfo(numeric.c_str(), &address[colon + 1], &hints, &one); code != 0) {
      found.failure = gai_strerror(code);
    } else {
      resolved.emplace_back(one, freeaddrinfo);
    }
  }
  if (resolved.empty()) fail(Fault::kUnavailable, "cannot resolve {}: {}", address, found.failure);
  return resolved;
}

Descriptor openSocket(const addrinfo& address) {
  return Descriptor(socket(address.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// Returns an errno.
int connectSocket(const Descriptor& socket, const addrinfo& address) {
  if (!socket || (::connect(socket.get(), address.ai_addr, address.ai_addrlen) != 0 && errno != EINPROGRESS)) {
    return errno;
  }
  waitWritable(socket.get());
  int code = 0;
  socklen_t size = sizeof code;
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &code, &size);
  return code;
}

class TcpNetwork : public Network {
 public:
  std::unique_ptr<Listener> listen(const std::string& address) override {
    const Address first = std::move(resolve(address).front());
    Descriptor socket = openSocket(*first);
    enable(socket, SOL_SOCKET, SO_REUSEADDR);
    if (bind(socket.get(), first->ai_addr, first->ai_addrlen) != 0 || ::listen(socket.get(), SOMAXCONN) != 0) {
      failSystem("cannot listen on " + address);
    }
    return std::make_unique<TcpListener>(std::move(socket));
  }

  std::unique_ptr<Stream> connect(const std::string& address) override {
    int code = 0;
    for (const Address& candidate : resolve(address)) {
      Descriptor socket = openSocket(*candidate);
      code = connectSocket(socket, *candidate);
      if (code != 0) continue;
      enable(socket, IPPROTO_TCP, TCP_NODELAY);
      return socketStream(std::move(socket));
    }
    failConnection("cannot connect to " + address, code);
  }
};

}  // namespace

void Stream::readExactly(char* out, size_t size) {
  while (size > 0) {
    const size_t count = read(out, size);
    if (count == 0) fail(Fault::kUnavailable, "the other end closed the connection");
    out += count;
    size -= count;
  }
}

Network& tcpNetwork() {
  static TcpNetwork network;
  return network;
}

std::unique_ptr<Stream> socketStream(Descriptor socket) { return std::make_unique<SocketStream>(std::move(socket)); }

}  // namespace sheaf
