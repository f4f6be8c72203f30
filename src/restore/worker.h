#pragma once

// What the tasks of a restore share, and the tasks themselves.

#include "base/budget.h"
#include "restore/plan.h"

namespace sheaf::restoring {

struct Context {
  static constexpr size_t kContentBytesInFlight = 48 * kMiB;

  static constexpr size_t kCatalogCacheBytes = 64 * kMiB;

  Repository& repository;
  const Snapshot& manifest;
  Target& target;
  const RestoreParameters& parameters;
  std::map<TableId, std::unique_ptr<TableReader>> tables;
  SegmentCache catalog{repository.store(), repository.sealer(), kCatalogCacheBytes};
  SnapshotReader snapshot{catalog, manifest};
  ContentReader contents{repository.store(), repository.sealer()};
  Budget content_bytes{kContentBytesInFlight};

  TableReader& table(TableId id) const { return *tables.at(id); }
  // A record as it is to be restored.
  ObjectRecord wanted(ByteView encoded) const;
  // How many calls on the target one batch may have in flight.
  size_t lanes() const { return std::max<size_t>(1, target.width() * kBatchWeight / kWidth); }
};

struct Batch {
  struct Entry {
    Bytes key;
    Bytes value;
  };
  std::vector<Entry> rows;
  std::optional<KeyRange> rest;
};

Batch readBatch(TableReader& table, const KeyRange& range, size_t most_rows = kBatchRows);
// Spawns a task for each range, so that they run in order.
void spawnRanges(Step& step, TaskKind kind, const std::vector<KeyRange>& ranges, bool divided);
// Cuts a large task into pieces and returns true. Rows whose first `group_bytes` are equal stay together.
bool divideTask(TableReader& table, TaskKind kind, const RangeTask& task, Step& step, size_t group_bytes = 0);
// The rows that this task should do now, with the rest left to others.
std::vector<Batch::Entry> takeBatch(TableReader& table, TaskKind kind, const RangeTask& task, Step& step);

void remark(Step& step, const RestoreRemark& remark);
// What a call on the target came to: nothing if all went well. A full target throws Error(kNoSpace),
// which leaves the restore to be resumed.
std::optional<RestoreRemark> judge(Outcome outcome, const Place& place);
// Remarks on the outcome. True if the name was restored, exactly or not.
bool settle(Step& step, Outcome outcome, const Place& place);
// Runs a read of the repository. Damage costs only the name that needed it.
std::optional<RestoreRemark> catchDamage(const Place& place, const std::function<void()>& read);

// Opens a directory of the target again only if the one before was another.
class OpenDirectory {
 public:
  explicit OpenDirectory(Target& target, Workshop workshop = Workshop::kFiles) : target_(target), workshop_(workshop) {}
  // Null, with a remark on `place`, if it cannot be opened.
  TargetDirectory* open(const Handle& handle, Step& step, const Place& place);

 private:
  Target& target_;
  Workshop workshop_;
  ObjectId id_;
  std::unique_ptr<TargetDirectory> directory_;
};

// A cursor for ascending keys that opens on first use, and again after damage.
class JoinCursor {
 public:
  JoinCursor(TableReader& table, ObjectId last) : table_(table), end_(prefixRange(idKey(last)).to) {}
  // Runs `read` with the cursor at the first row from `key` on. As catchDamage().
  std::optional<RestoreRemark> at(const Bytes& key, const Place& place, const std::function<void(Cursor&)>& read);

 private:
  TableReader& table_;
  Bytes end_;
  std::optional<Cursor> cursor_;
};

// Nothing, with a remark, unless there is something to restore. `encoded` lasts until the cursor moves.
std::optional<ObjectRecord> joinRecord(Context& context, JoinCursor& objects, ObjectId id, const Place& place,
                                       ByteView& encoded, Step& step);

void selectPaths(Context& context, TaskKind kind, const RangeTask& task, Step& step);

void makeLevel(Context& context, const RangeTask& task, Step& step);
void makeDirectories(Context& context, std::vector<DirectoryTask> directories, Step& step);
void listDirectory(Context& context, const ListTask& task, Step& step);
void finishDirectories(Context& context, const RangeTask& task, Step& step);
void closeDirectories(Context& context, const RangeTask& task, Step& step);

void planFiles(Context& context, const RangeTask& task, Step& step);

void makeFiles(Context& context, const RangeTask& task, Step& step);
void fillFile(Context& context, const FillTask& task, Step& step);
void publishFiles(Context& context, const RangeTask& task, Step& step);
// One file of any size, within this task. Returns it if it was restored.
std::optional<Handle> makeFileNow(Context& context, TargetDirectory& directory, ObjectId id, const Place& place,
                                  const ObjectRecord& record, Step& step);
void countFile(Step& step, const Place& place, const ObjectRecord& record);

void linkFiles(Context& context, TaskKind kind, const RangeTask& task, Step& step);

std::unique_ptr<Worker> makeWorker(Repository& repository, const Snapshot& snapshot, Target& target,
                                   const RestoreParameters& parameters, SegmentCache& scratch, const Tables& tables);

}  // namespace sheaf::restoring
