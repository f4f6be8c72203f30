#pragma once

// Running a program that only reads the repository, and so keeps its tables elsewhere.

#include "base/fiber.h"
#include "runner/runner.h"

namespace sheaf {

class ScratchRun {
 public:
  // Work that is small runs in this process and in memory, unless the options ask for jobs. A run with caps is not
  // small.
  ScratchRun(Caller& caller, RunnerOptions options, bool small);

  Workspace& workspace() { return runner_ ? runner_->workspace() : *memory_; }
  SegmentCache& cache() { return *cache_; }
  // Opens the run or takes it up (see openOrResume()), and returns the parameters that it has.
  const Bytes& open(RunRequest request);
  const Run& run() const { return opened_.run; }
  bool isInMemory() const { return !runner_; }
  bool resumed() const { return opened_.resumed; }
  void limit(const LimitOptions& given);
  // If the run was an outdated one, it goes on to open and drive the one that was asked for.
  RunReport drive();
  RunReport drive(RunRequest request) {
    open(std::move(request));
    return drive();
  }
  // Gives up the run, if it is unfinished.
  void abandon();

  // Less than this is not worth starting jobs for.
  static bool isSmall(uint64_t entries, uint64_t bytes) { return entries <= 2000 && bytes <= 64 * kMiB; }

 private:
  RunReport driveInMemory();
  bool leaveFullScratch(std::string_view cause);
  void giveUpLeftRun();

  Caller& caller_;
  std::string stop_at_;
  std::string scratch_;  // empty if it was in memory from the start
  std::unique_ptr<Store> store_ = makeMemoryStore();
  std::unique_ptr<Ledger> ledger_ = makeMemoryLedger();
  std::optional<Workspace> memory_;
  std::optional<Runner> runner_;
  std::optional<SegmentCache> cache_;
  RunRequest request_;
  OpenedRun opened_;
  Stage start_;  // of a run in memory
};

// Whether the repository holds so little that jobs are not worth starting.
bool isSmallRepository(Repository& repository);

// A SOURCE or TARGET as every process can use it: a URL, or an absolute path.
std::string absoluteLocation(const std::string& typed);

}  // namespace sheaf
