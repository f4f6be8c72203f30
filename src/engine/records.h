#pragma once

// What the engine keeps of a run, all of it sealed.
//
//   ledger   runs/<name>                     Run
//            limits/<name>                   Limits
//            asked/<name>                    the caps that commands have given
//            deadlines/<run>                 Deadline
//            leads/<run>                     LeadRecord
//            shards/<run>/<stamp>-<shard>    ShardRecord
//            shards/<run>/point              the key of the newest resume point
//   store    runs/<run>/<random>             StagePlan or Checkpoint
//            resume/<name>/<time>-<random>   Run at a resume point, and then its caps and its deadline
//
// In a run that has gone back, the keys below shards/ end in its epoch. So what jobs of another commit counts nowhere.

#include "base/retry.h"
#include "engine/history.h"
#include "engine/output.h"

namespace sheaf {

struct Checkpoint {
  std::vector<Task> tasks;
  Results results;
  History history;
};

struct StagePlan {
  Stage stage;                      // without tasks
  std::vector<std::string> shards;  // the ones that it starts with
  History history;                  // of the stages before
  Time planned;                     // by the run's clock
};

// Whoever swaps a shard's key owns the shard. A shard is named after its first checkpoint, so one
// without a key is simply at that checkpoint, and unfinished.
struct ShardRecord {
  std::string writer;  // the job that committed it, or the lead that fenced it
  bool fenced = false;
  uint64_t generation = 0;
  std::string checkpoint;
  uint64_t tasks = 1;  // 0: done, for good
  std::vector<std::string> spawned;
  Counters counters;
};

struct ShardState {
  uint64_t stamp = 0;
  std::string id;
  Ledger::Version version = Ledger::kAbsent;
  ShardRecord record;
  Bytes checkpoint;                     // a copy of the record's, if that is the shard's first or last, and small
  std::map<std::string, Bytes> stolen;  // likewise, of the shards that its commit has spawned

  bool done() const { return record.tasks == 0; }
};

// What a message may bring of a checkpoint, so that its receiver need not wait for the store.
inline Bytes copyToSend(Bytes checkpoint) { return checkpoint.size() <= 32 * kKiB ? std::move(checkpoint) : Bytes(); }

struct LeadRecord {
  std::string job;
  std::string address;  // empty once it has resigned
  uint64_t nonce = 0;
  bool alone = false;  // no job of another machine has reached it
  Time time;           // by the run's clock, for the next lead
  uint64_t machine = 0;
  bool ousted = false;  // it has taken the role from a lead that was alive
  uint64_t term = 0;    // counts the run's leads
  uint32_t lapses = 0;  // how many in a row have lost the role by their silence, with nothing committed since
  // How long leads have worked on the stage with this stamp.
  uint64_t stamp = 0;
  uint64_t stage_us = 0;
};

// See shutOutOldReleases().
constexpr const char* kBarrierKey = "runs/closed-to-old-releases";

std::string runKey(const std::string& name);
std::string limitsKey(const std::string& name);
std::string askedKey(const std::string& name);
std::string deadlineKey(const std::string& run);
std::string leadKey(const std::string& run);

inline bool isLoss(const Error& error) { return error.fault() == Fault::kNotFound || error.fault() == Fault::kDamaged; }

template <typename Record>
struct Versioned {
  Record record;
  Ledger::Version version = Ledger::kAbsent;
};

// An absent key gives a default record.
template <typename Record>
Versioned<Record> openRecord(Workspace& workspace, const std::string& key, const Ledger::Value& value) {
  if (value.version == Ledger::kAbsent) return {};
  try {
    return {decode<Record>(workspace.sealer.open(key, value.bytes)), value.version};
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged) throw;
    fail(Fault::kDamaged, "{} in the ledger: {}; `sheaf {}` gives the run up", key, error.what(),
         key.starts_with(runKey("")) ? "rebuild-ledger" : "abort");
  }
}

template <typename Record>
Versioned<Record> readRecord(Workspace& workspace, const std::string& key) {
  return openRecord<Record>(workspace, key, workspace.ledger.get(key));
}

// A compare-and-swap that can be repeated until it is decided.
template <typename Record>
auto prepareSwap(Workspace& workspace, const std::string& key, Ledger::Version expected, const Record& record) {
  return [&ledger = workspace.ledger, key, expected, bytes = workspace.sealer.seal(key, encode(record))] {
    return ledger.swap(key, expected, bytes);
  };
}

// Swaps in what `change` makes of the record, and returns that. A damaged record counts as a default one. Otherwise it
// writes nothing if there is no change.
template <typename Record, typename Change>
Record changeRecord(Workspace& workspace, const std::string& key, const Change& change) {
  while (true) {
    const Ledger::Value value = workspace.ledger.get(key);
    std::optional<Record> found;
    tolerate(Fault::kDamaged, [&] { found = openRecord<Record>(workspace, key, value).record; });
    Record record = change(found.value_or(Record{}));
    if (found == record || prepareSwap(workspace, key, value.version, record)()) return record;
  }
}

// Whatever the key holds.
template <typename Record>
void writeRecord(Workspace& workspace, const std::string& key, const Record& record) {
  changeRecord<Record>(workspace, key, [&](const Record&) { return record; });
}

// The keys and objects of one run.
class RunRecords {
 public:
  RunRecords(Workspace& workspace, const Run& run);

  Workspace& workspace() { return workspace_; }
  const std::string& run() const { return run_; }

  // For use within underNewKeys(). `name` must be fresh from randomName().
  template <typename Record>
  auto preparePut(const std::string& name, const Record& record) {
    const std::string key = objectKey(name);
    return [&store = workspace_.store, key, bytes = workspace_.sealer.seal(key, encode(record))] {
      store.put(key, bytes);
    };
  }
  // Stores an encoded record, and returns its new name.
  std::string put(ByteView record);
  // `copy` is what a message has brought of it, if anything.
  template <typename Record>
  Record get(const std::string& name, ByteView copy = {}) {
    if (!copy.empty()) return decode<Record>(copy);
    const std::string key = objectKey(name);
    return decode<Record>(workspace_.sealer.open(key, workspace_.store.get(key)));
  }
  StagePlan getPlan(const std::string& name) { return name.empty() ? StagePlan{} : get<StagePlan>(name); }
  std::string objectKey(const std::string& name) const { return stored::kRunStates.folder(run_) + name; }

  static ShardState newShard(uint64_t stamp, const std::string& id) { return {stamp, id, {}, {.checkpoint = id}}; }
  std::string shardKey(uint64_t stamp, const std::string& id) const;
  std::string newestPointKey() const;
  // Whether the run is live, in this epoch, and at that stage or with those background tasks out.
  bool isAt(const std::string& stage_object);
  ShardState readShard(uint64_t stamp, const std::string& id);
  // The shards of a stage that have a key.
  std::vector<ShardState> listShards(uint64_t stamp);

  // Removes the shard keys of the stages before `stamp`, but for those of the background tasks.
  void removeShardsBefore(uint64_t stamp, uint64_t background_tasks_stamp);
  // Of all epochs.
  std::vector<std::string> listShardKeys();
  void removeKeys(const std::vector<std::string>& keys);
  // For a run that has ended: removes its objects, and the keys of all runs that have ended.
  void removeAll();

 private:
  Workspace& workspace_;
  std::string name_;
  std::string run_;
  std::string epoch_;  // as it ends a key
};

// If that of a decided run is lost, its record stands in, with no tables.
StagePlan loadPlan(Workspace& workspace, const Run& run);

}  // namespace sheaf
