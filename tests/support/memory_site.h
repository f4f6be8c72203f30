#pragma once

#include "backup/program.h"
#include "engine/deadline.h"
#include "store/traffic.h"
#include "support/memory_source.h"
#include "support/oracle.h"

namespace sheaf {

// A filesystem and a repository in memory, with the real backup between them. Use it on fibers.
class MemorySite {
 public:
  struct Night {
    SnapshotInfo info;
    Counters counters;
    std::string broken;  // what the oracle found, if anything
    uint64_t changes = 0;
    uint32_t retakes = 0;  // of the cuts
    bool log_is_behind = false;
    uint64_t operations = 0;          // on objects
    std::vector<std::string> stages;  // the names of those that had tasks
  };

  MemorySite(uint64_t seed, const MemoryFilesystem::Options& options);

  // One run, from its opening to its publication.
  Night backUp();

  MemoryFilesystem filesystem;
  const std::unique_ptr<Store> store = countingTraffic(makeMemoryStore());
  const std::unique_ptr<Ledger> ledger = makeMemoryLedger();
  Repository repository;
  BackupParameters parameters;
  ChurnRule omitted_rule = ChurnRule::kNone;
  bool may_fail_seal = false;
  // How often the result of a task or of advance() is lost, as in a crash, and it runs again.
  double repeat_share = 0;
  // Whether a task counts as having killed its walkers, so that it is salvaged and not run.
  std::function<bool(const Task&)> deadly = [](const Task&) { return false; };
  std::function<std::unique_ptr<Source>(MemoryFilesystem&)> make_source = makeMemorySource;
  std::function<Time()> leads_clock = wallClock;
  // Runs before each Program::advance().
  std::function<void(Stage&, Services&)> before_planning = [](Stage&, Services&) {};
  // The ledger gets it as the run's. Tasks are not told to wind down.
  std::optional<Deadline> deadline;
  // Runs before the tasks of each stage.
  std::function<void(const Stage&)> before_stage = [](const Stage&) {};
};

// After each Program::advance(), for the oracle.
void noteIfCutsAreTaken(const Stage& stage, MemoryFilesystem& filesystem);

}  // namespace sheaf
