#pragma once

// Running a program that only reads the repository, and so keeps its tables elsewhere.

#include "base/fiber.h"
#include "cli/runner.h"

namespace sheaf {

// addRunnerOptions(), and --scratch.
void addScratchOptions(CLI::App& app, RunnerOptions& options);

class ScratchRun {
 public:
  // Work that is small runs in this process and in memory, unless the options ask for jobs.
  ScratchRun(Session& session, RunnerOptions options, const std::string& name, bool small);

  Workspace& workspace() { return runner_ ? runner_->workspace() : *memory_; }
  SegmentCache& cache() { return *cache_; }
  // What the id will be if open() starts a run.
  const std::string& newId() const { return new_id_; }
  // The run of this name that was left unfinished, if any.
  std::optional<Run> unfinished();
  // Takes up that one, or else opens a run with these arguments. Returns the parameters that it has.
  const Bytes& open(const std::string& kind, const Bytes& parameters, const Stage& start);
  // Takes up this one, even if other machines have finished it meanwhile.
  void resume(const Run& run) { run_ = run; }
  RunReport drive();
  RunReport drive(const std::string& kind, const Bytes& parameters, const Stage& start) {
    open(kind, parameters, start);
    return drive();
  }
  // Gives up the unfinished run.
  void abandon();

  // Less than this is not worth starting jobs for.
  static bool isSmall(uint64_t entries, uint64_t bytes) { return entries <= 2000 && bytes <= 64 * kMiB; }

 private:
  Session& session_;
  std::string name_;
  std::string new_id_ = randomName();
  std::unique_ptr<Store> store_ = makeMemoryStore();
  std::unique_ptr<Ledger> ledger_ = makeMemoryLedger();
  std::optional<Workspace> memory_;
  std::optional<Runner> runner_;
  std::optional<SegmentCache> cache_;
  Run run_;
  Stage start_;
};

// A SOURCE or TARGET as every process can use it: a URL, or an absolute path.
std::string absoluteLocation(const std::string& typed);

}  // namespace sheaf
