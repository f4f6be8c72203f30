#pragma once

// Ground truth, arranged by object. It holds what has changed, and computes the rest.

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "simfs/truth/truth.h"

namespace sheaf::simfs {

constexpr Stamp kForever = UINT64_MAX;

// The time of a run.
struct Window {
  Stamp from = 0;
  Stamp to = kForever;

  bool meets(Stamp start, Stamp end) const { return start <= to && end > from; }
  bool liesWithin(Stamp start, Stamp end) const { return start <= from && end > to; }
};

// One object holding one name.
struct Tenure {
  Id parent = 0;
  Bytes name;
  Stamp from = 0;
  Stamp until = kForever;
};
using Tenures = boost::container::small_vector<Tenure, 1>;

// All that has happened to one object, each list in order.
struct Trail {
  struct Inode {
    Stamp stamp = 0;
    Bytes attributes;  // encoded, which is a fifth of the size
  };
  struct Write {
    Stamp stamp = 0;
    DataEvent event;  // without its bytes
    Bytes bytes;
  };
  struct Mtime {
    Stamp stamp = 0;
    int64_t seconds = 0;
  };

  Id id = 0;
  Tenures tenures;
  std::vector<Inode> inodes;
  std::vector<Write> writes;
  std::vector<Mtime> entry_times;  // when a directory's names changed
};

// Safe to use from many threads.
class History {
 public:
  explicit History(Truth& truth);

  const Generator& generator() const { return generator_; }

  // Every object that ever existed has a number below this. Some numbers have no object.
  uint64_t numbers() const { return generator_.names() + trails_.size(); }
  std::optional<uint64_t> numberOf(Id id) const;
  Id objectNumbered(uint64_t number) const;

  // Null if nothing has happened to it.
  const Trail* trail(Id id) const;
  // The names that an object had at some time in the window.
  Tenures tenures(Id id, Window window) const;
  // Includes whatever ever had this name.
  std::vector<Id> holders(Id directory, ByteView name) const;
  // Whether `test` holds for the object, or for a directory that it was below at some time in the
  // window. Nothing above `top` is tested.
  bool anyAbove(Id id, Id top, Window window, const std::function<bool(Id)>& test) const;
  // A path that the object had at about that time, for messages.
  Bytes pathOf(Id id, Window window) const;

 private:
  Tenures firstTenures(Id id) const;
  Trail& trailFor(Id id);
  void addName(Stamp stamp, const NameEvent& event);

  const Generator& generator_;
  std::deque<Trail> trails_;
  absl::flat_hash_map<Id, uint64_t> trail_indexes_;
  absl::flat_hash_map<size_t, boost::container::small_vector<Id, 1>> holders_;  // by the hash of the place
};

}  // namespace sheaf::simfs
