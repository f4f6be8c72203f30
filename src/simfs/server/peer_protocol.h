#pragma once

// A change that spans metadata servers is a two-phase commit. The server that logs it coordinates:
// it inspects and locks what it needs elsewhere, has the others prepare their parts, makes its own
// part and the decision in one journal block, and tells the others to finish. What is locked
// can't be read, so nobody sees half of a change. A server that holds locks for long asks the
// coordinator, and a change that the coordinator does not know was abandoned.

#include "simfs/truth/event.h"

namespace sheaf::simfs {

// Locked on server 0 while a directory changes its parent, so that no two such moves make a loop.
constexpr Id kRenameLock = UINT64_MAX;

struct ChangeId {
  uint32_t coordinator = 0;
  uint64_t number = 0;
  auto operator<=>(const ChangeId&) const = default;
};

// An object, and a name in it or none.
using LockKey = std::pair<Id, Bytes>;

// One server's part of a change.
struct Effects {
  std::vector<InodeEvent> inodes;
  std::vector<NameEvent> names;
};

// EDEADLK: another change has it locked.
struct Inspect {
  static constexpr Op kOp = Op::kInspect;
  ChangeId change;
  Id id = 0;
  Bytes name;  // empty for the inode
  bool lock = true;
};
struct Sight {
  Errno error = 0;
  Entry entry;
  InodeEvent inode;
  bool empty = false;  // of a directory's stripe
};

// The reply is a Prepared. EDEADLK: the locks were lost in a restart.
struct Prepare {
  static constexpr Op kOp = Op::kPrepare;
  ChangeId change;
  std::vector<LockKey> locks;
  Effects effects;
};

struct Prepared {
  Stamp stamp = 0;  // the change must come after it
  uint64_t life = 0;
};

struct Finish {
  static constexpr Op kOp = Op::kFinish;
  ChangeId change;
  Stamp stamp = 0;  // 0 abandons it
};

// kAskOutcome takes a change's number, and gives a stamp as in Finish, or EINPROGRESS.

}  // namespace sheaf::simfs
