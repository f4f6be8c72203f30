#include "restore/worker.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/retry.h"
#include "restore/awaiting.h"
#include "restore/sound_target.h"

namespace sheaf::restoring {
namespace {

class RestoreWorker final : public Worker {
 public:
  explicit RestoreWorker(const WorkerSetting& setting) : context_{setting} {
    context_.target.limitRetries();
    if (hasRows(setting.tables, kUnwrittenCensus))
      context_.originals.census().keepElsewhere(
          [this](ByteView key) { return context_.table(kUnwrittenCensus).get(key); });
  }

  size_t width() const override { return kWidth; }
  Throttle* throttle() override { return &context_.target.throttle(); }

  void run(const Task& task, Step& step) override {
    const absl::Cleanup forget = [&] { context_.awaited.erase(&step); };
    requireAtLocation(context_.parameters, context_.target);
    onSoundTarget([&] { dispatchWithRoom(task, step); }, [this] { sync(); });
    const auto awaited = context_.awaited.find(&step);
    if (awaited == context_.awaited.end()) return;
    // As if its walker had died.
    step = Step(step.stamp());
    awaitBundles(step, awaited->second, task, randomName());
  }

  void sync() override {
    if (changed_target_) context_.target.sync();
  }

 private:
  void dispatchWithRoom(const Task& task, Step& step) {
    for (std::optional<Error> full;;) {
      try {
        return dispatch(task, step);
      } catch (const Error& error) {
        if (error.fault() != Fault::kNoSpace) throw;
        full = error;
      }
      if (!context_.staging.makeRoom(context_.moment.area(Area::kFiles), {})) throw Error(*full);
      step = Step(step.stamp());
    }
  }

  void dispatch(const Task& task, Step& step) {
    const auto kind = static_cast<TaskKind>(task.kind);
    changed_target_ |= !onlyReads(kind);
    const auto range = [&] { return decode<RangeTask>(task.state); };
    switch (kind) {
      case TaskKind::kSelectOne:
        return selectPath(context_, decode<Bytes>(task.state), step);
      case TaskKind::kSelect:
      case TaskKind::kSelectAll:
        return selectPaths(context_, kind, range(), step);
      case TaskKind::kCountRoot:
        return countRoot(context_, decode<DirectoryTask>(task.state), step);
      case TaskKind::kCount:
        return countDirectories(context_, {decode<std::vector<DirectoryTask>>(task.state)}, step);
      case TaskKind::kCountRest:
        return countDirectories(context_, decode<CountTask>(task.state), step);
      case TaskKind::kCountLevel:
        return countLevel(context_, range(), step);
      case TaskKind::kCountNames:
        return countNames(context_, decode<ListTask>(task.state), step);
      case TaskKind::kWriteCensus:
        return writeCensus(context_, decode<PagesTask>(task.state), step);
      case TaskKind::kMakeLevel:
        return makeLevel(context_, range(), step);
      case TaskKind::kMakeDirectories:
        return makeDirectories(context_, decode<std::vector<DirectoryTask>>(task.state), step);
      case TaskKind::kList:
        return listDirectory(context_, decode<ListTask>(task.state), step);
      case TaskKind::kSurvey:
        return surveyDirectory(context_, decode<ListTask>(task.state), step);
      case TaskKind::kPlan:
        return planFiles(context_, range(), step);
      case TaskKind::kMakeFiles:
      case TaskKind::kMakeFilesOfHuge:
        return besideSyncs([&] { makeFiles(context_, kind, range(), step); });
      case TaskKind::kTakeTurns:
        return takeTurns(context_, decode<TurnTask>(task.state), step);
      case TaskKind::kFill:
        return fillPart(context_, decode<PartTask>(task.state), step);
      case TaskKind::kCompare:
        return comparePart(context_, decode<PartTask>(task.state), step);
      case TaskKind::kTakeUp:
        return takeUpWaiting(context_.table(kWaiting), decode<KeyRange>(task.state), step);
      case TaskKind::kNothing:
        return;
      case TaskKind::kPublish:
        return publishFiles(context_, range(), step);
      case TaskKind::kSeparate:
        return separateFiles(context_, range(), step);
      case TaskKind::kSubstitute:
        return substituteNames(context_, range(), step);
      case TaskKind::kUnveil:
        return unveilDirectories(context_, range(), step);
      case TaskKind::kLink:
        return linkNames(context_, range(), step);
      case TaskKind::kCheck:
        return checkDirectories(context_, range(), step);
      case TaskKind::kInspect:
        return inspectPlaced(context_, range(), step);
      case TaskKind::kCheckNames:
        return checkNames(context_, decode<ListTask>(task.state), step);
      case TaskKind::kClear:
        return clear(decode<std::optional<Area>>(task.state), step);
      case TaskKind::kClearAllButRecord:
        return clearAllButRecord(step);
      case TaskKind::kClearRecord:
        return insist(context_.parameters, kClearing, [&] { context_.staging.clearAll(); });
      case TaskKind::kFinish:
        return finishDirectories(context_, range(), step);
      case TaskKind::kClose:
        return closeDirectories(context_, range(), step);
    }
    fail(Fault::kFailed, "this restore was started by a newer release");
  }

