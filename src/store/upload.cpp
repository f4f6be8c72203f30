#include "store/store.h"

namespace sheaf {
namespace {

class GatheredUpload final : public Upload {
 public:
  GatheredUpload(Store& store, std::string key) : store_(store), key_(std::move(key)) {}

  void append(ByteView part) override { bytes_ += part; }
  void commit() override { store_.put(key_, bytes_); }

 private:
  Store& store_;
  std::string key_;
  Bytes bytes_;
};

}  // namespace

std::unique_ptr<Upload> Store::begin(const std::string& key) { return std::make_unique<GatheredUpload>(*this, key); }

}  // namespace sheaf
