#pragma once

// What a command does before it writes to a repository, the upgrade of its format included.

#include "engine/run.h"
#include "format/features.h"
#include "repository/repository.h"

namespace sheaf {

// Repository::settleBallots(), beside these runs or those that the ledger has now.
std::vector<SnapshotInfo> settlePublishing(Repository& repository, const std::vector<Run>& runs,
                                           const std::string& source = {});
std::vector<SnapshotInfo> settlePublishing(Repository& repository, const std::string& source = {});

// The gate that whatever writes or deletes must pass. It throws unless the ledger is this repository's, is the one that
// the store names, and knows every snapshot, and unless this location is no copy of the repository's files. Then it
// ends the runs, settles the publishing, and brings back the backups, as only the store knows. It works on a full disk.
// Who touches only one `source` is held to no other.
void admit(Repository& repository, const std::string& source = {});

// That, if this release may so use the repository. It upgrades an older format, which takes that no run of an older
// release is at work, or open in a form that this one cannot finish. Use::kDelete goes on without the upgrade if it
// must. Returns the features that it has found.
Features beginWriting(Repository& repository, Use use, const std::string& source = {});

// That for Use::kWrite, but it refuses a vault.
void beginBackup(Repository& repository, const std::string& source);

// One of kSettings.
void changeSetting(Repository& repository, const std::string& setting, bool on);

inline void beginDeleting(Repository& repository) { beginWriting(repository, Use::kDelete); }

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
