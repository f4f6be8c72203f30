#pragma once

// A small filesystem in memory with one change log for each metadata server, which changes at random
// or as a test directs. It is no kinder than Lustre: logs have no common order and skewed clocks, a
// rename is logged once, and writes are not logged. Use it on fibers.

#include <functional>
#include <map>
#include <random>
#include <set>

#include "backup/run/stand_ins.h"
#include "source/source.h"
#include "support/readers.h"

namespace sheaf {

// How likely each kind of random change is.
struct ChurnMix {
  double create = 0;
  double mkdir = 0;
  double rename = 0;
  double link = 0;
  double remove = 0;
  double write = 0;  // through a handle that is open already, or one that it opens and closes
  double chgrp = 0;
  double hold = 0;  // opens a file for writing and leaves it open, or closes one
  double exchange = 0;
  double migrate = 0;  // an object, and at the next such changes all that is below it
  double rights = 0;   // a directory gets new ones only once, since none that come and go between two looks can be seen
};

constexpr ChurnMix kGrowingMix{5, 4, 2, 1};
constexpr ChurnMix kEvenMix{3, 2, 4, 1, 3, 2, 1, 1};

class MemoryFilesystem {
 public:
  // The root is what gets backed up. The top holds it and other things, which move in and out.
  static constexpr ObjectId kTop{1, 3};
  static constexpr ObjectId kRoot{1, 4};
  // A file of this size is full of bytes that cannot be compressed.
  static constexpr uint64_t kDenseBytes = 30'000;

  struct Options {
    size_t servers = 3;
    double skew = 0;         // of their clocks, in changes
    size_t names = 4;        // that random changes use in each directory: "a", "b", ...
    double large_share = 0;  // of new files, which are sparse and span several chunks
    bool logged = true;
    bool persistent = true;
    Cookies::Kind cookies = Cookies::kComputed;
    size_t page_entries = 1;
    size_t width = 4;
    bool lists_ids = true;   // whether a source says so
    int64_t clock_lag = 0;   // of its timestamps, in seconds
    bool hides_ids = false;  // in listings
    bool hides_types = false;
    double tag_share = 0;        // of new files, which hold a cache tag. The last of `names` is then that of a tag.
    bool hides_victims = false;  // half of the files that renames replace, from its log
    std::string_view identity = "memory";
    bool all_recent = false;         // as simfs has it for two days: versions are exact, but no file counts as settled
    int64_t young_seconds = 0;       // if set, a directory counts as settled only once its ctime is that old
    Duration stale_for{};            // as a source says of its cache
    int empty_listing = 0;           // the page with this number, counted from 1, ends its listing with no error
    bool tells_open_files = false;   // when a reader asks, as simfs does
    bool misses_opens = false;       // as Lustre: its log says that it may lack the opens of old handles
    bool logs_only_closes = false;   // with that, as Lustre's default mask
    uint64_t most_unread = 0;        // if set, its logs do not seek cheaply, and are long beyond so many records
    uint32_t owners = 1;             // the users who make its objects, by turns
    bool opening_is_a_call = false;  // of a directory, so that it can fail
    bool draws_rights = false;       // of what random changes make
    bool dates_names = false;        // as a mounted server: its listings are doubted, and held against its ctimes
    uint64_t capacity = 0;
    const char* cookie_salt = "";  // another gives all listings a new order, as a repair may
    bool all_alike = false;        // sources read the same bytes from every file and version, which no oracle expects
  };

  struct Object {
    Attributes attributes;  // `gid` counts changes of attributes
    uint64_t version = 0;
    std::set<Place> places;
    std::map<Bytes, ObjectId> children;
    uint32_t writers = 0;
  };

  struct Log {
    std::vector<Change> records;
    std::vector<uint64_t> hashes{1};          // of each position
    std::map<std::string, uint64_t> readers;  // how far each has cleared
    int64_t skew = 0;
    uint64_t life = 0;  // of its server, if it tells
  };

  MemoryFilesystem(uint64_t seed, const Options& options);

  // One random change, or none if the draw makes no sense. One in seven of its directories is closed to others.
  void change(const ChurnMix& mix);

  ObjectId make(const Place& place, FileType type, bool large = false);
  // Replaces what has the name. False if a filesystem would refuse.
  bool rename(const Place& from, const Place& to);
  // Swaps two names in one step. False if a filesystem would refuse.
  bool exchange(const Place& one, const Place& other);
  void link(ObjectId id, const Place& to);
  void remove(const Place& place);
  // With `resize`, a small file becomes a cache tag if there are such, or else large; any other becomes small.
  void write(ObjectId id, bool resize = false);
  void chgrp(ObjectId id);
  void chmod(ObjectId id, uint32_t mode);
  void setXattrs(ObjectId id, std::vector<Xattr> xattrs);
  void openForWriting(ObjectId id);
  void close(ObjectId id);
  void logOpenFiles(size_t log);
  // As a site's command lists them. Some of those that nobody writes have readers.
  std::vector<ObjectId> openFiles() const;
  // As when a client does not come back after the server's restart: its handles end, and nothing is logged.
  void dropHandles(size_t log);
  // Changes the id by which sources and logs know an object, as `lfs migrate -m` does. The record has one of its names.
  void migrate(ObjectId id);
  // That id, and the one that this class goes on using.
  ObjectId currentId(ObjectId id) const;
  static ObjectId firstId(ObjectId id) { return id && !isStandIn(id) ? ObjectId{kRoot.high, id.low} : id; }

