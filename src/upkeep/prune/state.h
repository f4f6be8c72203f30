#pragma once

// What prune's lead and its walkers share.

#include "format/catalog.h"
#include "upkeep/prune/prune.h"
#include "upkeep/prune/roots.h"

namespace sheaf::prune {

enum : TableId {
  kPacks = kFirstScratchTable,  // upkeep/pack_uses.h
  kDead,                        // key -> size: every other object, until marking erases it; then dead packs too
  kRewrites,                    // key -> Rewrite
  kProblems,                    // message -> (empty)
  kRuns,                        // id -> (empty): those that have objects
};

enum TaskKind : uint8_t { kListFolder, kMarkManifest, kMarkUses, kPlanPacks, kRemoveDead, kSpawnRewrites, kRewrite };

// The keys in (after, until] of a folder. An empty `until` has no end.
struct ListTask {
  std::string folder;
  std::string after;
  std::string until;
};

// A pack that is in use, and has several copies or much that is unused.
struct Rewrite {
  PackId pack;
  bool thin = false;
};

enum class Phase : uint8_t { kStart, kList, kMark, kPlan, kFree, kCompact };

struct State {
  Phase phase = Phase::kStart;
  Roots roots;
};

std::unique_ptr<Worker> makeWorker(Repository& repository, const PruneParameters& parameters, const Stage& stage,
                                   Services& services, ObjectSink& sink);

}  // namespace sheaf::prune
