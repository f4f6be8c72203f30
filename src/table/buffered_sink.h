#pragma once

#include <fmt/core.h>

#include "base/fiber.h"
#include "store/store.h"
#include "table/table.h"

namespace sheaf {

// Holds objects until it is told to store them: for writing outside the engine.
class BufferedSink : public ObjectSink {
 public:
  explicit BufferedSink(std::string run = randomName()) : run_(std::move(run)) {}

  std::string newKey(const ObjectKind& kind) override {
    return fmt::format("{}{}/{}-{}", kind.prefix, run_, writer_, next_++);
  }
  void add(std::string key, Buffer bytes) override { objects_.emplace_back(std::move(key), std::move(bytes)); }

  void storeIn(Store& store) {
    const auto objects = std::exchange(objects_, {});
    parallelFor(objects.size(), kPutsAtOnce, [&](size_t i) { store.put(objects[i].first, objects[i].second); });
  }

 private:
  static constexpr size_t kPutsAtOnce = 16;

  std::string run_;
  std::string writer_ = randomName();
  uint32_t next_ = 0;
  std::vector<std::pair<std::string, Buffer>> objects_;
};

}  // namespace sheaf
