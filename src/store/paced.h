#pragma once

#include "base/throttle.h"
#include "store/forwarding.h"

namespace sheaf {

// Pays for every byte that is read through it.
class PacedStore final : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Throttle& throttle() { return throttle_; }

  Bytes get(const std::string& key) override { return paidFor(inner_.get(key)); }
  std::optional<Bytes> getUnlessStuck(const std::string& key) override {
    std::optional<Bytes> bytes = inner_.getUnlessStuck(key);
    return bytes ? std::optional(paidFor(std::move(*bytes))) : std::nullopt;
  }
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    throttle_.take(kByteMeter, size);
    return inner_.getRange(key, offset, size);
  }
  Buffer getBulk(const std::string& key, uint64_t offset, uint64_t size) override {
    throttle_.take(kByteMeter, size);
    return inner_.getBulk(key, offset, size);
  }

 private:
  Bytes paidFor(Bytes bytes) {
    throttle_.take(kByteMeter, bytes.size());
    return bytes;
  }

  Throttle throttle_;
};

}  // namespace sheaf
