// The passes over names in id order: choosing the first name of each file, choosing another where that one
// could not be restored, and linking the others to it.

#include <span>

#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

Place placeOf(ByteView key) { return parseNameKey(key.substr(kIdBytes)); }

bool restContinues(const Batch& batch) { return batch.rest && keyId(batch.rest->from) == keyId(batch.rows.back().key); }

void spawnRest(TaskKind kind, const KeyRange& rest, std::optional<Handle> continued, Step& step) {
  step.spawn(makeTask(kind, RangeTask{rest, /*divided=*/true, std::move(continued)}, kBatchWeight));
}

// Files of one block are neighbours, so that it is read once, and within it those of one directory.
Bytes workKey(const ContentRef& content, ObjectId parent, ObjectId id) {
  Bytes key;
  Encoder out(key);
  out.fixed64(content.pack.run);
  out.fixed64(content.pack.writer);
  out.fixed32(content.pack.number);
  out.fixed32(content.block);
  for (const uint64_t part : {parent.high, parent.low, id.high, id.low}) out.fixed64(part);
  return key;
}

// Two walkers that overwrite one name each make a file, and the one that was committed may not be the last.
bool findAgain(Context& context, const MadeFile& first, const Attributes& attributes, Handle& file) {
  std::unique_ptr<TargetDirectory> directory;
  Handle found;
  if (!context.target.openDirectory(first.directory, Workshop::kLinks, directory).ok() ||
      !directory->publish(first.name, attributes, {}, found).ok()) {
    return false;
  }
  file = std::move(found);
  return true;
}

// If a file's first name was not restored, the next one that can be takes the contents. That must not wait for
// the links: a walker that came late could replace the file once it had further names.
void substituteName(Context& context, std::span<const Batch::Entry> names, std::optional<Handle>& file, Step& step) {
  const ObjectId id = keyId(names.front().key);
  if (file || context.table(kMade).get(idKey(id))) return;
  JoinCursor objects(context.snapshot.objects(), id);
  OpenDirectory opener(context.target, Workshop::kFiles);
  for (const auto& [key, value] : names) {
    step.erase(kLinks, key);
    const Place place = placeOf(key);
    const auto parent = decode<Handle>(value);
    ByteView encoded;
    const std::optional<ObjectRecord> record = joinRecord(context, objects, id, place, encoded, step);
    TargetDirectory* directory = record ? opener.open(parent, step, place) : nullptr;
    if (directory != nullptr) file = makeFileNow(context, *directory, id, place, *record, step);
    if (file) return step.put(kMade, idKey(id), encode(MadeFile{*file, parent, place.name}));
  }
}

void linkNames(Context& context, std::span<const Batch::Entry> names, std::optional<Handle>& file, Step& step) {
  const ObjectId id = keyId(names.front().key);
  const std::optional<Bytes> made = context.table(kMade).get(idKey(id));
  SHEAF_ASSERT(made.has_value());
  const auto first = decode<MadeFile>(*made);
  if (!file) file = first.file;
  JoinCursor objects(context.snapshot.objects(), id);
  OpenDirectory opener(context.target, Workshop::kLinks);
  for (const auto& [key, value] : names) {
    const Place place = placeOf(key);
    ByteView encoded;
    const std::optional<ObjectRecord> record = joinRecord(context, objects, id, place, encoded, step);
    TargetDirectory* directory = record ? opener.open(decode<Handle>(value), step, place) : nullptr;
    if (directory == nullptr) continue;
    Outcome outcome = directory->link(place.name, *file, record->attributes);
    if (outcome.gone() && findAgain(context, first, record->attributes, *file)) {
      outcome = directory->link(place.name, *file, record->attributes);
    }
    if (settle(step, outcome, place)) countFile(step, place, *record);
  }
}

}  // namespace

void planFiles(Context& context, const RangeTask& task, Step& step) {
  if (divideTask(context.table(kWanted), TaskKind::kPlan, task, step, kIdBytes)) return;
  const Batch batch = readBatch(context.table(kWanted), task.range);
  if (batch.rows.empty()) return;
  JoinCursor objects(context.snapshot.objects(), keyId(batch.rows.back().key));
  ObjectId previous = task.continued ? keyId(task.range.from) : ObjectId{};
  for (size_t i = 0; i < batch.rows.size(); ++i) {
    const auto& [key, value] = batch.rows[i];
    const ObjectId id = keyId(key);
    if (id == std::exchange(previous, id)) {
      step.put(kLinks, key, value);
      continue;
    }
    FileWork work{id, placeOf(key), decode<Handle>(value)};
    ByteView encoded;
    const std::optional<ObjectRecord> record = joinRecord(context, objects, id, work.place, encoded, step);
    if (!record) continue;
    work.record = encoded;
    work.linked = i + 1 < batch.rows.size() ? keyId(batch.rows[i + 1].key) == id : restContinues(batch);
    step.put(kWork, workKey(record->content, work.place.parent, id), encode(work));
  }
  if (!batch.rest) return;
  spawnRest(TaskKind::kPlan, *batch.rest, restContinues(batch) ? std::optional(Handle{}) : std::nullopt, step);
}

void linkFiles(Context& context, TaskKind kind, const RangeTask& task, Step& step) {
  if (divideTask(context.table(kLinks), kind, task, step, kIdBytes)) return;
  const Batch batch = readBatch(context.table(kLinks), task.range);
  if (batch.rows.empty()) return;
  std::vector<size_t> starts;
  for (size_t i = 0; i < batch.rows.size(); ++i) {
    if (i == 0 || keyId(batch.rows[i].key) != keyId(batch.rows[i - 1].key)) starts.push_back(i);
  }
  std::vector<std::optional<Handle>> files(starts.size());
  files.front() = task.continued;
  starts.push_back(batch.rows.size());
  const auto take = kind == TaskKind::kSubstitute ? substituteName : linkNames;
  parallelFor(files.size(), context.lanes(), [&](size_t i) {
    take(context, std::span(batch.rows).subspan(starts[i], starts[i + 1] - starts[i]), files[i], step);
  });
  if (batch.rest) spawnRest(kind, *batch.rest, restContinues(batch) ? files.back() : std::nullopt, step);
}

}  // namespace sheaf::restoring
