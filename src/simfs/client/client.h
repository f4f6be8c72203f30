#pragma once

// simfs's client library. Calls wait as fibers, and many run at once; requests that are made at
// about the same time travel together. Nothing is cached, and no permissions are checked.
//
// A call returns an errno for what is wrong with an object: ENOENT for a name or an id that is gone.
// A server that is out of reach for `patience` throws Error(kUnavailable). Shorter outages and
// restarts are ridden out, and no change is made twice. A change that threw may have been made.

#include <boost/container/small_vector.hpp>
#include <memory>

#include "base/fiber.h"
#include "base/network.h"
#include "base/throttle.h"
#include "simfs/client/lives.h"
#include "simfs/client/settings.h"

namespace sheaf::simfs {

class Channel;

// Cookies that can be computed ascend, and spread evenly over [0, kEndCookie).
constexpr uint64_t kEndCookie = uint64_t{1} << 63;

struct ListedEntry {
  Bytes name;
  Entry entry;
  uint64_t next_cookie = 0;  // of the entry after this one, or kEndCookie
};

struct Page {
  std::vector<ListedEntry> entries;
  uint64_t resume = kEndCookie;  // where the next page starts; names that collide are never parted
};

enum class Access : uint8_t { kRead, kWrite };

// An open regular file. Its data stays readable after its last name has gone.
struct File : Inode {
  Access access = Access::kRead;
};

struct ClientOptions {
  Duration patience = 5s;
  Network* network = &tcpNetwork();
  // Once a server is out of reach, calls throw at once until it answers again.
  bool remembers_outages = false;
  // Once a server is found in another life, changes fail with EIO and are not sent: they may build on lost ones.
  bool changes_in_one_life = false;
  // Likewise, but only for changes of attributes that were asked for before it was found.
  bool attributes_in_one_life = false;
  // It may shorten the patience with a server that is silent. One that refuses connections gets an eighth of it.
  std::function<Duration()> longest_wait = [] { return Duration::max(); };
  // Told of each request that a server has worked on. Servers are counted from the first metadata server.
  std::function<void(uint32_t server, Duration)> note_round_trip;
  // Clients that share it sync one another's changes.
  std::shared_ptr<Lives> lives = std::make_shared<Lives>();
};

struct Rename;
struct Welcome;

class Client {
 public:
  // Asks the server at `address` about the cluster. Others are connected to on first use.
  explicit Client(const std::string& address, const ClientOptions& options = {});
  // Asks nobody.
  Client(Welcome welcome, const ClientOptions& options);
  ~Client();

  const Cluster& cluster() const { return cluster_; }
  // Of the server that was asked, at that time.
  const Settings& settings() const { return settings_; }
  // The requests made so far to metadata servers.
  uint64_t operations() const;
  // Each request to a metadata server is paid for from this. Bytes are the caller's to pay for.
  Throttle& throttle() { return throttle_; }

  // One operation each, on each stripe of a striped directory where that matters.
  Errno lookUp(Id directory, ByteView name, Entry& entry);  // ".." is the parent
  // The same for a client that holds locks (cached.h). The type stays unknown unless that server has the whole inode.
  Errno lookUp(Id directory, ByteView name, uint64_t holder, Inode& inode);
  // Likewise for several names at once. It gives the first error.
  Errno lookUp(Id directory, std::span<const ByteView> names, uint64_t holder, std::span<Inode> inodes);
  Errno getAttributes(Id id, Inode& inode);
  // All of them, the ACLs included, sorted by name.
  Errno getXattrs(Id id, std::vector<Xattr>& xattrs);
  Errno readLink(Id id, Bytes& target);
  // About `most` entries from `cookie` on; 0 is the start. ESTALE: list again from the start.
  // If a stripe fails, the page holds the other stripes' entries and the result is EIO.
  Errno list(Id directory, uint64_t cookie, size_t most, Page& page);
  // Any type can be opened for reading. Opening for writing, and the close after it, are logged.
  Errno open(Id id, Access access, File& file);
  Errno close(const File& file);

  // Several operations, for those who don't count them.
  Errno resolve(ByteView path, Entry& entry);  // from the root, following no symlink
  Errno stat(Id id, Attributes& attributes);   // whole: size, times, link target and xattrs
  Errno getChangeTimes(Id id, ChangeTimes& times);

  // As in Batch, and waiting.
  Errno getData(const Inode& file, DataState& state);
  Errno read(const File& file, Span range, Contents& contents);
  Errno write(const File& file, uint64_t offset, ByteView bytes, bool keep_mtime = false);
  // One operation for each stripe. Like a write it is not atomic across them.
  Errno truncate(const File& file, uint64_t size, bool keep_mtime = false);

