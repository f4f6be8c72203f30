#include "backup/walk/visit.h"

#include "backup/walk/by_place.h"
#include "backup/walk/observe.h"
#include "backup/walk/write.h"

namespace sheaf {

std::optional<FileType> visitObject(Walk& walk, const Visit& visit, Step& step) {
  const Budget::Lease memory = walk.entry_memory.take(walk.entry_bytes);
  const Budget::Lease permit = walk.requests.take();
  std::optional<Previous> previous =
      visit.known ? walk.asPrevious(visit.id, *visit.known) : walk.detachedRecord(visit.id);
  FileTask file{{{visit.id, visit.hint}, kAddUnknown}, visit.known ? visit.known->attributes.type : visit.type};
  if (visit.known) previous->listed = visit.listed;
  file.alone = visit.known != nullptr;
  Capture capture;
  CaptureRequest request = requestFor(walk, previous, kInlineFileBytes);
  request.skip_linked = !file.alone;
  const Outcome outcome = captureById(walk, file.node.handle, file.type, request, capture);
  if (outcome.gone()) return std::nullopt;
  file.node.handle.hint = capture.handle.hint;
  const FileType type = capture.attributes.type != FileType::kUnknown ? capture.attributes.type : file.type;
  if (visit.needs_type && type == FileType::kUnknown) return type;
  if (visit.watched && walk.source.info().trust.exactVersions() && type == FileType::kRegular) capture.settled = true;
  if (type == FileType::kDirectory) file.node.rules = visit.rules;
  // A walk has counted all that the catalog holds.
  file.counts = visit.known == nullptr || walk.state.mode == BackupMode::kLog;
  walk.noteEntryCost(takeObject(walk, std::move(file), outcome, capture, previous, step));
  return type;
}

}  // namespace sheaf
