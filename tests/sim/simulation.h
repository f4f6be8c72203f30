#pragma once

// The fault simulator (docs/testing.md). One seed fixes a cluster, its work and all of its faults.

#include "sim/monitor.h"
#include "sim/nemesis.h"

namespace sheaf::sim {

struct Simulation {
  explicit Simulation(World& world) : world(world), cluster(world), monitor(cluster), nemesis(cluster) {}

  World& world;
  Cluster cluster;
  Monitor monitor;
  Nemesis nemesis;
};

// Each throws, or complains to the world, if a promise is broken.
using Workload = void (*)(Simulation&);
// The engine alone, with a program whose every task leaves a mark.
void tallyWorkload(Simulation& simulation);
// The same twice, with no fault but that one machine turns slow in the second run. That must cost little time.
void stragglerWorkload(Simulation& simulation);
void largeStragglerWorkload(Simulation& simulation);
void slowLeadWorkload(Simulation& simulation);
// One machine loses the source for good. The others must do its tasks.
void lostSourceWorkload(Simulation& simulation);
// Whoever has the lead's role is silent for many seconds while it plans a stage.
void stallingLeadWorkload(Simulation& simulation);
// One task hangs while the run has a cap.
void stuckUnderCapWorkload(Simulation& simulation);
// Machines of several jobs, of which some or all take no connections. Those that can work together must.
void firewallWorkload(Simulation& simulation);
// A machine is lost while every request to the store waits for up to a second. Its shards must go on within 10 s.
void takeoverWorkload(Simulation& simulation);
// The same for a run with resume points, which a new lead must look at.
void nightTakeoverWorkload(Simulation& simulation);
// The ledger is emptied or put back from a copy during a run. It must go on, with every entry once.
void lostLedgerWorkload(Simulation& simulation);
// It loses its last few commits, so that a stage is planned again beside jobs that have worked on the lost one.
void lostStageWorkload(Simulation& simulation);
// The engine's second lane under all faults. Its background tasks are awaited, given up or replaced.
void backgroundTasksWorkload(Simulation& simulation);
// The ledger is emptied or put back from a copy while background tasks are out.
void backgroundTasksWithoutLedgerWorkload(Simulation& simulation);
// Background tasks have megabytes of state, which must not be stored again in every interval.
void largeBackgroundTasksWorkload(Simulation& simulation);
// Small tasks spawn large ones for a server that is down. Those must not heap up, however they move.
void heapWorkload(Simulation& simulation);
// One background task kills its walkers, or the run is told to wind down.
void cutBackgroundTasksWorkload(Simulation& simulation);
// Both lanes want all of one server, or of a cap. The stage must get it, and background tasks whatever it leaves.
void backgroundPriorityWorkload(Simulation& simulation);
// Real backups, whose ledger goes back to any earlier state at any step. Then comes a prune, a forget or a rebuild.
void oldLedgerWorkload(Simulation& simulation);
// The same, always while the lead is paused in the midst of publishing.
void latePublisherWorkload(Simulation& simulation);
// A backup is given up, and a slow prune begins. Then the ledger goes back to where the backup was live.
void revivedRunWorkload(Simulation& simulation);
// One server of the source is down. However many jobs pass its tasks around, the night waits for it once.
void outageWorkload(Simulation& simulation);
// One machine loses its link to one server of the source. The others must save all that lies there.
void lostLinkWorkload(Simulation& simulation);
// Those two with many machines, of which most lose the link, or all.
void lostRackWorkload(Simulation& simulation);
void wideOutageWorkload(Simulation& simulation);
// Likewise, but each call to the server takes seconds to fail.
void frozenServerWorkload(Simulation& simulation);
// The same, where no machine can ask the source about its servers.
void frozenServerOfMountWorkload(Simulation& simulation);
// A server restarts, and soon after one machine loses it. The snapshot must be complete.
void restartThenLostLinkWorkload(Simulation& simulation);
// Some or all machines lose a server for a while. Within 10 s of its return, each must be at work.
void shortOutageWorkload(Simulation& simulation);
// Nights with a deadline and a backlog. Each must end in time, and save the day's small changes.
void deadlinesWorkload(Simulation& simulation);
// Some nights of real backups, of a filesystem that changes meanwhile.
void nightsWorkload(Simulation& simulation);
// The same with many large files, in a cold repository and a cold copy. It ends in a restore from tape.
void tapeWorkload(Simulation& simulation);
void erasuresWorkload(Simulation& simulation);
// The same, with a hold that is placed while each erasure publishes.
void lateHoldWorkload(Simulation& simulation);

struct Trial {
  std::string failure;  // empty if it passed
  uint64_t fingerprint = 0;
  std::map<std::string, uint64_t> seen;
};

Trial simulate(Workload workload, uint64_t seed, Plant plant = Plant::kNone, bool tracing = false);

}  // namespace sheaf::sim
