#pragma once

#include <mutex>
#include <set>

#include "base/budget.h"
#include "browse/snapshot_reader.h"
#include "repository/contents.h"
#include "repository/repository.h"

namespace sheaf {

// Hands the damage that a reader has met to the next backup, and to the next check, which otherwise reads no contents.
class DamageMet {
 public:
  // All packs of the file are suspect, since its reader has stopped at the first bad one.
  void add(SnapshotReader& snapshot, const std::function<Bytes()>& path);
  // For a reader that has stopped at the first damage below that directory, and has noted its pack. It adds each file
  // there that fails in a noted pack, and reads no other.
  void addBelow(Repository& repository, SnapshotReader& snapshot, const Bytes& path,
                const std::function<void(const Bytes& path)>& found);
  // Notes it in the repository, and tells the user which check leads on. Does nothing if there was none.
  void tell(Repository& repository) const;

 private:
  Snapshot snapshot_;
  std::set<ObjectId> files_;
  std::set<PackId> packs_;
  bool met_ = false;
  bool untraced_ = false;
};

// The same for a reader that goes on after damage, in any snapshot and thread. The reading itself notes the packs.
class DamagedReads {
 public:
  DamageListener listener();
  // Reports the files that have failed since the last call, if it may write.
  void report(Repository& repository);

 private:
  struct Failures {
    Snapshot snapshot;
    std::set<ObjectId> files;
    std::set<PackId> packs;
  };

  Budget reporting_{1};  // so that the last call waits for one that is under way
  std::mutex mutex_;
  std::map<std::string, Failures> unreported_;  // by the snapshot's id
  std::set<std::tuple<std::string, ObjectId, PackId>> known_;
};

// For a run that reads packs without knowing their files, if it may write. `pack_in` gives the part of a row's key that
// starts with a packRowKey(), or nothing.
void noteSuspectsIn(Repository& repository, TableReader& rows, const std::function<ByteView(ByteView key)>& pack_in);
// After such a run: reads what the newest snapshots have in the packs that no check has traced, and reports the files
// that fail. While there are such packs, it goes through all of those snapshots' objects.
void reportFilesOfSuspects(Repository& repository);

}  // namespace sheaf
