#pragma once

#include "base/process.h"
#include "base/spill_file.h"
#include "engine/task.h"
#include "store/store.h"

namespace sheaf {

// News of a run, for the user.
struct Notice {
  enum Kind : uint8_t {
    kProgress,
    kCheckpoint,  // a shard's checkpoint is acknowledged
    kSteal,       // `job` has given up tasks, which are now `shard`
    kTakeover,    // `job` has lost `shard`
    kSlow,        // `job` has been outrun by a speculative copy, and backs off
    kWarning,     // from this job alone
  };
  Kind kind = kProgress;
  // Two jobs that watch one lead get the same notices.
  uint64_t lead = 0;
  uint64_t number = 0;
  std::string phase;
  std::string shard;
  std::string job;
  std::string message;
  Counters counters;  // of the whole run, as far as it is acknowledged
  uint32_t jobs = 0;
  uint32_t walkers = 0;
  uint32_t busy_walkers = 0;
  bool troubled = false;             // some job cannot reach what it needs
  bool of_background_tasks = false;  // its shard is, and its phase is theirs
};

// For a job's part of the run's cache (engine/cache/run_cache.h).
struct CachePlace {
  Store& store;  // the workspace's, by a client whose reads do not queue behind the job's uploads
  std::unique_ptr<SpillFile> file;
};

// The machine that a job runs on: real processes and sockets, or a simulator's.
class Host {
 public:
  virtual ~Host() = default;
  // A process that calls runWalker() on the other end of its stream.
  virtual std::unique_ptr<Process> startWalker() = 0;
  virtual Network& network() = 0;
  // Nothing where the store's requests are cheap.
  virtual std::optional<CachePlace> cachePlace() { return std::nullopt; }
  // It must not wait.
  virtual void notify(const Notice& notice) = 0;
};

}  // namespace sheaf
