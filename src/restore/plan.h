#pragma once

// The tables and tasks of a restore. Each stage (stages.cpp) reads one table in key order, and so sorts the work for
// the next. So the catalog is only ever read in key order, which is cheap in requests.

#include "engine/stage_table.h"
#include "restore/restore.h"

namespace sheaf::restoring {

enum ScratchTable : TableId {
  kSelection = kFirstScratchTable,  // as kPaths is at first
  kPaths,                           // parent, names to go   -> FollowedPath
  kChosen,                          // parent, name          -> ChosenName
  kLevel,                           // id                    -> DirectoryTask
  kWanted,                          // id, parent, name      -> TargetDirectory
  kWork,                            // workKey()             -> FileWork
  kLarge,                           // id                    -> LargeFile
  kSpoiled,                         // id                    -> RestoreRemark: filling it failed
  kMismatched,                      // id                    -> Match: comparing it showed a difference
  kShared,                          // id in the target, id  -> RestoredFile that was there, with several names
  kLinks,                           // as kWanted: all names but the first
  kMade,                            // id                    -> RestoredFile
  kDirectories,                     // id                    -> MadeDirectory
  kClosed,                          // height, id            -> MadeDirectory that its owner may not enter
  kRemarks,                         // kind, parent, name    -> RestoreRemark
  kFinalRemarks,                    // those of the waves that are done
  kEarlierDirectories,              // those of the pass before
  kReplacing,                       // rank, and as kWork: large files that need room among the target's own
  kInTurn,                          // those of them that are being worked through
  kNextTurn,                        // the key in kInTurn that the next round starts at
  kPlaced,                          // parent, name          -> PlacedName
  kEarlierPlaced,                   // those of the pass before
  kWaitingRoot,                     // as kClosed: the root, while it holds the record
  kVeiled,                          // id                    -> MadeDirectory that is the top of a tree in the veil
  kAwaited,                         // stamp, bundle         -> Store::Entry of one that is offline
  kWaiting,                         // as that, and a rank    -> Task
  kCensus,                          // CensusEntry
  kCensusHasNoRoom,                 // any row says so
  kUnwrittenCensus,                 // as kCensus, if the target has no room for it
};

enum class TaskKind : uint8_t {
  kSelectOne,        // a path
  kSelect,           // RangeTask: one name of each path
  kSelectAll,        // RangeTask: all of its names
  kMakeLevel,        // RangeTask
  kMakeDirectories,  // a vector of DirectoryTask, by id
  kList,             // ListTask
  kPlan,             // RangeTask
  kMakeFiles,        // RangeTask
  kMakeFilesOfHuge,  // RangeTask
  kFill,             // PartTask
  kCompare,          // PartTask
  kPublish,          // RangeTask
  kSeparate,         // RangeTask
  kSubstitute,       // RangeTask
  kLink,             // RangeTask
  kCheck,            // RangeTask
  kCheckNames,       // ListTask
  kClear,            // an optional Area; none for all
  kFinish,           // RangeTask
  kClose,            // RangeTask
  kTakeTurns,        // TurnTask
  kClearAllButRecord,
  kInspect,  // RangeTask
  kClearRecord,
  kUnveil,  // RangeTask
  kTakeUp,  // KeyRange of kWaiting
  kNothing,
  kSurvey,       // ListTask
  kCountRoot,    // DirectoryTask
  kCount,        // as kMakeDirectories
  kCountRest,    // CountTask
  kCountLevel,   // RangeTask
  kCountNames,   // ListTask
  kWriteCensus,  // PagesTask
};

// Without its record, the same command is a new restore, and would overwrite what users have done since. The root can
// be finished only once the record has left it.
inline bool keepsRecordToTheEnd(const RestoreParameters& parameters, uint32_t wave) {
  return parameters.overwrite != Overwrite::kNever && wave == parameters.wishes.order.size();
}

// What a stage does for the tasks that wait for tape (restore/awaiting.h).
enum class Round : uint8_t { kNone, kMerging, kShowingWindow, kTakingUp, kGivingUp };

// What the lead keeps between stages.
struct Progress {
  StageCursor cursor;
  uint32_t wave = 0;
  uint32_t pass = 0;  // a second pass brings back what was removed during the first, and reads a wave back
  Counters before_wave;
  uint32_t level = 0;      // of the selected paths
  uint64_t inspector = 0;  // the lead that began the inspection
  Round round = Round::kNone;
  uint32_t inspections = 0;  // that this wave has begun
  Time inspected_since;
};

constexpr uint32_t kPasses = 2;
inline Area areaOf(uint32_t wave, uint32_t pass, Area::Use use) { return {wave * kPasses + pass, use}; }
// The counter of names that the target has lost, or may have. Any calls for another pass.
constexpr std::string_view kRemoved = "removed";

// A weight is a share of kWidth. A batch runs the same share of the target's calls at once.
constexpr uint32_t kWidth = 256;
constexpr uint32_t kBatchWeight = kWidth / 4;
constexpr uint32_t kPartWeight = kWidth / 8;

// The files of huge directories (Target::Habits) have keys of kWork below this one. Their tasks run first, and each
// hands its remainder to one more. A few calls keep a machine's turn in the directory busy, so most stay free for other
// work.
constexpr ByteView kFirstUsualWork = "1";
constexpr uint32_t kChainWeight = kWidth / 32;
constexpr size_t kChainRows = 16384;

// A running task cannot be stolen, so on a slow target larger batches leave walkers idle.
constexpr size_t kBatchRows = 1024;
constexpr size_t kBatchBytes = 4 * kMiB;
// The most pieces that one task is cut into.
constexpr size_t kFanOut = 32;

// A stage of its own would cost more than the lookups that sorting saves, for so few rows or so deep down.
constexpr size_t kFewRows = 256;
constexpr uint32_t kSortedLevels = 24;

// The names that a selected path has led through so far.
struct FollowedPath {
  struct Part {
    Bytes name;
    NameRow row;
  };
  std::vector<Part> parts;
};

// `whole` comes first, so that a selected directory beats the same one on the way to another path.
struct ChosenName {
  bool whole = false;
  NameRow row;
};

struct RangeTask {
  KeyRange range;
  bool divided = false;
  bool continued = false;  // it starts among the rows of one id, and an earlier one has been chosen of those
};

struct TurnTask {
  Bytes from;
  uint64_t bytes = 0;                // that this round has begun so far
  uint64_t least_room = UINT64_MAX;  // where it has begun them
};

struct DirectoryTask {
  ObjectId id;
  Place place;             // zero for the root
  TargetDirectory target;  // the parent until it is made, and then itself
  uint32_t depth = 0;
  bool whole = true;  // or only the chosen names in it
  Bytes state;        // for the excludes
};

struct ListTask {
  DirectoryTask directory;
  KeyRange range;
};

struct CountTask {
  std::vector<DirectoryTask> directories;  // by id
  uint64_t most_within_stage = kFewRows;
};

// The numbers of some pages of the census.
struct PagesTask {
  uint32_t bits = 0;
  uint64_t from = 0;
  uint64_t to = 0;
};

struct MadeDirectory {
  DirectoryTask directory;
  Bytes record;                        // empty if it is damaged
  std::optional<Attributes> before;    // of one that was there already, if --overwrite covers its attributes
  Handle parent;                       // zero for the root
  Way way;                             // to it
  std::optional<Attributes> at_first;  // if that is exposed: `before`, until the restore narrowed it
};

// Enough to tell later whether an object is still as it was.
struct Sighting {
  static Sighting of(const Attributes& status);
  bool operator==(const Sighting&) const = default;

