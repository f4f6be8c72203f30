#pragma once

#include <memory>

#include "crypto/sealer.h"
#include "ledger/ledger.h"
#include "repository/snapshot.h"
#include "store/store.h"

namespace sheaf {

// All that a process needs to use a repository. Secret: it goes over sockets, never into arguments.
struct RepositoryAccess {
  std::string location;
  std::string ledger;
  std::string id;
  MasterKey key;
};

// An empty `ledger` means one inside a directory repository. Refuses a place that holds a repository.
RepositoryAccess initRepository(const std::string& location, const std::string& ledger, bool encrypt,
                                ByteView password);
// Names the cause if there is no repository, its format is newer, or the password is wrong.
// `password` is asked only if the repository needs one.
RepositoryAccess unlockRepository(const std::string& location, const std::function<Bytes()>& password);

// An open repository, for the fibers of one thread. Reading snapshots never touches the ledger.
class Repository {
 public:
  explicit Repository(const RepositoryAccess& access);
  // Over the caller's store and ledger, which must outlive it.
  Repository(Store& store, Ledger& ledger, const MasterKey& key);

  Store& store() { return store_; }
  Ledger& ledger() { return ledger_; }
  Sealer& sealer() { return sealer_; }

  // Those that are published and not forgotten, oldest first.
  std::vector<SnapshotInfo> snapshots();
  // An id, a prefix of one, or "latest"; `source` narrows the choice unless it is empty.
  SnapshotInfo findSnapshot(const std::string& name, const std::string& source = {});
  Snapshot load(const SnapshotInfo& info);
  // The source's newest, by the ledger. Throws if the ledger is older than the store.
  std::optional<SnapshotInfo> head(const std::string& source);

  // Stores a manifest, which is no snapshot yet, and returns its info with `manifest` set.
  SnapshotInfo stageManifest(const Snapshot& snapshot);
  // Makes it the source's head in the ledger, then lists it in the store. Bears repeating.
  void publish(const SnapshotInfo& info);

 private:
  std::unique_ptr<Store> own_store_;
  std::unique_ptr<Ledger> own_ledger_;
  Store& store_;
  Ledger& ledger_;
  Sealer sealer_;
};

}  // namespace sheaf
