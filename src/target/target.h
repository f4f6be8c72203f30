#pragma once

// The filesystem that is restored to, as a few primitives. What to do with them is decided in restore/.
//
// Calls wait as fibers, and many run at once. None follows a symlink or leaves the root. Trouble with one object
// throws TargetError, and a server that is out of reach throws Error(kUnavailable).

#include <functional>
#include <memory>
#include <set>
#include <span>
#include <string>

#include "base/error.h"
#include "base/throttle.h"
#include "model/attributes.h"
#include "simfs/client/types.h"

namespace sheaf {

struct TargetError {
  int error = 0;  // an errno
};

// A mount point that Target::expectMounts() has named is bare.
class MountAway : public Error {
 public:
  explicit MountAway(const std::string& message) : Error(Fault::kUnavailable, message) {}
};

[[noreturn]] inline void failAsAway(const std::string& location) {
  fail(Fault::kAway, "{} is not the directory that this restore began in: has that been moved, or is it mounted here?",
       location);
}

inline void requireSuccess(int error) {
  if (error != 0) throw TargetError{error};
}

// Whatever is set changes.
struct Adjustment {
  std::optional<uint32_t> owner;
  std::optional<uint32_t> mode;
  std::optional<uint32_t> project;
  std::optional<Time> mtime;
  std::optional<Bytes> mark;  // a directory's kUnfinishedMark, if the target takes xattrs
};

struct ReadBack {
  Attributes attributes;  // what the target holds now
  int error = 0;          // the errno of the first thing that it refused. Other things it drops without a word.
};

using simfs::ChangeTimes;

// A file as it was just before it was judged.
struct LastLook {
  // The ctime is left out, since a rename moves it.
  bool isLike(const LastLook& other) const {
    const auto looks = [](const Attributes& a) { return std::tie(a.mode, a.uid, a.gid, a.size, a.mtime, a.xattrs); };
    return looks(status) == looks(other.status) && data_version == other.data_version;
  }

  Attributes status;  // with the xattrs
  std::optional<uint64_t> data_version;
};

class TargetObject;

// Where a file is going to be moved. It may decide the file's server and its default layout.
struct Destination {
  TargetObject* directory = nullptr;
  ByteView name;
  bool may_have_defaults = false;
  bool made_alone = false;         // nobody else makes files in the directory that it is made in
  bool needs_its_servers = false;  // whatever TargetOptions::any_servers says
  ObjectId fence;                  // with Habits::checks_fences: once this directory has been removed, nothing is made
};

struct FoundStatus {
  ObjectId id;
  Attributes status;
};

// For TargetObject::readAhead().
struct ExpectedFile {
  ByteView name;
  uint64_t size = 0;
  Time mtime;
};

// An open object of any type. One fiber at a time may use a file; a directory may be shared.
class TargetObject {
 public:
  virtual ~TargetObject() = default;

  // It leads to this object at least until it, or a directory above it, is moved. See Target::leadsTo().
  virtual const Handle& handle() const = 0;
  virtual FileType type() const = 0;
  // If not, its id tells it only from objects that are open at the same time, and its handle goes by its path alone.
  virtual bool hasLastingId() const { return true; }
  // False if this user cannot have made it. Some mounts show all that is made as another user's.
  virtual bool mayBeOwn() const = 0;
  // Whether this machine's clock gives it its times.
  virtual bool isLocal() const { return true; }
  // Empty unless each of its servers has a clock of its own.
  virtual ChangeTimes changeTimes() { return {}; }
  // Every write changes it. Nothing where the target has no such thing, and for all but regular files.
  virtual std::optional<uint64_t> dataVersion() { return std::nullopt; }
  LastLook look() {
    LastLook seen{status(), dataVersion()};
    if (seen.status.type != FileType::kDirectory) seen.status.xattrs = attributes().xattrs;
    return seen;
  }

  // At least the type, mode, owner, size, times and link count, for one request at most, and from no client's cache.
  virtual Attributes status() = 0;
  virtual Attributes attributes() = 0;
  // Sets as much as the target takes, and removes what `wanted` lacks. It comes after the last write.
  virtual ReadBack setAttributes(const Attributes& wanted) = 0;
  virtual void adjust(const Adjustment& change) = 0;

