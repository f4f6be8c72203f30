#include "simfs/server/outbox.h"

namespace sheaf::simfs {
namespace {

constexpr size_t kMaxSealedBytes = 4 * kMiB;
constexpr size_t kMaxSpareParcels = 4;

}  // namespace

void Outbox::added(Instant due) {
  open_.due = std::max(open_.due, due);
  ++replies_;
}

void Outbox::seal() {
  if (std::exchange(replies_, 0) == 0) return;
  sealed_bytes_ += open_.bytes.size();
  sealed_.push_back(std::exchange(open_, {}));
  if (!spare_.empty()) {
    open_.bytes = std::move(spare_.back());
    spare_.pop_back();
  }
  filled_.notifyOne();
}

void Outbox::awaitRoom() {
  emptied_.await([this] { return sealed_bytes_ < kMaxSealedBytes; });
}

void Outbox::drain(Stream& stream, const std::function<void()>& before_sending) {
  while (true) {
    filled_.await([this] { return !sealed_.empty(); });
    Parcel& parcel = sealed_.front();
    if (const Duration left = parcel.due - now(); left > 0ns) sleepFor(left);
    before_sending();
    stream.write(parcel.bytes);
    sealed_bytes_ -= parcel.bytes.size();
    parcel.bytes.clear();
    if (spare_.size() < kMaxSpareParcels) spare_.push_back(std::move(parcel.bytes));
    sealed_.pop_front();
    emptied_.notifyOne();
  }
}

}  // namespace sheaf::simfs
