// Making files. A small one is read and verified before its name appears. A large one is filled in
// the workshop by many tasks, and published by a later stage if none of them met trouble.

#include "browse/file_reader.h"
#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

constexpr uint64_t kContentBytesPerTask = 8 * kMiB;
// The most files that one lane makes in one directory without opening it again.
constexpr size_t kRunFiles = 64;

struct File {
  FileWork work;
  ObjectRecord record;
};

void keepForLinks(const FileWork& work, const std::optional<Handle>& made, Step& step) {
  if (made && work.linked) step.put(kMade, idKey(work.id), encode(MadeFile{*made, work.directory, work.place.name}));
}

std::optional<Handle> makeSmall(Context& context, TargetDirectory& directory, const Place& place,
                                const ObjectRecord& record, Step& step) {
  const Budget::Lease lease = context.content_bytes.take(record.content.size);
  Contents contents;
  if (const auto damage = catchDamage(place, [&] { contents = readWhole(context.contents, record); })) {
    remark(step, *damage);
    return std::nullopt;
  }
  Handle made;
  if (!settle(step, directory.makeFile(place.name, record.attributes, contents, made), place)) return std::nullopt;
  step.count("bytes_read", contents.bytes.size());
  countFile(step, place, record);
  return made;
}

std::optional<RestoreRemark> writePiece(Context& context, const Handle& staged, Time mtime, const FilePiece& piece,
                                        Step& step) {
  const Budget::Lease lease = context.content_bytes.take(piece.chunk.content.size);
  Contents contents;
  if (auto damage = catchDamage({}, [&] { contents = readPiece(context.contents, piece); })) return damage;
  step.count("bytes_read", contents.bytes.size());
  return judge(context.target.write(staged, contents, mtime), {});
}

std::optional<Handle> publish(TargetDirectory& directory, const Place& place, const ObjectRecord& record,
                              const Handle& staged, std::optional<RestoreRemark> trouble, Step& step) {
  Handle made;
  if (trouble) {
    trouble->place = place;
    remark(step, *trouble);
  } else if (settle(step, directory.publish(place.name, record.attributes, staged, made), place)) {
    countFile(step, place, record);
    return made;
  }
  return std::nullopt;
}

void stageLarge(TargetDirectory& directory, const File& file, Step& step) {
  const FileWork& work = file.work;
  const uint64_t size = file.record.attributes.size;
  Handle staged;
  if (!settle(step, directory.stage(work.place.name, file.record.attributes, staged), work.place)) return;
  step.put(kStaged, idKey(work.id), encode(StagedFile{work, staged}));
  if (!staged.id) return;  // an earlier restore has published it
  step.spawn(makeTask(TaskKind::kFill,
                      FillTask{work.id, staged, file.record.attempt, size, {0, size}, file.record.attributes.mtime},
                      kFillWeight));
}

// This task's share of the rows. Other tasks get the rest, in shares of about equal bytes.
std::vector<File> takeFiles(Context& context, const RangeTask& task, Step& step) {
  if (divideTask(context.table(kWork), TaskKind::kMakeFiles, task, step)) return {};
  const Batch batch = readBatch(context.table(kWork), task.range);
  std::vector<File> files;
  std::vector<KeyRange> others;
  uint64_t bytes = 0;
  for (const auto& [key, value] : batch.rows) {
    File file{decode<FileWork>(value)};
    file.record = context.wanted(file.work.record);
    if (bytes >= kContentBytesPerTask) {
      others.push_back({key});
      bytes = 0;
    }
    bytes += file.record.content.size;
    if (others.empty()) files.push_back(std::move(file));
  }
  if (batch.rest) others.push_back(*batch.rest);
  for (size_t i = 0; i < others.size(); ++i) others[i].to = i + 1 < others.size() ? others[i + 1].from : task.range.to;
  spawnRanges(step, TaskKind::kMakeFiles, others, /*divided=*/true);
  return files;
}

void splitFill(const FillTask& task, Step& step) {
  const uint64_t chunks = (task.range.size - 1) / kChunkBytes + 1;
  const uint64_t part = std::max((chunks + kFanOut - 1) / kFanOut * kChunkBytes, kContentBytesPerTask);
  for (uint64_t left = (task.range.size - 1) / part + 1; left-- > 0;) {
    FillTask piece = task;
    piece.range = {task.range.offset + left * part, std::min(part, task.range.size - left * part)};
    step.spawn(makeTask(TaskKind::kFill, piece, kFillWeight));
  }
}

}  // namespace

