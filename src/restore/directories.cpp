// The first and the last work on the target: making its directories, and giving them their attributes.

#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

// Many directories are made at once, so each reads few names until it is known to be large.
constexpr size_t kFirstBatchRows = 256;
constexpr size_t kHeightBytes = 4;

TableReader& namesOf(Context& context, const DirectoryTask& directory) {
  return directory.whole ? context.snapshot.names() : context.table(kChosen);
}

void handOn(const DirectoryTask& directory, const Batch& batch, Step& step) {
  const Bytes handle = encode(directory.handle);
  for (const auto& [key, value] : batch.rows | std::views::reverse) {
    const ChosenName name = directory.whole ? ChosenName{true, decodeName(value)} : decode<ChosenName>(value);
    if (name.row.excluded) continue;
    if (name.row.type == FileType::kDirectory) {
      step.spawn(makeTask(TaskKind::kMakeDirectory, DirectoryTask{name.row.id, parseNameKey(key), directory.handle,
                                                                  directory.depth + 1, name.whole}));
    } else {
      step.put(kWanted, idKey(name.row.id) + key, handle);
    }
  }
}

void listSome(Context& context, const ListTask& task, size_t most_rows, Step& step) {
  TableReader& names = namesOf(context, task.directory);
  Batch batch;
  std::vector<KeyRange> rest;
  const auto damage = catchDamage(task.directory.place, [&] {
    batch = readBatch(names, task.range, most_rows);
    if (batch.rest) rest = names.divide(*batch.rest, kBatchRows / 2, kFanOut, 0);
  });
  if (damage) remark(step, *damage);
  for (const KeyRange& range : rest | std::views::reverse) {
    step.spawn(makeTask(TaskKind::kList, ListTask{task.directory, range}, kBatchWeight));
  }
  handOn(task.directory, batch, step);
}

void rememberToFinish(const DirectoryTask& directory, const ObjectRecord& record, Step& step) {
  const Bytes made = encode(MadeDirectory{directory.place, directory.handle, directory.whole, encodeRecord(record)});
  constexpr uint32_t kEnterable = S_IRUSR | S_IXUSR;
  if ((record.attributes.mode & kEnterable) == kEnterable) {
    step.put(kOpen, idKey(directory.id), made);
    return;
  }
  Bytes key;
  Encoder(key).fixed32(~directory.depth);
  step.put(kClosed, key + idKey(directory.id), made);
}

void finishAll(Context& context, const std::vector<Batch::Entry>& rows, Step& step) {
  parallelFor(rows.size(), context.lanes(), [&](size_t i) {
    const auto made = decode<MadeDirectory>(rows[i].value);
    OpenDirectory opener(context.target);
    TargetDirectory* directory = opener.open(made.handle, step, made.place);
    if (directory == nullptr) return;
    const bool only_if_made = !made.whole || context.parameters.target.overwrite == Overwrite::kNever;
    const Outcome outcome = directory->finish(context.wanted(made.record).attributes, only_if_made);
    if (outcome.code != Outcome::kExists) settle(step, outcome, made.place);
  });
}

}  // namespace

void makeDirectory(Context& context, DirectoryTask task, Step& step) {
  ObjectRecord record;
  const auto damage =
      catchDamage(task.place, [&] { record = context.wanted(encodeRecord(context.snapshot.requireRecord(task.id))); });
  if (damage) {
    // What lies below may be sound. It gets a private directory.
    remark(step, *damage);
    record.attributes = {.type = FileType::kDirectory, .mode = S_IRWXU};
  }
  if (task.depth > 0) {
    OpenDirectory opener(context.target);
    TargetDirectory* parent = opener.open(task.handle, step, task.place);
    if (parent == nullptr) return;
    Handle made;
    if (!settle(step, parent->makeDirectory(task.place.name, record.attributes, made), task.place)) return;
    task.handle = std::move(made);
    step.count("directories");
  }
  if (!damage) rememberToFinish(task, record, step);
  listSome(context, {task, prefixRange(idKey(task.id))}, kFirstBatchRows, step);
}

void listDirectory(Context& context, const ListTask& task, Step& step) { listSome(context, task, kBatchRows, step); }

void finishDirectories(Context& context, const RangeTask& task, Step& step) {
  finishAll(context, takeBatch(context.table(kOpen), TaskKind::kFinish, task, step), step);
}

// One chain of tasks, each of one depth, from the deepest up.
void closeDirectories(Context& context, const RangeTask& task, Step& step) {
  Batch batch = readBatch(context.table(kClosed), task.range);
  const auto higher = std::ranges::find_if(batch.rows, [&](const Batch::Entry& row) {
    return row.key.compare(0, kHeightBytes, batch.rows.front().key, 0, kHeightBytes) != 0;
  });
  if (higher != batch.rows.end()) batch.rest = {higher->key, task.range.to};
  batch.rows.erase(higher, batch.rows.end());
  finishAll(context, batch.rows, step);
  if (batch.rest) spawnRanges(step, TaskKind::kClose, {*batch.rest}, /*divided=*/true);
}

}  // namespace sheaf::restoring
