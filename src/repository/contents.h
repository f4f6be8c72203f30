#pragma once

// File contents, in blocks, in packs ("packs/<run>/<writer>-<number>").

#include <memory>
#include <optional>

#include "crypto/sealer.h"
#include "format/content_ref.h"
#include "model/attributes.h"
#include "store/store.h"
#include "table/table.h"

namespace sheaf {

std::string packKey(const PackId& pack);
std::string runOfPack(const PackId& pack);
// The pack that a key under "packs/" or "moved/" holds.
std::optional<PackId> parsePackKey(std::string_view key);
// Whether it is a pack of large files' chunks, which the top bit of its number says.
bool holdsChunks(const PackId& pack);

// Fills blocks and packs, and hands full packs to the sink. No call waits.
class ContentWriter {
 public:
  ContentWriter(Sealer& sealer, ObjectSink& sink);
  ~ContentWriter();
  // At most kChunkBytes.
  ContentRef add(ByteView bytes);
  // The same for a chunk of a large file. Those get packs of their own.
  ContentRef addChunk(ByteView bytes);
  // Hands over everything that has been added.
  void flush();

 private:
  struct State;
  std::unique_ptr<State> files_;
  std::unique_ptr<State> chunks_;
};

// The object that a pack lies in, and the size that it should have.
struct PackHolder {
  std::string key;
  uint64_t size = 0;
  std::string table;  // that says so: a layer's key, or the folder of a run's table
};

struct Snapshot;
using DamageListener = std::function<void(const Snapshot&, ObjectId file, const PackId&)>;

// Reads and authenticates contents, following prune's forwarding tables, for all fibers of a thread.
class ContentReader {
 public:
  ContentReader(Store& store, Sealer& sealer, size_t cache_bytes = 48 * kMiB);
  ~ContentReader();
  // Throws Error(kDamaged) if the bytes are missing or do not authenticate, or Offline.
  Buffer read(const ContentRef& ref);
  // Leaves word for the next check and for `forget`, if it may write. Of many packs it notes only the first.
  void noteDamaged(const PackId& pack);
  // The bundle under "large/" that must be recalled before that, if any. Damage is left for read() to find.
  std::optional<Store::Entry> offlineHolderOf(const ContentRef& ref);
  // Lets it find the packs of a run that is open, by the rows of its kPackPlacesTable.
  void useOpenRun(const std::string& run, const Table& places);
  // Whether the store has a pack that is long enough, and whose header names the block. It reads no block, and
  // asks for a lost pack only once.
  bool holds(const ContentRef& ref) { return ref.size == 0 || holderOf(ref); }
  std::optional<PackHolder> holderOf(const ContentRef& ref);
  Sealer& sealer() const;

  DamageListener on_damage;  // for readRange() of browse/file_reader.h to call, if it is set

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
