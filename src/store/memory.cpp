#include <map>

#include "store/backends.h"
#include "store/key.h"

namespace sheaf {
namespace {

class MemoryStore final : public Store {
 public:
  void put(const std::string& key, ByteView bytes) override {
    checkKey(key);
    objects_[key] = bytes;
  }

  Bytes get(const std::string& key) override { return find(key); }

  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    const Bytes& bytes = find(key);
    if (offset > bytes.size() || size > bytes.size() - offset) failShortObject(key);
    return bytes.substr(offset, size);
  }

  uint64_t size(const std::string& key) override { return find(key).size(); }

  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    checkFolder(folder);
    // No iterator is kept across a visit, which may change the store.
    for (auto next = objects_.lower_bound(folder); next != objects_.end() && next->first.starts_with(folder);) {
      const Entry entry{next->first, next->second.size()};
      visit(entry);
      next = objects_.upper_bound(entry.key);
    }
  }

  void remove(const std::vector<std::string>& keys) override {
    for (const std::string& key : keys) checkKey(key);
    for (const std::string& key : keys) objects_.erase(key);
  }

  size_t requestCostBytes() const override { return 4 * kKiB; }

 private:
  const Bytes& find(const std::string& key) const {
    checkKey(key);
    const auto found = objects_.find(key);
    if (found == objects_.end()) failMissingObject(key);
    return found->second;
  }

  std::map<std::string, Bytes> objects_;
};

}  // namespace

std::unique_ptr<Store> makeMemoryStore() { return std::make_unique<MemoryStore>(); }

}  // namespace sheaf
