#include "source/changes/lustre_records.h"

#include <xxhash.h>

#include <cstring>

#include "base/codec.h"
#include "posix/volume.h"

namespace sheaf::posix {
namespace {

struct Fid {
  uint64_t sequence;
  uint32_t object;
  uint32_t version;
};

// The start of every record, in the machine's byte order.
struct Header {
  uint16_t name_bytes;
  uint16_t flags;
  uint32_t type;
  uint64_t index;
  uint64_t previous;
  uint64_t time;
  Fid target;
  Fid parent;
};
static_assert(sizeof(Header) == 64);

enum Type : uint32_t {
  kMark = 0,
  kCreate = 1,
  kMkdir = 2,
  kHardLink = 3,
  kSymlink = 4,
  kMknod = 5,
  kUnlink = 6,
  kRmdir = 7,
  kRename = 8,
  kOpen = 10,
  kClose = 11,
  kAccessTime = 19,
  kMigrate = 20,
  kGetXattr = 23,
  kDeniedOpen = 24,
};

// The parts that follow the header, in this order.
constexpr uint16_t kHasSource = 0x2000;
constexpr uint16_t kHasJob = 0x4000;
constexpr uint16_t kHasExtras = 0x8000;
constexpr size_t kJobBytes = 32;
// By their bits among the extras: the user, the client, the mode of an open, and the name of an xattr.
constexpr size_t kExtraBytes[] = {16, 24, 4, 256};
// Among the flags of an open or a close.
constexpr uint16_t kWasWritable = 2;
constexpr int kNanosecondBits = 30;

ByteView takeBytes(ByteView& bytes, size_t size) {
  if (size > bytes.size()) fail(Fault::kFailed, "a record of Lustre's change log is cut short");
  const ByteView taken = bytes.substr(0, size);
  bytes.remove_prefix(size);
  return taken;
}

template <typename T>
T take(ByteView& bytes) {
  T value;
  std::memcpy(&value, takeBytes(bytes, sizeof value).data(), sizeof value);
  return value;
}

ObjectId idOf(const Fid& fid) { return idOfFid(fid.sequence, fid.object, fid.version); }

struct Fields {
  uint32_t type = 0;
  ObjectId target;
  Place place;
  ObjectId source;
  Place source_place;
};

std::vector<Change> changesOf(const Fields& record, uint16_t flags) {
  const auto& [type, target, place, source, source_place] = record;
  switch (type) {
    case kCreate:
    case kMkdir:
    case kSymlink:
    case kMknod:
      return {{.kind = Change::kBorn, .id = target, .to = place}};
    case kHardLink:
      return {{.id = target, .to = place}};
    case kUnlink:
    case kRmdir:
      return {{.id = target, .from = place}};
    case kRename:
      if (!target) return {{.id = source, .from = source_place, .to = place}};
      return {{.id = target, .from = place}, {.id = source, .from = source_place, .to = place}};
    case kMigrate: {
      // The two parents are the other way round than in a rename. A file with another link keeps its FID.
      const Place from{place.parent, source_place.name};
      const Place to{source_place.parent, place.name};
      if (source != target) {
        return {{.kind = Change::kMigrated, .id = source, .from = from, .successor = target}, {.id = target, .to = to}};
      }
      return {from == to ? Change{.id = source} : Change{.id = source, .from = from, .to = to}};
    }
    // A write makes no record. Where the mask has opens, each that is logged gets one close.
    case kOpen:
    case kClose:
      if ((flags & kWasWritable) == 0) return {};
      return {{.kind = type == kOpen ? Change::kOpenedForWriting : Change::kClosedAfterWriting, .id = target}};
    // Another reader may have asked for these, which the backup's own reading causes too.
    case kMark:
    case kAccessTime:
    case kGetXattr:
    case kDeniedOpen:
      return {};
    default:
      return {{.id = target}};
  }
}

}  // namespace

LustreRecord takeLustreRecord(ByteView& bytes) {
  const auto header = take<Header>(bytes);
  Fields fields{.type = header.type, .target = idOf(header.target), .place = {idOf(header.parent)}};
  if (header.flags & kHasSource) {
    fields.source = idOf(take<Fid>(bytes));
    fields.source_place.parent = idOf(take<Fid>(bytes));
  }
  if (header.flags & kHasJob) takeBytes(bytes, kJobBytes);
  const uint64_t extras = header.flags & kHasExtras ? take<uint64_t>(bytes) : 0;
  for (size_t bit = 0; bit < std::size(kExtraBytes); ++bit) {
    if (extras >> bit & 1) takeBytes(bytes, kExtraBytes[bit]);
  }
  // Two names have a zero byte between them.
  ByteView names = takeBytes(bytes, header.name_bytes);
  fields.place.name = names.substr(0, names.find('\0'));
  names.remove_prefix(std::min(names.size(), fields.place.name.size() + 1));
  fields.source_place.name = names.substr(0, names.find('\0'));

  // Snapshots store such hashes.
  const uint64_t identity[] = {header.type, header.time, fields.target.high, fields.target.low};
  LustreRecord record{.index = header.index,
                      .hash = XXH3_64bits(identity, sizeof identity),
                      .time = {static_cast<int64_t>(header.time >> kNanosecondBits),
                               static_cast<uint32_t>(header.time & ((1 << kNanosecondBits) - 1))},
                      .changes = changesOf(fields, header.flags)};
  if (header.type == kOpen) record.handling = LustreRecord::kOpen;
  if (header.type == kClose) record.handling = LustreRecord::kClose;
  for (Change& change : record.changes) change.time = record.time;
  return record;
}

}  // namespace sheaf::posix
