#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>

#include "simfs/generator/generator.h"

namespace sheaf::simfs {

// The kernel's node numbers are ids, with two exceptions that this class keeps. Threads share it.
//
// The mount's root is always node 1. And a file that mknod(2) has made may still be given a layout,
// as on Lustre, while a simfs file has its layout from birth. So that file is made again, and the old
// node stands for the new file until the kernel forgets it.
class Nodes {
 public:
  Nodes(Id root, uint64_t holder) : root_(root), holder_(holder) {}

  Id idOf(uint64_t node) {
    if (node == kRootNode) return root_;
    const std::scoped_lock lock(mutex_);
    const auto found = remade_.find(node);
    return found == remade_.end() ? node : found->second;
  }
  // Stands for this mount in the requests of client/cached.h.
  uint64_t holder() const { return holder_; }
  uint64_t nodeOf(Id id) const { return id == root_ ? kRootNode : id; }

  void noteUnopened(Name name) {
    const std::scoped_lock lock(mutex_);
    unopened_[name.entry.id] = std::move(name);
  }
  // Nothing if the file's layout is fixed, as it is from now on.
  std::optional<Name> takeUnopened(Id id) {
    const std::scoped_lock lock(mutex_);
    auto taken = unopened_.extract(id);
    return taken ? std::optional(std::move(taken.mapped())) : std::nullopt;
  }
  void noteRemade(uint64_t node, Id id) {
    const std::scoped_lock lock(mutex_);
    remade_[node] = id;
  }
  // `ended_lives` is Client::endedLives() from before the change.
  void noteChange(uint64_t node, uint64_t ended_lives) {
    const std::scoped_lock lock(mutex_);
    uint64_t& first = unsynced_.try_emplace(node, ended_lives).first->second;
    first = std::min(first, ended_lives);
  }
  // That number for its first change since the last call, if there was any.
  std::optional<uint64_t> takeUnsynced(uint64_t node) {
    const std::scoped_lock lock(mutex_);
    auto taken = unsynced_.extract(node);
    return taken ? std::optional(taken.mapped()) : std::nullopt;
  }
  // Whether no fsync has yet failed for a directory since that many lives had ended.
  bool isFirstToHear(uint64_t ended_lives) { return reported_lives_.exchange(ended_lives) != ended_lives; }
  void forget(uint64_t node) {
    const std::scoped_lock lock(mutex_);
    unsynced_.erase(node);
    remade_.erase(node);
    unopened_.erase(node);
  }

 private:
  static constexpr uint64_t kRootNode = 1;

  const Id root_;
  const uint64_t holder_;
  std::mutex mutex_;
  absl::flat_hash_map<Id, Name> unopened_;
  absl::flat_hash_map<uint64_t, Id> remade_;
  absl::flat_hash_map<uint64_t, uint64_t> unsynced_;
  std::atomic<uint64_t> reported_lives_ = 0;
};

}  // namespace sheaf::simfs
