// An uneven network between two namespaces, where the kernel has no netem: uneven_link MICROSECONDS PID.
// It makes the device `near` here and `far` in the namespace of PID. A packet takes one to two times the delay, and
// ten times that in one of every 25 spells of 40 ms. Packets stay in order.

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <deque>
#include <random>
#include <string>
#include <tuple>

namespace {

int openDevice(const std::string& name) {
  const int fd = ::open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (::ioctl(fd, TUNSETIFF, &request) != 0) ::_exit(2);
  return fd;
}

int64_t microseconds() { return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1); }

bool isStalled() { return std::minstd_rand(microseconds() / 40'000 * 2654435761 % 2147483647)() / 64 % 25 == 0; }

}  // namespace

int main(int count, char** arguments) {
  if (count != 3) return 2;
  const int64_t delay = std::stol(arguments[1]);
  std::array<pollfd, 2> ends{{{openDevice("near"), POLLIN, 0}}};
  const std::string far = std::string("/proc/") + arguments[2] + "/ns/net";
  if (::setns(::open(far.c_str(), O_RDONLY), CLONE_NEWNET) != 0) return 2;
  ends[1] = {openDevice("far"), POLLIN, 0};
  std::puts("ready");
  std::fflush(stdout);
  std::array<std::deque<std::pair<int64_t, std::string>>, 2> queues;
  std::mt19937 random(std::random_device{}());
  for (std::string packet(65536, '\0');;) {
    int64_t wait = 100'000;
    for (size_t from = 0; from < 2; ++from) {
      auto& queue = queues.at(from);
      for (ssize_t size = 0; (size = ::read(ends.at(from).fd, packet.data(), packet.size())) > 0;)
        queue.emplace_back(microseconds() + delay * (isStalled() ? 10 : 1) + random() % delay, packet.substr(0, size));
      for (; !queue.empty() && queue.front().first <= microseconds(); queue.pop_front())
        std::ignore = ::write(ends.at(1 - from).fd, queue.front().second.data(), queue.front().second.size());
      if (!queue.empty()) wait = std::min(wait, std::max<int64_t>(queue.front().first - microseconds(), 0));
    }
    const timespec timeout{0, wait * 1000};
    ::ppoll(ends.data(), ends.size(), &timeout, nullptr);
  }
}
