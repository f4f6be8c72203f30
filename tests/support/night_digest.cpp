#include "support/night_digest.h"

#include <xxhash.h>

#include "backup/run/state.h"
#include "table/reader.h"

namespace sheaf {
namespace {

uint64_t hashOf(ByteView bytes, uint64_t seed = 0) { return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed); }

uint64_t hashOfRows(SegmentCache& cache, const Table& table) {
  uint64_t hash = 0;
  TableReader reader(cache, table);
  for (Cursor rows = reader.scan({}); rows.row(); rows.next())
    hash = hashOf(rows.row()->value, hashOf(rows.row()->key, hash + rows.row()->stamp));
  return hash;
}

}  // namespace

void printNightDigest(Repository& repository, const Stage& last) {
  if (std::getenv("SHEAF_DIGESTS") == nullptr) return;  // NOLINT(concurrency-mt-unsafe)
  const SnapshotInfo info = decode<BackupState>(last.state).result;
  std::string line = fmt::format("night {} {} {} counters={:016x}", info.sequence, modeName(info.mode),
                                 verdictName(info.verdict), hashOf(encode(last.counters)));
  try {
    const Snapshot snapshot = repository.load(info);
    line += fmt::format(" manifest={:016x}", hashOf(encode(snapshot)));
    SegmentCache cache(repository.store(), repository.sealer());
    for (const auto& [id, table] : snapshot.tables) line += fmt::format(" {}={:016x}", id, hashOfRows(cache, table));
  } catch (const Error&) {
    line += " unreadable";  // some tests damage the store
  }
  fmt::print("{}\n", line);
}

}  // namespace sheaf
