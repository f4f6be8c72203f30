#pragma once

#include "store/store.h"

namespace sheaf {

// Passes every call on. A wrapper derives from it and overrides what it changes, so that it cannot answer with a
// default where the store behind it knows better. Only getBulk() goes through the wrapper's own getRange().
class ForwardingStore : public Store {
 public:
  explicit ForwardingStore(Store& inner) : inner_(inner) {}

  void put(const std::string& key, ByteView bytes) override { inner_.put(key, bytes); }
  bool putIfAbsent(const std::string& key, ByteView bytes) override { return inner_.putIfAbsent(key, bytes); }
  bool refusesSecondWriter(const std::string& spare_key) override { return inner_.refusesSecondWriter(spare_key); }
  std::unique_ptr<Upload> begin(const std::string& key) override { return inner_.begin(key); }
  Bytes get(const std::string& key) override { return inner_.get(key); }
  std::optional<Bytes> getUnlessStuck(const std::string& key) override { return inner_.getUnlessStuck(key); }
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    return inner_.getRange(key, offset, size);
  }
  uint64_t size(const std::string& key) override { return inner_.size(key); }
  bool isOffline(const std::string& key) override { return inner_.isOffline(key); }
  void allowRecalls() override { inner_.allowRecalls(); }
  void recall(const std::string& key, RecallTier tier) override { inner_.recall(key, tier); }
  std::string outsideName(const std::string& key) const override { return inner_.outsideName(key); }
  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    inner_.list(folder, visit);
  }
  std::optional<std::string> listSome(const std::string& folder, const std::string& after, size_t most,
                                      const std::function<void(const Entry&)>& visit) override {
    return inner_.listSome(folder, after, most, visit);
  }
  bool listsInOrder() const override { return inner_.listsInOrder(); }
  void listThoroughly(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    inner_.listThoroughly(folder, visit);
  }
  Duration listingLag() const override { return inner_.listingLag(); }
  void remove(const std::vector<std::string>& keys) override { inner_.remove(keys); }
  std::vector<OpenUpload> openUploads() override { return inner_.openUploads(); }
  void dropUpload(const OpenUpload& upload) override { inner_.dropUpload(upload); }
  void ignoreDeniedRemovals() override { inner_.ignoreDeniedRemovals(); }
  void leaveBlockedWrites() override { inner_.leaveBlockedWrites(); }
  void readFromDisk(bool on) override { inner_.readFromDisk(on); }
  bool purge(const std::string& key) override { return inner_.purge(key); }
  std::optional<std::vector<std::string>> listRemoved(const std::string& prefix) override {
    return inner_.listRemoved(prefix);
  }
  std::optional<bool> keepsVersions() override { return inner_.keepsVersions(); }
  std::optional<uint64_t> freeBytes() override { return inner_.freeBytes(); }
  std::string birth() override { return inner_.birth(); }
  std::optional<Time> writtenAt(const std::string& key) override { return inner_.writtenAt(key); }
  size_t requestCostBytes() const override { return inner_.requestCostBytes(); }

 protected:
  Store& inner_;
};

}  // namespace sheaf
