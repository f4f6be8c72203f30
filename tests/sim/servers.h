#pragma once

// The store and the ledger as processes see them: at the far end of a wire. A request takes effect
// whether or not its sender lives to hear of it, and one that has timed out may do so much later.

#include "base/budget.h"
#include "ledger/ledger.h"
#include "sim/tape.h"
#include "sim/world.h"
#include "store/store.h"

namespace sheaf::sim {

// For the calling process: waits as a request to `server` does, or throws Error(kUnavailable).
void visit(World& world, Node server);

class SimStore final : public Store {
 public:
  explicit SimStore(World& world) : world_(world) {}

  void put(const std::string& key, ByteView bytes) override;
  Bytes get(const std::string& key) override;
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override;
  uint64_t size(const std::string& key) override;
  bool isOffline(const std::string& key) override;
  void recall(const std::string& key, RecallTier tier) override;
  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override;
  void remove(const std::vector<std::string>& keys) override;
  size_t requestCostBytes() const override { return world_.hasDearRequests() ? kMiB : contents_->requestCostBytes(); }

  // An object can be read before it is synced. This loses those that are not.
  void losePower();
  void fillDisk(Duration duration) { full_until_ = std::max(full_until_, now() + duration); }
  // What it holds, for checks: no faults, and no waiting.
  Store& contents() { return *contents_; }
  Tape& tape() { return tape_; }

  std::optional<uint64_t> link_rate;  // in bytes a second, which all writes share

 private:
  void write(const std::string& key, const Bytes& bytes);
  void crossLink(size_t bytes);
  bool keepsTwin(const std::string& key);

  World& world_;
  std::unique_ptr<Store> contents_ = makeMemoryStore();
  Tape tape_{world_, *contents_};
  std::set<std::string> unsynced_;
  std::set<std::string> kept_twins_;
  std::map<std::string, size_t> written_;  // hashes, to check that a key is written once
  uint64_t power_cuts_ = 0;
  Instant full_until_;
  Budget link_{1};
};

class SimLedger final : public Ledger {
 public:
  explicit SimLedger(World& world) : world_(world) {}

  Value get(const std::string& key) override;
  std::map<std::string, Value> list(const std::string& folder) override;
  std::optional<Version> swap(const std::string& key, Version expected, ByteView bytes) override;
  void remove(const std::string& key) override;

  Ledger& contents() { return *contents_; }
  using Copy = std::map<std::string, Value>;
  Copy copy();
  // What has not changed since keeps its version.
  void putBack(const Copy& earlier);

  // Called as a swap takes effect, with the machine that sent it. They must not wait.
  std::vector<std::function<void(const std::string& key, Node sender)>> watchers;
  // Changes the answer to a listing.
  std::function<void(std::map<std::string, Value>&)> distort = [](auto&) {};

 private:
  World& world_;
  std::unique_ptr<Ledger> contents_ = makeMemoryLedger();
  std::set<std::string> keys_;  // that were ever sent
};

}  // namespace sheaf::sim
