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
// The ledger is emptied or put back from a copy during a run. It must go on, with every entry once.
void lostLedgerWorkload(Simulation& simulation);
// It loses its last few commits, so that a stage is planned again beside jobs that have worked on the lost one.
void lostStageWorkload(Simulation& simulation);
// The engine's second lane under all faults. Its errands are awaited, given up or replaced.
void errandsWorkload(Simulation& simulation);
// The ledger is emptied or put back from a copy while errands are out.
void errandsWithoutLedgerWorkload(Simulation& simulation);
// One errand kills its walkers, or the run is told to wind down.
void cutErrandsWorkload(Simulation& simulation);
// Both lanes want all of one server, or of a cap. The stage must get it, and errands whatever it leaves.
void errandPriorityWorkload(Simulation& simulation);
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
