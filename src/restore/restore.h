#pragma once

// Restoring a snapshot, as a program for the engine (docs/restore.md). It only reads the repository:
// its own tables go to the run's workspace.

#include "browse/snapshot_reader.h"
#include "engine/program.h"
#include "repository/repository.h"
#include "table/buffered_sink.h"
#include "target/target.h"

namespace sheaf {

struct RestoreParameters {
  SnapshotInfo snapshot;
  TargetOptions target;
  bool layouts = true;  // and project ids
  Handle root;          // the target's, when the restore began
};

// The target is opened on first use, and begin() has been called on it. An empty start stage restores everything.
std::unique_ptr<Program> makeRestoreProgram(Repository& repository, const RestoreParameters& parameters,
                                            Services& services, std::function<std::shared_ptr<Target>()> open_target);

constexpr const char* kRestoreKind = "restore";

// Program::mayResume() of a restore: it goes on unless its target has been deleted or emptied since.
Resumption mayResumeRestore(const RestoreParameters& begun, const RestoreParameters& wanted, const Stage& stage);

// Whether a restore that stands at `stage` cannot go on, since someone has deleted its temporary files.
bool hasLostWorkshop(const Stage& stage, Target& target);

// Any number of paths to restore, in bounded memory. They keep their places below the target.
class RestoreSelection {
 public:
  // The workspace's, which must outlive it, and the id of the run that is about to open.
  RestoreSelection(Sealer& sealer, Store& store, std::string run)
      : sealer_(sealer), store_(store), sink_(std::move(run)) {}

  // Not the root: for that, select nothing.
  void add(ByteView path);
  Stage startStage();

 private:
  void spill();

  Sealer& sealer_;
  Store& store_;
  BufferedSink sink_;
  RowBuffer paths_;
  Table table_;
};

// A name that did not come back exactly as it was at the snapshot's time.
struct RestoreRemark {
  enum Kind : uint8_t {
    kOld,       // restored, from an earlier night than the snapshot's
    kMissing,   // the snapshot never read it
    kKept,      // the target holds something else under the name
    kInexact,   // the target would not take all attributes or the layout
    kNotFound,  // a selected path that the snapshot does not hold
    kDamaged,   // in the repository
    kFailed,    // in the target
    kKinds,
  };
  Kind kind = kFailed;
  Place place;  // with kNotFound, the name is the whole path
  std::string cause;
};

// The name of the run's counter of that kind. The others are "files", "directories", "bytes_read"
// and "placed_anew".
std::string_view remarkName(RestoreRemark::Kind kind);

// The remarks of a restore that has ended with `result`. `cache` is the workspace's.
void forEachRemark(SegmentCache& cache, ByteView result, const std::function<void(const RestoreRemark&)>& visit);

}  // namespace sheaf
