#include "browse/later_paths.h"

#include <xxhash.h>

namespace sheaf {
namespace {

// Two bits of one word.
std::pair<size_t, uint64_t> markOf(ByteView path, size_t words) {
  const uint64_t hash = XXH3_64bits(path.data(), path.size());
  return {(hash >> 12) % words, uint64_t{1} << (hash % 64) | uint64_t{1} << (hash / 64 % 64)};
}

}  // namespace

void LaterPaths::noteLost(ByteView path) {
  const auto [word, bits] = markOf(path, kFilterWords);
  const std::scoped_lock lock(mutex_);
  noted_[word] |= bits;
}

void LaterPaths::add(Snapshot snapshot, Bytes root) {
  roots_.push_back(std::move(root));
  snapshots_.push_back(std::move(snapshot));
  lost_ = noted_;
}

bool LaterPaths::mayBeLost(ByteView path) const {
  for (size_t end = path.size(); end != ByteView::npos && end > 0; end = path.rfind('/', end - 1)) {
    const auto [word, bits] = markOf(path.substr(0, end), kFilterWords);
    if ((lost_[word] & bits) == bits) return true;
  }
  return false;
}

bool LaterPaths::Reader::has(ByteView path) {
  const size_t count = paths_.mayBeLost(path) ? paths_.snapshots_.size() : 1;
  for (size_t i = count; i-- > 0;) {
    const Bytes& root = paths_.roots_[i];
    if (!pathWithin(path, root)) continue;
    SnapshotReader& snapshot = opened_.try_emplace(i, cache_, paths_.snapshots_[i]).first->second;
    if (snapshot.find(normalPath(path.substr(root.size())))) return true;
  }
  return false;
}

}  // namespace sheaf
