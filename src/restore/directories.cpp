// The first work on the target: making or entering its directories, and sorting out the names in them.

#include <sys/stat.h>

#include <algorithm>
#include <span>

#include "model/unlisted_xattrs.h"
#include "restore/entering.h"
#include "restore/replacing.h"
#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

// The most names of one directory that a task lists. Once it has handed on kBatchBytes, it takes only a few of each.
constexpr size_t kListedNames = 16 * kBatchRows;
constexpr size_t kLeastListedNames = 16;

// Each name carries its directory's handle, which may hold a long path.
size_t namesAtOnce(const DirectoryTask& directory) {
  return std::clamp(kBatchBytes / (directory.target.handle.hint.size() + 1), kLeastListedNames, kListedNames);
}

// Sorts names out to the stages that make them.
class NameSorter {
 public:
  NameSorter(Context& context, Step& step) : context_(context), step_(step) {}

  // The names of `range`, from where `names` stands. What is beyond `most` of them is left to other tasks.
  void take(const DirectoryTask& directory, const KeyRange& range, JoinCursor& names, size_t most) {
    const Bytes target = encode(directory.target);
    const size_t huge = directory.target.is_huge ? SIZE_MAX : context_.target.habits().huge_names;
    const auto damage = names.at(range.from, directory.place, [&](Cursor& cursor) {
      for (size_t taken = 0; cursor.row() != nullptr && range.contains(cursor.row()->key); cursor.next(), ++taken) {
        if (taken == std::min({most, huge, kFewRows}) &&
            leaveIfHuge(directory, {Bytes(cursor.row()->key), range.to}, huge - taken))
          return;
        if (taken == most) return leave(directory, {Bytes(cursor.row()->key), range.to});
        handOn(directory, target, *cursor.row());
      }
    });
    if (damage) remark(step_, *damage);
  }

  size_t bytes() const { return bytes_; }

  void finish(size_t most) { handDown(std::move(below_), TaskKind::kMakeDirectories, most, step_); }

 private:
  void leave(const DirectoryTask& directory, const KeyRange& rest) {
    spawnNames(context_, TaskKind::kList, directory, rest, kListedNames, step_);
  }

  // It is if the catalog's index shows more than about `usual` names in `rest`.
  bool leaveIfHuge(DirectoryTask directory, const KeyRange& rest, size_t usual) {
    if (usual > kListedNames || (usual > 1 && namesOf(context_, directory).divide(rest, usual / 2, 2, 0).size() < 2))
      return false;
    directory.target.is_huge = true;
    leave(directory, rest);
    return true;
  }

  void handOn(const DirectoryTask& directory, const Bytes& target, const Row& row) {
    const std::optional<ChosenName> name = wantedName(context_, directory, row);
    if (!name) return;
    if (context_.scope.spares(row.key)) {
      return remark(step_, {RestoreRemark::kKept, parseNameKey(row.key), std::string(kSparedCause)});
    }
    bytes_ += kIdBytes + row.key.size() + target.size();
    const std::optional<TargetDirectory> shared = withSharedBeginning(directory.target, context_.parameters, row.key);
    if (name->row.type == FileType::kDirectory) {
      below_.push_back({name->row.id, parseNameKey(row.key), shared.value_or(directory.target), directory.depth + 1,
                        name->whole, context_.scope.stateBelow(directory.state, row.key.substr(kIdBytes))});
    } else {
      step_.put(kWanted, idKey(name->row.id).append(row.key), shared ? encode(*shared) : target);
    }
  }

  Context& context_;
  Step& step_;
  std::vector<DirectoryTask> below_;
  size_t bytes_ = 0;
};

// For a directory that is filled in sight. What an earlier attempt has built of it may be half written, and would only
// take up room.
void discardHiddenCopy(Context& context, const Place& place) {
  context.staging.requireLatelyUncleared(context.moment.area(Area::kFiles));
  context.staging.discardVeiled(*context.openVeilFor(place.parent), place.name, [](TargetObject& /*tree*/) {});
}

