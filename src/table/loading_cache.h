#pragma once

#include <list>
#include <memory>
#include <unordered_map>

#include "base/fiber.h"

namespace sheaf {

// Keeps the most recently used values within a capacity, for all fibers of a thread. Fibers that want
// the same missing value share one load. A Value has memoryBytes().
template <typename Value>
class LoadingCache {
 public:
  using Pointer = std::shared_ptr<const Value>;

  explicit LoadingCache(size_t capacity_bytes) : capacity_(capacity_bytes) {}

  // Null if it is not there. It never waits.
  Pointer find(const Bytes& key) {
    const auto found = places_.find(key);
    if (found == places_.end()) return nullptr;
    recent_.splice(recent_.begin(), recent_, found->second);
    return found->second->value;
  }

  // If `load` throws, the next fiber that waits for the value tries its own.
  template <typename Load>
  Pointer get(const Bytes& key, Load&& load) {
    if (Pointer value = find(key)) return value;
    for (auto other = loading_.find(key); other != loading_.end(); other = loading_.find(key)) {
      const std::shared_ptr<Loading> loading = other->second;
      loading->ended.wait();
      if (loading->value) return loading->value;
    }
    const Gate gate{*this, key, loading_[key] = std::make_shared<Loading>()};
    Pointer value = gate.loading->value = load();
    insert(key, value);
    return value;
  }

  void erase(const Bytes& key) {
    const auto found = places_.find(key);
    if (found == places_.end()) return;
    const auto place = found->second;
    used_ -= place->bytes;
    places_.erase(found);
    recent_.erase(place);
  }

 private:
  static constexpr size_t kEntryBytes = 256;

  struct Entry {
    Bytes key;
    Pointer value;
    size_t bytes;
  };
  struct Loading {
    Signal ended;
    Pointer value;
  };
  struct Gate {
    ~Gate() {
      cache.loading_.erase(key);
      loading->ended.notifyAll();
    }
    LoadingCache& cache;
    const Bytes& key;
    std::shared_ptr<Loading> loading;
  };

  void insert(const Bytes& key, const Pointer& value) {
    recent_.push_front({key, value, value->memoryBytes() + kEntryBytes});
    places_.emplace(recent_.front().key, recent_.begin());
    used_ += recent_.front().bytes;
    while (used_ > capacity_ && recent_.size() > 1) erase(recent_.back().key);
  }

  size_t capacity_;
  size_t used_ = 0;
  std::list<Entry> recent_;
  std::unordered_map<ByteView, typename std::list<Entry>::iterator> places_;
  std::unordered_map<Bytes, std::shared_ptr<Loading>> loading_;
};

}  // namespace sheaf
