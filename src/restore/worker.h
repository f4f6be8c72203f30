#pragma once

// What the tasks of a restore share, and the tasks themselves.

#include <absl/functional/function_ref.h>

#include "base/budget.h"
#include "browse/gaps.h"
#include "repository/contents.h"
#include "restore/comparing.h"
#include "restore/originals.h"
#include "restore/plan.h"

namespace sheaf::restoring {

// Where in its run a worker is.
struct Moment {
  Area area(Area::Use use) const { return areaOf(wave, pass, use); }

  uint32_t wave = 0;
  uint32_t pass = 0;
  bool veils = false;   // new trees are in the veil
  bool awaits = false;  // a task that needs what is offline waits for it
};

struct WorkerSetting {
  Repository& repository;
  const Snapshot& manifest;
  Target& target;
  const RestoreParameters& parameters;
  SegmentCache& scratch;
  const Tables& tables;
  Moment moment;
  std::set<Bytes>& unwritten_notes;
};

Staging stagingOf(Target& target, const RestoreParameters& parameters);
// For calls on the target that concern no one name. A TargetError ends the command.
void insist(const RestoreParameters& parameters, std::string_view verb, const std::function<void()>& call);
// Target::requireAtLocation(), as such a call.
void requireAtLocation(const RestoreParameters& parameters, Target& target);

constexpr size_t kFewestFilesAtOnce = 32;

struct Context : WorkerSetting {
  // A distant store needs many reads in flight. For a disk they would only be memory to fault in.
  size_t contentBytesInFlight() const { return repository.store().requestCostBytes() >= kMiB ? 48 * kMiB : 16 * kMiB; }

  static constexpr size_t kCatalogCacheBytes = 64 * kMiB;

  std::map<TableId, TableReader> readers;
  SegmentCache catalog{repository.store(), repository.sealer(), kCatalogCacheBytes};
  SnapshotReader snapshot{catalog, manifest};
  ContentReader contents{repository.store(), repository.sealer()};
  Budget content_bytes{contentBytesInFlight()};
  size_t most_files_at_once = kFewestFilesAtOnce;  // in one task
  Budget room{kWidth};                             // a share for each task that has small files staged
  Staging staging = stagingOf(target, parameters);
  Originals originals{parameters, staging, unwritten_notes};
  Scope scope{parameters.wishes, parameters.places, parameters.target.layouts, moment.wave};
  std::map<const Step*, std::vector<Store::Entry>> awaited;  // by the tasks that are running

