#pragma once

// What the workloads share that run a program of their own, and no backup: tally.cpp and background.cpp.

#include "sim/simulation.h"

namespace sheaf::sim {

inline Bytes keyOfEntry(uint64_t entry) { return fmt::format("{:06}", entry); }

// Under this key a program stores its result when it concludes.
inline std::string resultKey(const std::string& run) { return "results/" + run; }

// In some seeds, the few rows lie in many segments, and those in lists.
void drawTinySegments(World& world);

// Gives each machine one walker, and makes checkpoints frequent. Returns the interval of resume points.
Duration drawFrequentResumePoints(Cluster& cluster);

// Nothing in some seeds: the ledger is then lost.
SimLedger::Copy drawLedgerCopy(Cluster& cluster);

// Puts the copy back, while some processes are killed or paused. The monitor stops watching.
void loseLedger(Simulation& simulation, const SimLedger::Copy& old);

// What the run has stored, after a power cut. From now on any commit is a failure.
Bytes durableResult(Simulation& simulation, const Run& run);

}  // namespace sheaf::sim
