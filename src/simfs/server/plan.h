#pragma once

#include <map>
#include <tuple>

#include "simfs/server/locks.h"

namespace sheaf::simfs {

// Works out what one change does, without waiting and without changing anything. If it needs to see
// something on another server it stops with kNeedsPeer, and is run again once that has been fetched.
// What is local is never locked: the last run and the commit happen with nothing in between.
class Plan {
 public:
  static constexpr Errno kNeedsPeer = -2;

  // What a server hands out in turn.
  struct Counters {
    uint64_t objects = 0;
    uint32_t data_server = 0;
  };
  struct Home {
    const Namespace& names;
    const Locks& locks;
    const Shape& shape;
    uint32_t server;
    Counters& counters;
  };
  // The server, the object, the name, and whether it is locked.
  using Question = std::tuple<uint32_t, Id, Bytes, bool>;

  Plan(const Home& home, int64_t time) : home_(home), time_(time) {}

  // EAGAIN: something is locked.
  Errno run(Op op, ByteView request);

  // After kNeedsPeer, `question` goes into `sights` with its answer.
  Question question;
  std::map<Question, Sight> sights;

  Effects local;
  std::map<uint32_t, Effects> remote;
  std::vector<Record> records;
  Id subject = 0;  // what was made or opened
  uint64_t extra_operations = 0;

  // A server numbers the objects that it makes in a range of its own.
  static constexpr int kCounterBits = 36;

 private:
  Errno openForWriting(Id id);
  Errno create(const Create& request);
  Errno link(const Link& request);
  Errno unlink(const Unlink& request);
  Errno rename(const Rename& request);
  Errno exchange(const Rename& request, Entry moved, Entry other);
  Errno setAttributes(const SetAttributes& request);
  Errno setXattr(const SetXattr& request);

  Errno layOut(const Create& request, Attributes& attributes);
  Errno refuseLoop(Id moved, Id parent);
  Errno dropLink(Id id);

  Errno see(uint32_t server, Id id, ByteView name, Sight& sight, bool lock = true);
  Errno checkFence(Id fence) const;
  Errno getName(Id directory, ByteView name, Entry& entry);
  // A loss of power can leave a name without its object. That counts as free, and `dangling` gets its id.
  Errno getFreeName(Id directory, ByteView name, Id& dangling);
  // EEXIST unless there is no such object.
  Errno checkFree(Id holder);
  // Of a directory, from all stripes: the latest times, and whether all are empty.
  Errno getInode(Id id, Sight& sight);
  void putName(Id directory, ByteView name, Entry entry, Id previous);
  // Also moves the ctime.
  void putInode(InodeEvent inode);
  Effects& effectsOn(uint32_t server) { return server == home_.server ? local : remote[server]; }
  uint32_t serverOfStripe(Id id, uint32_t stripe) const;

  Home home_;
  int64_t time_;
  std::optional<uint64_t> serial_;  // kept, so that every run makes the same object
};

}  // namespace sheaf::simfs
