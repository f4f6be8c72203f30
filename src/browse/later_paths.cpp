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

SnapshotReader& LaterPaths::Reader::open(size_t index) {
  return opened_.try_emplace(index, cache_, paths_.snapshots_[index]).first->second;
}

std::optional<SnapshotEntry> LaterPaths::Reader::find(size_t index, ByteView path) {
  const Bytes& root = paths_.roots_[index];
  return pathWithin(path, root) ? open(index).find(normalPath(path.substr(root.size()))) : std::nullopt;
}

bool LaterPaths::Reader::has(ByteView path) {
  const size_t count = paths_.mayBeLost(path) ? paths_.snapshots_.size() : 1;
  for (size_t i = count; i-- > 0;) {
    if (find(i, path)) return true;
  }
  return false;
}

bool LaterPaths::Reader::latestExcludes(ByteView path) {
  const Bytes& root = paths_.roots_.front();
  // A root that has been narrowed leaves out all else.
  return !pathWithin(path, root) || open(0).excludes(normalPath(path.substr(root.size())));
}

bool LaterPaths::Reader::hasMoved(ObjectId id, ByteView path) {
  if (!earliest().record(id)) return false;
  const std::optional<SnapshotEntry> there = find(paths_.snapshots_.size() - 1, path);
  return !there || there->id != id;
}

}  // namespace sheaf
