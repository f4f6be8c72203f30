#pragma once

// What a filesystem object is, in terms that every source, the catalog and every target share.

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/time.h"

namespace sheaf {

// Names one object for all time: it covers the filesystem and the generation, is the same on every
// machine, and survives renames. Objects made together should have close ids. Zero is no object.
struct ObjectId {
  uint64_t high = 0;
  uint64_t low = 0;
  auto operator<=>(const ObjectId&) const = default;
  explicit operator bool() const { return (high | low) != 0; }
};

// One name in one directory.
struct Place {
  ObjectId parent;
  Bytes name;
  auto operator<=>(const Place&) const = default;
};

enum class FileType : uint8_t { kUnknown, kRegular, kDirectory, kSymlink, kFifo, kSocket, kCharacter, kBlock };

struct Xattr {
  Bytes name;
  Bytes value;
  auto operator<=>(const Xattr&) const = default;
};

struct LayoutExtent {
  uint64_t end = 0;  // it starts where the one before ends; UINT64_MAX for the last
  uint64_t stripe_size = 0;
  uint32_t stripe_count = 0;
  Bytes pool;
  std::vector<uint32_t> servers;  // one for each stripe, or empty where the filesystem hides them
  bool operator==(const LayoutExtent&) const = default;
};

struct Layout {
  std::vector<LayoutExtent> extents;  // a file's own, or a directory's default for new files
  uint32_t directory_stripes = 0;     // a directory's own striping; 0 for none
  uint32_t default_directory_stripes = 0;
  Bytes native;  // what only the same kind of filesystem understands, tagged with its name
  bool operator==(const Layout&) const = default;
};

struct Attributes {
  FileType type = FileType::kUnknown;
  uint32_t mode = 0;  // the low twelve bits
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t links = 1;
  uint32_t project = 0;
  uint64_t size = 0;    // of a regular file; otherwise 0
  uint64_t device = 0;  // of a device node
  Time mtime;
  Time ctime;
  Bytes link_target;
  std::vector<Xattr> xattrs;  // sorted by name; ACLs are the system.posix_acl_* ones
  Layout layout;
  bool operator==(const Attributes&) const = default;
};

struct Span {
  uint64_t offset = 0;
  uint64_t size = 0;
  bool operator==(const Span&) const = default;
};

// Part of a file. `bytes` is the spans' bytes one after another; the rest is holes.
struct Contents {
  std::vector<Span> spans;
  Buffer bytes;
  bool operator==(const Contents&) const = default;
};

// How any process reaches an object again. A source that opens by id can do without `hint`, but needs it to prove
// a deletion.
struct Handle {
  ObjectId id;
  Bytes hint;
};

// What became of a call on one object. A server that is out of reach is no outcome of an object:
// after a few seconds the call throws Error(kUnavailable).
struct [[nodiscard]] Outcome {
  enum Code : uint8_t {
    kOk,
    kAbsent,       // not under that name, or not where its handle says: it may live on elsewhere
    kDeleted,      // proved to exist no more
    kBusy,         // it changed while it was read
    kOffline,      // reading would recall it from tape; the attributes are valid
    kMountPoint,   // another filesystem, not to be crossed; the id and the attributes are valid
    kStaleCookie,  // list the directory again from its start
    kExists,       // a restore found the name taken, and left it
    kInexact,      // restored, but the target would not take all of its attributes or its layout
    kFailed,
    kHidden,  // what it holds is locked away, or no longer mounted; the id and the status are valid
  };
  Code code = kOk;
  int error = 0;  // an errno, with kFailed and kInexact
  bool ok() const { return code == kOk; }
  bool gone() const { return code == kAbsent || code == kDeleted; }
};

}  // namespace sheaf
