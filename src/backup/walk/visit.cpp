#include "backup/walk/visit.h"

#include "backup/walk/by_place.h"
#include "backup/walk/observe.h"
#include "backup/walk/write.h"

namespace sheaf {

namespace {

// For what a batch's captures leave to do, which seldom waits.
constexpr size_t kTakenAtOnce = 16;

struct Visiting {
  Visiting(Walk& walk, const Visit& visit)
      : previous(visit.known ? walk.asPrevious(visit.id, *visit.known) : walk.detachedRecord(visit.id)),
        file{{{visit.id, visit.hint}, kAddUnknown}, visit.known ? visit.known->attributes.type : visit.type} {
    if (visit.known) previous->listed = visit.listed;
    file.alone = visit.known != nullptr;
  }

  // It points into this.
  CaptureRequest request(Walk& walk) const {
    CaptureRequest request = requestFor(walk, previous, kInlineFileBytes);
    request.skip_linked = !file.alone;
    return request;
  }

  FileType take(Walk& walk, const Visit& visit, Outcome outcome, Capture& capture, Step& step) {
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

  std::optional<Previous> previous;
  FileTask file;
};

// False if the source takes no batch.
bool visitRun(Walk& walk, std::span<const Visit> visits, std::vector<bool>& taken, Step& step) {
  const Budget::Lease memory = walk.entry_memory.take(visits.size() * walk.entry_bytes);
  const Budget::Lease permits = walk.requests.take(walk.weighRequests(visits.size()));
  std::vector<std::optional<Visiting>> visiting(visits.size());
  std::vector<ObjectCapture> captures(visits.size());
  parallelFor(visits.size(), kTakenAtOnce, [&](size_t i) {
    const Visiting& each = visiting[i].emplace(walk, visits[i]);
    captures[i].id = visits[i].id;
    captures[i].type = each.file.type;
    captures[i].request = each.request(walk);
  });
  if (!walk.source.captureAll(captures)) return false;
  for (const ObjectCapture& each : captures) taken.push_back(each.outcome.ok());
  parallelFor(visits.size(), kTakenAtOnce, [&](size_t i) {
    if (captures[i].outcome.ok()) visiting[i]->take(walk, visits[i], captures[i].outcome, captures[i].capture, step);
  });
  return true;
}

}  // namespace

std::optional<FileType> visitObject(Walk& walk, const Visit& visit, Step& step) {
  const Budget::Lease memory = walk.entry_memory.take(walk.entry_bytes);
  const Budget::Lease permit = walk.requests.take();
  Visiting visiting(walk, visit);
  Capture capture;
  const Outcome outcome =
      captureById(walk, visiting.file.node.handle, visiting.file.type, visiting.request(walk), capture);
  if (outcome.gone()) return std::nullopt;
  return visiting.take(walk, visit, outcome, capture, step);
}

std::vector<bool> visitTogether(Walk& walk, std::span<const Visit> visits, Step& step) {
  std::vector<bool> taken;
  for (bool more = walk.source.captureAll({}); more && taken.size() < visits.size();) {
    const size_t count = std::clamp<size_t>(kTaskBytes / walk.entry_bytes, 1, visits.size() - taken.size());
    more = visitRun(walk, visits.subspan(taken.size(), count), taken, step);
  }
  taken.resize(visits.size());
  return taken;
}

}  // namespace sheaf
