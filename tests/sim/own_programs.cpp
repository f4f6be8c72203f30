#include "sim/own_programs.h"

#include "engine/timing.h"

namespace sheaf::sim {

void drawTinySegments(World& world) {
  if (world.chance(0.3))
    tableShape() = {.segment_bytes = size_t{32} << world.below(4), .list_length = world.between(2, 4)};
}

Duration drawFrequentResumePoints(Cluster& cluster) {
  cluster.walkers_each = 1;
  cluster.checkpoint_interval_ms = cluster.world.between(50, 100);
  return resumeInterval(cluster.checkpoint_interval_ms * 1ms);
}

SimLedger::Copy drawLedgerCopy(Cluster& cluster) {
  return cluster.world.chance(0.3) ? SimLedger::Copy() : cluster.ledger.copy();
}

void loseLedger(Simulation& simulation, const SimLedger::Copy& old) {
  World& world = simulation.world;
  world.trace("FAULT the ledger goes back to {} keys", old.size());
  ++world.seen[old.empty() ? "lost ledger" : "old ledger"];
  for (SimProcess* process : std::vector(world.processes)) {
    if (world.chance(0.3)) world.chance(0.5) ? process->kill() : process->pause(world.spread(100ms, kLongestFault));
  }
  simulation.monitor.is_watching = false;
  simulation.cluster.putLedgerBack(old);
}

Bytes durableResult(Simulation& simulation, const Run& run) {
  simulation.monitor.committed = [](const Checkpoint&) { fail(Fault::kFailed, "the run has ended"); };
  simulation.cluster.store.losePower();
  return simulation.cluster.truth.store().get(resultKey(run.id));
}

}  // namespace sheaf::sim