  TableReader& table(TableId id) { return readers.try_emplace(id, scratch, tableOf(tables, id)).first->second; }
  // Whether the trouble is one that the whole task will be run again for, after a recall.
  bool waitsOut(const RestoreRemark& trouble, const Step& step);
  // A record as it is to be restored.
  ObjectRecord wanted(ByteView encoded) const;
  // All that is in it is this restore's own, and nobody sees it yet.
  bool isVeiled(const TargetDirectory& directory) const { return directory.veiled && moment.veils; }
  // A file in it may be half written.
  bool makesFilesIn(const TargetDirectory& directory) const {
    return isVeiled(directory) && target.habits().makes_files_in_veil;
  }
  // The place in the veil for the new subdirectories of one that TargetDirectory::veils_below.
  std::unique_ptr<TargetObject> openVeilFor(ObjectId saved) {
    return staging.openVeil(treeInVeil(parameters), *scope.wayTo(saved));
  }
  // The rule for a name that `found` holds. Throws TargetError.
  Overwrite ruleFor(const TargetDirectory& directory, ByteView name, TargetObject& holder, const Attributes& found);
  // How many calls on the target one batch may have in flight.
  size_t callsAtOnce(uint32_t weight = kBatchWeight) const {
    return std::max<size_t>(1, target.habits().width * weight / kWidth);
  }
  // Waits until so many bytes may be read from the repository and held in memory.
  Budget::Lease admit(uint64_t bytes, Step& step);
  SavedFile saved(ObjectId id, const ObjectRecord& record, Step& step) {
    return {snapshot, contents, id, record, [this, &step](uint64_t bytes) { return admit(bytes, step); }};
  }
};

struct Batch {
  struct Entry {
    Bytes key;
    Bytes value;
  };
  std::vector<Entry> rows;
  std::optional<KeyRange> rest;
};

Batch readBatch(TableReader& table, const KeyRange& range);
void spawnRest(Step& step, TaskKind kind, const KeyRange& rest, bool continued = false);
// The rows that this task should do now, with the rest left to others.
std::vector<Batch::Entry> takeBatch(TableReader& table, TaskKind kind, const RangeTask& task, Step& step);

// The rows of one id.
struct RowGroup {
  std::span<const Batch::Entry> rows;
  bool continued = false;  // one of its rows has been chosen; the visitor sets it if it chooses one
  bool goes_on = false;    // in the next batch
};
// As takeBatch(), for a table whose keys start with an id. The rows of one id are visited in order, and a batch ends
// among them only if they fill it. `visit` may cut its span short, and so leave the later groups to another task.
void takeGroups(TableReader& table, TaskKind kind, const RangeTask& task, Step& step,
                const std::function<void(std::span<RowGroup>&)>& visit);

Bytes remarkKey(RestoreRemark::Kind kind, const Place& place);
void remark(Step& step, const RestoreRemark& remark);
// `differences` are names of attributes, and `error` is the errno that explains some, if any does.
void remarkIfInexact(Step& step, const Place& place, const std::vector<std::string>& differences, int error);
RestoreRemark changedSince(const Place& place, std::string differences);
std::string listOf(const std::vector<std::string>& differences);
std::string whyStayOut(const Attributes& directory);
// Whether a remark in `remarks` says that the name was not restored.
bool isRemarkedAsLacking(TableReader& remarks, const Place& place);
[[noreturn]] void failAsFull();
// Runs work on one name. Damage in the repository and errors of the target cost only that name, and give a remark. A
// full target throws Error(kNoSpace), which leaves the restore to be resumed.
std::optional<RestoreRemark> catchTrouble(const Place& place, absl::FunctionRef<void()> work);
// A quota costs only the names that it refuses. But a listed path must not be handed over without them, so there this
// throws Error(kNoSpace). `file` is where it was met, if the remark has no place.
void stopIfQuotaSpoilsPath(Context& context, const RestoreRemark& trouble, ObjectId file = {});
// The same as both, and it makes the remark. True if all went well.
bool attempt(Context& context, Step& step, const Place& place, absl::FunctionRef<void()> work);

// A TargetError that is no errno.
constexpr int kDirectoryFull = -1;

// A directory of the target that is opened on first use, and again only if the one before was another. For one fiber.
class OpenDirectory {
 public:
  OpenDirectory(Context& context, Area::Use use) : context_(context), area_(context.moment.area(use)) {}

  // Throws TargetError.
  OpenDirectory& at(const TargetDirectory& directory);
  TargetObject& object() const { return *object_; }
  const TargetDirectory& directory() const { return directory_; }
  Destination destination(ByteView name) const;
  // Where to make something that is to get `name`.
  Staging::Slot stage(ByteView name, Staging::Tenure tenure = Staging::Tenure::kThisCall, ObjectId filled = {});
  // Right before anything in it is replaced: it may have been moved, and a local staging directory outlasts its area.
  void requireReplaceable();
  // Right before a name is added that does not come by way of the area.
  void requireUncleared() { context_.staging.requireUncleared(area_); }
  // Runs a call that adds `name`, and returns its errno. Throws kDirectoryFull for an ENOSPC that is this directory's
  // alone.
  int addName(ByteView name, absl::FunctionRef<int()> call);

 private:
  void requireInPlace();

  Context& context_;
  Area area_;
  TargetDirectory directory_;
  std::unique_ptr<TargetObject> object_;
  std::shared_ptr<TargetObject> local_;
  bool was_in_place_ = false;
};

// Throws TargetError if it is not there any more.
std::unique_ptr<TargetObject> openObject(Target& target, const Handle& handle, FileType type);
// Likewise if another directory has taken its place.
std::unique_ptr<TargetObject> openDirectory(Context& context, const TargetDirectory& directory);

// A cursor for ascending keys that opens on first use, and again after damage.
class JoinCursor {
 public:
  JoinCursor(TableReader& table, ObjectId last) : table_(table), end_(prefixRange(idKey(last)).to) {}
  // For the rows of these directories, which are in id order. Near the top of a large tree they lie far apart, so it
  // fetches them side by side.
  JoinCursor(TableReader& table, std::span<const DirectoryTask> directories);
  // Runs `read` with the cursor at the first row from `key` on. As catchTrouble().
  std::optional<RestoreRemark> at(const Bytes& key, const Place& place, const std::function<void(Cursor&)>& read);

 private:
  void forgetCursor() {
    cursor_.reset();
    follows_plan_ = false;
  }