// Some filesystems have such a directory without listing it, and make a snapshot of each new directory in it.
bool mayBeFilesystemsOwn(ByteView name) {
  constexpr ByteView kNames[] = {".snap", ".snaps", ".snapshot", ".snapshots", ".zfs", ".lustre", ".meta"};
  return std::ranges::count(kNames, name) > 0;
}

bool lists(TargetObject& directory, ByteView name) {
  bool is_listed = false;
  directory.list([&](ByteView each) {
    is_listed = each == name;
    return !is_listed;
  });
  return is_listed;
}

// Where to make it: in its parent, or in the veil if it is the top of a new tree.
TargetDirectory homeOf(Context& context, const DirectoryTask& task) {
  TargetDirectory home = task.target;
  if (!home.veils_below || context.scope.wayTo(task.id) != nullptr) return home;
  if ((home.origin != Origin::kNew || mayBeFilesystemsOwn(task.place.name)) &&
      openObject(context.target, home.handle, FileType::kDirectory)->lookUp(task.place.name)) {
    discardHiddenCopy(context, task.place);
    return home;
  }
  home.handle = context.openVeilFor(task.place.parent)->handle();
  home.origin = Origin::kUnfinished;
  home.veiled = true;
  return home;
}

// Nothing if there is no directory to restore into, with a remark if there was anything to put there.
std::optional<Entered> makeOrEnter(Context& context, const DirectoryTask& task, const Attributes& saved, Step& step) {
  const RestoreParameters& parameters = context.parameters;
  const Bytes& name = task.place.name;
  OpenDirectory parent(context, Area::kFiles);
  TargetDirectory made = homeOf(context, task);
  parent.at(made);
  // The further looks are for another process that replaces the same file.
  for (int look = 0; look < 3; ++look) {
    std::unique_ptr<TargetObject> directory = isOwn(made.origin) ? nullptr : parent.object().lookUp(name);
    const bool was_there = directory != nullptr;
    const Area area = context.moment.area(Area::kFiles);
    if (was_there) context.staging.requireLatelyUncleared(area);
    const Destination fenced{.fence = context.staging.fence(area)};
    const auto create = [&] {
      try {
        directory = parent.object().create(name, unfinishedDirectory(saved.layout, parameters.staging, name), fenced);
        return 0;
      } catch (const TargetError& failure) {
        return failure.error;
      }
    };
    if (!was_there) requireSuccess(parent.addName(name, create));
    if (!was_there && directory && directory->mayBeOwn()) {
      made.handle = directory->handle();
      made.origin = Origin::kNew;
      return Entered{made};
    }
    if (!directory) directory = parent.object().lookUp(name);
    if (!directory) continue;
    if (mayBeFilesystemsOwn(name) && !lists(parent.object(), name)) {
      remark(step, {RestoreRemark::kFailed, task.place, "the target keeps that name for itself"});
      return std::nullopt;
    }
    const LastLook seen = directory->look();
    const Attributes& found = seen.status;
    // One of the two would get the other's rights.
    if (found.type == FileType::kDirectory && hasUnfinishedMode(found) &&
        wasMadeAsAnother(parent.object(), name, *directory, parameters.staging)) {
      remark(step, {RestoreRemark::kFailed, task.place, "the target takes it for another name"});
      return std::nullopt;
    }
    if (directory->type() == FileType::kDirectory && context.isVeiled(made)) {
      made.handle = directory->handle();
      made.origin = Origin::kUnfinished;
      return Entered{made};
    }
    if (directory->type() == FileType::kDirectory) return enterExisting(context, task, saved, parent, *directory, step);
    const bool is_due = isSelected(parameters, task.whole) && mayReplace(ruleIn(task.target, parameters), saved, found);
    if (!is_due || context.ruleFor(parent.directory(), name, *directory, found) == Overwrite::kNever) {
      remark(step, {.kind = RestoreRemark::kKept, .place = task.place, .cause = "type", .changed_since = is_due});
      return std::nullopt;
    }
    removeUnlessWritten(context, parent, {name, *directory, seen, /*goes_as_original=*/true});
  }
  throw TargetError{EBUSY};
}

