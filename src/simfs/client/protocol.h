#pragma once

// The wire protocol. A message is a Header and a body in the encoding of base/codec.h. Replies may
// come in any order. Numbers in a header are little-endian.

#include <bit>
#include <cstring>

#include "base/codec.h"
#include "base/network.h"
#include "simfs/client/settings.h"

namespace sheaf::simfs {

static_assert(std::endian::native == std::endian::little);

constexpr uint32_t kProtocolVersion = 2;
constexpr size_t kMaxTransferBytes = 1 * kMiB;  // of one read, one write or one page
constexpr size_t kMaxMessageBytes = 16 * kMiB;

struct [[gnu::packed]] Header {
  uint32_t size = 0;  // of the body
  uint32_t tag = 0;   // a reply repeats its request's
  uint8_t code = 0;   // an Op, or in a reply an errno; EAGAIN asks for the same request again
};

// In place of the code 0: the server has charged nothing, since the client would have had the answer (cached.h).
constexpr uint8_t kFreeReply = 255;

enum class Op : uint8_t {
  // Any server's. They cost no time.
  kHello,
  kGetStats,
  kSetSettings,
  kSync,
  kGetShape,
  kAdvanceClock,
  kGetHistory,
  kGetLastOpens,  // of the connections that have been silent for so many seconds
  // A metadata server's.
  kLookUp,
  kGetAttributes,
  kOpen,
  kClose,
  kGetXattrs,
  kReadLink,
  kList,
  kLog,
  // Between metadata servers.
  kInspect,
  kPrepare,
  kFinish,
  kAskOutcome,
  // A data server's.
  kGetData,
  kSeekData,
  kRead,
  // Changes, whose bodies start with a Once. A reply ends with a ServerLife for each other server that took part.
  kChangeData,
  kOpenForWriting,
  kCloseAfterWriting,
  kCreate,
  kLink,
  kUnlink,
  kRename,
  kSetAttributes,
  kSetXattr,
  // Any server's. The reply is its part of the ChangeTimes.
  kGetChangeTime,
};
constexpr size_t kOpCount = static_cast<size_t>(Op::kGetChangeTime) + 1;
constexpr bool isChange(Op op) { return op >= Op::kChangeData && op <= Op::kSetXattr; }

// Lets a server see that it has made a change already.
struct Once {
  uint64_t number = 0;  // among the client's requests to this server
  uint64_t oldest = 0;  // the client will never repeat an earlier one
};

struct Hello {
  static constexpr Op kOp = Op::kHello;
  uint32_t version = kProtocolVersion;
  uint64_t client = 0;
};
struct Welcome {
  Cluster cluster;
  uint32_t server = 0;  // counting metadata servers first
  Settings settings;
};

template <Op op>
struct Plain {
  static constexpr Op kOp = op;
  uint64_t value = 0;  // mostly an id
};

inline uint64_t valueOf(ByteView plain) { return decode<Plain<Op::kHello>>(plain).value; }

struct Stats {
  Settings settings;
  uint64_t uptime_ns = 0;
  uint64_t busy_ns = 0;  // summed over slots
  uint64_t cpu_ns = 0;
  uint64_t operations = 0;
  std::vector<uint64_t> requests;  // by Op
  uint64_t bytes_read = 0;
  uint64_t bytes_written = 0;
  uint64_t journal_bytes = 0;
  uint64_t log_records = 0;  // ever logged
  uint64_t log_held = 0;
  uint64_t log_readers = 0;
  uint64_t receives = 0;  // reads from sockets, which tell how well requests are batched
};

struct SetSettings {
  static constexpr Op kOp = Op::kSetSettings;
  Settings settings;
};

// The reply to kSync, which starts a sync up to its offset and does not wait for it. The server's life follows. A
// client asks for that after each kHello, since older clients would refuse a longer Welcome.
struct SyncState {
  uint64_t written = 0;
  uint64_t durable = 0;
};

template <Op op>
struct Named {
  static constexpr Op kOp = op;
  Id directory = 0;
  ByteView name;
};

// The reply is a ListHead, then for each entry its cookie, id, type and name, then the next cookie.
struct List {
  static constexpr Op kOp = Op::kList;
  Id directory = 0;
  uint64_t cookie = 0;
  uint64_t most = 0;
};
struct ListHead {
  bool opaque = false;
  uint32_t epoch = 0;
};

struct LogRequest {
  static constexpr Op kOp = Op::kLog;
  enum Verb : uint8_t { kRegister, kDeregister, kPoint, kRead, kClear, kLoseTail, kDropReaders, kLogOpenFiles, kLife };
  Verb verb = kPoint;
  ByteView reader;
  std::optional<uint64_t> index;
  uint64_t to = 0;  // for kLoseTail, how many records
};

// The reply to kRead is, to its end, an offset, a size and the bytes for each run of data.
template <Op op>
struct DataRequest {
  static constexpr Op kOp = op;
  Id id = 0;
  uint32_t object = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// As on Lustre, the reply has the ctime that it gave the object. That to a request which was sent again is empty.
struct ChangeData {
  static constexpr Op kOp = Op::kChangeData;
  enum Kind : uint8_t { kWrite, kTruncate, kForgetMtime };
  Kind kind = kWrite;
  Id id = 0;
  uint32_t object = 0;
  uint64_t offset = 0;
  bool keep_mtime = false;
  ByteView bytes;
};

// As Layout::native, it keeps a new directory on the server that has its name.
constexpr ByteView kOnParentsServer = "simfs:parent";

struct Create {
  static constexpr Op kOp = Op::kCreate;
  Id directory = 0;
  ByteView name;
  ByteView attributes;  // encoded
  bool set_mtime = false;
  bool open = false;
  Id fence = 0;  // see Client::create()
};

struct Unlink {
  static constexpr Op kOp = Op::kUnlink;
  Id directory = 0;
  ByteView name;
  Id fence = 0;
};

struct Link {
  static constexpr Op kOp = Op::kLink;
  Id id = 0;
  Id directory = 0;
  ByteView name;
};

struct Rename {
  static constexpr Op kOp = Op::kRename;
  enum IfTaken : uint8_t { kFail, kReplace, kExchange };
  Id old_directory = 0;
  ByteView old_name;
  Id directory = 0;
  ByteView name;
  IfTaken if_taken = kReplace;
};

struct SetAttributes {
  static constexpr Op kOp = Op::kSetAttributes;
  Id id = 0;
  AttributeChange change;
};

struct SetXattr {
  static constexpr Op kOp = Op::kSetXattr;
  Id id = 0;
  ByteView name;
  std::optional<ByteView> value;
};

// The first number in a name, if it has one.
std::optional<uint64_t> numberIn(ByteView name);
// Which metadata server keeps a name.
uint32_t serverOfName(Id directory, ByteView name, uint32_t servers);

// An opaque cookie keeps this many bits of the hash.
constexpr uint32_t kOpaqueHashBits = 47;
uint64_t makeOpaque(uint64_t hash, uint32_t epoch);
// Nothing if it is stale.
std::optional<uint64_t> readOpaque(uint64_t cookie, uint32_t epoch);

// Returns where the message starts, for endMessage() once its body has been appended.
inline size_t beginMessage(Bytes& out) {
  out.append(sizeof(Header), '\0');
  return out.size() - sizeof(Header);
}
inline void endMessage(Bytes& out, size_t start, uint32_t tag, uint8_t code) {
  const Header header{static_cast<uint32_t>(out.size() - start - sizeof(Header)), tag, code};
  std::memcpy(out.data() + start, &header, sizeof header);
}

// Cuts a stream into messages.
class MessageReader {
 public:
  explicit MessageReader(Stream& stream) : stream_(stream) {}

  // A message that has arrived already. Its body is valid until fill().
  bool next(Header& header, ByteView& body);
  // Waits for more bytes. Throws Error(kUnavailable) at the end, or for a message that is too long.
  void fill();
  // The start of a long message of which next() has seen only a part.
  bool peekLong(Header& header, ByteView& start) const;
  // Drops that start, and reads the rest of the message straight to `out`.
  void readRest(char* out);

 private:
  Stream& stream_;
  Bytes buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t wanted_ = 0;  // the size of the message that has begun to arrive
  bool after_long_ = false;
};

}  // namespace sheaf::simfs
