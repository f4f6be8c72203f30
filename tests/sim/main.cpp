// simulate: runs seeds of the fault simulator by the thousand, or replays one.

#include <sys/mman.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <atomic>

#include "base/process.h"
#include "sim/simulation.h"

namespace sheaf::sim {
namespace {

// Of real time: a seed that computes for ever must fail too.
constexpr unsigned kSecondsForSeed = 120;
constexpr unsigned kMaxWorkers = 256;

struct Options {
  std::string workload;
  uint64_t first = 0;
  uint64_t seeds = 1;
  unsigned workers = usableCores();
  Plant plant = Plant::kNone;
  bool trace = false;
};

const std::map<std::string, Workload> kWorkloads = {{"tally", tallyWorkload},
                                                    {"straggler", stragglerWorkload},
                                                    {"large-straggler", largeStragglerWorkload},
                                                    {"slow-lead", slowLeadWorkload},
                                                    {"lost-source", lostSourceWorkload},
                                                    {"lost-ledger", lostLedgerWorkload},
                                                    {"lost-stage", lostStageWorkload},
                                                    {"errands", backgroundTasksWorkload},
                                                    {"errands-ledger", backgroundTasksWithoutLedgerWorkload},
                                                    {"errands-cut", cutBackgroundTasksWorkload},
                                                    {"errands-large", largeBackgroundTasksWorkload},
                                                    {"heap", heapWorkload},
                                                    {"errands-priority", backgroundPriorityWorkload},
                                                    {"old-ledger", oldLedgerWorkload},
                                                    {"late-publisher", latePublisherWorkload},
                                                    {"revived-run", revivedRunWorkload},
                                                    {"stuck", stuckUnderCapWorkload},
                                                    {"firewall", firewallWorkload},
                                                    {"takeover", takeoverWorkload},
                                                    {"night-takeover", nightTakeoverWorkload},
                                                    {"stalling-lead", stallingLeadWorkload},
                                                    {"outage", outageWorkload},
                                                    {"lost-link", lostLinkWorkload},
                                                    {"lost-rack", lostRackWorkload},
                                                    {"wide-outage", wideOutageWorkload},
                                                    {"frozen-server", frozenServerWorkload},
                                                    {"restart-lost-link", restartThenLostLinkWorkload},
                                                    {"short-outage", shortOutageWorkload},
                                                    {"deadlines", deadlinesWorkload},
                                                    {"tape", tapeWorkload},
                                                    {"erasures", erasuresWorkload},
                                                    {"late-hold", lateHoldWorkload},
                                                    {"nights", nightsWorkload}};

// Shared by the worker processes.
struct Progress {
  std::atomic<uint64_t> taken;
  std::atomic<uint64_t> failed;
  std::atomic<uint64_t> running[kMaxWorkers];
};

void work(const Options& options, Progress& progress, unsigned worker) {
  for (uint64_t index = progress.taken++; index < options.seeds; index = progress.taken++) {
    const uint64_t seed = progress.running[worker] = options.first + index;
    alarm(kSecondsForSeed);
    const Trial trial = simulate(kWorkloads.at(options.workload), seed, options.plant, options.trace);
    if (options.trace) {
      for (const auto& [what, count] : trial.seen) fmt::print("{:6} {}\n", count, what);
    }
    if (trial.failure.empty()) continue;
    ++progress.failed;
    fmt::print("seed {}: {}\n", seed, trial.failure);
  }
}

uint64_t runSeeds(const Options& options) {
  void* shared = mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) failSystem("mmap");
  Progress& progress = *new (shared) Progress{};
  if (options.seeds == 1) {  // In this process, for a debugger.
    work(options, progress, 0);
    return progress.failed;
  }
  std::map<pid_t, unsigned> workers;
  const auto start = [&](unsigned worker) {
    const pid_t pid = fork();
    if (pid < 0) failSystem("fork");
    workers[pid] = worker;
    if (pid > 0) return;
    work(options, progress, worker);
    _exit(0);
  };
  for (unsigned worker = 0; worker < options.workers; ++worker) start(worker);
  while (!workers.empty()) {
    int status = 0;
    const auto ended = workers.extract(::wait(&status));
    if (!ended || status == 0) continue;
    ++progress.failed;
    fmt::print("seed {}: crashed, with wait status {}\n", progress.running[ended.mapped()].load(), status);
    start(ended.mapped());
  }
  return progress.failed;
}

}  // namespace
}  // namespace sheaf::sim

int main(int argc, char** argv) {
  using namespace sheaf::sim;
  const std::map<std::string, Plant> plants = {{"ack-before-sync", Plant::kAckBeforeSync},
                                               {"no-fencing", Plant::kNoFencing},
                                               {"steal-drops-task", Plant::kStealDropsTask},
                                               {"phase-ends-early", Plant::kPhaseEndsEarly},
                                               {"list-loses-segment", Plant::kListLosesSegment},
                                               {"twin-goes-missing", Plant::kTwinGoesMissing},
                                               {"bundle-without-rows-goes", Plant::kBundleWithoutRowsGoes},
                                               {"prune-overlooks-backup", Plant::kPruneOverlooksBackup},
                                               {"prune-overlooks-copy", Plant::kPruneOverlooksCopy},
                                               {"prune-overlooks-restore", Plant::kPruneOverlooksRestore},
                                               {"erasure-beside-backup", Plant::kErasureBesideBackup},
                                               {"prune-overlooks-erasure", Plant::kPruneOverlooksErasure},
                                               {"sweep-forgets-findings", Plant::kSweepForgetsFindings},
                                               {"cut-sweep-counts", Plant::kCutSweepCounts}};
  Options options;
  CLI::App app("Runs Sheaf's real code under simulated faults.");
  app.add_option("workload", options.workload)->required()->check(CLI::IsMember(kWorkloads));
  app.add_option("--seed", options.first, "The first seed");
  app.add_option("--seeds", options.seeds, "How many")->check(CLI::PositiveNumber);
  app.add_option("--workers", options.workers, "Processes")->check(CLI::Range(1U, kMaxWorkers));
  app.add_option("--plant", options.plant, "A bug to put in")->transform(CLI::CheckedTransformer(plants));
  app.add_flag("--trace", options.trace, "Print every fault and commit");
  CLI11_PARSE(app, argc, argv);
  options.workers = std::min(options.workers, kMaxWorkers);
  setlinebuf(stdout);
  const uint64_t failed = runSeeds(options);
  fmt::print("{} passed, {} failed\n", options.seeds - failed, failed);
  return failed == 0 ? 0 : 1;
}
