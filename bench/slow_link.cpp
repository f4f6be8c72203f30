// A relay on loopback that holds each request back: slow_link UPSTREAM_PORT MILLISECONDS. It prints its own port.
// Unlike the tests' proxy it carries gigabytes a second, so only the delay is measured.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

namespace {

sockaddr_in loopback(uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}}; }

// A request begins with the first bytes after an answer.
void relay(int client, uint16_t port, std::chrono::milliseconds delay) {
  const int server = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address = loopback(port);
  bool open = connect(server, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  pollfd ends[] = {{client, POLLIN, 0}, {server, POLLIN, 0}};
  const int on = 1;
  for (const pollfd& end : ends) setsockopt(end.fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  std::vector<char> buffer(1 << 18);
  for (bool answered = true; open && poll(ends, 2, -1) > 0;) {
    const bool answer = ends[1].revents != 0;
    if (!answer && answered) std::this_thread::sleep_for(delay);
    answered = answer;
    const ssize_t size = read(answer ? server : client, buffer.data(), buffer.size());
    open = size > 0 && send(answer ? client : server, buffer.data(), size, MSG_NOSIGNAL) == size;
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
  std::printf("%d\n", ntohs(address.sin_port));
  std::fflush(stdout);
  const std::chrono::milliseconds delay(std::stoi(arguments[2]));
  for (int client = 0; (client = accept(listener, nullptr, nullptr)) >= 0;)
    std::thread(relay, client, std::stoi(arguments[1]), delay).detach();
  return 1;
}
