// A relay on loopback that makes a server distant and narrow, and counts what passes: slow_link PORT MILLISECONDS.
// Unlike the tests' proxy it carries gigabytes a second. It prints its own port, and ends with its input. Each line of
// that is a rate in bytes a second for each direction, or 0 for no limit, and is answered with the counts so far.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <iostream>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

// A read of a segment takes at least the time of so many bytes, so that requests are not free.
constexpr long kLeastRead = 128 << 10;
// A message up to this size is charged, but waits for no large ones, as on a link with fair queues.
constexpr long kSmallMessage = 8192;

std::atomic<double> rate;
std::atomic<long> reads, writes;

struct Direction {
  void charge(long size) {
    const double present = rate;
    if (present == 0) return;
    std::unique_lock lock(mutex);
    const auto until = free_at = std::max(free_at, Clock::now() - 2ms) +
                                 std::chrono::nanoseconds(static_cast<long>(static_cast<double>(size) * 1e9 / present));
    lock.unlock();
    if (size > kSmallMessage) std::this_thread::sleep_until(until);
  }

  std::atomic<long> bytes;
  std::mutex mutex;
  Clock::time_point free_at;
} up, down;

sockaddr_in loopback(uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}}; }

bool beginsRequest(std::string_view text) {
  return std::ranges::any_of(std::initializer_list<const char*>{"GET /", "HEAD /", "PUT /", "POST /", "DELETE /"},
                             [&](const char* method) { return text.starts_with(method); });
}

long rangeBytes(std::string_view text) {
  constexpr std::string_view kField = "Range: bytes=";
  const size_t at = text.find(kField);
  if (at == std::string_view::npos) return 0;
  const std::string range(text.substr(at + kField.size(), text.find('\r', at) - at - kField.size()));
  return std::strtol(range.c_str() + range.find('-') + 1, nullptr, 10) - std::strtol(range.c_str(), nullptr, 10);
}

void holdRequest(std::string_view text, Clock::duration delay) {
  const auto until = Clock::now() + delay;
  const std::string_view line = text.substr(0, text.find(" HTTP/"));
  ++(line[0] == 'G' || line[0] == 'H' ? reads : writes);
  if (line[0] == 'G' && line.find("/segments/") != std::string_view::npos && line.find('?') == std::string_view::npos)
    down.charge(std::max(0L, kLeastRead - rangeBytes(text)));
  std::this_thread::sleep_until(until);
}

void relay(int client, uint16_t port, Clock::duration delay) {
  const int server = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address = loopback(port);
  bool open = connect(server, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  pollfd ends[] = {{client, POLLIN, 0}, {server, POLLIN, 0}};
  const int on = 1;
  for (const pollfd& end : ends) setsockopt(end.fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  std::vector<char> buffer(1 << 16);
  for (bool answered = true; open && poll(ends, 2, -1) > 0;) {
    const bool answer = ends[1].revents != 0;
    const ssize_t size = read(answer ? server : client, buffer.data(), buffer.size());
    if (size <= 0) break;
    const std::string_view text(buffer.data(), size);
    if (!answer && answered && beginsRequest(text)) holdRequest(text, delay);
    answered = answer;
    Direction& direction = answer ? down : up;
    direction.bytes += size;
    direction.charge(size);
    open = send(answer ? client : server, buffer.data(), size, MSG_NOSIGNAL) == size;
  }
  close(client);
  close(server);
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 3) return 2;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address = loopback(0);
  socklen_t size = sizeof address;
  auto* const plain = reinterpret_cast<sockaddr*>(&address);
  if (bind(listener, plain, size) != 0 || listen(listener, SOMAXCONN) != 0 || getsockname(listener, plain, &size) != 0)
    return 1;
  std::cout << ntohs(address.sin_port) << '\n';
  const int port = std::stoi(arguments[1]);
  const std::chrono::milliseconds delay(std::stoi(arguments[2]));
  std::thread([=] {
    for (int client = 0; (client = accept(listener, nullptr, nullptr)) >= 0;)
      std::thread(relay, client, port, delay).detach();
  }).detach();
  for (double next = 0; std::cin >> next;) {
    rate = next;
    std::cout << reads << ' ' << writes << ' ' << down.bytes << ' ' << up.bytes << '\n';
  }
  _exit(0);
}
