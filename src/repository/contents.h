#pragma once

// File contents, in blocks, in packs ("packs/<run>/<writer>-<number>").

#include <memory>
#include <optional>

#include "crypto/sealer.h"
#include "store/store.h"
#include "table/table.h"

namespace sheaf {

// Files up to this size are read whole and stored with their neighbours; larger ones in chunks of it.
constexpr uint64_t kChunkBytes = 4 * kMiB;

struct PackId {
  uint64_t run = 0;
  uint64_t writer = 0;
  uint32_t number = 0;
  auto operator<=>(const PackId&) const = default;
};

std::string packKey(const PackId& pack);
// The pack that a key under "packs/" or "moved/" holds.
std::optional<PackId> parsePackKey(std::string_view key);

// Some bytes inside a block. It stays good when prune moves them. Reading in this order is cheapest.
struct ContentRef {
  PackId pack;
  uint32_t block = 0;
  uint32_t offset = 0;
  uint32_t size = 0;  // 0 refers to nothing
  auto operator<=>(const ContentRef&) const = default;
};

// Fills blocks and packs, and hands full packs to the sink. No call waits.
class ContentWriter {
 public:
  ContentWriter(Sealer& sealer, ObjectSink& sink);
  ~ContentWriter();
  // At most kChunkBytes.
  ContentRef add(ByteView bytes);
  // Hands over everything that has been added.
  void flush();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Reads and authenticates contents, following prune's forwarding tables, for all fibers of a thread.
class ContentReader {
 public:
  ContentReader(Store& store, Sealer& sealer, size_t cache_bytes = 48 * kMiB);
  ~ContentReader();
  // Throws Error(kDamaged) if the bytes are missing or do not authenticate.
  Bytes read(const ContentRef& ref);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
