#include "engine/uploader.h"

#include "engine/cache/run_cache.h"
#include "repository/contents.h"

namespace sheaf {
namespace {

// Each checkpoint waits for what is on its way. So that is what the link carries in this time, within these bounds.
constexpr Duration kTimeOnTheWay = 30s;
constexpr size_t kLeastBytesOnTheirWay = 48 * kMiB;
constexpr size_t kMaxBytesOnTheirWay = 256 * kMiB;
// A put may take a thread. A machine of many small jobs must not run out of them when the store is slow.
constexpr size_t kPutsForEachWalker = 12;
constexpr size_t kMaxPuts = 96;
constexpr uint64_t kMostBundleBytes = 512 * kMiB;
constexpr uint64_t kWantedTapeBytes = kMostBundleBytes * 3 / 4;
// Where a bundle is written by one stream, another is begun once this much waits for each.
constexpr size_t kBusyBundleBytes = 24 * kMiB;
constexpr size_t kLeastStreams = 3;
// Four of the requests that may be at a store at once are left for checkpoints and catalogs.
constexpr size_t kMostParts = 28;

}  // namespace

Uploader::Uploader(Store& store, Reachability& reachability, size_t walkers, RunCache* cache,
                   std::function<void()> stored)
    : store_(store),
      reachability_(reachability),
      cache_(cache),
      uplink_([this, stored = std::move(stored)] {
        bytes_.resize(std::clamp<uint64_t>(uplink_.bytesIn(kTimeOnTheWay), kLeastBytesOnTheirWay, kMaxBytesOnTheirWay));
        stored();
      }),
      bytes_(kLeastBytesOnTheirWay),
      turns_(std::clamp(walkers * kPutsForEachWalker, kPutsForEachWalker, kMaxPuts)),
      most_bundles_(std::max(walkers, kLeastStreams)),
      parts_(std::min(most_bundles_, kMostParts), kMostParts) {
  store_.leaveBlockedWrites();
}

void Uploader::add(Object object) {
  Budget::Lease turn = turns_.take();
  Budget::Lease memory = bytes_.take(object.bytes.size());
  put(std::move(object), std::move(turn), std::move(memory));
}

void Uploader::put(Object object, Budget::Lease turn, Budget::Lease memory) {
  struct Held {
    Object object;
    Budget::Lease turn;
    Budget::Lease memory;
  };
  uplink_.queue(object.bytes.size());
  start([this, held = std::make_shared<Held>(std::move(object), std::move(turn), std::move(memory))] {
    const auto& [key, bytes] = held->object;
    const auto write = [&] { uplink_.carry(bytes.size(), [&] { store_.put(key, bytes); }); };
    if (!tolerate(Fault::kNotFound, [&] { reachability_.write(write); })) return void(dropped_ = true);
    if (cache_ != nullptr) cache_->noteStored(key, bytes);
  });
}

void Uploader::start(std::function<void()> write) {
  const uint64_t number = next_++;
  pending_.insert(number);
  puts_.spawn([this, number, write = std::move(write)] {
    try {
      write();
      pending_.erase(number);
      if (pending_.empty()) uplink_.clearQueue();
    } catch (const std::exception&) {
      failure_ = std::current_exception();
    }
    changed_.notifyAll();
  });
}

void Uploader::addPack(Object pack, const std::string& run, bool is_cold) {
  Budget::Lease lease = bytes_.take(pack.bytes.size());
  // Nothing will be committed, so the walkers need only be kept going until that is noticed.
  if (dropped_) return;
  const PackId id = parsePackKey(pack.key).value();
  Bundle& bundle = is_cold && holdsChunks(id) ? largeBundleOf(id.writer, run) : bundleWithRoom(run);
  bundle.add(std::move(pack), std::move(lease));
  if (bundle.size() >= kMostBundleBytes || wariness_.isWary()) bundle.end();
}

Bundle& Uploader::bundleWithRoom(const std::string& run) {
  Bundle* idlest = nullptr;
  size_t taking = 0;
  for (const std::shared_ptr<Bundle>& bundle : open_) {
    if (bundle->hasEnded() || bundle->isForTape()) continue;
    if (bundle->takesPartsSideBySide()) return *bundle;
    ++taking;
    if (idlest == nullptr || bundle->unwrittenBytes() < idlest->unwrittenBytes()) idlest = bundle.get();
  }
  if (idlest != nullptr && (idlest->unwrittenBytes() < kBusyBundleBytes || taking >= most_bundles_)) return *idlest;
  return beginBundle(newBundleKey(run, stored::kPacks));
}

Bundle& Uploader::largeBundleOf(uint64_t writer, const std::string& run) {
  Bundle*& bundle = large_[writer];
  if (bundle == nullptr || bundle->hasEnded()) bundle = &beginBundle(newBundleKey(run, stored::kLargeBundles));
  return *bundle;
}

Bundle& Uploader::beginBundle(std::string key) {
  const auto bundle =
      open_.emplace_back(std::make_shared<Bundle>(store_, reachability_, uplink_, parts_, std::move(key)));
  start([this, bundle] {
    ++bundles_;
    const absl::Cleanup count = [this] { --bundles_; };
    const auto give_up = [&] {
      bundle->dropParts();
      aborts_.spawn([bundle] { bundle->abort(); });
    };
    try {
      bundle->write();
      if (!dropped_) wariness_.noteStored();
    } catch (const Cancelled&) {
      give_up();
      throw;
    } catch (const Error& error) {
      if (error.fault() != Fault::kNotFound) throw;
      reachability_.noteFailure(error.what());
      give_up();
      if (!std::exchange(dropped_, true)) wariness_.noteLost();
    }
  });
  return *bundle;
}

RowBuffer Uploader::closeBundles(Sealer& sealer, uint64_t stamp) {
  RowBuffer rows;
  large_.clear();
  for (const std::shared_ptr<Bundle>& bundle : std::exchange(open_, {})) rows.append(bundle->close(sealer, stamp));
  return rows;
}

uint64_t Uploader::bundledBytes() const {
  uint64_t bytes = 0;
  for (const std::shared_ptr<Bundle>& bundle : open_) bytes += bundle->size();
  return bytes;
}

bool Uploader::wantsMoreForTape() const {
  uint64_t bytes = 0;
  uint64_t wanted = 0;
  for (const std::shared_ptr<Bundle>& bundle : open_) {
    if (!bundle->isForTape()) continue;
    bytes += bundle->size();
    wanted += kWantedTapeBytes;
  }
  return bytes < wanted && !dropped_;
}

uint64_t Uploader::roomWithin(Duration span) {
  const uint64_t carried = std::max<uint64_t>(uplink_.bytesIn(span), 1);
  if (carried > uplink_.queuedBytes()) return carried - uplink_.queuedBytes();
  for (const std::shared_ptr<Bundle>& bundle : open_) {
    if (uplink_.isIdle() && !bundle->hasEnded()) bundle->end();
  }
  return 0;
}

void Uploader::drop() {
  dropped_ = true;
  changed_.notifyAll();
}

bool Uploader::awaitDurable(uint64_t mark) {
  changed_.await([&] { return dropped_ || pending_.empty() || *pending_.begin() >= mark; });
  return !dropped_;
}

void Uploader::discard() {
  puts_.cancel();
  pending_.clear();
  uplink_.clearQueue();
  open_.clear();
  large_.clear();
  dropped_ = false;
}

void Uploader::awaitFailure() {
  changed_.await([this] { return failure_ != nullptr; });
  std::rethrow_exception(failure_);
}

}  // namespace sheaf
