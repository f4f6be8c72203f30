#pragma once

// Ground truth, arranged by object. It holds what has changed, and computes the rest.

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <mutex>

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

// All that has happened to one object.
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
  // Of a directory, in the order in which its server applied them. A change that spans servers may
  // come after one with a later stamp.
  std::vector<Mtime> mtimes;
};

// Safe to use from many threads.
class History {
 public:
  // Reads the servers' journals side by side.
  History(const std::string& address, Truth& truth, unsigned threads);

  const Generator& generator() const { return generator_; }

  // Every object that ever existed has a number below this. Some numbers have no object.
  uint64_t numbers() const { return shards_.back().first_number + shards_.back().trails.size(); }
  std::optional<uint64_t> numberOf(Id id) const;
  Id objectNumbered(uint64_t number) const;
  // Calls `visit` with the numbers of one of `shares` shares of the objects. It may leave out those
  // with ids outside [from, to].
  void forNumbers(Id from, Id to, unsigned share, unsigned shares, const std::function<void(uint64_t)>& visit) const;

  // Null if nothing has happened to it.
  const Trail* trail(Id id) const;
  // Every trail has one of the numbers that follow the generator's.
  const Trail& trailNumbered(uint64_t number) const;
  // The names that an object had at some time in the window.
  Tenures tenures(Id id, Window window) const;
  // Includes whatever ever had this name.
  std::vector<Id> holders(Id directory, ByteView name) const;
  // Whether `test` holds for the object, or for a directory that it was below at some time in the
  // window. Nothing above `top` is tested.
  bool anyAbove(Id id, Id top, Window window, const std::function<bool(Id)>& test) const;
  // Whether the file or directory gave I/O errors at some time in the window.
  bool wasFailing(Id id, Window window) const;
  // Whether the server may have been down at some time in the window.
  bool wasDown(size_t server, Window window) const;
  // Whether anything was done to a change log at or after that time.
  bool logUpsetSince(Stamp stamp) const;
  // A path that the object had at about that time, for messages.
  Bytes pathOf(Id id, Window window) const;

 private:
  static constexpr size_t kShards = 256;

  // The mutex is needed only while the journals are read.
  struct Shard {
    std::mutex mutex;
    std::deque<Trail> trails;
    absl::flat_hash_map<Id, uint64_t> indexes;
    absl::flat_hash_map<size_t, boost::container::small_vector<Id, 1>> holders;  // by the hash of the place
    uint64_t first_number = 0;
  };

  // Neighbours share a shard, as they come together in a listing.
  static size_t shardOf(Id id) { return (serialOf(id) / 1024 + serverOf(id) * 17) % kShards; }
  Tenures firstTenures(Id id) const;
  template <typename Change>
  void change(Id id, const Change& apply);
  void addName(Stamp stamp, const NameEvent& event);
  void addInode(Stamp stamp, const InodeEvent& event);
  void addWrite(Stamp stamp, DataEvent event);

  const Generator& generator_;
  std::vector<Shard> shards_{kShards};
  std::vector<std::map<Stamp, FaultEvent>> faults_{2 * kMaxServers};  // by server
};

}  // namespace sheaf::simfs
