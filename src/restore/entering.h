#pragma once

// Directories that the target has already: whose they are, and how a restore gets in. Calls throw TargetError.

#include "model/unfinished.h"
#include "restore/restore.h"

namespace sheaf::restoring {

// What a directory is made with.
Attributes unfinishedDirectory(const Layout& layout, const StagingNames& names, ByteView name = {});
// Whether this restore has made the directory under another name, which the target spells alike.
bool wasMadeAsAnother(TargetObject& parent, ByteView name, TargetObject& directory, const StagingNames& names);

// That a restore has made it in sight, and builds its new subdirectories in the veil.
Bytes noteOnVeilBelow(const Handle& directory);
// Whether it is this user's, who may not enter or list it.
bool isClosedToThisOwner(const Attributes& directory);

// Whether it holds nothing but what a new filesystem does, and staging areas.
bool isEmpty(TargetObject& directory);

// What the snapshot has in place of a directory that its run did not see.
enum class Substitute : uint8_t {
  kNone,
  kEmpty,    // for a mount that was not crossed. Even its attributes are not that mount's.
  kEarlier,  // what an earlier run saw there, before a mount or a lock hid it
};
Substitute substituteFor(SnapshotReader& snapshot, ObjectId directory);
// Whether the target is where the snapshot had its top.
bool isInPlace(const RestoreParameters& parameters);
// Whether the target may hold saved names that a wave does not restore, or names outside it be those of saved files.
bool seesOnlySomeNames(const RestoreParameters& parameters);
// Whether this is a restore in place, and its top is such an earlier directory or lies below one.
bool isTopUnseen(SnapshotReader& snapshot, const RestoreParameters& parameters);

// `whole` is false for a directory that is only on the way to a path. In a restore in order, that is restored too.
inline bool isSelected(const RestoreParameters& parameters, bool whole) { return whole || !parameters.selective; }
// Whether it was there already, and the rule gives it the saved attributes if it is an original.
inline bool overwritesAttributes(const RestoreParameters& parameters, const TargetDirectory& directory, bool whole,
                                 const Attributes& saved) {
  return !isOwn(directory.origin) && !isBeingRestored(saved) && isSelected(parameters, whole) &&
         ruleIn(directory, parameters) != Overwrite::kNever;
}

// The directory as it is for one of its names, if another restore was at work on that first. `key` is its nameKey().
std::optional<TargetDirectory> withSharedBeginning(const TargetDirectory& directory,
                                                   const RestoreParameters& parameters, ByteView key);
// Likewise for asking whether a directory has come later, if another restore was at work below that first.
inline TargetDirectory asOnSharedWay(const TargetDirectory& judged, const RestoreParameters& parameters,
                                     const Place& place) {
  return withSharedBeginning(judged, parameters, nameKey(place.parent, place.name + '/')).value_or(judged);
}
// Sets `places.begun`.
void findSharedPlaces(SnapshotReader& snapshot, RestoreParameters& parameters);

// For one with the unfinished mode. The mark must go before a mode that forbids that, and before xattrs that need its
// room. By then the directory has its saved time.
bool hasJustLostItsMark(const Attributes& saved, const Attributes& found);
// `parent` is the origin of the directory that holds it.
DirectoryFacts factsOf(TargetObject& directory, const Attributes& saved, const Attributes& found, Origin parent,
                       bool whole, const RestoreParameters& parameters);

// Before anything is put into the directory, which would make a user's look as recent as one of the restore's own.
void settleWhoseItIs(Staging& staging, const TargetObject& directory, const Attributes& found, DirectoryFacts& facts);

// Makes a directory this user's own and private. False if this user may not.
bool takeOver(TargetObject& directory, const Attributes& found, uint32_t own_user);
// Likewise, and from then on it counts as one that this restore has made.
bool adopt(TargetObject& directory, const Attributes& found, const RestoreParameters& parameters);
// Carries out a decision on a directory. Nothing if the restore must stay out of it.
std::optional<Origin> enter(TargetObject& directory, const Attributes& found, Entering entering, uint32_t own_user);

}  // namespace sheaf::restoring