// Whether this is the first hand-over that passes through it, while others of its directories wait for their turn.
bool needsSurvey(const Context& context, const DirectoryTask& task) {
  const RestoreParameters& parameters = context.parameters;
  const bool is_first = task.depth > 0 ? !context.scope.wasPassed(task.id) : context.moment.wave == 0;
  return parameters.overwrite != Overwrite::kNever && !parameters.wishes.order.empty() && !task.whole && is_first &&
         context.moment.pass == 0 && !isOwn(task.target.origin) && !task.target.came_later;
}

// False if there is no directory to restore into.
bool makeDirectory(Context& context, DirectoryTask& task, const std::optional<Bytes>& record, Step& step) {
  std::optional<Entered> entered;
  const RestoreParameters& parameters = context.parameters;
  // What lies below a damaged record may be sound. It gets a private directory.
  const Attributes saved = record ? context.wanted(*record).attributes
                                  : Attributes{.type = FileType::kDirectory, .uid = parameters.own_user};
  if (task.depth > 0) {
    attempt(context, step, task.place, [&] { entered = makeOrEnter(context, task, saved, step); });
    if (!entered) return false;
    if (!context.scope.wasPassed(task.id)) step.count("directories");
  } else {
    entered = {task.target};
    if (parameters.overwrite != Overwrite::kNever)
      insist(parameters, "prepare", [&] { context.originals.census().noteWhole(); });
    if (record && !isOwn(task.target.origin)) {
      attempt(context, step, task.place, [&] { entered = enterRootAgain(context, task, saved); });
    }
  }
  const Handle parent = task.depth > 0 ? task.target.handle : Handle();
  const bool may_veil = task.depth > 0 ? task.target.veils_below : context.moment.veils;
  const Way way = std::exchange(task.target, std::move(entered->target)).way;
  task.target.is_huge = false;
  // CephFS moves nothing from one quota to another.
  const bool is_border =
      task.target.stages_locally || (task.depth > 0 && std::ranges::any_of(saved.xattrs, isUnlisted));
  const bool has_stand_in = may_veil && context.scope.wayTo(task.id) != nullptr;
  task.target.veils_below = has_stand_in && !is_border;
  if (task.target.veils_below && task.depth > 0 && isOwn(task.target.origin))
    attempt(context, step, task.place, [&] { context.staging.addNote(noteOnVeilBelow(task.target.handle)); });
  if (has_stand_in && is_border && task.depth > 0)
    attempt(context, step, task.place, [&] { discardHiddenCopy(context, task.place); });
  if (isOwn(task.target.origin)) {
    task.target.way = way.through(way.fit(saved), saved, parameters.own_user);
    task.target.has_token = false;
  }
  if (needsSurvey(context, task))
    step.spawn(makeTask(TaskKind::kSurvey, ListTask{task, prefixRange(idKey(task.id))}, kBatchWeight));
  if (may_veil && context.isVeiled(task.target))
    step.put(kVeiled, idKey(task.id), encode(MadeDirectory{.directory = task, .parent = parent, .way = way}));
  step.put(kDirectories, idKey(task.id),
           encode(MadeDirectory{task, record.value_or(""), entered->before, parent, way, entered->at_first}));
  return true;
}

