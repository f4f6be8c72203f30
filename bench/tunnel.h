// A network between two namespaces that delays each packet, where the kernel has no netem.

#pragma once

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <map>
#include <string>
#include <string_view>
#include <tuple>

inline int64_t microseconds() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

inline int openDevice(const std::string& name) {
  const int fd = ::open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (::ioctl(fd, TUNSETIFF, &request) != 0) ::_exit(2);
  return fd;
}

// Makes the device `near` here and `far` in the namespace of `pid`, and prints a line. Then it carries each packet at
// the microsecond that `arrival(from_far, packet)` names.
template <typename Arrival>
[[noreturn]] void tunnelTo(const std::string& pid, Arrival arrival) {
  std::array<pollfd, 2> ends{{{openDevice("near"), POLLIN, 0}}};
  if (::setns(::open(("/proc/" + pid + "/ns/net").c_str(), O_RDONLY), CLONE_NEWNET) != 0) ::_exit(2);
  ends[1] = {openDevice("far"), POLLIN, 0};
  std::puts("ready");
  std::fflush(stdout);
  std::multimap<int64_t, std::pair<int, std::string>> due;
  for (std::string buffer(65536, '\0');;) {
    const int64_t wait = due.empty() ? 100'000 : std::clamp<int64_t>(due.begin()->first - microseconds(), 0, 100'000);
    const timespec timeout{0, wait * 1000};
    ::ppoll(ends.data(), ends.size(), &timeout, nullptr);
    for (size_t from = 0; from < 2; ++from) {
      for (ssize_t size = 0; (size = ::read(ends.at(from).fd, buffer.data(), buffer.size())) > 0;) {
        const std::string_view packet(buffer.data(), size);
        due.emplace(arrival(from == 1, packet), std::pair(ends.at(1 - from).fd, std::string(packet)));
      }
    }
    for (; !due.empty() && due.begin()->first <= microseconds(); due.erase(due.begin())) {
      const auto& [device, packet] = due.begin()->second;
      std::ignore = ::write(device, packet.data(), packet.size());
    }
  }
}
