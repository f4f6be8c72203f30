#include "restore/worker.h"

#include <ranges>
#include <system_error>

namespace sheaf::restoring {
namespace {

class RestoreWorker final : public Worker {
 public:
  RestoreWorker(Repository& repository, const Snapshot& snapshot, Target& target, const RestoreParameters& parameters,
                SegmentCache& scratch, Tables tables)
      : context_{repository, snapshot, target, parameters}, placed_anew_(target.filesPlacedAnew()) {
    for (TableId id = kPaths; id <= kRemarks; ++id) {
      context_.tables[id] = std::make_unique<TableReader>(scratch, std::move(tables[id]));
    }
  }

  size_t width() const override { return kWidth; }

  void run(const Task& task, Step& step) override {
    const auto kind = static_cast<TaskKind>(task.kind);
    touched_target_ |= kind != TaskKind::kSelect && kind != TaskKind::kSelectAll && kind != TaskKind::kPlan;
    const auto range = [&] { return decode<RangeTask>(task.state); };
    switch (kind) {
      case TaskKind::kSelect:
      case TaskKind::kSelectAll:
        return selectPaths(context_, kind, range(), step);
      case TaskKind::kMakeLevel:
        return makeLevel(context_, range(), step);
      case TaskKind::kMakeDirectories:
        return makeDirectories(context_, decode<std::vector<DirectoryTask>>(task.state), step);
      case TaskKind::kList:
        return listDirectory(context_, decode<ListTask>(task.state), step);
      case TaskKind::kPlan:
        return planFiles(context_, range(), step);
      case TaskKind::kMakeFiles:
        return makeFiles(context_, range(), step);
      case TaskKind::kFill:
        return fillFile(context_, decode<FillTask>(task.state), step);
      case TaskKind::kPublish:
        return publishFiles(context_, range(), step);
      case TaskKind::kSubstitute:
      case TaskKind::kLink:
        return linkFiles(context_, static_cast<TaskKind>(task.kind), range(), step);
      case TaskKind::kFinish:
        return finishDirectories(context_, range(), step);
      case TaskKind::kClose:
        return closeDirectories(context_, range(), step);
      case TaskKind::kClear:
        return context_.target.clear(decode<Workshop>(task.state));
    }
    fail(Fault::kFailed, "this restore was started by a newer release");
  }

  void flush(Step& step) override {
    const uint64_t placed_anew = context_.target.filesPlacedAnew();
    if (placed_anew != placed_anew_) step.count("placed_anew", placed_anew - placed_anew_);
    placed_anew_ = placed_anew;
  }

  void sync() override {
    if (touched_target_) context_.target.sync();
  }