void makeAndList(Context& context, std::vector<DirectoryTask> directories, size_t most_within_stage, Step& step) {
  if (directories.empty()) return;
  const ObjectId last = directories.back().id;
  std::vector<std::optional<Bytes>> records;
  records.reserve(directories.size());
  JoinCursor objects(context.snapshot.objects(), directories);
  for (size_t bytes = 0; records.size() < directories.size() && bytes < kBatchBytes;) {
    const DirectoryTask& directory = directories[records.size()];
    records.push_back(joinRecord(objects, directory.id, directory.place, step));
    bytes += records.back() ? records.back()->size() : 0;
  }
  if (const auto rest = directories.begin() + std::ssize(records); rest != directories.end()) {
    step.spawn(makeTask(TaskKind::kMakeDirectories, std::vector(rest, directories.end()), kBatchWeight));
    directories.erase(rest, directories.end());
  }
  parallelFor(directories.size(), context.callsAtOnce(), [&](size_t i) {
    if (!makeDirectory(context, directories[i], records[i], step)) directories[i].id = {};
  });
  // The next tasks change these directories.
  if (context.parameters.overwrite != Overwrite::kNever) context.staging.secureNotes();
  JoinCursor names(context.snapshot.names(), directories);
  JoinCursor chosen(context.table(kChosen), last);
  NameSorter sorter(context, step);
  for (const DirectoryTask& directory : directories) {
    if (!directory.id) continue;
    sorter.take(directory, prefixRange(idKey(directory.id)), directory.whole ? names : chosen,
                sorter.bytes() < kBatchBytes ? namesAtOnce(directory) : kLeastListedNames);
  }
  sorter.finish(most_within_stage);
}

}  // namespace

TableReader& namesOf(Context& context, const DirectoryTask& directory) {
  return directory.whole ? context.snapshot.names() : context.table(kChosen);
}

std::optional<ChosenName> wantedName(const Context& context, const DirectoryTask& directory, const Row& row) {
  const ChosenName name = directory.whole ? ChosenName{true, decodeName(row.value)} : decode<ChosenName>(row.value);
  if (name.row.excluded || context.scope.leavesOut(directory.state, row.key, name.row.type)) return std::nullopt;
  return name;
}

void spawnNames(Context& context, TaskKind kind, const DirectoryTask& directory, const KeyRange& range, size_t most,
                Step& step) {
  Partitioning how = batchesOf(kind);
  how.rows = most / 2;
  how.state = [&](const KeyRange& part) { return encode(ListTask{directory, part}); };
  for (Task& task : partition(namesOf(context, directory), range, how)) step.spawn(std::move(task));
}

void handDown(std::vector<DirectoryTask> below, TaskKind kind, size_t most, Step& step) {
  std::ranges::sort(below, {}, &DirectoryTask::id);
  if (below.size() > most && below.front().depth < kSortedLevels) {
    for (const DirectoryTask& directory : below) step.put(kLevel, idKey(directory.id), encode(directory));
    return;
  }
  for (size_t i = 0; i < below.size(); i += kFewRows) {
    const std::span few = std::span(below).subspan(i, std::min(kFewRows, below.size() - i));
    step.spawn(makeTask(kind, std::vector(few.begin(), few.end()), kBatchWeight));
  }
}

void makeLevel(Context& context, const RangeTask& task, Step& step) {
  std::vector<DirectoryTask> directories;
  for (const Batch::Entry& row : takeBatch(context.table(inputOf(kLevel)), TaskKind::kMakeLevel, task, step)) {
    directories.push_back(decode<DirectoryTask>(row.value));
  }
  makeAndList(context, std::move(directories), /*most_within_stage=*/0, step);
}

void makeDirectories(Context& context, std::vector<DirectoryTask> directories, Step& step) {
  makeAndList(context, std::move(directories), kFewRows, step);
}

void listDirectory(Context& context, const ListTask& task, Step& step) {
  JoinCursor names(namesOf(context, task.directory), task.directory.id);
  NameSorter sorter(context, step);
  sorter.take(task.directory, task.range, names, namesAtOnce(task.directory));
  sorter.finish(/*most=*/0);
}

}  // namespace sheaf::restoring
