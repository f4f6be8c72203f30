#pragma once

// What check and prune share.

#include "catalog/view.h"
#include "engine/run.h"
#include "repository/repository.h"

namespace sheaf {

// That of the backups.
inline Workspace workspaceOf(Repository& repository) {
  return {repository.store(), repository.ledger(), repository.sealer()};
}

inline bool isOpenBackup(const Run& run, const std::string& source) {
  return run.live() && run.name == "backup-" + source;
}

// Runs `call`, and returns the message of the damage that it met, if any.
template <typename Call>
std::optional<std::string> damageIn(const Call& call) {
  try {
    call();
    return std::nullopt;
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged) throw;
    return error.what();
  }
}

// A walker's width, and the weights of tasks that hold a pack or two, and a piece of a catalog.
constexpr uint32_t kUpkeepWidth = 12;
constexpr uint32_t kPackWeight = 4;
constexpr uint32_t kScanWeight = 6;

// Each catalog segment is read about once.
constexpr size_t kCatalogCacheBytes = 24 * kMiB;

// Scratch tables are read directly up to this depth, and merged beyond it.
constexpr size_t kMostScratchDepth = 64;

}  // namespace sheaf
