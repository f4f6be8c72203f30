#pragma once

// Prune gives back the space of what no snapshot uses. It takes no lock, and is safe beside backups,
// restores and other prunes, however long it is paused, because of four rules:
//
// 1. It lists the store first, then reads the live runs, then the heads, then the snapshots. It only
//    touches what it listed, and nothing of a run that was live.
// 2. A run refers only to its own objects and to what its source's head refers to, and a head is never
//    forgotten. So what no snapshot used at that reading, none will ever use.
// 3. A copy of a pack that is in use goes only once a later copy is known to be in the store.
// 4. No listing is trusted to be complete. Each number up to a head must be a snapshot or a tombstone, and
//    the objects of a run that nothing tells of go only after the store's listing lag.
//
// It needs no room in the repository until it has deleted all that is wholly dead.

#include "engine/program.h"
#include "repository/repository.h"

namespace sheaf {

constexpr const char* kPruneKind = "prune";

struct PruneParameters {
  // A pack is rewritten if more of it is unused.
  uint32_t most_unused_percent = 15;
  bool dry_run = false;
  std::string location;  // sets apart the runs of two copies of one repository
};

// Its run counts these, with what a dry run would do.
constexpr std::string_view kObjectsRemoved = "objects_removed";
constexpr std::string_view kPacksRewritten = "packs_rewritten";
constexpr std::string_view kPacksWithoutRoom = "packs_without_room";
constexpr std::string_view kBytesFreed = "bytes_freed";
constexpr std::string_view kBytesUnused = "bytes_unused";  // in packs that stay as they are

// The run's result.
struct PruneResult {
  std::string refusal;  // why nothing was deleted
  std::string damage;   // the first that it met in a pack, which it left alone
};

// `parameters` is an encoded PruneParameters. The run's workspace may be anywhere.
std::unique_ptr<Program> makePrune(Repository& repository, ByteView parameters, Services& services);

// Whether a run that stopped at `stage` still fits the repository: one that has been put back to an
// earlier state, or a copy of it, may need what the run has found dead.
bool canResumePrune(Repository& repository, const Stage& stage);
// Whether that run keeps the data of a snapshot that has been forgotten since.
bool isPruneBehind(Repository& repository, const Stage& stage);

}  // namespace sheaf
