#pragma once

// The tables and tasks of a restore. Each stage reads one table in key order, and so sorts the work
// for the next. So the catalog is only ever read in key order, which is cheap in requests. The first
// two go down the tree in a stage for each level.
//
//   selecting     kPaths      parent, names to go     -> FollowedPath
//   directories   kLevel      id                      -> DirectoryTask, with kChosen: parent, name -> ChosenName
//   planning      kWanted     id, parent, name        -> Handle of the target's directory
//   files         kWork       block, parent, id       -> FileWork
//   publishing    kStaged     id                      -> StagedFile, with kSpoiled: id -> RestoreRemark
//   substituting  kLinks      as for the links; it takes out the names that it tries, and adds to kMade
//   clearing                                             one task, for the workshop of the stages so far
//   links         kLinks      id, parent, name        -> as kWanted, with kMade: id -> MadeFile
//   clearing                                             and for that of the links
//   attributes    kOpen       id                      -> MadeDirectory
//   closing       kClosed     height, id              -> MadeDirectory

#include "restore/restore.h"

namespace sheaf::restoring {

enum ScratchTable : TableId {
  kPaths = kFirstScratchTable,
  kDeeperPaths,
  kChosen,
  kLevel,
  kDeeperLevel,
  kWanted,
  kWork,
  kStaged,
  kSpoiled,
  kLinks,
  kMade,
  kOpen,
  kClosed,  // directories that their owner may not enter, which must come after all below them
  kRemarks,
};

enum class TaskKind : uint8_t {
  kSelect,           // RangeTask: one name of each path
  kSelectAll,        // RangeTask: all of its names
  kMakeLevel,        // RangeTask
  kMakeDirectories,  // a vector of DirectoryTask, by id
  kList,             // ListTask
  kPlan,             // RangeTask
  kMakeFiles,        // RangeTask
  kFill,             // FillTask
  kPublish,          // RangeTask
  kLink,             // RangeTask
  kFinish,           // RangeTask
  kClose,            // RangeTask
  kClear,            // Workshop
  kSubstitute,       // RangeTask
};

// A weight is a share of kWidth. A batch runs the same share of the target's calls at once.
constexpr uint32_t kWidth = 256;
constexpr uint32_t kBatchWeight = kWidth / 4;
constexpr uint32_t kFillWeight = kWidth / 8;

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
  struct Turn {
    Bytes name;
    NameRow row;
  };
  std::vector<Turn> turns;
};

// `whole` comes first, so that a selected directory beats the same one on the way to another path.
struct ChosenName {
  bool whole = false;
  NameRow row;
};

struct RangeTask {
  KeyRange range;
  bool divided = false;
  // Where the range starts among the names of one id: the file to link them to, if it is known yet.
  std::optional<Handle> continued;
};

struct DirectoryTask {
  ObjectId id;
  Place place;    // zero for the root
  Handle handle;  // in the target: the parent's until it is made, and then its own
  uint32_t depth = 0;
  bool whole = true;  // or only the chosen names in it
};

struct ListTask {
  DirectoryTask directory;
  KeyRange range;
};

struct MadeDirectory {
  Place place;
  Handle handle;
  bool whole = true;
  Bytes record;
};

// The first name of a file.
struct FileWork {
  ObjectId id;
  Place place;
  Handle directory;
  Bytes record;
  bool linked = false;  // more names follow
};

struct StagedFile {
  FileWork work;
  Handle staged;
};

struct MadeFile {
  Handle file;
  Handle directory;
  Bytes name;
};

struct FillTask {
  ObjectId id;
  Handle staged;
  uint64_t attempt = 0;
  uint64_t size = 0;
  Span range;
  Time mtime;
};

}  // namespace sheaf::restoring
