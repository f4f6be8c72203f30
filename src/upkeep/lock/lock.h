#pragma once

// Lock makes a bucket keep a repository as it is now, whatever anybody does later. It needs no ledger and no password,
// and is safe beside all other commands:
//
// 1. A version is locked by its id, and only then gets its line. So no inventory, and no draft of one, names a version
//    that is not locked.
// 2. An inventory has only the snapshots that were listed before all else. Their objects were stored before them.
// 3. If a snapshot has gone meanwhile, or packs may have moved, the listing may lack something, and is made again.
// 4. An object is written once. If one has other bytes than in the last inventory, it keeps that one's version.
//    Deletions may then be the attacker's too, so all of the last inventory stays locked.
// 5. Only the inventories on this machine are believed, since whoever can write to the bucket can add one there.
// 6. No policy removes a source's newest snapshot. If that has gone, all of the last inventory stays locked too.
// 7. Whatever fails, every other version of the last inventory is renewed.
// 8. No command removes the last key, or the last manifest of a snapshot that is kept. That too drops nothing.
// 9. Only the catalogs tell a prune's deletions from others. So if they can be read, nothing leaves the inventory until
//    a check has found no problem in the new one that the last did not have too. A check that could not read
//    every snapshot excuses none, since an old problem may hide a new loss.

#include "store/inventory.h"
#include "upkeep/check/check.h"

namespace sheaf {

// What a plain check finds in an inventory.
struct InventoryCheck {
  std::set<std::string> problems;
  bool is_blind = false;  // they may hide a loss, or are too many to compare
};

// `repository` is read through the inventory, and `counters` are those of the check's run.
InventoryCheck judgeInventory(Repository& repository, CheckFindings& findings, const Counters& counters);

struct LockOptions {
  int64_t seconds = 0;                 // the least that each lock is to have left
  std::string folder;                  // of inventories; several repositories may share it
  std::vector<std::string> forgotten;  // the sources for which rule 6 is waived
  size_t batch = 1000;                 // the versions that are locked before their lines are written
  // For rule 9, given an inventory's path. Nothing without the password.
  std::function<std::optional<InventoryCheck>(const std::string&)> check = [](const auto&) { return std::nullopt; };
};

struct LockReport {
  std::string inventory;  // its path; empty if the repository has no snapshot yet
  std::string sha256;
  InventoryHeading heading;
  uint64_t bytes = 0;
  uint64_t locked = 0;                                        // versions that have got a lock, or a longer one
  uint64_t gone = 0;                                          // keys of the last inventory that have been deleted
  uint64_t overwritten = 0;                                   // and those of rule 4
  std::vector<StoredVersion> overwrites;                      // the new versions of the first few
  std::vector<std::string> removed;                           // the sources of rule 6
  std::vector<std::string> emptied;                           // the folders of rule 8
  uint64_t failed = 0;                                        // versions that are lost, or whose lock was refused
  std::vector<std::pair<std::string, std::string>> failures;  // the keys of the first few, with the reasons
  std::vector<std::string> losses;  // of rule 9: the first few new problems, or why the check has failed
  uint64_t old_problems = 0;        // that the check has found, and the last inventory had too
  bool is_unverified = false;       // versions have left the inventory without a check

  bool isSound() const {
    return overwritten == 0 && removed.empty() && emptied.empty() && failed == 0 && losses.empty();
  }
};

// Throws Error(kUnavailable) if rule 3 keeps it from ending.
LockReport lockRepository(Store& store, BucketVersions& versions, const LockOptions& options);

}  // namespace sheaf
