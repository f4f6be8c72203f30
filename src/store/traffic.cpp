#include "store/traffic.h"

#include <utility>

#include "base/trace.h"
#include "store/forwarding.h"

namespace sheaf {
namespace {

thread_local Traffic untaken;

Bytes received(Bytes bytes) {
  untaken.bytes_read += bytes.size();
  return bytes;
}

class CountingUpload final : public Upload {
 public:
  explicit CountingUpload(std::unique_ptr<Upload> inner) : inner_(std::move(inner)) {}

  size_t alignment() const override { return inner_->alignment(); }
  void append(ByteView part) override {
    const Traced traced(Activity::kStoreWrite);
    inner_->append(part);
    untaken.bytes_written += part.size();
  }
  size_t evenPartBytes() const override { return inner_->evenPartBytes(); }
  void putPart(size_t number, std::span<const ByteView> pieces) override {
    const Traced traced(Activity::kStoreWrite);
    inner_->putPart(number, pieces);
    for (const ByteView piece : pieces) untaken.bytes_written += piece.size();
  }
  void commit() override {
    const Traced traced(Activity::kStoreWrite);
    inner_->commit();
    ++untaken.writes;
  }
  void abort() override { inner_->abort(); }

 private:
  std::unique_ptr<Upload> inner_;
};

class CountingStore final : public ForwardingStore {
 public:
  explicit CountingStore(std::unique_ptr<Store> store) : ForwardingStore(*store), owned_(std::move(store)) {}

  void put(const std::string& key, ByteView bytes) override {
    const Traced traced(Activity::kStoreWrite);
    inner_.put(key, bytes);
    ++untaken.writes;
    untaken.bytes_written += bytes.size();
  }
  bool putIfAbsent(const std::string& key, ByteView bytes) override {
    const Traced traced(Activity::kStoreWrite);
    if (!inner_.putIfAbsent(key, bytes)) return false;
    ++untaken.writes;
    untaken.bytes_written += bytes.size();
    return true;
  }
  std::unique_ptr<Upload> begin(const std::string& key) override {
    return std::make_unique<CountingUpload>(inner_.begin(key));
  }

  Bytes get(const std::string& key) override {
    ++untaken.reads;
    const Traced traced(Activity::kStoreRead);
    return received(inner_.get(key));
  }
  std::optional<Bytes> getUnlessStuck(const std::string& key) override {
    ++untaken.reads;
    const Traced traced(Activity::kStoreRead);
    std::optional<Bytes> bytes = inner_.getUnlessStuck(key);
    if (bytes) untaken.bytes_read += bytes->size();
    return bytes;
  }
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    ++untaken.reads;
    const Traced traced(Activity::kStoreRead);
    return received(inner_.getRange(key, offset, size));
  }
  Buffer getBulk(const std::string& key, uint64_t offset, uint64_t size) override {
    ++untaken.reads;
    const Traced traced(Activity::kStoreRead);
    Buffer bytes = inner_.getBulk(key, offset, size);
    untaken.bytes_read += bytes.size();
    return bytes;
  }
  uint64_t size(const std::string& key) override {
    ++untaken.reads;
    const Traced traced(Activity::kStoreRead);
    return inner_.size(key);
  }
  bool isOffline(const std::string& key) override {
    ++untaken.reads;
    return inner_.isOffline(key);
  }

  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    ++untaken.listings;
    const Traced traced(Activity::kStoreRead);
    inner_.list(folder, visit);
  }
  std::optional<std::string> listSome(const std::string& folder, const std::string& after, size_t most,
                                      const std::function<void(const Entry&)>& visit) override {
    ++untaken.listings;
    const Traced traced(Activity::kStoreRead);
    return inner_.listSome(folder, after, most, visit);
  }
  void listThoroughly(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    ++untaken.listings;
    const Traced traced(Activity::kStoreRead);
    inner_.listThoroughly(folder, visit);
  }

  void remove(const std::vector<std::string>& keys) override {
    untaken.removals += keys.size();
    inner_.remove(keys);
  }
  bool purge(const std::string& key) override {
    ++untaken.removals;
    return inner_.purge(key);
  }

 private:
  std::unique_ptr<Store> owned_;
};

}  // namespace

Traffic& Traffic::operator+=(const Traffic& more) {
  for (const auto& [name, field] : kTrafficFields) this->*field += more.*field;
  return *this;
}

std::unique_ptr<Store> countingTraffic(std::unique_ptr<Store> store) {
  return std::make_unique<CountingStore>(std::move(store));
}

Traffic takeTraffic() { return std::exchange(untaken, {}); }

void noteTraffic(const Traffic& traffic) { untaken += traffic; }

}  // namespace sheaf
