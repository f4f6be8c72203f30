#include "engine/uploader.h"

namespace sheaf {
namespace {

constexpr size_t kMaxBytesOnTheirWay = 192 * kMiB;
// Bounds the number of puts as well.
constexpr size_t kLeastCharge = 2 * kMiB;

}  // namespace

Uploader::Uploader(Store& store, Trouble& trouble) : store_(store), trouble_(trouble), bytes_(kMaxBytesOnTheirWay) {}

void Uploader::add(Object object) {
  struct Put {
    Budget::Lease lease;
    Object object;
  };
  Budget::Lease lease = bytes_.take(std::max(object.bytes.size(), kLeastCharge));
  const uint64_t number = next_++;
  pending_.insert(number);
  puts_.spawn([this, number, put = std::make_shared<Put>(Put{std::move(lease), std::move(object)})] {
    try {
      trouble_.insist([&] { store_.put(put->object.key, put->object.bytes); });
      pending_.erase(number);
    } catch (const std::exception&) {
      failure_ = std::current_exception();
    }
    changed_.notifyAll();
  });
}

void Uploader::awaitDurable(uint64_t mark) {
  changed_.await([&] { return pending_.empty() || *pending_.begin() >= mark; });
}

void Uploader::discard() {
  puts_.cancel();
  pending_.clear();
}

void Uploader::awaitFailure() {
  changed_.await([this] { return failure_ != nullptr; });
  std::rethrow_exception(failure_);
}

}  // namespace sheaf
