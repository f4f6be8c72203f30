#pragma once

// What the tests of everything that is stored share.

#include <gmock/gmock.h>

#include <random>

#include "base/driver.h"
#include "base/error.h"
#include "table/buffered_sink.h"
#include "table/reader.h"
#include "table/writer.h"

namespace sheaf {

inline void simulate(uint64_t seed, const std::function<void()>& body) { runFibers(*makeVirtualDriver(seed), body); }

inline MasterKey testKey(bool encrypt = true) { return {Bytes(32, 'k'), encrypt}; }

// While it lives, a few rows make many segments and lists.
class SmallTables {
 public:
  explicit SmallTables(TableShape shape) : usual_(std::exchange(tableShape(), shape)) {}
  ~SmallTables() { tableShape() = usual_; }

 private:
  TableShape usual_;
};

// The error that `call` throws, or one that no test expects.
inline Error errorOf(const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    return error;
  }
  return {Fault::kUnavailable, "nothing was thrown"};
}

// A memory store that counts reads, lets other fibers run in each call, and can be damaged.
class WatchedStore : public Store {
 public:
  void put(const std::string& key, ByteView bytes) override {
    before("put", key);
    bytes_written += bytes.size();
    inner_->put(key, bytes);
  }
  Bytes get(const std::string& key) override {
    before("get", key);
    return inner_->get(key);
  }
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    before("get", key);
    ++reads;
    bytes_read += size;
    return inner_->getRange(key, offset, size);
  }
  uint64_t size(const std::string& key) override {
    before("get", key);
    return inner_->size(key);
  }
  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    before("list", folder);
    inner_->list(folder, [&](const Entry& entry) {
      if (!hides(entry.key)) visit(entry);
    });
  }
  std::optional<std::string> listSome(const std::string& folder, const std::string& after, size_t most,
                                      const std::function<void(const Entry&)>& visit) override {
    before("list", folder);
    std::optional<std::string> reached;
    size_t listed = 0;
    inner_->listSome(folder, after, most, [&](const Entry& entry) {
      if (hides(entry.key)) return;
      if (++listed <= page_keys) visit(entry);
      if (listed == page_keys) reached = entry.key;
    });
    return reached;
  }
  void remove(const std::vector<std::string>& keys) override {
    for (const std::string& key : keys) {
      before("remove", key);
      inner_->remove({key});
    }
  }
  Duration listingLag() const override { return listing_lag; }
  size_t requestCostBytes() const override { return request_cost; }

  void replace(const std::string& key, ByteView bytes) {
    inner_->remove({key});
    inner_->put(key, bytes);
  }
  void flip(const std::string& key, size_t offset) {
    Bytes bytes = inner_->get(key);
    bytes.at(offset) ^= 1;
    replace(key, bytes);
  }
  uint64_t sizeOf(const std::string& folder) {
    uint64_t size = 0;
    inner_->list(folder, [&](const Entry& entry) { size += entry.size; });
    return size;
  }

  std::function<void(std::string_view call, const std::string& key)> before = [](auto, auto&) { yield(); };
  // From listings only.
  std::function<bool(const std::string& key)> hides = [](auto&) { return false; };
  Duration listing_lag{};
  size_t request_cost = 64 * kKiB;
  size_t page_keys = 1000;
  uint64_t reads = 0;
  uint64_t bytes_read = 0;
  uint64_t bytes_written = 0;

 private:
  std::unique_ptr<Store> inner_ = makeMemoryStore();
};

}  // namespace sheaf