  // Makes an object of any type from `attributes`, of which size, links and ctime are ignored, and
  // an mtime is used only if `set_mtime`. It costs one operation, and one more for each xattr.
  // Layouts: without extents a file gets its directory's default, and a directory inherits that;
  // with `set_mtime` (a restore) a directory inherits nothing. An extent whose servers are missing
  // or don't all exist is placed anew, and stripe counts are cut to the servers that there are.
  // `made` is what a server would tell of it. With Access::kWrite a regular file is left open.
  // A `fence` is a directory that is striped over all servers. Once that has been removed, the call gives ENOENT. It
  // stands for the locks on a path, which a Lustre client loses when a directory on it is moved.
  Errno create(Id directory, ByteView name, const Attributes& attributes, bool set_mtime, Access access, File& made,
               Id fence = 0);
  Errno link(Id id, Id directory, ByteView name);
  // Also of an empty directory.
  Errno unlink(Id directory, ByteView name, Id fence = 0);
  // Atomic, also across servers. Without `replace` a name that is taken gives EEXIST.
  Errno rename(Id old_directory, ByteView old_name, Id directory, ByteView name, bool replace = true);
  // Likewise, the two change places. EINVAL for a directory. It is logged as a rename, and a link of what that
  // replaced.
  Errno exchange(Id old_directory, ByteView old_name, Id directory, ByteView name);
  // Setting a regular file's mtime also costs one data operation for each stripe.
  Errno setAttributes(Id id, const AttributeChange& change);
  // No value removes it, or gives ENODATA.
  Errno setXattr(Id id, ByteView name, std::optional<ByteView> value);
  // Makes what the servers hold now safe against a loss of power. Changes survive a killed server anyway. It vouches
  // for an earlier answer only if endedLives() is then still what it was before that request.
  void sync();
  uint64_t endedLives() const { return lives_->ended(); }

  // The change log of one metadata server. ENOTSUP: it keeps none. ENOENT: no such registration.
  // ERANGE: that part has been cleared, or lies beyond the end.
  Errno registerReader(uint32_t server, ByteView reader);  // one that exists stays as it is
  Errno deregisterReader(uint32_t server, ByteView reader);
  // A number that changes when the server has lost power, and with it perhaps its latest changes.
  Errno logLife(uint32_t server, uint64_t& life);
  // The point at `index`, or at the end.
  Errno logPoint(uint32_t server, ByteView reader, std::optional<uint64_t> index, LogPoint& point);
  // Appends the first records of [from, to): at least one, and some thousands at most.
  Errno readLog(uint32_t server, ByteView reader, uint64_t from, uint64_t to, std::vector<Record>& records);
  // This reader is done with the records before `index`.
  Errno clearLog(uint32_t server, ByteView reader, uint64_t index);
  // Has the server add a record for each file that is open for writing.
  Errno logOpenFiles(uint32_t server, ByteView reader);

  // For simfs's own tools. Metadata servers come first, then data servers.
  size_t serverCount() const { return channels_.size(); }
  Channel& channel(size_t server) { return *channels_[server]; }

 private:
  friend class Batch;

  Channel& metadataServer(Id id, uint32_t stripe = 0);
  Channel& serverOfName(Id directory, ByteView name);
  Channel& dataServer(uint32_t server);
  Channel& logServer(uint32_t server);
  Errno rename(const Rename& request);
  // A change that may span metadata servers. `made` is for a create.
  template <typename Request>
  Errno change(Channel& coordinator, const Request& request, Inode* made = nullptr);

  Cluster cluster_;
  Settings settings_;
  Throttle throttle_;
  std::shared_ptr<Lives> lives_;
  std::vector<std::unique_ptr<Channel>> channels_;
};

// Several requests of one fiber in flight at once. Each is still an operation of its own. Results
// are valid after wait(), and must live until then; arguments are copied at once. Destroying a batch
// forgets the replies, but the requests are still sent.
//
// One data server runs a client's requests in their order, and there is no order between servers.
// So getData, read, getData in one batch brackets the read only if the file has a single object.
class Batch {
 public:
  explicit Batch(Client& client) : client_(&client) {}
  Batch() = default;  // for send() alone
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;
  ~Batch();

  void open(Id id, File& file, Access access = Access::kRead);
  void getAttributes(Id id, Inode& inode);
  void getXattrs(Id id, std::vector<Xattr>& xattrs);
  void readLink(Id id, Bytes& target);
  void close(const File& file);

  // One operation for each stripe.
  void getData(const Inode& file, DataState& state);
  // The offset of the first data at or after `offset`, or UINT64_MAX. One operation for each stripe.
  void seekData(const File& file, uint64_t offset, uint64_t& next_data);
  // The data inside `range`, which may reach past the end. One operation for each stripe unit that
  // the range touches, and at least one for each MiB. At most kMaxReadBytes.
  void read(const File& file, Span range, Contents& contents);
  // Not atomic across stripes. With `keep_mtime` only the ctime moves. `ctime` is raised to what the replies tell.
  void write(const File& file, uint64_t offset, ByteView bytes, bool keep_mtime = false, Time* ctime = nullptr);
  void truncate(const File& file, uint64_t size, bool keep_mtime = false, Time* ctime = nullptr);

  // The first errno of any request. The batch can then be used again.
  [[nodiscard]] Errno wait();

  static constexpr uint64_t kMaxReadBytes = 256 * kMiB;

  // For simfs's own tools: any request of client/protocol.h, and where its reply goes.
  using Reader = void (*)(ByteView reply, void* result);
  template <typename Request>
  void send(Channel& channel, const Request& request, Reader reader = nullptr, void* result = nullptr);

 private:
  friend class Channel;
  friend class Client;

  struct Sent {
    Channel* channel;
    uint64_t number;
  };
  class SplitRead;

  template <typename Visit>
  void forEachObject(const Inode& file, const Visit& visit);
  void forgetMtime(const Inode& file);
  void forget();

  Client* client_ = nullptr;
  size_t waiting_ = 0;
  Errno error_ = 0;
  std::exception_ptr failure_;
  Signal done_;
  boost::container::small_vector<Sent, 4> sent_;
  std::vector<std::shared_ptr<SplitRead>> split_reads_;
};

}  // namespace sheaf::simfs
