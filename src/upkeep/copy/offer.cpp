#include "upkeep/copy/offer.h"

#include "backup/run/table_ids.h"

namespace sheaf::copy {
namespace {

class OfferStore final : public ForwardingStore {
 public:
  OfferStore(Store& origin, Store& copy, const std::string& run)
      : ForwardingStore(origin), copy_(copy), folder_(stored::kSegments.folder(run)), sifted_(folder_ + "sifted-") {}

  void put(const std::string& key, ByteView bytes) override {
    const auto [store, there] = placeOf(key);
    SHEAF_ASSERT(store == &copy_);
    // The run can write them again, so they need no twins.
    if (!key.starts_with(twinKey(folder_))) copy_.put(there, bytes);
  }
  Bytes get(const std::string& key) override { return call(&Store::get, key); }
  std::optional<Bytes> getUnlessStuck(const std::string& key) override { return call(&Store::getUnlessStuck, key); }
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    return call(&Store::getRange, key, offset, size);
  }
  Buffer getBulk(const std::string& key, uint64_t offset, uint64_t size) override {
    return call(&Store::getBulk, key, offset, size);
  }
  uint64_t size(const std::string& key) override { return call(&Store::size, key); }

 private:
  std::pair<Store*, std::string> placeOf(const std::string& key) {
    const std::string_view first = firstOfPair(key);
    if (first.starts_with(folder_)) return {&copy_, sifted_ + std::string(first.substr(folder_.size()))};
    return {stored::kErased.has(first) || stored::kTrails.has(first) ? &copy_ : &inner_, key};
  }

  template <typename Result, typename... Rest>
  Result call(Result (Store::*read)(const std::string&, Rest...), const std::string& key, Rest... rest) {
    const auto [store, there] = placeOf(key);
    return (store->*read)(there, rest...);
  }

  Store& copy_;
  std::string folder_;
  std::string sifted_;
};

}  // namespace

Offer::Offer(Repository& origin, Repository& copy, const std::string& run)
    : paced_(origin.store()),
      store_(std::make_unique<OfferStore>(paced_, copy.store(), run)),
      repository_(*store_, *no_ledger_, origin.access().key) {}

Snapshot loadForPull(Repository& origin, const SnapshotInfo& info) {
  Snapshot snapshot = origin.load(info);
  snapshot.tables.erase(kKeptPagesTable);
  return snapshot;
}

}  // namespace sheaf::copy
