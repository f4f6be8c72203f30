#pragma once

// Every decision that the walk makes about an entry or an object, as pure functions. observe.h finds out what they
// ask for, and write.h does what they say.

#include <variant>

#include "backup/run/tasks.h"

namespace sheaf {

// What is known of one entry of a directory. Unset means not asked yet.
struct Facts {
  const Entry* entry = nullptr;
  // From the listing at first, and then from whatever has been observed.
  ObjectId id;
  FileType type = FileType::kUnknown;
  enum Exclusion : uint8_t { kIncluded, kByRule, kByCacheTag } excluded = kIncluded;

  bool rules_need_type = false;  // some rule may leave it out
  bool parent_filled = false;    // Node::filled
  bool same_as_held = false;     // the listing alone shows that it is the object which has this name in the catalog

  bool looked_up = false;
  std::optional<bool> arrived_known;  // the log has shown that the catalog has it
  ObjectId recalled;                  // whose record has been asked for
  std::optional<Previous> previous;
  std::optional<bool> unchanged;
  std::optional<Outcome> captured;
  Capture capture;

  // These come with the capture.
  bool other_number = false;    // the name led to another object than the one that was listed
  bool may_have_moved = true;   // here, from somewhere in the catalog
  bool covers_saved = false;    // it is a mount or a lock, over something that the catalog has under this name
  bool newly_covers = false;    // as the first capture said
  bool may_hide_moves = false;  // it is a mount that the catalog does not know, over what cannot be seen

  // The object that it probably is.
  ObjectId guess() const { return id ? id : entry->guess(); }
};

enum class Need : uint8_t {
  kLookUp,   // the id and the type
  kArrival,  // whether the log has shown a catalogued object taking a name
  kRecord,   // the last record of guess()
  kStatus,   // whether the file still has that record's version
  kCapture,  // the attributes, and the contents of a small file
};

struct Decision {
  enum class Name : uint8_t {
    kKeep,
    kPut,
    kPutKnown,    // for an object that the catalog has under some name
    kStub,        // excluded
    kStubIfFree,  // the same, unless the catalog turns out to have the name
    kErase,
    kLookupFailed,
    kDiffers,  // from the catalog, which is only reported
  };
  enum class Object : uint8_t {
    kNone,
    kUnchanged,
    kTake,      // as decideObject() says
    kRevisit,   // a directory that a pass may have to list again
    kHideHeld,  // what the catalog has under the name keeps its last version
  };
  Name name = Name::kKeep;
  Object object = Object::kNone;
  std::optional<Note::Reason> note;  // about the name
  bool chase = false;                // a subdirectory was listed, and was not there when it was looked up
  std::optional<Policy> below;       // for a directory, if not its parent's

  bool operator==(const Decision&) const = default;
};

// An entry takes up to five questions, each of which depends on the last answer.
std::variant<Need, Decision> decide(const Policy& policy, const Trust& trust, const Facts& facts);

enum class ObjectAction : uint8_t {
  kKeep,          // its record stands
  kReuse,         // new attributes, and the contents that are stored
  kStore,         // the capture holds all of it
  kReadLater,     // after this stage, and then once for all of its links
  kRead,          // in a task of its own
  kReadInChunks,  // in many
  kStoreAndList,  // a directory
  kStoreEmpty,    // a mount point that is not crossed
  kRetry,         // after this stage
  kSkip,          // it keeps its last good version, and is listed
};

// What follows from a capture of `file` that did not find it gone. `file.tries` counts this one if it failed.
ObjectAction decideObject(const FileTask& file, Outcome outcome, const Capture& capture,
                          const std::optional<Previous>& previous);
// Whether the stored contents are still the file's.
bool hasSameContents(const Capture& capture, const std::optional<Previous>& previous);
// Whether the failure that `file.tries` has just counted leaves another try.
bool mayRetry(const FileTask& file, Outcome outcome);
// The rolling rescan leaves no backlog where a run has wound down before it: its review stays due.
bool isCutReview(const Policy& policy, Outcome outcome);
// How a directory that was met under `policy` is listed, if at all. `previous->listed` must be right.
std::optional<Policy> policyBelow(const Policy& policy, const std::optional<Previous>& previous);
// What `sheaf skipped` says of an object or a name with this outcome.
Note::Reason reasonFor(Outcome outcome);

}  // namespace sheaf