  static bool onlyReads(TaskKind kind) {
    constexpr TaskKind kReaders[] = {TaskKind::kSelectOne, TaskKind::kSelect, TaskKind::kSelectAll,  TaskKind::kPlan,
                                     TaskKind::kSeparate,  TaskKind::kCheck,  TaskKind::kCheckNames, TaskKind::kInspect,
                                     TaskKind::kTakeUp,    TaskKind::kNothing};
    return std::ranges::find(kReaders, kind) != std::end(kReaders);
  }

  // Nothing in the veil waits for a sync, so the disk would idle until the next report (journal/veiled-trees.md).
  void besideSyncs(absl::FunctionRef<void()> work) {
    ++making_files_;
    const absl::Cleanup done = [this] { --making_files_; };
    const bool would_idle = context_.moment.veils && context_.target.habits().holds_writes_back;
    if (would_idle && syncing_.size() == 0) syncing_.spawn([this] { syncAllAlong(); });
    work();
  }

  void syncAllAlong() {
    constexpr Duration kPause = 30ms;
    try {
      for (sleepFor(kPause); making_files_ > 0; sleepFor(kPause)) context_.target.sync();
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the sync before the report meets it again
    }
  }

  static constexpr const char* kClearing = "remove the temporary files from";

  void countIfSuperseded(std::optional<Area> area, Step& step) {
    if (context_.staging.isCleared(area.value_or(context_.moment.area(Area::kLinks)))) step.count(kSuperseded);
  }

  void clearAllButRecord(Step& step) {
    insist(context_.parameters, kClearing, [&] {
      countIfSuperseded(std::nullopt, step);
      context_.staging.clearAllButRecord();
    });
  }

  void clear(std::optional<Area> area, Step& step) {
    insist(context_.parameters, kClearing, [&] {
      countIfSuperseded(area, step);
      area ? context_.staging.clear(*area) : context_.staging.clearAll();
    });
  }

