#pragma once

// The states of the walk's tasks.

#include "backup/run/first.h"
#include "backup/run/policy.h"
#include "backup/run/stand_ins.h"
#include "backup/run/state.h"
#include "source/source.h"

namespace sheaf {

constexpr uint64_t kLastCookie = UINT64_MAX;

// An object to visit, and what a walk below it needs.
struct Node {
  Handle handle;
  Policy policy;
  // The rest is for directories.
  Bytes rules;                 // its state in the exclude rules
  bool cache = false;          // once it is being listed: it holds a cache tag
  bool listed_before = false;  // in a pass: an earlier listing was taken in whole
  bool filled = false;         // under kAddNew: it has gained entries lately
  ObjectId former;             // also of a file: what had its path in the last snapshot, if that has another id
  Urgency urgency;             // of files too
  // Which of a directory's entries a rescan takes (backup/night/long_rescan.h).
  enum Takes : uint8_t {
    kAll,
    kUnscanned,    // those that the last night closed before
    kOutstanding,  // those that are new, or still unread
  };
  Takes takes = kAll;
};

// The last record of an object.
struct Previous {
  ObjectRecord record;
  ObjectId id;
  bool detached = false;         // from kReusableTable: the catalog does not have it
  bool damaged = false;          // its contents must not be used again
  bool contents_valid = false;   // they are the file's for as long as the version is equal
  bool attributes_valid = true;  // false if it was captured with fewer rights than this run has
  bool listed = false;           // a directory that is known to be fully listed
  bool reread = false;           // its contents are to be read though the version is equal (backup/night/reread.h)
  bool superseded = false;       // they are to be stored again too
  bool unseen = false;           // unseen, so it must be read wherever it turns up (backup/walk/unseen.h)

  bool mayShareContents() const { return !damaged && !superseded; }
};

struct RootTask {
  Policy policy;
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
  Bytes kept_under;                // how the keys of its pages begin, if they are kept (walk/kept_pages.h)
};

struct Entry {
  DirectoryEntry listed;
  std::optional<NameRow> held;  // what the catalog has under that name
  bool shown = true;            // false if the name is remembered, and no listing gave it

  // Whether the catalog tells nothing of the object that has the name.
  bool isUnheld() const { return !held || isStandIn(held->id); }
  // The object that it probably is.
  ObjectId guess() const { return listed.id || isUnheld() ? listed.id : held->id; }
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
  uint64_t size = 0;
  uint32_t tries = 0;                 // that have failed
  bool alone = false;                 // no other task of this stage reads it, whatever its links
  bool counts = false;                // as a saved file, once its record is written
  uint32_t links = 0;                 // at its last capture, if any
  bool grew = false;                  // it is busy, and longer than at the last try
  bool attempted = false;             // an attempt at its chunks has been spoiled
  bool unlocated = false;             // the handle is a bare id, which no log vouches for
  std::optional<ObjectRecord> known;  // its record in this stage's catalog, which saves the lookup
  enum Reading : uint8_t {
    kIfChanged,
    kAgain,
    kSpare,  // again, with nothing else to change: unless the file fails, its record stands until that is done
  };
  Reading reading = kIfChanged;
  std::optional<Unfinished> unfinished;  // of tonight's attempt that an error has spoiled
  Time born;                             // as Capture::born
  bool links_stood = false;              // at that capture it had not changed since the walk began
};

// Some names of one directory.
struct NamesTask {
  Node directory;
  KeyRange range;
  bool complete = false;  // the listing was, so a name that it lacks is gone
};

}  // namespace sheaf
