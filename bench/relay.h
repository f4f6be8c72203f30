// A relay on loopback, with a thread for each connection.

#pragma once

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <iostream>
#include <string_view>
#include <thread>
#include <vector>

inline sockaddr_in loopback(uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}}; }

template <typename Hold>
void relayConnection(int client, uint16_t port, Hold hold) {
  const int server = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  const sockaddr_in address = loopback(port);
  bool open = connect(server, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  std::array<pollfd, 2> ends{{{client, POLLIN, 0}, {server, POLLIN, 0}}};
  for (const pollfd& end : ends) setsockopt(end.fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  std::vector<char> buffer(1 << 16);
  while (open && poll(ends.data(), ends.size(), -1) > 0) {
    const bool is_answer = ends[1].revents != 0;
    const ssize_t size = read(is_answer ? server : client, buffer.data(), buffer.size());
    if (size <= 0) break;
    hold(is_answer, std::string_view(buffer.data(), size));
    open = send(is_answer ? client : server, buffer.data(), size, MSG_NOSIGNAL) == size;
  }
  close(client);
  close(server);
}

// Prints the relay's own port, and returns. Each connection has a copy of `hold`, which sees every piece before it is
// passed on, as `hold(is_answer, piece)`.
template <typename Hold>
void startRelay(uint16_t port, Hold hold) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address = loopback(0);
  socklen_t size = sizeof address;
  auto* const plain = reinterpret_cast<sockaddr*>(&address);
  if (bind(listener, plain, size) != 0 || listen(listener, SOMAXCONN) != 0 || getsockname(listener, plain, &size) != 0)
    _exit(1);
  std::cout << ntohs(address.sin_port) << '\n';
  std::thread([=] {
    for (int client = 0; (client = accept(listener, nullptr, nullptr)) >= 0;)
      std::thread(relayConnection<Hold>, client, port, hold).detach();
  }).detach();
}
