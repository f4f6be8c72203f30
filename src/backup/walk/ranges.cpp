#include "backup/walk/ranges.h"

#include <algorithm>

#include "backup/walk/deferred.h"
#include "base/retry.h"
#include "repository/damage.h"

namespace sheaf {
namespace {

// The most parts that one range is cut into. Each reads one chunk before it is cut again, so a hole of any
// length costs a few reads.
constexpr uint64_t kFanOut = 16;
// A part that starts in a hole wastes a read, so in a sparse file each is to hold about this many extents.
constexpr uint64_t kExtentsPerPart = 8;
constexpr uint64_t kChunksPerCopy = 8192;
constexpr size_t kChunksPerCheck = 1024;
constexpr size_t kChunksPerReadBack = 16;
constexpr size_t kChecksAtOnce = 32;

// The first chunk of a task's range.
struct Reading {
  Span range;
  Contents contents;
  uint64_t end = 0;       // of the range, or of the hole that it begins
  uint64_t hole_end = 0;  // of a hole that follows, or else `end`
};

bool hasGrown(Walk& walk, const RangeTask& task) {
  Capture now;
  return walk.source.capture(task.handle, FileType::kRegular, {}, now).ok() && now.attributes.size > task.size;
}

// Nothing if that has spoiled the attempt.
std::optional<Reading> readFirstChunk(Walk& walk, RangeTask& task, Step& step) {
  Reading reading{.range = {task.from, std::min(kChunkBytes, task.to - task.from)}};
  uint64_t next_data = 0;
  const auto read = task.uncapped ? &Source::readUncapped : &Source::read;
  Outcome outcome = (walk.source.*read)(task.handle, task.version, reading.range, reading.contents, next_data);
  if (outcome.code == Outcome::kBusy && task.version && hasGrown(walk, task)) {
    reportGrowth(task.chunks, step);
    task.version.reset();
    outcome = walk.source.read(task.handle, task.version, reading.range, reading.contents, next_data);
  }
  if (!outcome.ok()) {
    spoilAttempt(task.chunks, outcome, step);
    return std::nullopt;
  }
  step.count("bytes_read", reading.contents.bytes.size());
  reading.end = task.from + reading.range.size;
  // The first chunk, and a last one that is not whole, keep rows of their own: they are replaced if the file grows.
  reading.hole_end = std::max(reading.end, chunkStart(std::min(next_data, task.to)));
  if (reading.contents.bytes.empty() && task.from > 0) reading.end = reading.hole_end;
  return reading;
}

// How many parts to make of the rest, if that is as sparse as what was just read.
uint64_t partsAfter(const Reading& reading, uint64_t to) {
  if (reading.contents.bytes.empty()) return 1;
  // It may be only the start of an extent.
  if (reading.hole_end == reading.end) return reading.contents.bytes.size() == reading.range.size ? kFanOut : 2;
  const uint64_t extents = (to - reading.hole_end) / (reading.hole_end - reading.range.offset);
  return std::clamp<uint64_t>(extents / kExtentsPerPart, 1, kFanOut);
}

void spawnParts(Walk& walk, const RangeTask& task, uint64_t most, Step& step) {
  if (task.from >= task.to) return;
  const uint64_t chunks = (task.to - task.from - 1) / kChunkBytes + 1;
  const uint64_t parts = std::min(chunks, most);
  // Of a local file two chunks are in flight, and not eight. What has not begun takes no memory, and can be stolen.
  const uint32_t weight = walk.weighBytes(kChunkBytes) * (walk.source.info().is_local ? 4 : 1);
  // The lowest part is spawned last, and so is read first.
  RangeTask part = task;
  for (uint64_t index = parts; index-- > 0; part.to = part.from) {
    part.from = task.from + chunks * index / parts * kChunkBytes;
    step.spawn(makeTask(BackupTask::kRange, part, weight));
  }
}

void spawnFrom(uint64_t from, Walk& walk, RangeTask task, Step& step) {
  task.from = from;
  spawnRanges(walk, task, step);
}

void read(Walk& walk, RangeTask task, Step& step) {
  const std::optional<Chunk> left = task.unfinished ? task.unfinished->find(walk, task.from) : std::nullopt;
  const std::optional<Reading> reading = readFirstChunk(walk, task, step);
  if (!reading) return;
  const bool comparable = task.previous && !reading->contents.bytes.empty();
  Chunk chunk = storeChunk(walk, reading->range, reading->contents,
                           comparable && !left ? task.previous->find(walk, task.from) : left);
  chunk.size = reading->end - task.from;
  chunk.proved = task.proves;
  step.put(kObjectsTable, task.chunks.key(task.from), encode(chunk));
  if (reading->hole_end > reading->end) {
    step.put(kObjectsTable, task.chunks.key(reading->end),
             encode(Chunk{.size = reading->hole_end - reading->end, .proved = task.proves}));
  }
  const uint64_t parts = partsAfter(*reading, task.to);
  task.from = reading->hole_end;
  spawnParts(walk, task, parts, step);
}

// Damage is reported by the file, so it may lie in any of its chunks. Those that may be on tape are stored again.
bool isStored(Walk& walk, const ContentRef& content, bool damaged) {
  if (!damaged || content.size == 0) return walk.storedContents().holds(content);
  const std::optional<PackHolder> holder = walk.storedContents().holderOf(content);
  if (holder && stored::kLargeBundles.has(holder->key)) return false;
  return tolerate(Fault::kDamaged, [&] { walk.storedContents().read(content); });
}

bool isToBeReadAgain(const Walk& walk, const Chunk& chunk, uint64_t stamp) {
  const RereadState& reread = walk.state.reread;
  if (chunk.content.size < chunk.size && stamp <= reread.holes_until) return true;
  // A hole has no pack to tell its age.
  return chunk.content.size > 0 ? walk.predatesFull(chunk.content)
                                : !reread.scope.runs.empty() && stamp <= reread.until;
}

// Only the gaps between the rows are read, since a row that is a hole may have any length.
void goOn(Walk& walk, const RangeTask& task, Step& step) {
  if (!walk.source.allows(WindDownSource::Calls::kAll)) return spoilAttempt(task.chunks, kPostponed, step);
  const bool damaged =
      walk.isDamaged(task.chunks.id) && walk.table(kDamagedTable).get(idKey(task.chunks.id)) != kBeingMended;
  std::vector<std::pair<uint64_t, Chunk>> rows;
  Cursor stored = task.chunks.scan(walk, task.from, task.to);
  for (size_t met = 0; stored.row() && met < (damaged ? kChunksPerReadBack : kChunksPerCheck); stored.next(), ++met) {
    auto chunk = decode<Chunk>(stored.row()->value);
    if (isToBeReadAgain(walk, chunk, stored.row()->stamp)) {
      step.erase(kObjectsTable, stored.row()->key);
    } else {
      rows.emplace_back(parseObjectKey(stored.row()->key).second, std::move(chunk));
    }
  }
  std::vector<char> sound(rows.size());
  parallelFor(rows.size(), damaged ? 1 : kChecksAtOnce,
              [&](size_t i) { sound[i] = isStored(walk, rows[i].second.content, damaged); });
  RangeTask gap = task;
  gap.action = RangeTask::kRead;
  const auto readUpTo = [&](uint64_t end) {
    gap.to = end;
    spawnRanges(walk, gap, step);
  };
  for (size_t i = 0; i < rows.size(); ++i) {
    const auto& [offset, chunk] = rows[i];
    // Release 0.3.0 could leave holes that overlap.
    if (!sound[i] || offset < gap.from) {
      step.erase(kObjectsTable, task.chunks.key(offset));
      continue;
    }
    readUpTo(offset);
    gap.from = offset + chunk.size;
  }
  // Rows that start before the end of the last one belong to this task.
  for (; stored.row() && parseObjectKey(stored.row()->key).second < gap.from; stored.next())
    step.erase(kObjectsTable, stored.row()->key);
  const uint64_t rest = stored.row() ? parseObjectKey(stored.row()->key).second : task.to;
  readUpTo(rest);
  spawnFrom(rest, walk, task, step);
}

void copy(Walk& walk, const RangeTask& task, Step& step) {
  Cursor rows = task.previous->scan(walk, task.from, task.to);
  for (uint64_t copied = 0; rows.row(); rows.next(), ++copied) {
    const uint64_t offset = parseObjectKey(rows.row()->key).second;
    if (copied == kChunksPerCopy) return spawnFrom(offset, walk, task, step);
    auto chunk = decode<Chunk>(rows.row()->value);
    chunk.size = std::min(chunk.size, task.to - offset);  // only a hole can reach further
    chunk.proved = false;
    if (offset == 0 && chunk.size > kChunkBytes) {
      step.put(kObjectsTable, task.chunks.key(kChunkBytes), encode(Chunk{.size = chunk.size - kChunkBytes}));
      chunk.size = kChunkBytes;
    }
    step.put(kObjectsTable, task.chunks.key(offset), encode(chunk));
  }
}

// Returns whether one reading has confirmed all of it.
bool confirmHole(Walk& walk, RangeTask task, Step& step) {
  const std::optional<Reading> reading = readFirstChunk(walk, task, step);
  if (!reading) return false;
  if (!holds(walk, {.size = reading->range.size}, reading->range, reading->contents)) {
    spoilAttempt(task.chunks, {Outcome::kBusy}, step);
    return false;
  }
  spawnFrom(reading->end, walk, task, step);
  return reading->end >= task.to;
}

void markProved(const RangeTask& task, Chunk chunk, Step& step) {
  chunk.proved = true;
  if (task.proves) step.put(kObjectsTable, task.chunks.key(task.from), encode(chunk));
}

// Takes the first row that starts in the range, wherever that row ends.
void confirm(Walk& walk, RangeTask task, Step& step) {
  Cursor rows = task.chunks.scan(walk, task.from, task.to);
  for (; task.action == RangeTask::kConfirmRest && rows.row() && decode<Chunk>(rows.row()->value).proved; rows.next())
    yieldIfBusy();
  if (!rows.row()) return;
  task.from = parseObjectKey(rows.row()->key).second;
  const auto stored = decode<Chunk>(rows.row()->value);
  if (stored.content.size == 0) {
    RangeTask hole = task;
    hole.action = RangeTask::kConfirmHole;
    hole.to = task.from + stored.size;
    if (confirmHole(walk, hole, step)) markProved(task, stored, step);
  } else if (const std::optional<Reading> reading = readFirstChunk(walk, task, step); !reading) {
    return;
  } else if (!holds(walk, stored, reading->range, reading->contents)) {
    if (task.action != RangeTask::kRefresh) return spoilAttempt(task.chunks, {Outcome::kBusy}, step);
    reportOutdatedDigest(task.chunks, step);
    step.put(kObjectsTable, task.chunks.key(task.from),
             encode(storeChunk(walk, reading->range, reading->contents, {})));
  } else {
    markProved(task, stored, step);
  }
  spawnFrom(task.from + stored.size, walk, task, step);
}

}  // namespace

void spawnRanges(Walk& walk, const RangeTask& task, Step& step) {
  spawnParts(walk, task, task.action == RangeTask::kCopy || task.action == RangeTask::kGoOn ? 1 : kFanOut, step);
}

void runRange(Walk& walk, RangeTask task, Step& step) {
  if (task.pause_ms > 0) sleepFor(std::exchange(task.pause_ms, 0) * 1ms);
  switch (task.action) {
    case RangeTask::kRead:
      return read(walk, std::move(task), step);
    case RangeTask::kGoOn:
      return goOn(walk, task, step);
    case RangeTask::kCopy:
      return copy(walk, task, step);
    case RangeTask::kConfirm:
    case RangeTask::kConfirmRest:
    case RangeTask::kRefresh:
      return confirm(walk, std::move(task), step);
    case RangeTask::kConfirmHole:
      confirmHole(walk, std::move(task), step);
  }
}

}  // namespace sheaf
