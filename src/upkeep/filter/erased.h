#pragma once

// A copy remembers what it has erased, since its origin may carry that on from night to night. What a backup has stored
// anew from the source is not what was erased, here as in the origin (journal/sifted-pulls.md).
//
// - Of an object that has lost all of its names, a later snapshot has it still if it has the same stored contents, or
//   the very same rows. Mode::kEraseAgain takes that out under any name, for all erasures at once.
// - If other names were to stay, only the selection tells which. So Mode::kLeaveAgain is for one erasure, and takes out
//   what is still at its path, or has its owner.
//
// What a pull chooses by itself is a *guess*: it may as well be new work, or meant to stay. It is remembered apart,
// until a repetition of the erasure accepts it.
//
// Every repository remembers the *tops* of what it has erased, since later backups may be told to exclude those.

#include "upkeep/filter/tasks.h"

namespace sheaf::filter {

// A part of what one erasure remembers. Fields may only be appended.
struct ErasedPart {
  std::vector<std::pair<Bytes, Time>> rows;  // of kErasedRows
  std::vector<Bytes> names;                  // keys of kErasedNames
  std::vector<Bytes> contents;               // keys of kContents
  std::vector<Bytes> spared;                 // keys of kSpared
  std::vector<Bytes> tops;                   // keys of kTops
};

// What follows State::own_erased in the key of a part for each of the two modes, of one with tops, and of the
// Selection.
constexpr std::string_view kErasedPartName = "part-";
constexpr std::string_view kLeftPartName = "left-";
constexpr std::string_view kErasedTopsName = "tops-";
constexpr std::string_view kErasedSelectionName = "selection-";
// It follows the name of a part that is a guess.
constexpr std::string_view kGuessMark = "guess-";

// The rest is for the filter's tasks.

// Unless it is empty.
void remember(Tools& tools, const ErasedPart& part);

// The keys of kErasedRows that every erased object has one of: it has lost all of its names, or it has kept some.
// Their time is that of the erasure.
inline Bytes whollyKey(ObjectId id) { return idKey(id) + 'w'; }
inline Bytes partlyKey(ObjectId id) { return idKey(id) + 'p'; }
// Any other such key.
Bytes markOf(Tools& tools, ObjectId id, ByteView what);
// A key of kErasedNames.
Bytes nameMark(Tools& tools, ByteView backlink);
// No full backup of the filter's snapshots is later.
Time timeOfErasure(const State& state);
// The place of the one that has started last.
size_t latestOf(const State& state, const SnapshotSet& snapshots);

using ErasedRows = std::map<Bytes, Time>;
ErasedRows erasedRowsOf(Tools& tools, ObjectId id);
// Those in which a full backup has seen the object since it was erased. It stores contents anew, but not equal rows.
SnapshotSet whereSeenAnew(Tools& tools, ObjectId id, const ObjectVersions& object, const ErasedRows& erased);

// How the keys of the tops with that name begin.
Bytes topPrefix(Tools& tools, ByteView name);
inline Bytes topKey(Tools& tools, ObjectId directory, ByteView name) {
  return topPrefix(tools, name) + idKey(directory);
}

}  // namespace sheaf::filter
