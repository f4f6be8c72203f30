// The tasks of `restore --delete`. The census takes the extras in with all other names, and they go once the saved
// files are in place. Their directories go last, the deepest first.

#include <sys/stat.h>

#include "restore/extras.h"
#include "restore/replacing.h"

namespace sheaf::restoring {
namespace {

struct Emptied {
  ExtrasDirectory directory;
  TargetDirectory parent;
  bool goes = false;                    // or it is only rid of its staging directory
  std::optional<uint32_t> closed_mode;  // that it had, if that let not even its owner remove names
};

void spawn(TaskKind kind, const ExtrasTask& task, Step& step) { step.spawn(makeTask(kind, task, kPartWeight)); }

void keep(Step& step, const Place& place, std::string why, bool changed_since = false) {
  remark(step, {.kind = RestoreRemark::kKept,
                .place = place,
                .cause = std::move(why),
                .changed_since = changed_since,
                .is_extra = true});
}

void keepAsChanged(Step& step, const Place& place) {
  keep(step, place, std::string(kChangedExtra), /*changed_since=*/true);
}

// Those that this task is to do. Further ones get tasks of their own.
std::vector<Bytes> takeNames(Context& context, TaskKind kind, const ExtrasTask& task, TargetObject& opened,
                             Step& step) {
  if (!task.names.empty()) return task.names;
  std::vector<Bytes> names = context.extras.unknownNames(task.directory, opened);
  if (names.size() > Extras::kMost && kind == TaskKind::kDelete)
    keep(step, task.directory.placeOf("..."), "one restore removes at most a million names of a directory");
  while (names.size() > kFewRows) {
    spawn(kind, {task.directory, {names.end() - kFewRows, names.end()}}, step);
    names.resize(names.size() - kFewRows);
  }
  return names;
}

void count(Context& context, const ExtrasDirectory& directory, TargetObject& opened, ByteView name, Step& step) {
  const std::optional<Extra> extra = context.extras.examine(directory, opened, name);
  if (!extra || !extra->doubt.empty()) return;
  const auto put = [&](const CensusEntry& entry) { step.put(kCensus, entry.key, entry.value); };
  TargetObject& object = *extra->object;
  const Attributes& status = extra->seen.status;
  // That of a directory in a file's place has been taken, and nothing tells which of two looks would count.
  if (!directory.below.empty() || !context.snapshot.lookUp(directory.saved, name)) {
    CensusEntry entry = CensusEntry::ofName(opened.handle().id, name, object, status);
    if (mayHideMoves(context, directory.target, opened)) entry.doubt();
    put(entry);
  }
  if (extra->inside || (status.links > 1 && object.hasLastingId())) put(CensusEntry::ofObject(object, status));
  if (!extra->inside) return;
  if (context.originals.isUnmoved(directory.target, opened, object, status))
    put(CensusEntry::ofPlace(opened.handle().id, name, object));
  spawn(TaskKind::kCountExtras, {*extra->inside}, step);
}

Bytes keyOfEmptied(const ExtrasDirectory& directory) {
  Bytes key;
  Encoder(key).fixed32(~static_cast<uint32_t>(splitPath(directory.below).size()));
  return key + idKey(directory.saved) + directory.below;
}

void enterExtra(Context& context, const ExtrasDirectory& in, TargetObject& opened, ByteView name, Extra& extra,
                Step& step) {
  if (!wasInPlace(context.originals, in, opened, name, extra)) return keepAsChanged(step, in.placeOf(name));
  const bool goes = isOriginal(context.originals, in, name, extra);
  if (!goes) keepAsChanged(step, in.placeOf(name));
  const Attributes& status = extra.seen.status;
  std::optional<uint32_t> closed_mode = context.originals.closedModeOf(*extra.object, status.mode);
  // Emptying it moves its times, and this task may run again.
  if (goes) context.originals.note(*extra.object, extra.object->attributes());
  if (goes && status.uid != 0 && status.uid == context.parameters.own_user && (status.mode & S_IRWXU) != S_IRWXU) {
    context.originals.noteClosedMode(*extra.object, *(closed_mode = status.mode));
    const uint32_t mode = status.mode | kUnfinishedMode;
    context.originals.change(in.target, *extra.object, mode, [&] { extra.object->adjust({.mode = mode}); });
  }
  extra.inside->target.stages_locally |= context.target.habits().has_borders;
  step.put(kEmptied, keyOfEmptied(*extra.inside), encode(Emptied{*extra.inside, in.target, goes, closed_mode}));
  spawn(TaskKind::kDelete, {*extra.inside}, step);
}

void remove(Context& context, const ExtrasDirectory& in, OpenDirectory& directory, ByteView name, Step& step) {
  std::optional<Extra> extra = context.extras.examine(in, directory.object(), name);
  if (!extra) return;
  if (!extra->doubt.empty()) return keep(step, in.placeOf(name), extra->doubt);
  if (extra->inside) return enterExtra(context, in, directory.object(), name, *extra, step);
  const Holder holder{name, *extra->object, extra->seen, /*goes_as_original=*/true};
  if (isOriginal(context.originals, in, name, *extra) && removeUnlessWritten(context, directory, holder) == 0)
    return step.count(kDeleted);
  if (directory.object().statusOf(name)) keepAsChanged(step, in.placeOf(name));
}

void removeEmptied(Context& context, const Emptied& emptied, Step& step) {
  const auto& [directory, above, goes, closed_mode] = emptied;
  const ByteView name = splitPath(directory.below).back();
  OpenDirectory parent(context, Area::kLinks);
  const std::unique_ptr<TargetObject> found = parent.at(above).object().lookUp(name);
  if (!found || (found->hasLastingId() && found->handle().id != directory.target.handle.id)) return;
  context.staging.removeLocal(Area::kLinks, *found);
  parent.requireUncleared();
  const int error = goes ? parent.object().remove(name, FileType::kDirectory) : ENOTEMPTY;
  if (error != 0 && closed_mode) found->adjust({.mode = closed_mode});
  // What it still holds is spared, or has had its remark.
  if (error == ENOTEMPTY || error == EEXIST || error == ENOENT) return;
  requireSuccess(error);
  step.count(kDeleted);
  // The next pass gives its name to the saved file.
  if (name == directory.below && context.snapshot.lookUp(directory.saved, name)) step.count(kRemoved);
}

// As attempt(). What has gone meanwhile needs no removal.
void attemptOnExtra(Step& step, const Place& place, const std::function<void()>& work) {
  std::optional<RestoreRemark> trouble = catchTrouble(place, [&] { unlessGone(work); });
  if (!trouble) return;
  trouble->is_extra = true;
  remark(step, *trouble);
}

}  // namespace

void spawnCountOfExtras(const DirectoryTask& directory, std::vector<Bytes> names, Step& step) {
  spawn(TaskKind::kCountExtras, {{directory.target, directory.id}, std::move(names)}, step);
}

// What cannot be looked at is not in the census, and so stays.
void countExtras(Context& context, const ExtrasTask& task, Step& step) {
  std::ignore = catchTrouble({}, [&] {
    const auto opened = openObject(context.target, task.directory.target.handle, FileType::kDirectory);
    const std::vector<Bytes> names = takeNames(context, TaskKind::kCountExtras, task, *opened, step);
    parallelFor(names.size(), context.callsAtOnce(), [&](size_t i) {
      std::ignore = catchTrouble({}, [&] { count(context, task.directory, *opened, names[i], step); });
    });
  });
}

void findExtras(Context& context, const RangeTask& task, Step& step) {
  for (const Batch::Entry& row : takeBatch(context.table(kDirectories), TaskKind::kFindExtras, task, step)) {
    const DirectoryTask directory = decode<MadeDirectory>(row.value).directory;
    if (directory.target.origin == Origin::kNew || directory.target.veiled) continue;
    ExtrasTask extras{{directory.target, directory.id}};
    if (directory.whole) spawn(TaskKind::kDelete, extras, step);
    // Any name that was kept may hold a directory.
    const KeyRange kept = prefixRange(remarkKey(RestoreRemark::kKept, {directory.id, {}}));
    for (Cursor rows = context.table(kRemarks).scan(kept); rows.row() != nullptr; rows.next()) {
      extras.names = {decode<RestoreRemark>(rows.row()->value).place.name};
      spawn(TaskKind::kDelete, extras, step);
    }
  }
}

void deleteExtras(Context& context, const ExtrasTask& task, Step& step) {
  const ExtrasDirectory& in = task.directory;
  std::vector<Bytes> names;
  attemptOnExtra(step, in.placeOf("..."), [&] {
    names = takeNames(context, TaskKind::kDelete, task, *openDirectory(context, in.target), step);
  });
  const size_t lanes = std::min(names.size(), context.callsAtOnce());
  parallelFor(lanes, lanes, [&](size_t lane) {
    OpenDirectory directory(context, Area::kLinks);
    for (size_t i = lane; i < names.size(); i += lanes) {
      attemptOnExtra(step, in.placeOf(names[i]), [&] { remove(context, in, directory.at(in.target), names[i], step); });
    }
  });
}

void deleteEmptied(Context& context, const RangeTask& task, Step& step) {
  Batch batch = readBatch(context.table(inputOf(kEmptied)), task.range);
  const auto is_higher = [&](const Batch::Entry& row) {
    return row.key.compare(0, sizeof(uint32_t), batch.rows.front().key, 0, sizeof(uint32_t)) != 0;
  };
  const auto end = std::ranges::find_if(batch.rows, is_higher);
  if (end != batch.rows.end()) batch.rest = {end->key, task.range.to};
  parallelFor(end - batch.rows.begin(), context.callsAtOnce(), [&](size_t i) {
    const auto emptied = decode<Emptied>(batch.rows[i].value);
    attemptOnExtra(step, {emptied.directory.saved, emptied.directory.below},
                   [&] { removeEmptied(context, emptied, step); });
  });
  if (batch.rest) spawnRest(step, TaskKind::kDeleteEmptied, *batch.rest);
}

}  // namespace sheaf::restoring
