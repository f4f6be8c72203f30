#pragma once

// The tape library behind a store. Bundles under "large/" go offline when told to. A recalled one arrives late and out
// of turn, and may go again. It complains of each read and recall that nobody has allowed. No call waits.

#include "sim/world.h"
#include "store/store.h"

namespace sheaf::sim {

class Tape {
 public:
  Tape(World& world, Store& contents) : world_(world), contents_(contents) {}

  void archive(double share);
  // From now on these may be recalled. Unless they expire, at most `window_bytes` may be recalled and not yet read.
  void allowRecalls(std::set<std::string> keys, uint64_t window_bytes);

  bool isOffline(const std::string& key) const { return offline_.contains(key); }
  // Throws Error(kArchived).
  void read(const std::string& key);
  void recall(const std::string& key);

  bool may_be_read = true;
  bool expires = false;

 private:
  void arrive(const std::string& key);

  World& world_;
  Store& contents_;
  std::set<std::string> offline_;
  std::set<std::string> allowed_;
  std::set<std::string> coming_;
  std::set<std::string> expired_;
  std::map<std::string, uint64_t> unread_;  // with their sizes
  uint64_t window_bytes_ = 0;
};

}  // namespace sheaf::sim
