#pragma once

// What the walk's tasks share in one walker, and the functions that run them.

#include "backup/context.h"
#include "backup/walk/filter.h"
#include "base/budget.h"

namespace sheaf {

// A file up to this size is read along with its directory's entries; a larger one is a task, so that
// the engine can weigh it.
constexpr uint64_t kInlineFileBytes = 64 * kKiB;
// The entries of one task.
constexpr size_t kBatchEntries = 512;
// The captures that one task has in flight.
constexpr size_t kBatchLanes = 64;
// What the entries of one task, and of all that run in a walker, may be expected to cost.
constexpr size_t kTaskBytes = 2 * kMiB;
constexpr size_t kEntryMemory = 16 * kMiB;

// What a pass counts: objects that the walk should have found, and directories that it listed again.
constexpr std::string_view kMissedCounter = "relist_missed";
constexpr std::string_view kSurelyMissedCounter = "relist_surely_missed";
constexpr std::string_view kRelistedCounter = "relist_directories";

// How far the passes allow a server's clock to be behind. More can cost a verdict.
constexpr int64_t kClockSkewSeconds = 600;

// The outcome of an entry that keeps killing its walker.
constexpr Outcome kKilledWalker{Outcome::kFailed, ENOTRECOVERABLE};

// The last record of an object.
struct Previous {
  ObjectRecord record;
  bool spare = false;    // from kSpareTable: the catalog does not have it
  bool damaged = false;  // its contents must not be used again
  bool vouches = false;  // its contents are the file's for as long as the version is equal
  bool listed = false;   // a directory that is known to be fully listed
  ObjectId id;
};

class Walk {
 public:
  Walk(BackupContext& context, const Stage& stage, const BackupState& state, ObjectSink& sink);

  std::optional<Previous> previous(ObjectId id);
  // Spares a first walk the lookup.
  std::optional<Previous> previous(const Node& node) {
    return startsEmpty(node.way) ? std::nullopt : previous(node.handle.id);
  }
  // Sets the way of an object that the catch-up has met and the catalog lacks.
  void takeForNew(Node& node, const Attributes& attributes) const;
  // Its type, if the catalog is sure to have it though nobody has looked.
  std::optional<FileType> surelyKnown(ObjectId id);
  // Whether an object in a directory that the catalog lacks is worth a lookup. To be known it must have
  // another link, or have been moved there. If a clock hides that, the object is only read once more.
  bool mayBeKnown(ObjectId id, const Attributes& attributes);
  Previous asPrevious(ObjectId id, ObjectRecord record, bool is_spare = false);
  std::optional<Previous> spareOf(ObjectId id);
  // Updates `entry_bytes`.
  void noteEntryCost(size_t bytes);
  // The weight of a task with that many requests in flight, or that many bytes in memory.
  uint32_t weighRequests(size_t requests) const;
  uint32_t weighBytes(uint64_t bytes) const;
  // The greater of both, for a task of that many entries. A task that has started cannot be held back
  // for a slow store, so those that would only wait for `entry_memory` must not start.
  uint32_t weighEntries(size_t requests, size_t entries) const;

  Source& source;
  Sealer& sealer;
  ObjectSink& sink;
  const BackupState& state;
  const Filter filter;
  CatalogView catalog;
  TableReader spare;
  TableReader damaged;
  TableReader relist;
  TableReader pending;
  TableReader seen;
  TableReader put_off;
  TableReader entered;
  TableReader unlisted;
  ContentWriter contents;

  Budget requests;
  // For the rows and contents of the entries that tasks have under way, by `entry_bytes`.
  Budget entry_memory{kEntryMemory};
  // What an entry has lately cost. It starts high, since a first burst cannot be taken back.
  size_t entry_bytes = 32 * kKiB;
  // How many entries small directories have lately held.
  double directory_entries = 10;
  // For listings that are held in memory, by their size.
  Budget medium_listings{16};
  Budget large_listings{2};

