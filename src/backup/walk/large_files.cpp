// The chunks of one attempt at a large file.

#include "backup/walk/deferred.h"

namespace sheaf {
namespace {

// The parts that one range is cut into. Each reads one chunk before it is cut again, so a hole of any
// length costs a few reads.
constexpr uint64_t kFanOut = 16;
constexpr uint64_t kChunksPerCopy = 8192;

TableReader& previousTable(Walk& walk, const RangeTask& task) {
  return task.previous_is_detached ? walk.table(kReusableTable) : walk.catalog.objects;
}

std::optional<Chunk> findChunk(TableReader& table, const RangeTask& task, uint64_t attempt) {
  const auto value = table.get(chunkKey(task.handle.id, attempt, task.from));
  return value ? std::optional(decode<Chunk>(*value)) : std::nullopt;
}

bool holdSame(const std::optional<Chunk>& stored, const Chunk& read) {
  return stored && stored->size == read.size && stored->spans == read.spans && stored->digest == read.digest;
}

void copyChunks(Walk& walk, RangeTask task, Step& step) {
  const ObjectId id = task.handle.id;
  Cursor rows =
      previousTable(walk, task).scan({chunkKey(id, *task.previous, task.from), chunkKey(id, *task.previous, task.to)});
  for (uint64_t copied = 0; rows.row(); rows.next(), ++copied) {
    task.from = parseObjectKey(rows.row()->key).second;
    if (copied == kChunksPerCopy) return spawnRanges(walk, task, step);
    step.put(kObjectsTable, chunkKey(id, task.attempt, task.from), rows.row()->value);
  }
}

}  // namespace

void spawnRanges(Walk& walk, const RangeTask& task, Step& step) {
  const uint32_t weight = walk.weighBytes(kChunkBytes);
  if (task.action == RangeTask::kCopy) return step.spawn(makeTask(WalkTask::kRange, task, weight));
  if (task.from >= task.to) return;
  const uint64_t chunks = (task.to - task.from - 1) / kChunkBytes + 1;
  const uint64_t parts = std::min(chunks, kFanOut);
  // The lowest part is spawned last, and so is read first.
  RangeTask part = task;
  for (uint64_t index = parts; index-- > 0; part.to = part.from) {
    part.from = task.from + chunks * index / parts * kChunkBytes;
    step.spawn(makeTask(WalkTask::kRange, part, weight));
  }
}

void runRange(Walk& walk, const RangeTask& task, Step& step) {
  if (task.action == RangeTask::kCopy) return copyChunks(walk, task, step);
  const Span range{task.from, std::min(kChunkBytes, task.to - task.from)};
  Contents contents;
  uint64_t next_data = 0;
  const Outcome outcome = walk.source.read(task.handle, task.version, range, contents, next_data);
  if (!outcome.ok()) return spoilAttempt(task, outcome, step);
  step.count("bytes_read", contents.bytes.size());

  Chunk chunk{.size = range.size};
  if (contents.bytes.empty()) {
    const uint64_t hole_end = next_data >= task.to ? task.to : next_data / kChunkBytes * kChunkBytes;
    chunk.size = std::max(hole_end, range.offset + range.size) - range.offset;
  } else {
    chunk.spans = storedSpans(std::move(contents.spans), range);
    chunk.digest.bytes = walk.sealer.digest(encode(chunk.spans) + walk.sealer.digest(contents.bytes));
  }

  if (task.action == RangeTask::kVerify) {
    if (!holdSame(findChunk(walk.catalog.objects, task, task.attempt), chunk)) {
      return spoilAttempt(task, {Outcome::kBusy}, step);
    }
  } else {
    if (!contents.bytes.empty()) {
      const auto before = task.previous ? findChunk(previousTable(walk, task), task, *task.previous) : std::nullopt;
      chunk.content = holdSame(before, chunk) ? before->content : walk.contents.add(contents.bytes);
    }
    step.put(kObjectsTable, chunkKey(task.handle.id, task.attempt, task.from), encode(chunk));
  }
  RangeTask rest = task;
  rest.from += chunk.size;
  spawnRanges(walk, rest, step);
}

}  // namespace sheaf
