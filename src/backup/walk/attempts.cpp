#include "backup/walk/attempts.h"

#include "backup/tidy.h"
#include "backup/walk/deferred.h"
#include "backup/walk/growing.h"

namespace sheaf {
namespace {

// A file that has grown, and was written this lately, is likely to grow on. A wrong clock only costs a reading.
constexpr int64_t kLikelyGrowingSeconds = 600;

Attempt newAttempt(const FileTask& file, ObjectRecord record) {
  record.data = ObjectRecord::kChunked;
  record.attempt = randomNumber();
  return {.file = file, .record = std::move(record)};
}

bool writtenLately(const ObjectRecord& record) {
  return record.attributes.mtime.seconds > wallClock().seconds - kLikelyGrowingSeconds;
}

void begin(Attempt::Phase phase, Walk& walk, Attempt& attempt, const RangeTask& ranges, Step& step) {
  attempt.phase = phase;
  deferAttempt(attempt, step);
  spawnRanges(walk, ranges, step);
}

void finish(Walk& walk, const Attempt& attempt, Step& step) {
  const ObjectId id = attempt.file.node.handle.id;
  if (attempt.prefix) putNote(step, {.reason = Note::kPrefix, .id = id});
  countSaved(attempt.file, step);
  putRecord(id, attempt.record, walk.previous(attempt.file.node), step);
}

bool provedByVersion(const Attempt& attempt) { return !attempt.moved && !attempt.needs_second_read; }

// Its rows can be taken up unread only if one version vouches for all of them.
Unfinished unfinishedOf(const Walk& walk, const Attempt& attempt) {
  const ObjectRecord& record = attempt.record;
  const bool vouches = record.settled || walk.source.info().trust.exactVersions();
  const bool plain =
      provedByVersion(attempt) && attempt.old_digests_end == 0 && attempt.phase == Attempt::kFirstReading;
  return {record.attempt, record.attributes.size, vouches && plain ? std::optional(record.version) : std::nullopt};
}

// The first and the last chunk were read again at the instant.
void confirmOtherChunks(Walk& walk, Attempt attempt, Step& step) {
  const uint64_t from = std::max(kChunkBytes, attempt.old_digests_end);
  const uint64_t to = attempt.tail_start;
  if (from >= to || provedByVersion(attempt)) return finish(walk, attempt, step);
  begin(Attempt::kOtherChunks, walk, attempt, attempt.range(RangeTask::kConfirm, from, to), step);
}

void readAgain(Walk& walk, Attempt& attempt, Step& step) {
  RangeTask all = attempt.range(RangeTask::kConfirm, 0, attempt.record.attributes.size);
  all.pause_ms = attempt.pause_ms;
  begin(Attempt::kSecondReading, walk, attempt, all, step);
}

void goOn(Walk& walk, Attempt attempt, const Findings& findings, Step& step) {
  attempt.moved |= findings.grew;
  switch (attempt.phase) {
    case Attempt::kFirstReading:
      if (attempt.moved || attempt.old_digests_end > 0) return spawnInstant(walk, attempt, step);
      if (provedByVersion(attempt)) return finish(walk, attempt, step);
      return readAgain(walk, attempt, step);
    case Attempt::kSecondReading:
      return attempt.moved ? spawnInstant(walk, attempt, step) : finish(walk, attempt, step);
    case Attempt::kOldChunks:
      if (!findings.outdated || provedByVersion(attempt)) return confirmOtherChunks(walk, std::move(attempt), step);
      // Tonight's reading now counts as the first, so it needs an instant that comes after it.
      attempt.old_digests_end = 0;
      return spawnInstant(walk, attempt, step);
    case Attempt::kOtherChunks:
      return finish(walk, attempt, step);
  }
}

}  // namespace

RangeTask Attempt::range(RangeTask::Action action, uint64_t from, uint64_t to) const {
  const std::optional<uint64_t> version = moved ? std::nullopt : std::optional(record.version);
  return {action, file.node.handle, chunks(), version, record.attributes.size, from, to};
}

void readLargeFile(Walk& walk, const FileTask& file, ObjectRecord record, const Capture& capture,
                   const std::optional<Previous>& previous, Step& step) {
  Attempt attempt = newAttempt(file, std::move(record));
  attempt.needs_second_read = capture.needs_second_read;
  attempt.pause_ms = capture.pause / 1ms;
  const uint64_t size = attempt.record.attributes.size;
  if (file.grew) {
    attempt.moved = true;
    // The instant reads the last chunk in any case.
    attempt.record.attributes.size = chunkStart(size);
  }
  const bool usable = previous && !previous->detached && !file.attempted;
  const std::optional<Unfinished> left = usable ? previous->record.unfinished : file.unfinished;
  const bool goes_on = left && left->version == attempt.record.version && left->size == size && !file.grew;
  if (goes_on) attempt.record.attempt = left->attempt;
  RangeTask ranges = attempt.range(goes_on ? RangeTask::kGoOn : RangeTask::kRead, 0, attempt.record.attributes.size);
  if (left && !goes_on && !walk.isDamaged(file.node.handle.id))
    ranges.unfinished = ChunkRows{file.node.handle.id, left->attempt};
  if (previous && previous->record.data == ObjectRecord::kChunked && previous->mayShareContents()) {
    ranges.previous = ChunkRows{previous->id, previous->record.attempt, previous->detached};
    if (!file.attempted && !goes_on && size > previous->record.attributes.size &&
        (file.grew || writtenLately(attempt.record))) {
      ranges.from = attempt.old_digests_end = chunkStart(previous->record.attributes.size);
      RangeTask old = attempt.range(RangeTask::kCopy, 0, attempt.old_digests_end);
      old.previous = ranges.previous;
      spawnRanges(walk, old, step);
    }
  }
  begin(Attempt::kFirstReading, walk, attempt, ranges, step);
}

void adoptDetachedChunks(Walk& walk, const FileTask& file, ObjectRecord record, ObjectId owner, Step& step) {
  const ChunkRows detached{.id = owner, .attempt = record.attempt, .detached = true};
  Attempt attempt = newAttempt(file, std::move(record));
  RangeTask ranges = attempt.range(RangeTask::kCopy, 0, attempt.record.attributes.size);
  ranges.previous = detached;
  begin(Attempt::kFirstReading, walk, attempt, ranges, step);
}

void passInstant(Walk& walk, Attempt attempt, Step& step) {
  if (attempt.old_digests_end <= kChunkBytes) return confirmOtherChunks(walk, std::move(attempt), step);
  begin(Attempt::kOldChunks, walk, attempt, attempt.range(RangeTask::kRefresh, kChunkBytes, attempt.old_digests_end),
        step);
}

void settleFile(Walk& walk, ObjectId id, DeferredFile& open, Step& step) {
  const auto spoiled = [&open](const auto& attempt) { return open.findings[attempt.first].spoiled.has_value(); };
  if (open.attempts.size() > 1 || std::ranges::any_of(open.attempts, spoiled)) dropUnusedChunks(step, id);
  if (const auto sound = std::ranges::find_if_not(open.attempts, spoiled); sound != open.attempts.end()) {
    return goOn(walk, std::move(sound->second), open.findings[sound->first], step);
  }
  if (!open.attempts.empty()) {
    auto& [number, attempt] = *open.attempts.begin();
    const Outcome outcome = *open.findings[number].spoiled;
    attempt.moved |= open.findings[number].grew;
    if (isPostponed(outcome)) {
      return skipObject(walk, attempt.file, outcome, attempt.record.attributes, step, unfinishedOf(walk, attempt));
    }
    ++attempt.file.tries;
    attempt.file.attempted = true;
    attempt.file.unfinished.reset();
    // An error takes nothing from the chunks that have been read.
    if (outcome.code == Outcome::kFailed) attempt.file.unfinished = unfinishedOf(walk, attempt);
    // A file whose middle changed between two whole readings would cost two more.
    const bool rewritten = attempt.phase == Attempt::kOtherChunks && outcome.code == Outcome::kBusy;
    if (rewritten || !mayRetry(attempt.file, outcome)) {
      return skipObject(walk, attempt.file, outcome, attempt.record.attributes, step);
    }
    open.file = attempt.file;
  }
  if (!open.file) return;
  open.file->alone = true;
  spawnFile(walk, *open.file, step);
}

}  // namespace sheaf