void countFile(Step& step, const Place& place, const ObjectRecord& record) {
  step.count("files");
  if (record.old) remark(step, {RestoreRemark::kOld, place});
}

void makeFiles(Context& context, const RangeTask& task, Step& step) {
  const std::vector<File> files = takeFiles(context, task, step);
  const size_t run_files = std::clamp<size_t>(files.size() / context.lanes(), 1, kRunFiles);
  std::vector<size_t> starts;
  for (size_t i = 0; i < files.size(); ++i) {
    if (i == 0 || i - starts.back() == run_files || files[i].work.place.parent != files[i - 1].work.place.parent) {
      starts.push_back(i);
    }
  }
  starts.push_back(files.size());
  parallelFor(starts.size() - 1, context.lanes(), [&](size_t run) {
    OpenDirectory opener(context.target);
    for (size_t i = starts[run]; i < starts[run + 1]; ++i) {
      const auto& [work, record] = files[i];
      TargetDirectory* directory = opener.open(work.directory, step, work.place);
      if (directory == nullptr) continue;
      if (record.data == ObjectRecord::kChunked) {
        stageLarge(*directory, files[i], step);
      } else {
        keepForLinks(work, makeSmall(context, *directory, work.place, record, step), step);
      }
    }
  });
}

void fillFile(Context& context, const FillTask& task, Step& step) {
  const ObjectRecord record{.attributes = {.size = task.size}, .data = ObjectRecord::kChunked, .attempt = task.attempt};
  // Only a range with much data is split, so that holes cost nothing however long they are.
  std::vector<FilePiece> pieces;
  bool too_much = false;
  std::optional<RestoreRemark> trouble = catchDamage({}, [&] {
    forEachPiece(context.snapshot, task.id, record, task.range, [&](FilePiece piece) {
      if (piece.offset >= task.range.offset) pieces.push_back(std::move(piece));
      too_much = task.range.size > kContentBytesPerTask && pieces.size() * kChunkBytes > kContentBytesPerTask;
      return !too_much;
    });
  });
  if (too_much) return splitFill(task, step);
  if (trouble) pieces.clear();
  parallelFor(pieces.size(), kFanOut, [&](size_t i) {
    if (auto met = writePiece(context, task.staged, task.mtime, pieces[i], step)) trouble = std::move(met);
  });
  if (trouble) step.put(kSpoiled, idKey(task.id), encode(*trouble));
}

void publishFiles(Context& context, const RangeTask& task, Step& step) {
  const std::vector<Batch::Entry> rows = takeBatch(context.table(kStaged), TaskKind::kPublish, task, step);
  parallelFor(rows.size(), context.lanes(), [&](size_t i) {
    const auto [work, staged] = decode<StagedFile>(rows[i].value);
    std::optional<RestoreRemark> trouble;
    if (const auto spoiled = context.table(kSpoiled).get(rows[i].key)) trouble = decode<RestoreRemark>(*spoiled);
    OpenDirectory opener(context.target);
    TargetDirectory* directory = opener.open(work.directory, step, work.place);
    if (directory == nullptr) return;
    keepForLinks(work, publish(*directory, work.place, context.wanted(work.record), staged, std::move(trouble), step),
                 step);
  });
}

std::optional<Handle> makeFileNow(Context& context, TargetDirectory& directory, ObjectId id, const Place& place,
                                  const ObjectRecord& record, Step& step) {
  if (record.data != ObjectRecord::kChunked) return makeSmall(context, directory, place, record, step);
  Handle staged;
  if (!settle(step, directory.stage(place.name, record.attributes, staged), place)) return std::nullopt;
  std::optional<RestoreRemark> trouble;
  const auto damage = catchDamage(place, [&] {
    forEachPiece(context.snapshot, id, record, {0, staged.id ? record.attributes.size : 0},
                 [&](const FilePiece& piece) {
                   trouble = writePiece(context, staged, record.attributes.mtime, piece, step);
                   return !trouble;
                 });
  });
  context.target.sync();
  return publish(directory, place, record, staged, damage ? damage : trouble, step);
}

}  // namespace sheaf::restoring