 private:
  bool has_spare_;
  bool has_damage_;
  TableReader arrivals_;
  int64_t known_until_;  // what the catalog holds was true at this second, or later
};

// listing.cpp
void spawnListing(Walk& walk, const ListTask& task, Step& step);
void salvageListing(Walk& walk, ListTask task, Step& step);
void runListing(Walk& walk, ListTask task, Step& step);

// batches.cpp
// With `numbered`, each batch completes one listed range from that number on, which it advances.
void spawnBatches(Walk& walk, const Node& directory, std::vector<Entry> entries, uint64_t* numbered, Step& step);
void finishBatch(const BatchTask& batch, Step& step);
// An entry of which not even the id or the type could be learnt.
void failEntry(Walk& walk, const Node& parent, const Entry& entry, Outcome outcome, Step& step);
void spawnBatch(Walk& walk, const BatchTask& batch, Step& step);
void runBatch(Walk& walk, BatchTask batch, Step& step);
// Calls take(0), take(1) and so on, many at once, until they have cost as many bytes as one task may.
// Returns how many it has called: at least one, unless `count` is zero.
size_t takeSome(Walk& walk, size_t count, const std::function<size_t(size_t)>& take);
// Captures what it can of the batch now, and spawns the rest.
void takeEntries(Walk& walk, Directory& directory, BatchTask batch, Step& step);
void salvageBatch(Walk& walk, BatchTask batch, Step& step);
void removeName(const Place& place, const NameRow& held, Step& step);

// rescan.cpp
// Sorts a directory's entries that lie in `task.range`, without repeats, and finds what the catalog
// holds for each. A rescan removes the names that a complete listing lacks.
std::vector<Entry> joinNames(Walk& walk, const NamesTask& task, std::vector<DirectoryEntry> listed, Step& step);
void runRemoveNames(Walk& walk, NamesTask task, Step& step);
// If the task's range of `table` holds several times `rows`, spawns its parts and returns true.
bool spawnNameRanges(Walk& walk, TableReader& table, BackupTask kind, NamesTask task, uint64_t rows, Step& step);
void runCompare(Walk& walk, const NamesTask& task, Step& step);

// sweep.cpp
bool canSweep(const SourceInfo& source, const BackupParameters& parameters);
void planSweep(SegmentCache& cache, Stage& stage, size_t width);
void salvageSweep(Walk& walk, const KeyRange& range, Step& step);
void runSweep(Walk& walk, const KeyRange& range, Step& step);
// The catch-up takes whatever the catalog has for current, wherever it turns up. So after a rescan that went down the
// tree, these sweep what lies below the directories that it could not list.
void planSweepBelowUnlisted(SegmentCache& cache, Stage& stage, size_t width);
void runFindUnlisted(Walk& walk, const KeyRange& range, Step& step);
void runSweepBelow(Walk& walk, const NamesTask& task, Step& step);

// relist.cpp
// The directory, or a file in it, is no longer where it was. Without a log, the passes must look for it.
void slipAway(Walk& walk, const Node& directory, Step& step);
// A catalogued directory, met in a pass.
void relistDirectory(Walk& walk, Node node, const Capture& capture, const ObjectRecord& known, Step& step);
void planRecheck(SegmentCache& cache, Stage& stage, size_t width);
void runRecheck(Walk& walk, const KeyRange& range, Step& step);
void runDescend(Walk& walk, const NamesTask& task, Step& step);

// objects.cpp
// The request points into `previous`.
CaptureRequest requestFor(const std::optional<Previous>& previous, uint64_t read_limit, bool alone = false);
// Does what follows from a capture of `file`, whose outcome is not gone(): writes its record, or leaves
// that to later tasks. Returns the bytes that it cost.
size_t takeObject(Walk& walk, FileTask file, Outcome outcome, Capture& capture, const std::optional<Previous>& previous,
                  Step& step);
void spawnFile(Walk& walk, const FileTask& file, Step& step);
void runFile(Walk& walk, FileTask file, Step& step);
// Gives up on the object for this run. It keeps its last good version, if it has one.
void skipObject(Walk& walk, const FileTask& file, Outcome outcome, const Attributes& attributes, Step& step);
// Whether the failure that `file.tries` has just counted leaves another try.
bool mayRetry(const FileTask& file, Outcome outcome);
size_t putRecord(ObjectId id, const ObjectRecord& record, const std::optional<Previous>& previous, Step& step);
// The spans as a record or a chunk holds them.
std::vector<Span> storedSpans(std::vector<Span> spans, Span whole);

// large_files.cpp
void spawnRanges(Walk& walk, const RangeTask& task, Step& step);
void runRange(Walk& walk, const RangeTask& task, Step& step);

}  // namespace sheaf
