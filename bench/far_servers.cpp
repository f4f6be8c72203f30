// A site's network, from servers here to the network namespace of a process: far_servers PID. Each server has a path of
// its own, on which a packet takes 1 to 1.5 ms. In one of every eight spells of 8 s a path takes twice as long, as when
// its server is short of CPU.

#include <random>

#include "tunnel.h"

namespace {

uint64_t serverPort(bool from_far, std::string_view packet) {
  const size_t at = (packet[0] & 15) * 4 + (from_far ? 2 : 0);
  return static_cast<uint8_t>(packet.at(at)) << 8 | static_cast<uint8_t>(packet.at(at + 1));
}

bool isSlow(uint64_t port, uint64_t spell) {
  const uint64_t mixed = (port * 1000 + spell) * 0x9e3779b97f4a7c15;
  return ((mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9) >> 61 == 0;
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 2) return 2;
  std::mt19937 random(std::random_device{}());
  std::map<std::pair<uint64_t, bool>, int64_t> last_arrivals;
  tunnelTo(arguments[1], [&](bool from_far, std::string_view packet) {
    const uint64_t port = serverPort(from_far, packet);
    const int64_t now = microseconds(), delay = 1000 + static_cast<int64_t>(random() % 500);
    int64_t& last = last_arrivals[{port, from_far}];
    return last = std::max(last, now + delay * (isSlow(port, now / 8'000'000) ? 2 : 1));
  });
}
