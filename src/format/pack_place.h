#pragma once

// The records that say where packs lie (repository/pack_tables.h). format/schema.cpp gives each field its tag.

#include <map>

#include "base/codec.h"
#include "format/content_ref.h"
#include "table/table.h"

namespace sheaf {

constexpr size_t kPackRowKeyBytes = 20;

// The run, the writer and the number, big-endian.
inline Bytes packRowKey(const PackId& pack) {
  Bytes key;
  Encoder out(key);
  out.fixed64(pack.run);
  out.fixed64(pack.writer);
  out.fixed32(pack.number);
  return key;
}

inline PackId packOfKey(ByteView key) {
  Decoder in(key);
  return {in.fixed64(), in.fixed64(), in.fixed32()};
}

struct PackPlace {
  std::string bundle;  // its key; in a layer, it may be that of a pack which older releases stored by itself
  uint64_t bundle_size = 0;
  uint64_t offset = 0;  // of the pack's header
  // Of each block.
  std::vector<uint32_t> stored_sizes;
  std::vector<uint32_t> content_sizes;
  uint64_t thinned = 0;     // a bit for each block that holds only some extents
  uint64_t generation = 0;  // a copy that is to replace another has a higher one
  uint64_t packs_size = 0;  // of all packs in a joined bundle, which also holds padding and its index

  bool operator==(const PackPlace&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// The end of a joined bundle. Its places lack what is the same for all.
struct BundleIndex {
  std::vector<Bytes> packs;  // packRowKey()
  std::vector<PackPlace> places;

  bool operator==(const BundleIndex&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// Says that prune removes an object on purpose. It has no successors if no snapshot used it.
struct Farewell {
  int64_t seconds = 0;
  std::map<std::string, uint64_t> successors;  // the objects that hold what was in use of it, with their sizes

  bool operator==(const Farewell&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// An object that names the segments of a table.
struct TableRoot {
  Table segments;

  bool operator==(const TableRoot&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

}  // namespace sheaf
