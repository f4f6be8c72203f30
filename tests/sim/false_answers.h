#pragma once

// Answers that say "absent" of what is there, as a stale handle, a cached lookup or a stray member of etcd gives them.

#include "sim/cluster.h"

namespace sheaf::sim {

// Makes prunes that get such answers about the ledger's runs, and about the objects that runs have stored.
MakeProgram makePruneAmongFalseAnswers(World& world);

}  // namespace sheaf::sim
