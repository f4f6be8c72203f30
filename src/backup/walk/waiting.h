#pragma once

// The saved directories that a look sets aside until their project has its turn (backup/night/turns.h).

#include "backup/walk/walk.h"

namespace sheaf {

// A project's place in the order of turns. It is the value of its row in kTurnOrderTable, and the start of its keys in
// kWaitingTable. What lies in no project has the first, which is all zeros.
struct TurnRank {
  static constexpr size_t kBytes = 1 + 8 + kIdBytes + 8;
  static constexpr uint64_t kWhole = 1 << 30;

  bool is_long = false;
  uint64_t saved = 0;  // in seconds
  ObjectId project;
  uint64_t share = 0;  // of the source's entries, out of kWhole

  Bytes key() const;
  static TurnRank of(ByteView key);
};

// A row of kWaitingTable. The rank is followed by a directory's id, and for kOwed by that of an object below it.
struct Waiting {
  ObjectId id;
  Node::Takes takes = Node::kAll;
  std::optional<ListTask> listing;  // if tonight's walk has met it
};

// True if the listing has been set aside: since it is of a project's top, or since half of the night is over.
bool waitForTurn(Walk& walk, const ListTask& listing, Step& step);
bool waitIfLate(Walk& walk, const ListTask& listing, Step& step);
// For a directory that the last night has left.
void waitForTurn(Walk& walk, ObjectId directory, Node::Takes takes, Step& step);
// For a row of kOwedTable. True if the object lies in a directory that waits, whose names may be out of date.
bool waitBehindTurn(Walk& walk, ObjectId id, Step& step);

}  // namespace sheaf
