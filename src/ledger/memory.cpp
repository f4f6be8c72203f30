#include "ledger/backends.h"
#include "store/key.h"

namespace sheaf {
namespace {

class MemoryLedger final : public Ledger {
 public:
  Value get(const std::string& key) override {
    checkKey(key);
    const auto found = values_.find(key);
    return found == values_.end() ? Value{} : found->second;
  }

  std::map<std::string, Value> list(const std::string& folder) override {
    checkFolder(folder);
    return {values_.lower_bound(folder), values_.lower_bound(folder + '\x7f')};
  }

  std::optional<Version> swap(const std::string& key, Version expected, ByteView bytes) override {
    if (const Value found = get(key); found.version != expected) return versionIfOwn(found, bytes);
    values_[key] = {Bytes(bytes), ++last_version_};
    return last_version_;
  }

  void remove(const std::string& key) override {
    checkKey(key);
    values_.erase(key);
  }

 private:
  std::map<std::string, Value> values_;
  Version last_version_ = kAbsent;
};

}  // namespace

std::unique_ptr<Ledger> makeMemoryLedger() { return std::make_unique<MemoryLedger>(); }

}  // namespace sheaf
