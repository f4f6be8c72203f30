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

  // A directory is in sight while it gets its owner, its ACL and its mode, and each builds on the one before. So if one
  // may have been lost, the next is refused: for as long as the directory stays open, or else once.
  void noteOpened(uint64_t node, uint64_t ended_lives) {
    const std::scoped_lock lock(mutex_);
    Steps& steps = steps_[node];
    if (steps.opens++ == 0 && steps.areBroken(ended_lives)) steps.ended_lives.reset();
  }
  void noteClosed(uint64_t node) {
    const std::scoped_lock lock(mutex_);
    if (const auto found = steps_.find(node); found != steps_.end() && --found->second.opens == 0) tidy(found);
  }
  void noteStep(uint64_t node, uint64_t ended_lives) {
    const std::scoped_lock lock(mutex_);
    std::optional<uint64_t>& first = steps_[node].ended_lives;
    first = std::min(first.value_or(ended_lives), ended_lives);
  }
  bool refusesStep(uint64_t node, uint64_t ended_lives) {
    const std::scoped_lock lock(mutex_);
    const auto found = steps_.find(node);
    if (found == steps_.end() || !found->second.areBroken(ended_lives)) return false;
    if (found->second.opens == 0) steps_.erase(found);
    return true;
  }
  // After a sync that has met no loss.
  void noteDurable(uint64_t node, uint64_t ended_lives) {
    const std::scoped_lock lock(mutex_);
    const auto found = steps_.find(node);
    if (found == steps_.end() || found->second.areBroken(ended_lives) || unsynced_.contains(node)) return;
    found->second.ended_lives.reset();
    tidy(found);
  }

  void forget(uint64_t node) {
    const std::scoped_lock lock(mutex_);
    steps_.erase(node);
    unsynced_.erase(node);
    remade_.erase(node);
    unopened_.erase(node);
  }

 private:
  static constexpr uint64_t kRootNode = 1;

  struct Steps {
    bool areBroken(uint64_t ended_now) const { return ended_lives && *ended_lives != ended_now; }

    std::optional<uint64_t> ended_lives;  // before the first one that is not durable
    size_t opens = 0;
  };
  using StepsByNode = absl::flat_hash_map<uint64_t, Steps>;

  void tidy(StepsByNode::iterator steps) {
    if (steps->second.opens == 0 && !steps->second.ended_lives) steps_.erase(steps);
  }

  const Id root_;
  const uint64_t holder_;
  std::mutex mutex_;
  absl::flat_hash_map<Id, Name> unopened_;
  absl::flat_hash_map<uint64_t, Id> remade_;
  absl::flat_hash_map<uint64_t, uint64_t> unsynced_;
  StepsByNode steps_;
  std::atomic<uint64_t> reported_lives_ = 0;
};

}  // namespace sheaf::simfs
