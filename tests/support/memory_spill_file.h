#pragma once

#include <functional>

#include "base/fiber.h"
#include "base/spill_file.h"

namespace sheaf {

// A disk for tests on the virtual clock. Other fibers run in each call.
class MemorySpillFile final : public SpillFile {
 public:
  explicit MemorySpillFile(uint64_t room) : room_(room) {}

  bool write(uint64_t position, std::shared_ptr<const Bytes> bytes) override {
    const uint64_t end = position + bytes->size();
    if (end <= room_) {
      contents_.resize(std::max<uint64_t>(contents_.size(), end));
      contents_.replace(position, bytes->size(), *bytes);
    }
    wait();
    return end <= room_;
  }

  std::optional<Bytes> read(uint64_t position, uint64_t size) override {
    wait();
    std::optional<Bytes> bytes = contents_.substr(position, size);
    spoil(bytes);
    return bytes;
  }

  std::function<void()> wait = [] { sleepFor(randomNumber() % 100 * 1us); };
  std::function<void(std::optional<Bytes>&)> spoil = [](auto&) {};

 private:
  uint64_t room_;
  Bytes contents_;
};

}  // namespace sheaf
