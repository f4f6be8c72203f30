#pragma once

// Restoring a snapshot, as a program for the engine (docs/restore-internals.md). It only reads the repository:
// its own tables go to the run's workspace.

#include "browse/snapshot_reader.h"
#include "engine/program.h"
#include "repository/repository.h"
#include "restore/rules.h"
#include "restore/scope.h"
#include "restore/staging.h"
#include "restore/way.h"
#include "table/buffered_sink.h"

namespace sheaf {

constexpr const char* kRestoreKind = "restore";

// A directory of the target, as any process reaches it.
struct TargetDirectory {
  Handle handle;
  restoring::Origin origin = restoring::Origin::kNew;
  bool stages_locally = false;
  bool unseen = false;       // the snapshot's run could not see what it holds, so none of that is replaced
  bool came_later = false;   // it, or one above it, may have come to its place since the restore began; likewise
  bool veiled = false;       // it was made in the veil, and stays there while Moment::veils
  bool has_token = false;    // its id does not last, so it holds something that tells it from others (originals.h)
  uint32_t closed_mode = 0;  // what one that is reopened gets back
  std::optional<Time> shared_beginning;  // of another restore that was at work here first
  std::optional<int64_t> clock_lag =
      0;                     // the seconds that its mount's clock is behind the target's, once that is known
  restoring::Way way;        // through it; of a root that has yet to be entered, the way to it
  bool has_ctime = false;    // for the census: its mount has been seen to keep one
  bool veils_below = false;  // it is in sight, and its new subdirectories are built in the veil
  bool is_huge = false;      // see Habits::huge_names; its first few names are handed on before that is known
};

// An open restore that puts the same snapshot over some of the same places.
struct SharedRestore {
  std::string name;
  std::string target;  // as this machine reaches it
  Time began;
  std::vector<Bytes> places;  // from this restore's target; none if they cover all that it restores
  std::string own_target;     // this restore's, by a path that can be compared with `target`
};

struct SnapshotPath {
  SnapshotInfo snapshot;
  Bytes path;
};

struct RestoreParameters {
  SnapshotInfo snapshot;
  TargetOptions target;
  Overwrite overwrite = Overwrite::kNever;
  bool may_keep = false;   // the user has said so, and then a name that is kept is no failure
  bool selective = false;  // the start stage is a RestoreSelection's
  RestoreWishes wishes;
  RestorePlaces places;
  uint32_t first_wave = 0;  // the paths before it have receipts
  // These are set by prepareTarget(), but for the restore's name, and the root's handle and way.
  restoring::StagingNames staging;
  TargetDirectory root;
  uint32_t own_user = 0;
  restoring::RestoreRecord record;  // the caller gives the series, and what it knows of earlier attempts
  Bytes vantage;                    // what the opening command saw (runner/vantage.h)
  Bytes filesystem;                 // the target's
  std::string holder;               // names its hold on the snapshot (repository/holds.h)
  bool beside_another = false;      // another restore is open in the same place
  int64_t clock_ahead = 0;          // the target's, in seconds
  // By the target's clock. The caller gives it if an earlier attempt has begun this restore, or prepareTarget() sets
  // it.
  std::optional<Time> began;
  Bytes retired;
  Handle veil;                     // zero if there is none; set by prepareTarget()
  uint64_t recall_window = 0;      // in bytes; with none, it does not wait for what is offline
  bool omits_lost = false;         // `~lost` has something of what was asked for, and is not restored
  std::vector<Bytes> overwritten;  // a few paths from the target, which cover all that it may replace
  std::string host;                // of the command that began it
  std::vector<SharedRestore> shared;
  std::vector<std::string> open_targets;   // of the restores that are open at or above this one's
  restoring::Clocks clocks;                // set by prepareTarget()
  std::optional<SnapshotPath> renamed_to;  // the top's later name, which the target has
  bool in_place_by_another_path = false;   // the target is the top's old place, on another mount of it
};

inline Overwrite ruleIn(const TargetDirectory& directory, const RestoreParameters& parameters) {
  return directory.unseen ? Overwrite::kNever : parameters.overwrite;
}

// An erasure writes a snapshot anew under its id, and what was built of it before may hold what has gone.
inline std::string treeInVeil(const RestoreParameters& parameters) {
  return fmt::format("{}.{}", parameters.snapshot.id, parameters.snapshot.edition);
}

// What a missing root is made with, for openTarget().
Attributes attributesOfNewRoot(Repository& repository, const RestoreParameters& parameters);
// What an unfinished attempt at the same restore has left in the target.
std::optional<restoring::RestoreRecord> recordInTarget(Target& target, const RestoreParameters& parameters);
// Whether the snapshot has anything to put at or below that path from the target.
bool hasAnythingFor(Repository& repository, const RestoreParameters& parameters, ByteView path);
// Sets the root's handle, and the filesystem.
void identifyTarget(Target& target, RestoreParameters& parameters);
// The target's free bytes, if the whole snapshot is to go there and is larger.
std::optional<uint64_t> tooLittleRoom(Target& target, const RestoreParameters& parameters);
// Once, before a run opens: decides on the root and makes the staging areas. Throws if the root is another user's.
void prepareTarget(Repository& repository, Target& target, RestoreParameters& parameters);
// The wave that a restore in order is at: an index of `wishes.order`, or its size for the rest.
size_t waveOf(const RestoreParameters& parameters, const Stage& stage);
// Whether someone has deleted the temporary files that a run at this stage still needs, or all that it has done with.
bool hasLostItsWork(const RestoreParameters& begun, const Stage& stage, Target& target);
// Once a run is open: removes the staging areas of earlier runs of the same restore.
void removeEarlierStaging(Target& target, const RestoreParameters& parameters);

// The target is opened on first use.
std::unique_ptr<Program> makeRestoreProgram(Repository& repository, const RestoreParameters& parameters,
                                            Services& services, std::function<std::shared_ptr<Target>()> open_target);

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
    kBeside,    // restored, under its name with the suffix
    kOld,       // restored, from an earlier night than the snapshot's
    kPending,   // restored as it was last saved: the snapshot's run closed before it got there
    kMissing,   // the snapshot never read it, or not all of this directory
    kKept,      // the target holds something else under the name
    kInexact,   // the target does not hold all of its attributes, its layout or its links
    kNotFound,  // a selected path that the snapshot does not hold
    kUnread,    // the store does not serve it, which it may again
    kDamaged,   // in the repository
    kFailed,    // in the target
    kKinds,
  };
  Kind kind = kFailed;
  Place place;  // zero for the root; with kNotFound, the name is the whole path
  std::string cause;
  bool over_quota = false;
  bool changed_since = false;         // it is kept because it has changed since the restore began
  std::vector<Store::Entry> offline;  // it is unread for lack of these bundles
  bool went_missing = false;          // the target has lost its directory, or its temporary file
  bool may_have_come = false;         // with `changed_since`: what has changed is a directory above it
};

// The counter of such remarks. No rule that the user has given excuses them.
constexpr std::string_view kChangedSince = "changed_since";

// Likewise. With any, the restore is to be repeated, and leaves its record in the target.
constexpr std::string_view kOverQuota = "over_quota";

// The name of the run's counter of that kind. The others are "files", "directories", "bytes", "files_written",
// "bytes_read" and "placed_anew".
std::string_view remarkName(RestoreRemark::Kind kind);

// A counter. Where no task runs twice, it means that another command has removed this attempt's temporary files.
constexpr std::string_view kSuperseded = "superseded";

// A counter that only the last stage has: the second at which the inspection began that the verdict rests on.
constexpr std::string_view kCheckedSince = "checked_since";

// Whether a restore with these counters has brought all that was asked for.
bool isComplete(const RestoreParameters& parameters, const Counters& counters);

using VisitRemark = std::function<void(const RestoreRemark&)>;
// The remarks of a restore that has ended with `result`. `cache` is the workspace's.
void forEachRemark(SegmentCache& cache, ByteView result, const VisitRemark& visit);

}  // namespace sheaf
