// From a capture to a record.

#include "backup/tidy.h"
#include "backup/walk/deferred.h"

namespace sheaf {
namespace {

constexpr uint32_t kBusyTries = 4;
constexpr uint32_t kFailedTries = 2;
constexpr size_t kMostLinks = 65536;
// A try follows the one before by a stage at least. The last ones also give the writer some time.
constexpr Duration kRetryPause = 100ms;

Note::Reason reasonFor(Outcome outcome) {
  switch (outcome.code) {
    case Outcome::kBusy:
      return Note::kBusy;
    case Outcome::kAbsent:
    case Outcome::kDeleted:
      return Note::kVanished;
    case Outcome::kOffline:
      return Note::kOffline;
    case Outcome::kMountPoint:
      return Note::kMountPoint;
    default:
      return Note::kUnreadable;
  }
}

bool isUnchanged(const Capture& capture, const std::optional<Previous>& previous) {
  return previous && previous->vouches && previous->record.version == capture.version &&
         previous->record.attributes.size == capture.attributes.size;
}

void revisit(ObjectId id, FileType type, Step& step) { step.put(kRevisitTable, idKey(id), encode(type)); }

// Catalogued directories that are met by id are listed again only if their last listing failed.
void enterDirectory(Walk& walk, ListTask task, const std::optional<Previous>& previous, Step& step) {
  Node& node = task.directory;
  if (isCatchUp(node.way) && previous && !previous->spare) {
    if (!previous->record.old && (previous->listed || walk.catalog.fullyListed(node.handle.id))) return;
    node.way = Way::kCompare;
  }
  step.count("directories");
  spawnListing(walk, task, step);
}

// Writes a record whose contents are those of `previous`.
size_t keepContents(Walk& walk, const FileTask& file, ObjectRecord record, const std::optional<Previous>& previous,
                    Step& step) {
  if (!previous->spare || record.data != ObjectRecord::kChunked) {
    return putRecord(file.node.handle.id, record, previous, step);
  }
  adoptSpareChunks(walk, file, std::move(record), step);
  return 0;
}

size_t takeRegular(Walk& walk, const FileTask& file, Capture& capture, const std::optional<Previous>& previous,
                   Step& step) {
  const ObjectId id = file.node.handle.id;
  if (isUnchanged(capture, previous)) {
    if (!capture.settled) revisit(id, FileType::kRegular, step);
    if (!previous->spare && !previous->record.old && previous->record.attributes == capture.attributes) return 0;
    ObjectRecord record = previous->record;
    record.attributes = std::move(capture.attributes);
    record.old = false;
    return keepContents(walk, file, std::move(record), previous, step);
  }
  ObjectRecord record{std::move(capture.attributes), ObjectRecord::kWhole, false, capture.settled, capture.version};
  if (capture.contents) {
    const Bytes& bytes = capture.contents->bytes;
    if (!bytes.empty()) record.content = walk.contents.add(bytes);
    record.spans = storedSpans(std::move(capture.contents->spans), {0, file.size});
    step.count("files_read");
    step.count("bytes_read", bytes.size());
    return bytes.size() + putRecord(id, record, previous, step);
  }
  if (file.size == 0) return putRecord(id, record, previous, step);
  if (record.attributes.links > 1 && !file.alone) {
    deferFile(file, step);
  } else if (file.size <= kChunkBytes) {
    FileTask read = file;
    if (previous && !previous->spare) read.known = previous->record;
    spawnFile(walk, read, step);
  } else {
    step.count("files_read");
    readLargeFile(walk, file, std::move(record), capture, previous, step);
  }
  return 0;
}

}  // namespace

CaptureRequest requestFor(const std::optional<Previous>& previous, uint64_t read_limit, bool alone) {
  CaptureRequest request{.read_limit = read_limit, .skip_linked = !alone};
  if (!previous) return request;
  const ObjectRecord& record = previous->record;
  if (previous->vouches) request.known_version = record.version;
  if (record.attributes.type == FileType::kDirectory && record.settled && !record.old) {
    request.known_directory = &record.attributes;
    request.known_id = previous->id;
  }
  return request;
}

std::vector<Span> storedSpans(std::vector<Span> spans, Span whole) {
  if (spans.size() == 1 && spans[0] == whole) return {};
  return spans;
}

size_t putRecord(ObjectId id, const ObjectRecord& record, const std::optional<Previous>& previous, Step& step) {
  if (!record.settled && record.attributes.type == FileType::kRegular) revisit(id, FileType::kRegular, step);
  if (previous && !previous->spare) {
    if (previous->record == record) return 0;
    if (previous->record.data == ObjectRecord::kChunked && previous->record.attempt != record.attempt) {
      dropUnusedChunks(step, id);
    }
  }
  const Bytes value = encodeRecord(record);
  step.put(kObjectsTable, recordKey(id), value);
  return value.size();
}

bool mayRetry(const FileTask& file, Outcome outcome) {
  return (outcome.code == Outcome::kBusy && file.tries < kBusyTries) ||
         (outcome.code == Outcome::kFailed && file.tries < kFailedTries);
}

void skipObject(Walk& walk, const FileTask& file, Outcome outcome, const Attributes& attributes, Step& step) {
  const ObjectId id = file.node.handle.id;
  const std::optional<Previous> previous = walk.previous(id);
  const bool directory = file.type == FileType::kDirectory;
  if (previous && previous->record.data != ObjectRecord::kMissing) {
    ObjectRecord record = previous->record;
    record.old = true;
    keepContents(walk, file, std::move(record), previous, step);
  } else {
    ObjectRecord record{attributes, directory ? ObjectRecord::kNone : ObjectRecord::kMissing, directory};
    if (attributes.type == FileType::kUnknown) record.attributes = {.type = file.type, .mode = 0700, .links = 0};
    putRecord(id, record, previous, step);
  }
  putNote(step, {.reason = reasonFor(outcome), .id = id, .error = outcome.error});
  revisit(id, file.type, step);
  if (outcome.gone() && file.parent && !file.changed) slipAway(walk, {{file.parent}}, step);
  // Its entries may be readable where its attributes are not.
  if (directory) enterDirectory(walk, {file.node}, previous, step);
}

size_t takeObject(Walk& walk, FileTask file, Outcome outcome, Capture& capture, const std::optional<Previous>& previous,
                  Step& step) {
  const Attributes& attributes = capture.attributes;
  if (file.type == FileType::kUnknown && attributes.type != FileType::kUnknown) {
    // It may have been given names while it could not be read.
    for (const Place& place : walk.catalog.places(file.node.handle.id, kMostLinks))
      putName(step, place, {file.node.handle.id, attributes.type});
  }
  if (attributes.type != FileType::kUnknown) file.type = attributes.type;
  file.size = attributes.size;
  if (isCatchUp(file.node.way)) {
    file.node.way = Way::kUnknown;
    if (!previous && outcome.ok()) walk.takeForNew(file.node, attributes);
  }
  const bool usable = outcome.ok() || (outcome.code == Outcome::kOffline && isUnchanged(capture, previous));
  if (usable && file.type == FileType::kRegular) return takeRegular(walk, file, capture, previous, step);

  const bool directory = file.type == FileType::kDirectory;
  const bool mount_point = directory && outcome.code == Outcome::kMountPoint;
  if (usable || mount_point) {
    const ObjectRecord record{.attributes = std::move(capture.attributes), .settled = !directory || capture.settled};
    const size_t bytes = putRecord(file.node.handle.id, record, previous, step);
    if (mount_point) {
      putNote(step, {.reason = Note::kMountPoint, .id = file.node.handle.id});
      spawnListing(walk, {std::move(file.node), ListTask::kNothing}, step);
    } else if (directory) {
      ListTask listing{std::move(file.node)};
      if (listing.directory.handle.id != walk.catalog.root) listing.changed = record.attributes.ctime.seconds;
      enterDirectory(walk, std::move(listing), previous, step);
    }
    return bytes;
  }
  ++file.tries;
  file.changed |= outcome.code == Outcome::kBusy;
  if (mayRetry(file, outcome)) {
    deferFile(file, step);
  } else {
    skipObject(walk, file, outcome, attributes, step);
  }
  return 0;
}

void spawnFile(Walk& walk, const FileTask& file, Step& step) {
  step.spawn(makeTask(BackupTask::kFile, file, walk.weighBytes(2 * file.size + walk.entry_bytes)));
}

void runFile(Walk& walk, FileTask file, Step& step) {
  if (file.tries > 1) sleepFor(kRetryPause * (file.tries - 1));
  const Handle& handle = file.node.handle;
  const std::optional<Previous> previous =
      file.known ? walk.asPrevious(handle.id, *std::exchange(file.known, {})) : walk.previous(file.node);
  // One that has outgrown its weight comes back as a heavier task.
  const uint64_t limit = std::clamp(2 * file.size, kInlineFileBytes, kChunkBytes);
  Capture capture;
  Outcome outcome = walk.source.capture(handle, file.type, requestFor(previous, limit, file.alone), capture);
  if (capture.handle.id && capture.handle.id != handle.id) outcome = {Outcome::kAbsent};
  if (outcome.gone()) return skipObject(walk, file, outcome, {}, step);
  const uint64_t size = capture.attributes.size;
  const bool withheld = !capture.contents && size > 0 && size <= limit && (file.alone || capture.attributes.links <= 1);
  // A source that keeps withholding contents, as for a version that hides a new size, must not loop.
  if (outcome.ok() && withheld && !isUnchanged(capture, previous)) {
    capture = {};
    outcome = walk.source.capture(handle, file.type, {.read_limit = limit}, capture);
    if (outcome.gone()) return skipObject(walk, file, outcome, {}, step);
    if (outcome.ok() && !capture.contents) outcome = {Outcome::kBusy};
  }
  takeObject(walk, std::move(file), outcome, capture, previous, step);
}

}  // namespace sheaf
