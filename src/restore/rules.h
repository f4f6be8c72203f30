#pragma once

// What a restore does about whatever the target already holds. These are pure functions, the same for every target.

#include "model/attributes.h"

namespace sheaf {

// What to do where a name is taken. A directory is never replaced, only entered.
enum class Overwrite : uint8_t { kNever, kIfNewer, kIfChanged, kAlways };

namespace restoring {

// A directory that a restore made has this mode until it is finished, which keeps other users out.
constexpr uint32_t kUnfinishedMode = 01700;
// It may have inherited the setgid bit, and a default ACL may have masked the rest.
bool hasUnfinishedMode(const Attributes& directory);
inline bool letsOwnerLookIn(uint32_t mode) { return (mode & 0500) == 0500; }

// Whose a directory of the target is.
enum class Origin : uint8_t {
  kNew,         // just made, so its names are nearly always free
  kUnfinished,  // made by a restore
  kForeign,     // it was there before, and may be in use
  kReopened,    // foreign too, but open to its owner until it gets its mode back
};
inline bool isOwn(Origin origin) { return origin <= Origin::kUnfinished; }

// How a file's bytes compare with the saved ones.
enum class Match : uint8_t {
  kSame,
  kTorn,  // they differ only by zeros and by ending early, as after a loss of power
  kDifferent,
  kUnreadable,
};

// What is known of the object that holds a name which the restore wants for a file.
struct Evidence {
  Origin directory = Origin::kForeign;
  bool looks_restored = false;  // its attributes are the saved ones, or what this target makes of those
  bool dear_to_read = false;    // and may be replaced instead, if the rule allows it anyway
  std::optional<Match> contents;
};

enum class Decision : uint8_t {
  kAccept,   // it is the saved file
  kReplace,  //
  kKeep,     // and remark on it
  kCompare,  // ask again with its contents
};

// All three are by the target's clock. A ctime far ahead of `now` comes from a clock that was wrong, and is no news.
bool hasChangedSince(Time began, Time ctime, Time now);
// Whether a directory that had `before` has been changed by anything but a restore that was giving it `saved`.
bool wasChangedByOthers(const Attributes& before, const Attributes& saved, const Attributes& found);
// What to give a directory that the restore has made: `saved`, but for an owner, a mode or an ACL that others have set.
Attributes withRightsSetByOthers(Attributes saved, const Attributes& found, bool has_own_owner);

// Whether the rule lets a saved object take the name of one that differs from it.
bool mayReplace(Overwrite rule, const Attributes& saved, const Attributes& found);
Decision decideOnFile(Overwrite rule, const Attributes& saved, const Attributes& found, const Evidence& evidence);

struct DirectoryFacts {
  uint32_t own_user = 0;                // as the target shows what this restore makes
  bool whole = true;                    // it is itself restored, and not just on the way to a chosen path
  bool on_record = false;               // as one that a restore has made, and not finished
  bool recent = false;                  // it has changed since this restore first began
  bool anothers = false;                // it is only on the way, and another restore has yet to finish it
  std::optional<uint32_t> closed_mode;  // that it had before this restore reopened it
};

enum class Entering : uint8_t {
  kAsUnfinished,
  kAsForeign,
  kReopen,    // its mode shuts its own user out
  kTakeOver,  // first: its owner could read what is put there
  kStayOut,
};

// For a directory that is there already.
Entering decideOnDirectory(Overwrite rule, const Attributes& saved, const Attributes& found, DirectoryFacts facts);
// What one that is reopened gets back.
uint32_t modeToGiveBack(const Attributes& saved, const Attributes& found, const DirectoryFacts& facts);

}  // namespace restoring
}  // namespace sheaf
