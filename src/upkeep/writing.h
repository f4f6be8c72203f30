#pragma once

// What a command does before it writes to a repository, the upgrade of its format included.

#include "format/features.h"
#include "repository/repository.h"

namespace sheaf {

// Throws unless this release may so use the repository, through this location and with this ledger. It upgrades an
// older format, which takes that no run of another release is open. Use::kDelete goes on without the upgrade if it
// must, and on a full disk. Returns the features that it has found.
Features beginWriting(Repository& repository, Use use);

// That for Use::kWrite, but it refuses a vault.
void beginBackup(Repository& repository);

// One of kSettings.
void changeSetting(Repository& repository, const std::string& setting, bool on);

// That for Use::kDelete, but first it refuses a ledger that is older than the store.
void beginDeleting(Repository& repository);

// That for Use::kWrite, but it needs no ledger if the format is up to date.
void beginRepair(Repository& repository);

struct LedgerRebuilt {
  size_t sources_updated = 0;
  size_t runs_aborted = 0;
  std::string mismatch;     // that it could not mend
  size_t runs_resumed = 0;  // from their resume points
};

// Makes the repository's ledger agree with its store, and makes it the one that the store names.
LedgerRebuilt rebuildLedger(Repository& repository);

}  // namespace sheaf