  uint64_t looks = 0;  // a hash of its type, mode and owners, and of a file's size and mtime
  Time ctime;
};

// The name of a file that gets its contents.
struct FileWork {
  enum Mode : uint8_t {
    kRestore,
    kReplace,  // what holds the name has been judged
    kAdopt,    // the name is not selected: if the file is there, its other names become links to it
  };
  ObjectId id;
  Place place;
  TargetDirectory directory;
  Bytes record;
  bool linked = false;  // more names follow
  Mode mode = kRestore;
  Bytes other_name;  // in the target, if that is not the saved one
  bool beside = false;
  bool may_lack_links = false;  // the target may hold it under names that were not looked at
  Sighting judged;              // with kReplace
  bool alone = false;           // a quota has refused it beside others, so it has a round to itself

  const Bytes& name() const { return other_name.empty() ? place.name : other_name; }
};

struct LargeFile {
  FileWork work;
  Handle file;
  Handle staging;   // the directory that it is filled in; zero if it holds the name, and is being compared
  Bytes temporary;  // its name there
  Sighting seen;    // of one that is being compared
};

struct RestoredFile {
  FileWork work;
  ObjectId target_id;
  std::vector<std::string> differences;
  int error = 0;
  bool placed_anew = false;
  Sighting seen;
  bool has_links = false;  // in the snapshot, or in the target
};

// A name that counts as restored, for the inspection.
struct PlacedName {
  enum Kind : uint8_t { kFile, kFurtherName, kDirectory };
  Kind kind = kFile;
  ObjectId id;
  Handle directory;  // that holds it; zero for the root
  Bytes other_name;
  Sighting seen;
  std::vector<std::string> differences;  // that have had their remark
  ObjectId target_id;                    // if ids last; not of a kFile, which a late walker may replace by a copy
  bool has_links = false;
};

// Fills or compares a part of a large file.
struct PartTask {
  ObjectId id;
  Handle file;
  uint64_t attempt = 0;
  uint64_t size = 0;
  Span range;
  Time mtime;

  // All that it takes to read its chunks.
  ObjectRecord record() const {
    return {.attributes = {.size = size}, .data = ObjectRecord::kChunked, .attempt = attempt};
  }
};

uint32_t weightOf(TaskKind kind);
// Rows whose first `group_bytes` are equal stay together.
Partitioning batchesOf(TaskKind kind, size_t group_bytes = 0, size_t most_parts = kFanOut);

}  // namespace sheaf::restoring