  Context context_;
  bool changed_target_ = false;
  size_t making_files_ = 0;
  Group syncing_;
};

}  // namespace

std::unique_ptr<Worker> makeWorker(const WorkerSetting& setting) { return std::make_unique<RestoreWorker>(setting); }

ObjectRecord Context::wanted(ByteView encoded) const {
  ObjectRecord record = decodeRecord(encoded);
  record.attributes = scope.wanted(std::move(record.attributes));
  return record;
}

bool Context::waitsOut(const RestoreRemark& trouble, const Step& step) {
  if (!moment.awaits || trouble.offline.empty()) return false;
  std::ranges::copy(trouble.offline, std::back_inserter(awaited[&step]));
  return true;
}

Overwrite Context::ruleFor(const TargetDirectory& directory, ByteView name, TargetObject& holder,
                           const Attributes& found) {
  if (isVeiled(directory)) return Overwrite::kIfChanged;
  return originals.ruleFor(directory, name, holder, found);
}

Budget::Lease Context::admit(uint64_t bytes, Step& step) {
  target.throttle().take(kByteMeter, bytes);
  step.count("bytes_read", bytes);
  return content_bytes.take(bytes);
}

uint32_t weightOf(TaskKind kind) { return kind == TaskKind::kMakeFilesOfHuge ? kChainWeight : kBatchWeight; }

Partitioning batchesOf(TaskKind kind, size_t group_bytes, size_t most_parts) {
  return {.kind = kind,
          .rows = kBatchRows / 2,
          .group_bytes = group_bytes,
          .weight = weightOf(kind),
          .most_parts = most_parts,
          .state = [](const KeyRange& part) { return encode(RangeTask{part}); }};
}

Batch readBatch(TableReader& table, const KeyRange& range) {
  Batch batch;
  size_t bytes = 0;
  for (Cursor cursor = table.scan(range); cursor.row() != nullptr; cursor.next()) {
    const Row& row = *cursor.row();
    if (batch.rows.size() == kBatchRows || bytes >= kBatchBytes) {
      batch.rest = {Bytes(row.key), range.to};
      break;
    }
    batch.rows.push_back({Bytes(row.key), Bytes(row.value)});
    bytes += row.key.size() + row.value.size();
  }
  return batch;
}

void spawnRest(Step& step, TaskKind kind, const KeyRange& rest, bool continued) {
  step.spawn(makeTask(kind, RangeTask{rest, /*divided=*/true, continued}, weightOf(kind)));
}

std::vector<Batch::Entry> takeBatch(TableReader& table, TaskKind kind, const RangeTask& task, Step& step) {
  if (!task.divided && spawnPartitions(table, task.range, batchesOf(kind), step)) return {};
  Batch batch = readBatch(table, task.range);
  if (batch.rest) spawnRest(step, kind, *batch.rest);
  return std::move(batch.rows);
}

void takeGroups(TableReader& table, TaskKind kind, const RangeTask& task, Step& step,
                const std::function<void(std::span<RowGroup>&)>& visit) {
  if (!task.divided && spawnPartitions(table, task.range, batchesOf(kind, kIdBytes), step)) return;
  Batch batch = readBatch(table, task.range);
  std::vector<RowGroup> groups;
  for (std::span<const Batch::Entry> left = batch.rows; !left.empty(); left = left.subspan(groups.back().rows.size())) {
    const ObjectId id = keyId(left.front().key);
    const auto end = std::ranges::find_if(left, [&](const Batch::Entry& row) { return keyId(row.key) != id; });
    groups.push_back({.rows = {left.begin(), end}, .goes_on = batch.rest && keyId(batch.rest->from) == id});
  }
  if (groups.empty()) return;
  if (groups.size() > 1 && groups.back().goes_on) {
    batch.rest->from = groups.back().rows.front().key;
    groups.pop_back();
  }
  groups.front().continued = task.continued;
  std::span<RowGroup> taken = groups;
  visit(taken);
  if (taken.size() < groups.size())
    return spawnRest(step, kind, {groups[taken.size()].rows.front().key, task.range.to});
  if (batch.rest) spawnRest(step, kind, *batch.rest, groups.back().goes_on && groups.back().continued);
}

JoinCursor::JoinCursor(TableReader& table, std::span<const DirectoryTask> directories) : table_(table) {
  for (const DirectoryTask& directory : directories) {
    if (directory.id) planned_.push_back(idKey(directory.id));
  }
  if (!planned_.empty()) end_ = prefixRange(planned_.back()).to;
  follows_plan_ = planned_.size() > 1;
}

std::optional<RestoreRemark> JoinCursor::at(const Bytes& key, const Place& place,
                                            const std::function<void(Cursor&)>& read) {
  const auto follow_plan = [&] {
    if (!cursor_) cursor_ = table_.scanKeys(std::move(planned_));
    cursor_->seek(key);
  };
  // What it has met may lie in the way of a later key only.
  if (follows_plan_ && catchTrouble({}, follow_plan)) forgetCursor();
  std::optional<RestoreRemark> damage = catchTrouble(place, [&] {
    if (!cursor_) cursor_ = table_.scan({key, end_});
    cursor_->seek(key);
    read(*cursor_);
  });
  if (damage) forgetCursor();
  return damage;
}

std::optional<Bytes> joinRecord(JoinCursor& objects, ObjectId id, const Place& place, Step& step) {
  std::optional<Bytes> encoded;
  const Bytes key = recordKey(id);
  const auto damage = objects.at(key, place, [&](Cursor& cursor) {
    const Row* row = cursor.row();
    if (row == nullptr || row->key != key)
      fail(Fault::kDamaged, "the catalog has no record of object {}", formatId(id));
    if (decodeRecord(row->value).data != ObjectRecord::kMissing) encoded = Bytes(row->value);
  });
  if (!encoded) remark(step, damage.value_or(RestoreRemark{RestoreRemark::kMissing, place}));
  return encoded;
}

std::unique_ptr<TargetObject> openObject(Target& target, const Handle& handle, FileType type) {
  std::unique_ptr<TargetObject> object = target.open(handle, type);
  requireSuccess(object ? 0 : ENOENT);
  return object;
}

void requireAtLocation(const RestoreParameters& parameters, Target& target) {
  insist(parameters, "examine", [&] { target.requireAtLocation(); });
}

std::unique_ptr<TargetObject> openDirectory(Context& context, const TargetDirectory& directory) {
  std::unique_ptr<TargetObject> object = openObject(context.target, directory.handle, FileType::kDirectory);
  requireSuccess(context.originals.isStill(directory, *object) ? 0 : ENOENT);
  return object;
}

OpenDirectory& OpenDirectory::at(const TargetDirectory& directory) {
  directory_.shared_beginning = directory.shared_beginning;
  if (object_ && directory_.handle.id == directory.handle.id) return *this;
  local_.reset();
  object_.reset();
  std::unique_ptr<TargetObject> object = openDirectory(context_, directory);
  directory_ = directory;
  was_in_place_ = isOwn(directory.origin);
  // Its path may lead to a directory that a user has put in its place.
  if (isOwn(directory.origin) && !object->hasLastingId()) {
    requireSuccess(directory.origin == Origin::kNew && !object->mayBeOwn() ? EPERM : 0);
    if (context_.parameters.overwrite != Overwrite::kNever)
      directory_.came_later |= !hasUnfinishedMode(object->status());
  }
  object_ = std::move(object);
  return *this;
}

Destination OpenDirectory::destination(ByteView name) const {
  const bool is_root = directory_.handle.id == context_.parameters.root.handle.id;
  return {.directory = object_.get(), .name = name, .may_have_defaults = is_root || !isOwn(directory_.origin)};
}

Staging::Slot OpenDirectory::stage(ByteView name, Staging::Tenure tenure, ObjectId filled) {
  if (!directory_.stages_locally) return context_.staging.take(area_, destination(name), tenure, filled);
  if (!local_) local_ = context_.staging.makeLocal(area_, *object_);
  return context_.staging.takeIn(local_, filled);
}

int OpenDirectory::addName(ByteView name, absl::FunctionRef<int()> call) {
  constexpr uint64_t kAmpleRoom = 16 * kMiB;
  if (!was_in_place_) requireInPlace();
  const int error = call();
  if (error != ENOSPC || object_->freeBytes().value_or(0) < kAmpleRoom) return error;
  // The free bytes do not tell of the room for metadata.
  const Staging::Slot slot = stage(name, Staging::Tenure::kLasting);
  slot.directory().create(slot.name(), {.type = FileType::kDirectory, .mode = S_IRWXU}, {});
  slot.directory().remove(slot.name(), FileType::kDirectory);
  const int again = call();
  if (again == ENOSPC) throw TargetError{kDirectoryFull};
  return again;
}

void OpenDirectory::requireInPlace() {
  was_in_place_ = context_.target.leadsTo(*object_);
  if (was_in_place_) return;
  // No later stage will find it.
  if (directory_.stages_locally) context_.staging.removeLocal(area_.use, *object_);
  throw TargetError{ENOENT};
}

void OpenDirectory::requireReplaceable() {
  if (directory_.stages_locally) context_.staging.requireUncleared(area_);
  requireInPlace();
}

}  // namespace sheaf::restoring
