#include "engine/uploader.h"

namespace sheaf {
namespace {

constexpr size_t kMaxBytesOnTheirWay = 192 * kMiB;
// A put may take a thread. A machine of many small jobs must not run out of them when the store is slow.
constexpr size_t kPutsForEachWalker = 12;
constexpr size_t kMaxPuts = 96;

}  // namespace

Uploader::Uploader(Store& store, Reachability& reachability, size_t walkers)
    : store_(store),
      reachability_(reachability),
      bytes_(kMaxBytesOnTheirWay),
      least_charge_(kMaxBytesOnTheirWay / std::clamp(walkers * kPutsForEachWalker, kPutsForEachWalker, kMaxPuts)) {}

void Uploader::add(Object object) {
  struct Put {
    Budget::Lease lease;
    Object object;
  };
  Budget::Lease lease = bytes_.take(std::max(object.bytes.size(), least_charge_));
  const uint64_t number = next_++;
  pending_.insert(number);
  puts_.spawn([this, number, put = std::make_shared<Put>(Put{std::move(lease), std::move(object)})] {
    try {
      reachability_.insist([&] { store_.put(put->object.key, put->object.bytes); });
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
