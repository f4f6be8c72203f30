#pragma once

// A run's pack table: packRowKey() -> PackPlace. format/schema.cpp gives each field its tag.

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

struct PackPlace {
  std::string bundle;  // its key
  uint64_t bundle_size = 0;
  uint64_t offset = 0;  // of the pack's header
  // Of each block.
  std::vector<uint32_t> stored_sizes;
  std::vector<uint32_t> content_sizes;

  bool operator==(const PackPlace&) const = default;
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