  // The room for more beside it, under its quota. Nothing if the target does not tell.
  virtual std::optional<uint64_t> freeBytes() { return std::nullopt; }

  // For regular files. Holes, and all past the end, read as zeros. What has been written back is read from the disk.
  virtual Bytes read(Span range) = 0;
  // The first offset from `offset` on that may hold data, or UINT64_MAX.
  virtual uint64_t nextData(uint64_t offset) = 0;
  // Writes the contents, and makes the file at least `size` long.
  virtual void write(const Contents& contents, uint64_t size) = 0;
  // A hint that many walkers are about to write all of these spans.
  virtual void allot(const std::vector<Span>& /*spans*/) {}
  // Ends all changes to a file. Only then are they sure to have worked, and to be covered by Target::sync().
  virtual void close() = 0;
  // Whether close() has made its contents durable already.
  virtual bool syncsOnClose() const { return false; }

  // For directories. Null if there is no such name.
  virtual std::unique_ptr<TargetObject> lookUp(ByteView name) = 0;
  // The status() of what has that name, if anything does.
  virtual std::optional<Attributes> statusOf(ByteView name) {
    const std::unique_ptr<TargetObject> object = lookUp(name);
    return object ? std::optional(object->status()) : std::nullopt;
  }
  // The same of several names in one go, with the ids. Empty where that saves nothing, and if any is missing or fails.
  virtual std::vector<FoundStatus> statusesOf(std::span<const ByteView> /*names*/) { return {}; }
  // With Habits::reads_ahead, by the one fiber that uses this directory: a hint that these files are about to be looked
  // up and read, if they are as expected.
  virtual void readAhead(std::span<const ExpectedFile> /*files*/) {}
  // Whether anything has that name but `file`, as it was seen.
  bool holdsAnother(ByteView name, const TargetObject& file, const LastLook& seen) {
    const std::unique_ptr<TargetObject> found = lookUp(name);
    return found && ((file.hasLastingId() && found->handle().id != file.handle().id) || !found->look().isLike(seen));
  }
  // Whether it is on another mount or subvolume than the directory that holds it.
  virtual bool liesApartFrom(const TargetObject& /*parent*/) const { return false; }
  // The names as the target spells them, until `visit` returns false.
  virtual void list(const std::function<bool(ByteView)>& visit) = 0;
  // An empty object of any type, with its layout as far as the target takes it, since that cannot be set later. A
  // directory also gets its mode and its kUnfinishedMark. The rest is for setAttributes(). Null if the name is taken.
  virtual std::unique_ptr<TargetObject> create(ByteView name, const Attributes& attributes,
                                               const Destination& destination) = 0;
  // What a name in this directory must start with, for a move from it to `destination` to be cheap.
  virtual Bytes prefixNear(const Destination& /*destination*/) const { return {}; }
  // The layout of a directory in which a file is made on the same server as one of the same name is in this one.
  virtual Layout layoutOfTwin() { return {}; }
  // These three return 0 or an errno. A name that is taken, and not to be replaced, gives EEXIST.
  enum class IfTaken : uint8_t { kFail, kReplace };
  virtual int link(TargetObject& file, ByteView name) = 0;
  virtual int move(ByteView name, TargetObject& directory, ByteView new_name, IfTaken if_taken) = 0;
  // A file, or an empty directory.
  virtual int remove(ByteView name, FileType type) = 0;
  // A move over `holder`. It gives EEXIST if it can tell that the name holds anything but that, as it was seen.
  virtual int moveOver(ByteView name, TargetObject& directory, ByteView new_name, TargetObject& /*holder*/,
                       const LastLook& /*seen*/) {
    return move(name, directory, new_name, IfTaken::kReplace);
  }
  // The same, by exchanging the two. They are exchanged back if what has come out is not as it was seen, and otherwise
  // that is removed. It may give ENOTSUP even where mayExchange().
  virtual int exchangeFor(ByteView /*name*/, TargetObject& /*directory*/, ByteView /*new_name*/,
                          TargetObject& /*holder*/, const LastLook& /*seen*/) {
    return ENOTSUP;
  }
  virtual bool mayExchange() const { return false; }

