#include "format/catalog.h"

#include "format/tagged.h"

namespace sheaf {
namespace {

// Room for most keys and records, so that each takes one allocation.
constexpr size_t kUsualRecordBytes = 128;
constexpr uint8_t kIncludedBit = 0x80;

// A record starts with these, above its type and its kind of data. What they announce is rare or
// may be left out. Then come the fields that neighbours share, and last those that differ: the
// compressor takes the first group as one match.
enum RecordFlag : uint64_t {
  kHasContent = 1 << 5,
  kHasExtents = 1 << 6,
  kOld = 1 << 7,
  kUnsettled = 1 << 8,
  kHasRare = 1 << 9,
  kHasXattrs = 1 << 10,
  kHasNanoseconds = 1 << 11,
  kPartialContent = 1 << 12,
  kHasDigest = 1 << 13,
  kHasUnfinished = 1 << 14,
  kFirstUnknownFlag = 1 << 17,
};
constexpr int kDataShift = 3;
constexpr int kNeedShift = 15;
// Below a digest's length, so that both take one byte.
constexpr int kAlgorithmBits = 2;

struct RareFields {
  uint64_t device = 0;
  Bytes link_target;
  uint32_t directory_stripes = 0;
  uint32_t default_directory_stripes = 0;
  Bytes native;
  uint64_t attempt = 0;
  std::vector<Span> spans;
};

struct UnfinishedFields {
  uint64_t attempt = 0;
  uint64_t size = 0;
  std::optional<uint64_t> version;
};

void putId(Encoder& out, ObjectId id) {
  out.fixed64(id.high);
  out.fixed64(id.low);
}

ObjectId getId(Decoder& in) { return {in.fixed64(), in.fixed64()}; }

Bytes startKey(ObjectId id, size_t more) {
  Bytes key;
  key.reserve(kIdBytes + more);
  Encoder out(key);
  putId(out, id);
  return key;
}

Bytes partKey(ObjectId id, ObjectPart part, size_t more) {
  Bytes key = startKey(id, 1 + more);
  key.push_back(static_cast<char>(part));
  return key;
}

Bytes rangeKey(ObjectId id, ObjectPart part, uint64_t first, uint64_t second) {
  Bytes key = partKey(id, part, 2 * sizeof first);
  Encoder out(key);
  out.fixed64(first);
  out.fixed64(second);
  return key;
}

uint64_t flagsOf(const ObjectRecord& record) {
  const Attributes& attributes = record.attributes;
  const Layout& layout = attributes.layout;
  uint64_t flags = static_cast<uint64_t>(attributes.type) | static_cast<uint64_t>(record.data) << kDataShift;
  if (record.content != ContentRef{}) flags |= kHasContent;
  if (record.unfinished) flags |= kHasUnfinished | static_cast<uint64_t>(record.unfinished->need) << kNeedShift;
  if (record.content != ContentRef{} && record.content.size != attributes.size) flags |= kPartialContent;
  if (!layout.extents.empty()) flags |= kHasExtents;
  if (!record.digest.empty()) flags |= kHasDigest;
  if (record.old) flags |= kOld;
  if (!record.settled) flags |= kUnsettled;
  if (!attributes.xattrs.empty()) flags |= kHasXattrs;
  if ((attributes.mtime.nanoseconds | attributes.ctime.nanoseconds) != 0) flags |= kHasNanoseconds;
  if ((attributes.device | layout.directory_stripes | layout.default_directory_stripes | record.attempt) != 0 ||
      !attributes.link_target.empty() || !layout.native.empty() || !record.spans.empty()) {
    flags |= kHasRare;
  }
  return flags;
}

void putExtents(Encoder& out, const std::vector<LayoutExtent>& extents) {
  out.varint(extents.size());
  for (const LayoutExtent& extent : extents) {
    out.varint(extent.end + 1);
    out.varint(extent.stripe_size);
    out.varint(extent.stripe_count);
    out.sized(extent.pool);
    out.put(extent.servers);
  }
}

void getExtents(Decoder& in, std::vector<LayoutExtent>& extents) {
  for (uint64_t left = in.varint(); left > 0; --left) {
    LayoutExtent& extent = extents.emplace_back();
    extent.end = in.varint() - 1;
    in.get(extent.stripe_size);
    in.get(extent.stripe_count);
    in.get(extent.pool);
    in.get(extent.servers);
  }
}

int64_t difference(int64_t a, int64_t b) {
  return static_cast<int64_t>(static_cast<uint64_t>(a) - static_cast<uint64_t>(b));
}

}  // namespace

Bytes idKey(ObjectId id) { return startKey(id, 0); }

Bytes nameKey(ObjectId parent, ByteView name) {
  Bytes key = startKey(parent, name.size());
  key += name;
  return key;
}

Bytes recordKey(ObjectId id) { return partKey(id, ObjectPart::kRecord, 0); }

Bytes backlinkKey(ObjectId id, ObjectId parent, ByteView name) {
  Bytes key = partKey(id, ObjectPart::kBacklink, kIdBytes + name.size());
  Encoder out(key);
  putId(out, parent);
  out.raw(name);
  return key;
}

Bytes chunkKey(ObjectId id, uint64_t attempt, uint64_t offset) {
  return rangeKey(id, ObjectPart::kChunk, attempt, offset);
}

Bytes listedKey(ObjectId id, uint64_t from, uint64_t to) { return rangeKey(id, ObjectPart::kListed, from, to); }

Bytes noteKey(const Note& note) {
  Bytes key = idKey(note.id) + nameKey(note.place.parent, note.place.name);
  // No name holds a zero byte, so the notes of one name stay together.
  key.push_back('\0');
  key.push_back(static_cast<char>(note.reason));
  return key;
}

ObjectId keyId(ByteView key) {
  Decoder in(key);
  return getId(in);
}

Place parseNameKey(ByteView key) {
  Decoder in(key);
  const ObjectId parent = getId(in);
  return {parent, Bytes(in.rest())};
}

ObjectKey parseObjectKey(ByteView key) {
  Decoder in(key);
  ObjectKey parsed{getId(in), static_cast<ObjectPart>(in.byte())};
  if (parsed.part == ObjectPart::kBacklink) {
    parsed.parent = getId(in);
    parsed.name = in.rest();
    return parsed;
  }
  if (parsed.part == ObjectPart::kChunk || parsed.part == ObjectPart::kListed) {
    parsed.first = in.fixed64();
    parsed.second = in.fixed64();
  }
  if (parsed.part > ObjectPart::kListed || !in.done()) Decoder::malformed();
  return parsed;
}

std::string formatId(ObjectId id) { return fmt::format("{:016x}{:016x}", id.high, id.low); }

Bytes encodeName(const NameRow& row) {
  Bytes value;
  Encoder out(value);
  out.byte(static_cast<uint8_t>(row.type) | (row.excluded ? 0 : kIncludedBit));
  out.varint(row.id.high);
  // Big-endian without its leading zeros, so that what differs between neighbours comes last.
  for (int shift = 56; shift >= 0; shift -= 8) {
    if (row.id.low >> shift != 0) out.byte(static_cast<uint8_t>(row.id.low >> shift));
  }
  return value;
}

NameRow decodeName(ByteView value) {
  Decoder in(value);
  const uint8_t head = in.byte();
  NameRow row{{in.varint(), 0}, static_cast<FileType>(head & ~kIncludedBit), (head & kIncludedBit) == 0};
  if (row.type > FileType::kBlock || in.rest().size() > sizeof row.id.low) Decoder::malformed();
  while (!in.done()) row.id.low = row.id.low << 8 | in.byte();
  return row;
}

Bytes encodeRecord(const ObjectRecord& record) {
  const Attributes& attributes = record.attributes;
  const Layout& layout = attributes.layout;
  const uint64_t flags = flagsOf(record);
  Bytes value;
  value.reserve(kUsualRecordBytes);
  Encoder out(value);
  out.varint(flags);
  for (const uint32_t field : {attributes.mode, attributes.uid, attributes.gid, attributes.links, attributes.project}) {
    out.varint(field);
  }
  if ((flags & kHasContent) != 0) {
    out.fixed64(record.content.pack.run);
    out.fixed64(record.content.pack.writer);
    out.varint(record.content.pack.number);
    out.varint(record.content.block);
  }
  if ((flags & kHasExtents) != 0) putExtents(out, layout.extents);
  if ((flags & kHasXattrs) != 0) out.put(attributes.xattrs);
  if ((flags & kHasRare) != 0) {
    out.put(RareFields{attributes.device, attributes.link_target, layout.directory_stripes,
                       layout.default_directory_stripes, layout.native, record.attempt, record.spans});
  }
  out.varint(attributes.size);
  if ((flags & kHasContent) != 0) out.varint(record.content.offset);
  if ((flags & kPartialContent) != 0) out.varint(record.content.size);
  out.signedVarint(attributes.mtime.seconds);
  out.signedVarint(difference(attributes.mtime.seconds, attributes.ctime.seconds));
  if ((flags & kHasNanoseconds) != 0) {
    out.fixed32(attributes.mtime.nanoseconds);
    out.varint(attributes.mtime.nanoseconds ^ attributes.ctime.nanoseconds);
  }
  out.varint(record.version);
  if ((flags & kHasDigest) != 0) {
    out.varint(record.digest.bytes.size() << kAlgorithmBits | record.digest.algorithm);
    out.raw(record.digest.bytes);
  }
  if (const auto& left = record.unfinished) out.put(UnfinishedFields{left->attempt, left->size, left->version});
  return value;
}

ObjectRecord decodeRecord(ByteView value) {
  ObjectRecord record;
  Attributes& attributes = record.attributes;
  Layout& layout = attributes.layout;
  Decoder in(value);
  const uint64_t flags = in.varint();
  if (flags >= kFirstUnknownFlag) tagged::failNewer();
  attributes.type = static_cast<FileType>(flags & 7);
  record.data = static_cast<ObjectRecord::Data>(flags >> kDataShift & 3);
  record.old = (flags & kOld) != 0;
  record.settled = (flags & kUnsettled) == 0;
  for (uint32_t* field : {&attributes.mode, &attributes.uid, &attributes.gid, &attributes.links, &attributes.project}) {
    in.get(*field);
  }
  if ((flags & kHasContent) != 0) {
    record.content = {{in.fixed64(), in.fixed64(), in.get<uint32_t>()}, in.get<uint32_t>()};
  }
  if ((flags & kHasExtents) != 0) getExtents(in, layout.extents);
  if ((flags & kHasXattrs) != 0) in.get(attributes.xattrs);
  if ((flags & kHasRare) != 0) {
    auto rare = in.get<RareFields>();
    attributes.device = rare.device;
    attributes.link_target = std::move(rare.link_target);
    layout.directory_stripes = rare.directory_stripes;
    layout.default_directory_stripes = rare.default_directory_stripes;
    layout.native = std::move(rare.native);
    record.attempt = rare.attempt;
    record.spans = std::move(rare.spans);
  }
  in.get(attributes.size);
  if ((flags & kHasContent) != 0) {
    in.get(record.content.offset);
    record.content.size = (flags & kPartialContent) != 0 ? in.varint() : attributes.size;
  }
  in.get(attributes.mtime.seconds);
  attributes.ctime.seconds = difference(attributes.mtime.seconds, in.signedVarint());
  if ((flags & kHasNanoseconds) != 0) {
    attributes.mtime.nanoseconds = in.fixed32();
    attributes.ctime.nanoseconds = attributes.mtime.nanoseconds ^ in.get<uint32_t>();
  }
  in.get(record.version);
  if ((flags & kHasDigest) != 0) {
    const uint64_t head = in.varint();
    record.digest = {static_cast<ContentDigest::Algorithm>(head % (1 << kAlgorithmBits)),
                     Bytes(in.raw(head >> kAlgorithmBits))};
  }
  if ((flags & kHasUnfinished) != 0) {
    const auto left = in.get<UnfinishedFields>();
    record.unfinished = {left.attempt, left.size, left.version, static_cast<Unfinished::Need>(flags >> kNeedShift & 3)};
  }
  if (!in.done()) Decoder::malformed();
  return record;
}

}  // namespace sheaf
