#pragma once

// The states of the walk's tasks.

#include "backup/state.h"
#include "source/source.h"

namespace sheaf {

constexpr uint64_t kLastCookie = UINT64_MAX;

enum class BackupTask : uint8_t {
  kRoot,
  kList,
  kBatch,
  kFile,
  kRange,
  kDeferred,
  kCompare,
  kRemoveNames,
  kDescend,
  kRecheck,
  kSweep,
  kRound,
  kFindUnlisted,
  kSweepBelow,
};

// How a walk treats what the catalog already holds.
enum class Way : uint8_t {
  kFresh,    // the catalog is empty
  kCompare,  // a rescan: make the catalog match, reading and writing only what changed
  kSweep,    // the same, but catalogued objects only get their names: sweep.cpp visits them
  kUnknown,  // the catch-up: give names, but pass over known objects
  kRelist,   // a pass of listing again: add what the walk missed, and take nothing away
  kNew,      // as kUnknown, where the catalog has nothing: only what may have moved there is looked up
};

// Whether it is taken for granted that the catalog has no rows for a directory, or for a file's task.
inline bool startsEmpty(Way way) { return way == Way::kFresh || way == Way::kNew; }
inline bool isCatchUp(Way way) { return way == Way::kUnknown || way == Way::kNew; }

// Whether names that a listing lacks are removed.
inline bool isRescan(Way way) { return way == Way::kCompare || way == Way::kSweep; }

// An object to visit, and what a walk below it needs.
struct Node {
  Handle handle;
  Way way = Way::kFresh;
  Bytes rules;          // of a directory: its state in the exclude rules
  bool cache = false;   // of a directory that is being listed: it holds a cache tag
  bool walked = false;  // of a directory in a pass: an earlier listing was taken in whole
  bool filled = false;  // of a kNew directory: it has gained entries lately
};

struct RootTask {
  Way way = Way::kFresh;
  bool give_up = false;  // the passes have run out: only record that
};

struct ListTask {
  Node directory;
  enum Part : uint8_t {
    kWhole,
    kStream,     // the whole, in one go, since its cookies went stale
    kRange,      // computed cookies [from, to)
    kRemainder,  // from a saved cookie
    kNothing,    // the whole, which counts as empty
  };
  Part part = kWhole;
  uint64_t from = 0;
  uint64_t to = kLastCookie;
  uint64_t high = 0;               // Cookies::high, in a kRange
  uint64_t expected = 0;           // entries in a kRange
  uint64_t batches = 0;            // handed out before a kRemainder
  bool spill = false;              // the entries go to kSeenTable
  bool apart = false;              // it has killed walkers: list, and leave the entries to batches
  std::optional<int64_t> changed;  // the ctime, where it was met; unset if no other task can have it
};

struct Entry {
  DirectoryEntry listed;
  std::optional<NameRow> held;  // what the catalog has under that name

  // The object that it probably is.
  ObjectId guess() const { return listed.id || !held ? listed.id : held->id; }
};

struct BatchTask {
  Node directory;
  std::vector<Entry> entries;
  // The listed range that it completes, unless empty. Without computed cookies it counts batches.
  uint64_t from = 0;
  uint64_t to = 0;
};

// One object, by its handle. It has its names already.
struct FileTask {
  Node node;
  FileType type = FileType::kUnknown;
  ObjectId parent;  // zero if unknown
  uint64_t size = 0;
  uint32_t tries = 0;                 // that have failed
  bool alone = false;                 // no other task of this stage reads it, whatever its links
  bool changed = false;               // it was found busy, so it is none of the untouched files that a run must have
  std::optional<ObjectRecord> known;  // its record in this stage's catalog, which spares the lookup
};

// Chunks [from, to) of one attempt at a large file.
struct RangeTask {
  enum Action : uint8_t { kRead, kVerify, kCopy };
  Action action = kRead;
  Handle handle;
  uint64_t version = 0;
  uint64_t attempt = 0;
  uint64_t from = 0;
  uint64_t to = 0;
  std::optional<uint64_t> previous;  // the attempt whose chunks may serve
  bool previous_is_spare = false;
};

// Some names of one directory.
struct NamesTask {
  Node directory;
  KeyRange range;
  bool complete = false;  // the listing was, so a name that it lacks is gone
};

}  // namespace sheaf