 private:
  Context context_;
  uint64_t placed_anew_;
  bool touched_target_ = false;
};

}  // namespace

std::unique_ptr<Worker> makeWorker(Repository& repository, const Snapshot& snapshot, Target& target,
                                   const RestoreParameters& parameters, SegmentCache& scratch, const Tables& tables) {
  return std::make_unique<RestoreWorker>(repository, snapshot, target, parameters, scratch, tables);
}

ObjectRecord Context::wanted(ByteView encoded) const {
  ObjectRecord record = decodeRecord(encoded);
  if (!parameters.layouts) {
    record.attributes.layout = {};
    record.attributes.project = 0;
  }
  return record;
}

Batch readBatch(TableReader& table, const KeyRange& range, size_t most_rows) {
  Batch batch;
  size_t bytes = 0;
  for (Cursor cursor = table.scan(range); cursor.row() != nullptr; cursor.next()) {
    const Row& row = *cursor.row();
    if (batch.rows.size() == most_rows || bytes >= kBatchBytes) {
      batch.rest = {Bytes(row.key), range.to};
      break;
    }
    batch.rows.push_back({Bytes(row.key), Bytes(row.value)});
    bytes += row.key.size() + row.value.size();
  }
  return batch;
}

void spawnRanges(Step& step, TaskKind kind, const std::vector<KeyRange>& ranges, bool divided) {
  for (const KeyRange& range : ranges | std::views::reverse) {
    step.spawn(makeTask(kind, RangeTask{range, divided}, kBatchWeight));
  }
}

bool divideTask(TableReader& table, TaskKind kind, const RangeTask& task, Step& step, size_t group_bytes) {
  if (task.divided) return false;
  const std::vector<KeyRange> pieces = table.divide(task.range, kBatchRows / 2, kFanOut, group_bytes);
  if (pieces.size() < 2) return false;
  spawnRanges(step, kind, pieces, /*divided=*/false);
  return true;
}

std::vector<Batch::Entry> takeBatch(TableReader& table, TaskKind kind, const RangeTask& task, Step& step) {
  if (divideTask(table, kind, task, step)) return {};
  Batch batch = readBatch(table, task.range);
  if (batch.rest) spawnRanges(step, kind, {*batch.rest}, /*divided=*/true);
  return std::move(batch.rows);
}

void remark(Step& step, const RestoreRemark& remark) {
  Bytes key(1, static_cast<char>(RestoreRemark::kKinds - remark.kind));  // the gravest first
  step.put(kRemarks, key + nameKey(remark.place.parent, remark.place.name), encode(remark));
  step.count(remarkName(remark.kind));
}

std::optional<RestoreRemark> judge(Outcome outcome, const Place& place) {
  if (outcome.ok()) return std::nullopt;
  if (outcome.code == Outcome::kExists) return RestoreRemark{RestoreRemark::kKept, place};
  if (outcome.code == Outcome::kFailed && outcome.error == ENOSPC) fail(Fault::kNoSpace, "the target is full");
  const int error = outcome.gone() ? ENOENT : outcome.error;
  return RestoreRemark{outcome.code == Outcome::kInexact ? RestoreRemark::kInexact : RestoreRemark::kFailed, place,
                       error == 0 ? "" : std::generic_category().message(error)};
}

bool settle(Step& step, Outcome outcome, const Place& place) {
  const std::optional<RestoreRemark> trouble = judge(outcome, place);
  if (trouble) remark(step, *trouble);
  return !trouble || trouble->kind == RestoreRemark::kInexact;
}

std::optional<RestoreRemark> catchDamage(const Place& place, const std::function<void()>& read) {
  try {
    read();
    return std::nullopt;
  } catch (const Error& error) {
    if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
    return RestoreRemark{RestoreRemark::kDamaged, place, error.what()};
  }
}

std::optional<RestoreRemark> JoinCursor::at(const Bytes& key, const Place& place,
                                            const std::function<void(Cursor&)>& read) {
  std::optional<RestoreRemark> damage = catchDamage(place, [&] {
    if (!cursor_) cursor_ = table_.scan({key, end_});
    cursor_->seek(key);
    read(*cursor_);
  });
  if (damage) cursor_.reset();
  return damage;
}

std::optional<ObjectRecord> joinRecord(Context& context, JoinCursor& objects, ObjectId id, const Place& place,
                                       ByteView& encoded, Step& step) {
  std::optional<ObjectRecord> record;
  const Bytes key = recordKey(id);
  const auto damage = objects.at(key, place, [&](Cursor& cursor) {
    const Row* row = cursor.row();
    if (row == nullptr || row->key != key)
      fail(Fault::kDamaged, "the catalog has no record of object {}", formatId(id));
    encoded = row->value;
    record = context.wanted(encoded);
  });
  if (damage) {
    remark(step, *damage);
  } else if (record->data == ObjectRecord::kMissing) {
    record.reset();
    remark(step, {RestoreRemark::kMissing, place});
  }
  return record;
}

TargetDirectory* OpenDirectory::open(const Handle& handle, Step& step, const Place& place) {
  if (directory_ && id_ == handle.id) return directory_.get();
  id_ = handle.id;
  directory_.reset();
  if (!settle(step, target_.openDirectory(handle, workshop_, directory_), place)) directory_.reset();
  return directory_.get();
}

}  // namespace sheaf::restoring