  // The two ways to a gap. They close the files of that log, since nothing tells of a handle whose record is lost.
  void dropReaders(size_t log);
  void loseTail(size_t log, size_t records);

  const Object* find(ObjectId id) const;
  ObjectId at(const Place& place) const;
  const std::map<ObjectId, Object>& objects() const { return objects_; }
  bool isCache(ObjectId directory) const;
  bool holds(ObjectId directory, ObjectId id) const;
  // A test's harness calls the first once a run has taken its cuts. The second tells the versions that came after that.
  void noteCuts();
  bool isAfterCuts(ObjectId id, uint64_t version) const;
  void forgetCuts() { at_cuts_.reset(); }
  // Who could ever read that version of the file, by any path. Its owners count too.
  Readers readersOf(ObjectId id, uint64_t version) const;
  bool wasPublic(ObjectId id, uint64_t version) const { return readersOf(id, version)[0]; }
  // Whether it ever had that owner, mode and ACL together. Without an id, whether any object of that type had.
  bool hadRights(std::optional<ObjectId> id, const Attributes& rights) const;
  // Whether it was made or opened for writing after the cuts.
  bool isOpenedAfterCuts(ObjectId id) const { return at_cuts_ && opened_after_cuts_.contains(id); }
  size_t serverOf(ObjectId id) const { return id.low % logs.size(); }
  // What a file of this size holds in a version. Every span names the file and the version.
  static Contents contents(ObjectId id, uint64_t version, uint64_t size);

  Options options;
  std::vector<Log> logs;
  std::mt19937_64 random;
  // Runs at the start of every call of a source, which it names. It may wait, throw, and change things.
  std::function<void(std::string_view call)> before_call = [](std::string_view) {};
  // Whether a call on this object fails with EIO.
  std::function<bool(ObjectId)> failing = [](ObjectId) { return false; };
  uint64_t failures = 0;
  // Servers that sources cannot reach. Each object has a metadata server, and each file one of four data servers.
  std::optional<size_t> metadata_server_down;
  std::optional<size_t> data_server_down;
  std::function<bool()> is_down_for_caller = [] { return true; };
  void requireServer(size_t server) const;
  bool isOutOfReach(ObjectId id) const;
  std::vector<ObjectId> tags_closed;  // their directories, for each open or close for writing below the root
  // What captures of each version have given, unless they differ.
  std::map<std::pair<ObjectId, uint64_t>, std::optional<Attributes>> captured;
  // As on GlusterFS with a server down: neither listed nor found, with no error.
  std::set<ObjectId> withheld;
  std::vector<Pool::Member> members;     // what it tells as a pool, which it is if it has a capacity
  std::map<ObjectId, Time> shown_times;  // of directories, in the place of their own
  std::set<ObjectId> on_tape;
  std::set<ObjectId> leased;  // by a holder who never gives way
  // Directories with a mount on them. As on Linux, their ids still lead to what is covered.
  std::set<ObjectId> covered;
  // If set, they get the changes of each record, and make a source's log, in the place of `logs`.
  std::function<void(const std::vector<Change>&)> log_elsewhere;
  std::function<std::unique_ptr<ChangeLog>()> open_other_log;
  // Runs after every change, logged or not, once the filesystem is whole again.
  std::function<void(const Change&)> watch = [](const Change&) {};

 private:
  ObjectId make(const Place& place, Attributes attributes, bool large);
  Attributes nextAttributes(FileType type) const;
  void record(size_t server, const Change& change);
  void move(size_t server, Change change);
  void touch(ObjectId id, bool modified);
  void closeAll(size_t log);
  void noteIfTag(ObjectId id);
  Readers reachedBy(ObjectId id) const;
  void noteReaders(ObjectId top);

  std::map<ObjectId, Object> objects_;
  std::map<ObjectId, uint64_t> migrations_;  // how many each object has had
  std::map<std::pair<ObjectId, uint64_t>, Readers> readers_;
  std::map<ObjectId, std::vector<Attributes>> rights_;  // all that each has had
  std::optional<std::map<ObjectId, uint64_t>> at_cuts_;
  std::set<ObjectId> opened_after_cuts_;
  uint64_t last_id_at_cuts_ = 0;
  std::set<ObjectId> with_new_rights_;
  std::vector<ObjectId> migrating_;
  std::vector<Change> unlogged_;  // of the record that is being made
  bool record_goes_on_ = false;
  uint64_t last_id_ = kRoot.low;
  int64_t clock_ = 0;
};

}  // namespace sheaf
