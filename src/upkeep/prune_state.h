#pragma once

// What prune's lead and its walkers share.

#include <set>

#include "repository/catalog.h"
#include "upkeep/prune.h"

namespace sheaf::prune {

enum : TableId {
  kPacks = kFirstScratchTable,  // upkeep/pack_table.h
  kDead,                        // key -> size: every other object, until marking erases it; then dead copies too
  kRewrites,                    // key -> the PackId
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

enum class Phase : uint8_t { kStart, kList, kMark, kPlan, kFree, kCompact };

struct State {
  Phase phase = Phase::kStart;
  std::set<std::string> live_runs;
  std::set<std::string> snapshots;
  std::map<std::string, std::pair<uint64_t, std::string>> heads;  // by source: the sequence and the id
};

std::unique_ptr<Worker> makeWorker(Repository& repository, const PruneParameters& parameters, const Stage& stage,
                                   Services& services, ObjectSink& sink);

}  // namespace sheaf::prune
