#include "sim/tape.h"

namespace sheaf::sim {

void Tape::archive(double share) {
  contents_.list(stored::kLargeBundles.folder(), [&](const Store::Entry& bundle) {
    if (world_.chance(share) && offline_.insert(bundle.key).second) ++world_.seen["archived bundle"];
  });
}

void Tape::allowRecalls(std::set<std::string> keys, uint64_t window_bytes) {
  allowed_ = std::move(keys);
  window_bytes_ = window_bytes;
}

void Tape::read(const std::string& key) {
  if (!stored::kLargeBundles.has(key)) return;
  if (!may_be_read) world_.complain(key + " is read, though it may lie on tape");
  contents_.size(key);
  if (isOffline(key)) fail(Fault::kArchived, "{} is on tape", key);
  unread_.erase(key);
}

void Tape::recall(const std::string& key) {
  if (!allowed_.contains(key)) world_.complain(key + " is recalled, though no dry run has listed it");
  if (!isOffline(key) || !coming_.insert(key).second) return void(++world_.seen["repeated request"]);
  world_.trace("recalls {}", key);
  ++world_.seen[expired_.contains(key) ? "recall after expiry" : "recall"];
  unread_[key] = contents_.size(key);
  uint64_t bytes = 0;
  for (const auto& [bundle, size] : unread_) bytes += size;
  if (!expires && unread_.size() > 1 && bytes > window_bytes_)
    world_.complain(fmt::format("{} bytes are recalled and unread, in a window of {}", bytes, window_bytes_));
  world_.later(world_.spread(10ms, 4s), [this, key] { arrive(key); });
}

void Tape::arrive(const std::string& key) {
  coming_.erase(key);
  offline_.erase(key);
  if (expires && world_.chance(0.5) && expired_.insert(key).second)
    world_.later(world_.spread(10ms, 3s), [this, key] { offline_.insert(key); });
}

}  // namespace sheaf::sim
