// The last work on the target: giving its directories their attributes, which hands them over to their users.

#include <sys/stat.h>

#include <algorithm>

#include "browse/difference.h"
#include "restore/entering.h"
#include "restore/worker.h"
#include "target/xattrs.h"

namespace sheaf::restoring {
namespace {

constexpr size_t kHeightBytes = 4;

std::vector<std::string> differencesOf(const Context& context, const DirectoryTask& task, const Attributes& saved,
                                       const Attributes& found) {
  std::vector<std::string> differences = differingFields(saved, found);
  // Where the top lies is the user's choice.
  const bool placed = task.depth > 0 && isOwn(task.target.origin) && !context.parameters.target.any_servers;
  if (placed && std::ranges::count(differences, "layout") == 0 && isPlacedAnew(saved.layout, found.layout))
    differences.emplace_back("servers");
  return differences;
}

void finish(Context& context, const MadeDirectory& made, Step& step) {
  const DirectoryTask& task = made.directory;
  const std::unique_ptr<TargetObject> directory = openObject(context.target, task.target.handle, FileType::kDirectory);
  if (task.target.stages_locally || task.target.origin != Origin::kNew) {
    for (const Area::Use use : {Area::kFiles, Area::kLinks}) context.staging.removeLocal(use, *directory);
  }
  if (made.record.empty()) return;
  if (task.depth == 0 && task.target.origin == Origin::kForeign &&
      substituteFor(context.snapshot, task.id) == Substitute::kEmpty)
    return;
  const Attributes saved = context.wanted(made.record).attributes;
  const auto give_attributes = [&] {
    const ReadBack read_back = directory->setAttributes(saved);
    remarkIfInexact(step, task.place, differencesOf(context, task, saved, read_back.attributes), read_back.error);
  };
  if (isOwn(task.target.origin) && context.parameters.record.marks && (directory->status().mode & S_ISVTX) == 0) {
    // Another run of this task has handed it over, and its users may have changed it since.
    const Attributes found = directory->attributes();
    if (!isMarked(found)) return remarkIfInexact(step, task.place, differencesOf(context, task, saved, found), 0);
  }
  const bool selected = task.whole || !context.parameters.selective;
  if (isOwn(task.target.origin) || (selected && ruleIn(task.target, context.parameters) != Overwrite::kNever)) {
    const Bytes rights = made.rights.empty() ? made.rights : rightsOf(directory->status());
    if (rights != made.rights && rights != rightsOf(saved))
      return remark(step, {RestoreRemark::kKept, task.place, "its rights have been changed since the restore began"});
    return give_attributes();
  }
  // Once it is closed again, its xattrs may not be read.
  Attributes found = task.whole ? directory->attributes() : Attributes();
  if (task.target.origin == Origin::kReopened) {
    directory->adjust({.mode = saved.mode});
    found.mode = saved.mode;
    // Its mode is part of its ACL.
    const auto is_acl = [](const Xattr& xattr) { return xattr.name == "system.posix_acl_access"; };
    const std::vector<Xattr> closed = task.whole ? directory->attributes().xattrs : std::vector<Xattr>();
    const auto acl = std::ranges::find_if(closed, is_acl);
    if (acl != closed.end()) std::ranges::replace_if(found.xattrs, is_acl, *acl);
  }
  if (!task.whole && context.parameters.beside_another && hasUnfinishedMode(directory->status()) &&
      isMarked(directory->attributes()))
    remark(step, {RestoreRemark::kInexact, task.place, "mode: another restore is open, and has yet to finish it"});
  if (!task.whole) return;
  // A restore was cut off just before it took its mark away.
  const auto is_mark = [](const Xattr& xattr) { return xattr.name == kUnfinishedMark; };
  const bool marked = !isMarked(saved) && std::erase_if(found.xattrs, is_mark) > 0;
  // It keeps its own attributes. Its time is none of those, since the restore itself moves it.
  std::vector<std::string> differences = differingFields(saved, found);
  const bool other_time = std::erase(differences, "mtime") > 0;
  if (!differences.empty()) return remark(step, {RestoreRemark::kKept, task.place, listOf(differences)});
  if (marked) return give_attributes();
  if (!other_time) return;
  int error = 0;
  try {
    directory->adjust({.mtime = saved.mtime});
  } catch (const TargetError& failure) {
    error = failure.error;
  }
  if (directory->status().mtime != saved.mtime) remarkIfInexact(step, task.place, {"mtime"}, error);
}

void finishAll(Context& context, const std::vector<MadeDirectory>& directories, Step& step) {
  parallelFor(directories.size(), context.callsAtOnce(), [&](size_t i) {
    attempt(context, step, directories[i].directory.place, [&] { finish(context, directories[i], step); });
  });
}

// An earlier run of this task may have handed some over, and what their users do then is their own affair.
std::vector<DirectoryTask> stillUnfinished(Context& context, const std::vector<MadeDirectory>& directories) {
  std::vector<DirectoryTask> left(directories.size());
  parallelFor(directories.size(), context.callsAtOnce(), [&](size_t i) {
    const DirectoryTask& task = directories[i].directory;
    std::ignore = catchTrouble({}, [&] {
      const Attributes found = openObject(context.target, task.target.handle, FileType::kDirectory)->status();
      if (isOwn(task.target.origin) && hasUnfinishedMode(found)) left[i] = task;
    });
  });
  std::erase_if(left, [](const DirectoryTask& task) { return !task.id; });
  return left;
}

}  // namespace

void finishDirectories(Context& context, const RangeTask& task, Step& step) {
  std::vector<MadeDirectory> directories;
  for (const Batch::Entry& row : takeBatch(context.table(inputOf(kDirectories)), TaskKind::kFinish, task, step)) {
    directories.push_back(decode<MadeDirectory>(row.value));
  }
  if (context.moment.new_process) checkAgain(context, stillUnfinished(context, directories), step);
  std::erase_if(directories, [&](const MadeDirectory& made) {
    constexpr uint32_t kEnterable = S_IRUSR | S_IXUSR;
    if (made.record.empty() || (decodeRecord(made.record).attributes.mode & kEnterable) == kEnterable) return false;
    Bytes key;
    Encoder(key).fixed32(~made.directory.depth);
    step.put(kClosed, key + idKey(made.directory.id), encode(made));
    return true;
  });
  finishAll(context, directories, step);
}

// One chain of tasks, each of one depth, from the deepest up.
void closeDirectories(Context& context, const RangeTask& task, Step& step) {
  Batch batch = readBatch(context.table(inputOf(kClosed)), task.range);
  std::vector<MadeDirectory> directories;
  for (const Batch::Entry& row : batch.rows) {
    if (row.key.compare(0, kHeightBytes, batch.rows.front().key, 0, kHeightBytes) != 0) {
      batch.rest = {row.key, task.range.to};
      break;
    }
    directories.push_back(decode<MadeDirectory>(row.value));
  }
  finishAll(context, directories, step);
  if (batch.rest) spawnRest(step, TaskKind::kClose, *batch.rest);
}

}  // namespace sheaf::restoring