  // With Habits::makes_files_in_veil, for a regular file. As create() and remove() in a directory below this one, but
  // they do nothing once the fence has been removed and that directory moved out. Null after any failure.
  virtual std::unique_ptr<TargetObject> createBelow(const Attributes& attributes, const Destination& destination) = 0;
  virtual void removeBelow(ObjectId fence, const Handle& directory, ByteView name) = 0;
};

class Target {
 public:
  // How to use it well.
  struct Habits {
    size_t width = 16;  // calls in flight in one process
    // The stripes of a directory that all processes can make files in at once. With 0, making a file locks its
    // directory, so each maker needs its own.
    uint32_t shared_directory_stripes = 0;
    // A directory may be on another mount, or under another quota or key than the root.
    bool has_borders = true;
    // A new tree is best built out of sight and then moved, which takes ids that last.
    bool veils = false;
    // A small file can be made there under its own name. Otherwise only a staging area keeps a late walker out.
    bool makes_files_in_veil = false;
    // Its servers can refuse a change once a directory with the shared stripes has been removed.
    bool checks_fences = false;
    // A listing tells the client what each name leads to, which saves a request for each one that is looked up next.
    bool listing_saves_lookups = false;
    // A disk serves the small files of one directory sooner if it is asked for them together.
    bool reads_ahead = false;
    // What is written waits in this machine's memory for a sync, while the disk idles.
    bool holds_writes_back = true;
    // Each of its servers stamps changes by a clock of its own.
    bool has_many_clocks = false;
    // A loss of power can take one change of a name, and leave a later one that another server has made.
    bool commits_apart = false;
    // A machine adds the names of a directory one by one, and each waits for a server. So one with more than these
    // takes long, whatever else is idle.
    size_t huge_names = SIZE_MAX;
  };

  virtual ~Target() = default;
  virtual Habits habits() const = 0;
  virtual Handle root() const = 0;
  // Tells the root from one with the same id on another filesystem, at all times and on all machines. May be empty.
  virtual Bytes filesystem() { return {}; }
  // From then on no call leads beneath these mount points, which are paths from the root: it throws MountAway.
  virtual void expectMounts(const std::set<Bytes>& /*points*/) {}
  // From then on the handles of what was in `veil` also lead to it once it has been moved to the root.
  virtual void forward(const Handle& /*veil*/) {}
  // Null if the object is not there any more.
  virtual std::unique_ptr<TargetObject> open(const Handle& handle, FileType type) = 0;
  // Throws Error(kAway) unless the target's location still leads to its root.
  virtual void requireAtLocation() {}
  // Likewise, and whether the names by which the directory was found still lead from there to it.
  virtual bool leadsTo(const TargetObject& /*directory*/) { return true; }
  // Makes durable whatever this process has done so far. Once that has failed, or the mount has died, it always throws.
  // Error(kUnavailable) if a server may have lost some of it: a new process does that work again.
  virtual void sync() = 0;
  // For a target that tries a dead server again by itself: the caller has other work, so a call should soon throw.
  virtual void limitRetries() {}
  // The target pays for its own requests. Bytes are the caller's to pay for.
  virtual Throttle& throttle() = 0;
};

struct TargetOptions {
  std::string location;  // from resolveTarget()
  bool layouts = true;   // or layouts and project ids are neither set nor read
  bool any_servers = false;
};

// A location as every process can use it: a URL, or an absolute path without links. It need not exist. A link on
// the way that belongs to neither this user nor root is refused.
// With kKept, a link that has the last name is itself the location.
enum class LastLink : uint8_t { kFollowed, kKept };
std::string resolveTarget(const std::string& typed, LastLink last = LastLink::kFollowed);

// Whether two paths lead to one object, through any links and mounts. False from when one has not answered for a while:
// a source is often restored just because its server is gone.
bool isSamePlace(const std::string& one, const std::string& other);
// If one of the two directories holds the other: `place`, by the path that `target` is reached by. Otherwise `place`.
std::string spelledAs(const std::string& target, const std::string& place);

// The first follows links.
bool isTargetDirectory(const std::string& location);
bool isTargetLink(const std::string& typed);

// If the root is missing, it is made with the mode and the layout of `if_missing`; without that, it throws
// Error(kNotFound).
std::unique_ptr<Target> openTarget(const TargetOptions& options, const std::optional<Attributes>& if_missing = {});

}  // namespace sheaf
