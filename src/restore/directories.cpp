// The first and the last work on the target: making its directories, and giving them their attributes.

#include <sys/stat.h>

#include <algorithm>
#include <ranges>
#include <span>

#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

// The most names of one directory that a task lists. Once it has handed on kBatchBytes, it takes only a few of each.
constexpr size_t kListedNames = 16 * kBatchRows;
constexpr size_t kLeastListedNames = 16;
constexpr size_t kHeightBytes = 4;

TableReader& namesOf(Context& context, const DirectoryTask& directory) {
  return directory.whole ? context.snapshot.names() : context.table(kChosen);
}

// Each name carries its directory's handle, which may hold a long path.
size_t namesAtOnce(const DirectoryTask& directory) {
  return std::clamp(kBatchBytes / (directory.handle.hint.size() + 1), kLeastListedNames, kListedNames);
}

// Sorts names out to the stages that make them.
class NameSorter {
 public:
  NameSorter(Context& context, Step& step) : context_(context), step_(step) {}

  // The names of `range`, from where `names` stands. What is beyond `most` of them is left to other tasks.
  void take(const DirectoryTask& directory, const KeyRange& range, JoinCursor& names, size_t most) {
    const Bytes handle = encode(directory.handle);
    const auto damage = names.at(range.from, directory.place, [&](Cursor& cursor) {
      for (; cursor.row() != nullptr && range.contains(cursor.row()->key); cursor.next()) {
        if (most-- == 0) return spawnRest(directory, {Bytes(cursor.row()->key), range.to});
        handOn(directory, handle, *cursor.row());
      }
    });
    if (damage) remark(step_, *damage);
  }

  size_t bytes() const { return bytes_; }

  // With `may_go_on`, a few subdirectories are made within this stage.
  void finish(bool may_go_on) {
    std::ranges::sort(below_, {}, &DirectoryTask::id);
    if (below_.empty()) return;
    if (!(may_go_on && below_.size() <= kFewRows) && below_.front().depth < kSortedLevels) {
      for (const DirectoryTask& directory : below_) step_.put(kDeeperLevel, idKey(directory.id), encode(directory));
      return;
    }
    for (size_t i = 0; i < below_.size(); i += kFewRows) {
      const std::span few = std::span(below_).subspan(i, std::min(kFewRows, below_.size() - i));
      step_.spawn(makeTask(TaskKind::kMakeDirectories, std::vector(few.begin(), few.end()), kBatchWeight));
    }
  }

 private:
  void handOn(const DirectoryTask& directory, const Bytes& handle, const Row& row) {
    const ChosenName name = directory.whole ? ChosenName{true, decodeName(row.value)} : decode<ChosenName>(row.value);
    if (name.row.excluded) return;
    bytes_ += kIdBytes + row.key.size() + handle.size();
    if (name.row.type == FileType::kDirectory) {
      below_.push_back({name.row.id, parseNameKey(row.key), directory.handle, directory.depth + 1, name.whole});
    } else {
      step_.put(kWanted, idKey(name.row.id).append(row.key), handle);
    }
  }

  void spawnRest(const DirectoryTask& directory, const KeyRange& rest) {
    const std::vector<KeyRange> pieces = namesOf(context_, directory).divide(rest, kListedNames / 2, kFanOut, 0);
    for (const KeyRange& piece : pieces | std::views::reverse) {
      step_.spawn(makeTask(TaskKind::kList, ListTask{directory, piece}, kBatchWeight));
    }
  }

  Context& context_;
  Step& step_;
  std::vector<DirectoryTask> below_;
  size_t bytes_ = 0;
};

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

// False if there is no directory to restore into.
bool makeDirectory(Context& context, DirectoryTask& task, const std::optional<ObjectRecord>& record, Step& step) {
  if (task.depth > 0) {
    OpenDirectory opener(context.target);
    TargetDirectory* parent = opener.open(task.handle, step, task.place);
    // What lies below a damaged record may be sound. It gets a private directory.
    const Attributes attributes =
        record ? record->attributes : Attributes{.type = FileType::kDirectory, .mode = S_IRWXU};
    Handle made;
    if (parent == nullptr || !settle(step, parent->makeDirectory(task.place.name, attributes, made), task.place))
      return false;
    task.handle = std::move(made);
    step.count("directories");
  }
  if (record) rememberToFinish(task, *record, step);
  return true;
}

void makeAndList(Context& context, std::vector<DirectoryTask> directories, bool may_go_on, Step& step) {
  if (directories.empty()) return;
  const ObjectId last = directories.back().id;
  std::vector<std::optional<ObjectRecord>> records;
  JoinCursor objects(context.snapshot.objects(), last);
  for (const DirectoryTask& directory : directories) {
    ByteView encoded;
    records.push_back(joinRecord(context, objects, directory.id, directory.place, encoded, step));
  }
  parallelFor(directories.size(), context.lanes(), [&](size_t i) {
    if (!makeDirectory(context, directories[i], records[i], step)) directories[i].id = {};
  });
  JoinCursor names(context.snapshot.names(), last);
  JoinCursor chosen(context.table(kChosen), last);
  NameSorter sorter(context, step);
  for (const DirectoryTask& directory : directories) {
    if (!directory.id) continue;
    sorter.take(directory, prefixRange(idKey(directory.id)), directory.whole ? names : chosen,
                sorter.bytes() < kBatchBytes ? namesAtOnce(directory) : kLeastListedNames);
  }
  sorter.finish(may_go_on);
}

}  // namespace

void makeLevel(Context& context, const RangeTask& task, Step& step) {
  std::vector<DirectoryTask> directories;
  for (const Batch::Entry& row : takeBatch(context.table(kLevel), TaskKind::kMakeLevel, task, step)) {
    directories.push_back(decode<DirectoryTask>(row.value));
  }
  makeAndList(context, std::move(directories), /*may_go_on=*/false, step);
}

void makeDirectories(Context& context, std::vector<DirectoryTask> directories, Step& step) {
  makeAndList(context, std::move(directories), /*may_go_on=*/true, step);
}

void listDirectory(Context& context, const ListTask& task, Step& step) {
  JoinCursor names(namesOf(context, task.directory), task.directory.id);
  NameSorter sorter(context, step);
  sorter.take(task.directory, task.range, names, namesAtOnce(task.directory));
  sorter.finish(/*may_go_on=*/false);
}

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