  TableReader& table_;
  Bytes end_;
  std::vector<Bytes> planned_;  // until the cursor is opened
  bool follows_plan_ = false;
  std::optional<Cursor> cursor_;
};

// The encoded record; or nothing, with a remark on `place`, if there is nothing to restore.
std::optional<Bytes> joinRecord(JoinCursor& objects, ObjectId id, const Place& place, Step& step);

// The names of a directory that are to be restored are in namesOf(). This decodes one, unless it is to be left out.
TableReader& namesOf(Context& context, const DirectoryTask& directory);
std::optional<ChosenName> wantedName(const Context& context, const DirectoryTask& directory, const Row& row);
// Spawns ListTasks for a range of those, of about `most` names each.
void spawnNames(Context& context, TaskKind kind, const DirectoryTask& directory, const KeyRange& range, size_t most,
                Step& step);

// A few subdirectories get tasks of that kind within this stage, up to `most` of them, and so do all that lie deep.
// Others wait in kLevel.
void handDown(std::vector<DirectoryTask> below, TaskKind kind, size_t most, Step& step);

void selectPath(Context& context, Bytes path, Step& step);
void selectPaths(Context& context, TaskKind kind, const RangeTask& task, Step& step);

void countRoot(Context& context, DirectoryTask root, Step& step);
void countDirectories(Context& context, const CountTask& task, Step& step);
void countLevel(Context& context, const RangeTask& task, Step& step);
void countNames(Context& context, const ListTask& task, Step& step);
void writeCensus(Context& context, const PagesTask& task, Step& step);

// Whether this command itself changes that saved directory's place, which holds its scratch.
bool holdsOwnData(const Context& context, ObjectId directory);

struct Entered {
  TargetDirectory target;
  // See MadeDirectory.
  std::optional<Attributes> before;
  std::optional<Attributes> at_first;
};
// For a directory that is there. Nothing if it is not restored into, with a remark if there was anything to put there.
std::optional<Entered> enterExisting(Context& context, const DirectoryTask& task, const Attributes& saved,
                                     OpenDirectory& parent, TargetObject& directory, Step& step);
// prepareTarget() has entered it. But a restore in order finishes the root with its first path.
Entered enterRootAgain(Context& context, const DirectoryTask& task, const Attributes& saved);
// Notes which subdirectories are in their places, before a hand-over changes the times of the one that holds them.
void surveyDirectory(Context& context, const ListTask& task, Step& step);

void makeLevel(Context& context, const RangeTask& task, Step& step);
void makeDirectories(Context& context, std::vector<DirectoryTask> directories, Step& step);
void listDirectory(Context& context, const ListTask& task, Step& step);

void unveilDirectories(Context& context, const RangeTask& task, Step& step);

void planFiles(Context& context, const RangeTask& task, Step& step);

void makeFiles(Context& context, TaskKind kind, const RangeTask& task, Step& step);
// Begins as many of the large files that replace others as there is room for.
void takeTurns(Context& context, const TurnTask& task, Step& step);
void fillPart(Context& context, const PartTask& task, Step& step);
void comparePart(Context& context, const PartTask& task, Step& step);
void publishFiles(Context& context, const RangeTask& task, Step& step);

void separateFiles(Context& context, const RangeTask& task, Step& step);
void substituteNames(Context& context, const RangeTask& task, Step& step);
void linkNames(Context& context, const RangeTask& task, Step& step);
// For a restored file whose names a wave does not all see: how its links differ from the saved ones, if they do.
std::optional<std::string> differenceInLinks(Context& context, ObjectId id, TargetObject& file);

void remarkOnGap(Step& step, const Place& place, const std::optional<Gap>& gap);
// What the snapshot's notes say is amiss with a file, or with these directories, which are in id order.
void remarkOnNotes(JoinCursor& notes, ObjectId file, ByteView record, const Place& place, Step& step);
void remarkOnGaps(Context& context, const std::vector<DirectoryTask>& directories, Step& step);

void checkDirectories(Context& context, const RangeTask& task, Step& step);
void checkNames(Context& context, const ListTask& task, Step& step);
void finishDirectories(Context& context, const RangeTask& task, Step& step);
void closeDirectories(Context& context, const RangeTask& task, Step& step);

void notePlaced(Step& step, const Place& place, const PlacedName& placed);
void inspectPlaced(Context& context, const RangeTask& task, Step& step);

std::unique_ptr<Worker> makeWorker(const WorkerSetting& setting);

}  // namespace sheaf::restoring
