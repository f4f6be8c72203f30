#include "backup/walk/attempts.h"

#include "backup/tidy.h"
#include "backup/walk/deferred.h"

namespace sheaf {
namespace {

// Starts on the chunks of `record`, which is written once they are all there.
void beginAttempt(Walk& walk, const FileTask& file, ObjectRecord record, RangeTask::Action action, bool verify,
                  const std::optional<Previous>& previous, Step& step) {
  record.data = ObjectRecord::kChunked;
  record.attempt = randomNumber();
  RangeTask ranges{action, file.node.handle, record.version, record.attempt, 0, record.attributes.size};
  if (previous && previous->record.data == ObjectRecord::kChunked && !previous->damaged) {
    ranges.previous = previous->record.attempt;
    ranges.previous_is_detached = previous->detached;
  }
  deferAttempt({file, std::move(record), verify}, step);
  spawnRanges(walk, ranges, step);
}

void finishAttempt(Walk& walk, Attempt attempt, Step& step) {
  const ObjectRecord& record = attempt.record;
  const Handle& handle = attempt.file.node.handle;
  if (attempt.verify) {
    attempt.verify = false;
    deferAttempt(attempt, step);
    spawnRanges(walk, {RangeTask::kVerify, handle, record.version, record.attempt, 0, record.attributes.size}, step);
  } else {
    countSaved(attempt.file, step);
    putRecord(handle.id, record, walk.previous(attempt.file.node), step);
  }
}

}  // namespace

void readLargeFile(Walk& walk, const FileTask& file, ObjectRecord record, const Capture& capture,
                   const std::optional<Previous>& previous, Step& step) {
  beginAttempt(walk, file, std::move(record), RangeTask::kRead, capture.needs_second_read, previous, step);
}

void adoptDetachedChunks(Walk& walk, const FileTask& file, ObjectRecord record, Step& step) {
  const Previous detached{.record = record, .id = file.node.handle.id, .detached = true};
  beginAttempt(walk, file, std::move(record), RangeTask::kCopy, false, detached, step);
}

void settleFile(Walk& walk, ObjectId id, DeferredFile& open, Step& step) {
  if (open.attempts.size() > 1 || !open.spoiled.empty()) dropUnusedChunks(step, id);
  for (auto& [number, attempt] : open.attempts) {
    if (!open.spoiled.contains(number)) return finishAttempt(walk, std::move(attempt), step);
  }
  if (!open.attempts.empty()) {
    auto& [number, attempt] = *open.attempts.begin();
    const Outcome outcome = open.spoiled.at(number);
    ++attempt.file.tries;
    if (!mayRetry(attempt.file, outcome))
      return skipObject(walk, attempt.file, outcome, attempt.record.attributes, step);
    open.file = attempt.file;
  }
  if (!open.file) return;
  open.file->alone = true;
  spawnFile(walk, *open.file, step);
}

}  // namespace sheaf
