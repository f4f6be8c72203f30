#include "upkeep/filter/spoilt.h"

#include <xxhash.h>

#include "upkeep/filter/tasks.h"

namespace sheaf::filter {
namespace {

void findSpoilt(Tools& tools, const Task& task, Step& step) {
  Counting counting;
  scanLostRows(tools.cache, tools.table(kLostBlocks), tools.staleness, task, step, [&](const LostRow& row) {
    mark(step, kSpoilt, idKey(keyId(row.key)), row.as_last_copy);
    mark(step, kSpoilt, row.key, row.as_unfinished);
    const Bytes content = encode(row.content);
    counting.in(row.as_last_copy).spoilt += XXH3_64bits(content.data(), content.size());
  });
  counting.write(step);
}

}  // namespace

void scanLostRows(SegmentCache& cache, TableReader& losses, Staleness& staleness, const Task& task, Step& step,
                  const std::function<void(const LostRow&)>& visit) {
  ObjectId id;
  Versions<ObjectRecord> records;
  Bytes block;
  std::optional<check::Loss> loss;
  scanVersionRows(cache, task, kIdBytes, step, [&](const Row& row, const SnapshotSet& snapshots) {
    const ObjectKey key = parseObjectKey(row.key);
    if (std::exchange(id, key.id) != key.id) records.clear();
    if (key.part == ObjectPart::kRecord) records.emplace_back(decodeRecord(row.value), snapshots);
    const Chunk piece = pieceOf(row);
    if (piece.content.size == 0) return;
    if (const Bytes next = blockKey(piece.content.pack, piece.content.block); std::exchange(block, next) != next) {
      const std::optional<Bytes> found = losses.get(block);
      loss = found ? std::optional(decode<check::Loss>(*found)) : std::nullopt;
    }
    if (!loss || !loss->takes(piece)) return;
    LostRow lost{row.key, piece.content, loss->message};
    for (const auto& [record, within] : records) {
      const bool is_read =
          key.part == ObjectPart::kRecord || (record.data == ObjectRecord::kChunked && record.attempt == key.first);
      if (is_read) (record.old ? lost.as_last_copy : lost.as_saved).add(within & snapshots);
    }
    lost.as_last_copy.add(staleness.whereStale(id, lost.as_saved));
    lost.as_saved.remove(lost.as_last_copy);
    step.noteProgress();
    lost.as_unfinished = snapshots - lost.as_saved - lost.as_last_copy;
    visit(lost);
  });
}

void addSpoilt(TaskKinds& kinds, Tools& tools) { kinds.add(kFindSpoilt, std::bind_front(findSpoilt, std::ref(tools))); }

}  // namespace sheaf::filter
