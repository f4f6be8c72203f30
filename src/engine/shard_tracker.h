#pragma once

#include "engine/records.h"

namespace sheaf {

// What is known of the shards of one stage: those that it started with, and all that they have spawned.
class ShardTracker {
 public:
  [[noreturn]] static void failGoneBack();

  struct Entry {
    ShardState state;
    WorkPeriod::Origin origin = WorkPeriod::kDealt;
    // No job can commit on it, so it can be assigned.
    bool free = false;
    Instant free_since;  // if it was taken over
    std::string holder;  // the job that was last known to work on it, if any
  };

  // `fresh`: nobody can have started on the shards yet.
  ShardTracker(uint64_t stamp, const std::vector<std::string>& shards, bool fresh);
  // As the ledger has it.
  static ShardTracker load(RunRecords& records, const StagePlan& plan);

  // Takes in a record, unless a later one is known, and returns the shards that it newly names.
  // Those count as free if the record is `fresh` from its commit. Throws Error(kUnavailable) if it lacks a shard that
  // an earlier record has named: the ledger has then gone back, and this would count some tasks twice.
  std::optional<std::vector<std::string>> update(const ShardState& state, bool fresh);

  // Empty if none is known, or the shard is not open.
  std::string holderOf(const std::string& id) const;
  // Whether it has every commit that the other has.
  bool includes(const ShardTracker& other) const;

  // A shard's list of spawned shards is final once it is done, so then there can be no others.
  bool done() const { return open_.empty(); }
  const Counters& counters() const { return counters_; }
  std::map<std::string, Entry>& open() { return open_; }
  const std::map<std::string, Entry>& open() const { return open_; }
  const std::map<std::string, ShardState>& finished() const { return finished_; }

 private:
  // Returns the shards that it newly names.
  std::vector<std::string> accept(const ShardState& state, bool fresh);
  bool add(const std::string& id, WorkPeriod::Origin origin, bool free);

  uint64_t stamp_ = 0;
  std::map<std::string, Entry> open_;
  std::map<std::string, ShardState> finished_;
  // Those that no record has named yet. None ever does if the ledger has gone back to before their steal.
  std::map<std::string, ShardState> unnamed_;
  Counters counters_;
};

}  // namespace sheaf
