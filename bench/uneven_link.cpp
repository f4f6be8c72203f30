// An uneven link to the network namespace of a process: uneven_link PID. A packet takes 1.5 to 3 ms, and 15 ms in one
// of every 25 spells of 40 ms. Packets stay in order.

#include <random>

#include "tunnel.h"

namespace {

constexpr int64_t kDelay = 1500;

bool isStalled() { return std::minstd_rand(microseconds() / 40'000 * 2654435761 % 2147483647)() / 64 % 25 == 0; }

}  // namespace

int main(int count, char** arguments) {
  if (count != 2) return 2;
  std::mt19937 random(std::random_device{}());
  std::array<int64_t, 2> last{};
  tunnelTo(arguments[1], [&](bool from_far, std::string_view /*packet*/) {
    const auto jitter = static_cast<int64_t>(random() % kDelay);
    return last.at(from_far) = std::max(last.at(from_far), microseconds() + kDelay * (isStalled() ? 10 : 1) + jitter);
  });
}
