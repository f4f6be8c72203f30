#pragma once

// What simfs's clients and servers agree on.

#include <map>
#include <string>
#include <vector>

#include "model/attributes.h"

namespace sheaf::simfs {

// Zero, or what went wrong with one object.
using Errno = int;

// Names one object for all time. Like a Lustre FID it tells where the object lives, and objects
// that were made together have close ids. Zero is no object.
using Id = uint64_t;

constexpr uint32_t kMaxServers = 256;  // of each kind
constexpr size_t kMaxNameBytes = 255;
constexpr size_t kMaxLinkTargetBytes = 4095;
constexpr size_t kMaxXattrBytes = 64 * kKiB;      // one value
constexpr size_t kMaxXattrTotalBytes = 1 * kMiB;  // of one object
constexpr uint64_t kStripeAlignment = 64 * kKiB;  // of stripe sizes and extent ends
constexpr size_t kMaxExtents = 16;
constexpr uint64_t kMaxFileBytes = uint64_t{1} << 62;
constexpr ByteView kAccessAcl = "system.posix_acl_access";

// From the low end: 44 bits of serial number, whether it was made after the start, its metadata
// server, and for a directory the number of further servers that it is striped over.
constexpr int kSerialBits = 44;
constexpr Id makeId(uint64_t serial, bool created, uint32_t server, uint32_t stripes = 1) {
  return (serial + 1) | Id{created} << kSerialBits | Id{server} << 45 | Id{stripes - 1} << 53;
}
constexpr uint64_t serialOf(Id id) { return (id & ((Id{1} << kSerialBits) - 1)) - 1; }
constexpr bool wasCreated(Id id) { return (id >> kSerialBits & 1) != 0; }
constexpr uint32_t serverOf(Id id) { return id >> 45 & 0xff; }
constexpr uint32_t stripesOf(Id id) { return (id >> 53 & 0xff) + 1; }

struct Entry {
  Id id = 0;
  FileType type = FileType::kUnknown;
  bool operator==(const Entry&) const = default;
};

// What a metadata server tells in one reply. Of `attributes`, the size is 0, the link target is
// empty, and the xattrs are the access ACL alone. A regular file's times may be behind those of its
// data (see merge()). Times are whole seconds. A directory always has one link.
struct Inode {
  Id id = 0;
  Attributes attributes;
  bool more_xattrs = false;
};

// What the data servers tell about a file, summed over its stripes.
struct DataState {
  uint64_t size = 0;
  uint64_t version = 0;          // only equality means anything; changes of metadata leave it alone
  std::optional<int64_t> mtime;  // of the last write, unless the time was set since
  std::optional<int64_t> ctime;
  bool operator==(const DataState&) const = default;
};

// When the servers last changed their parts of an object, each in nanoseconds by its own clock. 0 is never.
struct ChangeTimes {
  std::map<uint32_t, int64_t> metadata;
  std::map<uint32_t, int64_t> data;
};
// The mount tells them, encoded. It is in no list of xattrs.
constexpr const char* kChangeTimesXattr = "system.simfs.changed";

// Completes a regular file's size and times, as stat(2) would show them.
void merge(Attributes& attributes, const DataState& data);

// The stripes of all extents, each of which is one object on a data server.
size_t objectCount(const Layout& layout);

// Whatever is set changes. Setting a layout on anything but a directory does nothing, as on Lustre.
struct AttributeChange {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint32_t> project;
  std::optional<int64_t> mtime;
  std::optional<Layout> layout;  // a directory's defaults; its own striping stays
};

struct Record {
  enum Kind : uint8_t {
    kCreate,      // of any type: id, parent, name
    kLink,        // id, parent, name
    kUnlink,      // also of a directory: id, old_parent, old_name
    kRename,      // all fields; victim is what held the new name, or zero
    kAttributes,  // also xattrs: id
    kOpen,        // for writing: id
    kClose,       // after kOpen: id
    kStillOpen,   // for writing, when a reader asked: id, handles
    kLost,        // the server has lost some records before this one
  };
  Kind kind = kCreate;
  int64_t time = 0;  // by the server's own clock
  Id id = 0;
  Id parent = 0;
  Bytes name;
  Id old_parent = 0;
  Bytes old_name;
  Id victim = 0;
  uint32_t handles = 0;
  bool operator==(const Record&) const = default;
};

// The place between two records of one log.
struct LogPoint {
  uint64_t index = 0;  // how many records came before
  uint64_t hash = 0;   // of the record before
  bool operator==(const LogPoint&) const = default;
};

// "simfs://host:port/path". The address is that of any metadata server.
struct Url {
  std::string address;
  Bytes path;  // empty, or with a leading slash
};
// Throws Error(kUsage).
Url parseUrl(std::string_view url);

}  // namespace sheaf::simfs
