#include <random>

#include "base/driver.h"
#include "base/error.h"

namespace sheaf {
namespace {

constexpr int64_t kFirstSecond = 1'800'000'000;

class VirtualDriver : public Driver {
 public:
  explicit VirtualDriver(uint64_t seed) : random_(seed) {}

  Instant now() override { return now_; }

  Time wallClock() override {
    const Duration elapsed = now_.time_since_epoch();
    return {kFirstSecond + elapsed / 1s, static_cast<uint32_t>((elapsed % 1s).count())};
  }

  void fillRandom(char* out, size_t size) override {
    std::generate_n(out, size, [this] { return static_cast<char>(random_()); });
  }

  void offload(const std::function<void()>& call) override { call(); }

  bool waitDescriptor(int /*fd*/, bool /*writing*/, std::optional<Duration> /*timeout*/) override {
    fail(Fault::kFailed, "a simulation has no descriptors");
  }

  bool overdue() override { return false; }

  void poll(std::optional<Instant> deadline) override {
    if (!deadline) fail(Fault::kFailed, "deadlock: every fiber waits, and none for the clock");
    // Time passes even for fibers that only yield, so that they cannot starve a sleeper.
    now_ = std::max(now_ + 1us, *deadline);
  }

 private:
  std::mt19937_64 random_;
  Instant now_ = Instant() + 24h;
};

}  // namespace

std::unique_ptr<Driver> makeVirtualDriver(uint64_t seed) { return std::make_unique<VirtualDriver>(seed); }

}  // namespace sheaf
