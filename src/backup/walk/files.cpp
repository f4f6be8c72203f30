// The task that captures one object by its handle.

#include <algorithm>

#include "backup/walk/by_place.h"
#include "backup/walk/observe.h"
#include "backup/walk/postpone.h"
#include "backup/walk/rescan_entries.h"
#include "backup/walk/write.h"

namespace sheaf {
namespace {

// A try follows the one before by a stage at least. The last ones also give the writer some time.
constexpr Duration kRetryPause = 100ms;

}  // namespace

void spawnFile(Walk& walk, const FileTask& file, Step& step) {
  step.spawn(makeTask(BackupTask::kFile, file, walk.weighBytes(2 * file.size + walk.entry_bytes)));
}

void runFile(Walk& walk, FileTask file, Step& step) {
  if (file.reading == FileTask::kSpare && hasNoTimeToReread(walk)) return step.count(kRereadsLeftCounter);
  if (file.tries > 1) sleepFor(kRetryPause * (file.tries - 1));
  const bool is_sought = file.unlocated;
  if (is_sought && !locateFile(walk, file, step)) return;
  const Handle& handle = file.node.handle;
  std::optional<Previous> previous =
      file.known ? walk.asPrevious(handle.id, std::move(*file.known)) : walk.previous(file.node);
  file.known.reset();
  if (previous && file.reading != FileTask::kIfChanged) previous->reread = true;
  // One that has outgrown its weight comes back as a heavier task.
  uint64_t limit = std::clamp(2 * file.size, kInlineFileBytes, kChunkBytes);
  // With a high limit, the source may first compare all of it with a view's origin, which could fill every night.
  if (file.size > kChunkBytes && walk.source.info().trust.frozen() && hasRow(walk, kLastPendingTable, idKey(handle.id)))
    limit = kInlineFileBytes;
  CaptureRequest request = requestFor(walk, previous, limit);
  request.skip_linked = !file.alone;
  request.may_defer = file.tries == 0;
  Capture capture;
  Outcome outcome = captureById(walk, handle, file.type, request, capture);
  if (capture.handle.id && capture.handle.id != handle.id) outcome = {Outcome::kAbsent};
  if (outcome.gone()) return skipObject(walk, file, outcome, {}, step);
  if (is_sought) leaveOutstandingWayTo(walk, handle.id, capture, step);
  const uint64_t size = capture.attributes.size;
  const bool withheld = !capture.contents && size > 0 && size <= limit && (file.alone || capture.attributes.links <= 1);
  // A source that keeps withholding contents, as for a version that hides a new size, must not loop.
  if (outcome.ok() && withheld && (!hasSameContents(capture, previous) || previous->reread)) {
    capture = {};
    outcome = captureById(walk, handle, file.type, {.read_limit = limit}, capture);
    if (outcome.gone()) return skipObject(walk, file, outcome, {}, step);
    if (outcome.ok() && !capture.contents) outcome = {Outcome::kBusy};
  }
  takeObject(walk, std::move(file), outcome, capture, previous, step);
}

}  // namespace sheaf
