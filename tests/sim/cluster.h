#pragma once

// Machines that run the real jobs and walkers, and an operator who keeps starting them.

#include "engine/job.h"
#include "repository/repository.h"
#include "sim/network.h"
#include "sim/servers.h"
#include "support/old_repository.h"

namespace sheaf::sim {

// Makes a run's program in a process that has `repository` open.
using MakeProgram = std::function<std::unique_ptr<Program>(Repository& repository, ByteView parameters, Services&)>;

// Every simulated repository has its key, so that any may start as that one. The first call must be outside any fiber.
const OldRepository& oldRelease();

// Of one repository.
struct Servers {
  explicit Servers(World& world) : store(world), ledger(world) {}

  SimStore store;
  SimLedger ledger;
  const MasterKey key = oldRelease().key;
  // The same store and ledger without faults or waiting, for checks.
  Repository truth{store.contents(), ledger.contents(), key};
  Workspace records{truth.store(), truth.ledger(), truth.sealer()};
};

class Cluster : public Servers {
 public:
  explicit Cluster(World& world);

  // Runs `body` as a command on some machine, again and again until it gets through.
  void command(const std::function<void(Repository&, Workspace&)>& body) { commandIn(*this, body); }
  // Opens a run, keeps a job on each machine, and returns once one has told of its end. The others
  // live on in `jobs`, so one that was paused may wake up in the midst of the next run. `kind` is also the
  // run's name, and may go on with "-" and its source.
  Run drive(Group& jobs, const std::string& kind, const Bytes& parameters, MakeProgram make) {
    return driveIn(*this, jobs, kind, parameters, std::move(make));
  }
  Run driveIn(Servers& servers, Group& jobs, const std::string& kind, const Bytes& parameters, MakeProgram make);
  void losePowerOfStores();
  // A job may then fail, and the operator repeats the command.
  void putLedgerBack(const SimLedger::Copy& earlier);

  // A machine that is down starts no process.
  void takeDown(Node machine, Duration duration);
  // Asks one of the jobs to commit and end, as an interrupt does.
  void interrupt();

  World& world;
  Node machines;
  Servers mirror;  // for a copy. It is behind the same wires.
  // For runs whose times are compared: all jobs start at once, with so many walkers.
  std::optional<uint32_t> walkers_each;
  uint64_t checkpoint_interval_ms;
  uint32_t jobs_each = 1;
  uint32_t more_jobs_on_last = 0;
  std::optional<Node> latecomer;            // its jobs start once another has the lead
  bool outlives_ledger = false;             // every run, as a backup does
  std::optional<uint64_t> most_operations;  // the cap of its runs
  uint64_t files_withdrawn = 0;             // from the source after the run had gone back, so it cannot read them again
  bool driven = true;                       // or all jobs only join, and go by the run's clock
  std::set<std::string> given_up;           // runs that an old ledger may show as live again
  std::map<std::string, Counters> decided_with;  // for runs whose records the ledger has lost since
  // What a backup does before it opens its run.
  std::function<void(Repository&)> repeat_command;
  // Whether the ledger had known that snapshot, and was behind it at some moment since then.
  std::function<bool(std::string_view snapshot, Instant since)> had_lost_head;

 private:
  class JobHost;
  struct Drive;

  // False if the process was killed, or met an error that a fault explains.
  bool runProcess(Servers& servers, Node machine, const char* role,
                  const std::function<void(Repository&, Workspace&)>& body);
  void commandIn(Servers& servers, const std::function<void(Repository&, Workspace&)>& body);
  void repeatCommand(Repository& repository, Workspace& workspace, Drive& drive);
  bool hasTrueCause(const Error& error, const Drive& drive, Instant job_began) const;
  void keepJob(Node machine, Drive& drive);
  std::optional<Run> runJob(Workspace& workspace, Repository& repository, Drive& drive);

  SimNetwork network_;
  size_t page_bytes_;  // of the runs' caches; 0 if they have none
  uint64_t processes_ = 0;
  uint64_t ledger_losses_ = 0;
  std::map<Node, Instant> down_until_;
  std::vector<Job*> jobs_;
};

}  // namespace sheaf::sim
