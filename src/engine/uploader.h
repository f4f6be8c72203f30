#pragma once

#include <set>

#include "engine/bundle.h"
#include "store/wariness.h"

namespace sheaf {

class RunCache;

// Moves walkers' objects into the store, many at a time, and knows which are durable.
class Uploader {
 public:
  // `stored` is called whenever something has arrived.
  Uploader(
      Store& store, Reachability& reachability, size_t walkers, RunCache* cache = nullptr,
      std::function<void()> stored = [] {});

  // These wait only while too many bytes, or too many objects for that many walkers, are on their way.
  void add(Object object);
  // Into a bundle of that run. In a cold repository each walker's chunks get bundles of their own, so that a file lies
  // in few.
  void addPack(Object pack, const std::string& run, bool is_cold = false);
  // Never waits, for the few objects that the daemon makes itself.
  void addAtOnce(Object object) { put(std::move(object)); }

  // Ends all bundles, and returns the rows that say where their packs lie. It does not wait.
  RowBuffer closeBundles(Sealer& sealer, uint64_t stamp);
  uint64_t bundledBytes() const;
  // Whether closing them now would send small bundles to tape.
  bool wantsMoreForTape() const;

  // How much more would be stored within `span`, after all that it has. If that is nothing, no pack waits for others.
  uint64_t roomWithin(Duration span);
  // As if the store had dropped what is on its way.
  void drop();
  bool holdsPacks() const { return bundles_ > 0; }
  Uplink& uplink() { return uplink_; }

  // Stands for everything that has been added so far. Bundles must be closed.
  uint64_t mark() const { return next_; }
  // False if the store has dropped some of it, which must then be made again.
  [[nodiscard]] bool awaitDurable(uint64_t mark);
  // Gives up on all that is on its way. No checkpoint may refer to it.
  void discard();
  // Throws the first lasting error of the store.
  void awaitFailure();

 private:
  void put(Object object, Budget::Lease turn = {}, Budget::Lease memory = {});
  void start(std::function<void()> write);
  Bundle& bundleWithRoom(const std::string& run);
  Bundle& largeBundleOf(uint64_t writer, const std::string& run);
  Bundle& beginBundle(std::string key);

  Store& store_;
  Reachability& reachability_;
  RunCache* cache_;
  Uplink uplink_;
  Budget bytes_;
  Budget turns_;         // of puts
  size_t most_bundles_;  // that take packs at once
  PartWindow parts_;
  uint64_t next_ = 0;
  size_t bundles_ = 0;  // that are not yet stored
  std::set<uint64_t> pending_;
  std::vector<std::shared_ptr<Bundle>> open_;
  std::map<uint64_t, Bundle*> large_;  // the latest of those for each writer
  bool dropped_ = false;
  Wariness wariness_;
  std::exception_ptr failure_;
  Signal changed_;
  Group aborts_;
  Group puts_;
};

}  // namespace sheaf
