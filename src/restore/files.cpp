// The tasks that make files. A small one is read and verified before its name appears. A large one is filled in the
// staging area by many tasks, or compared with the one that is there, and a later stage draws the conclusion.

#include <algorithm>
#include <ranges>

#include "base/retry.h"
#include "browse/file_reader.h"
#include "restore/awaiting.h"
#include "restore/placement.h"
#include "store/offline.h"

namespace sheaf::restoring {
namespace {

constexpr uint64_t kContentBytesPerTask = 8 * kMiB;
// The most files that one fiber makes in one directory without opening it again.
constexpr size_t kRunFiles = 64;
// A running task can be neither stolen nor saved. So it begins no file after this long, and leaves the rest to another.
constexpr Duration kLongestBeginning = 2s;
constexpr uint64_t kRoomIfUnknown = 128 * kGiB;
constexpr int kMostTriesInVain = 4;

struct File {
  FileWork work;
  ObjectRecord record;
  std::optional<StagedFile> staged;
  bool left = false;         // for lack of room
  bool crowded_out = false;  // of its quota
  Bytes key;
  std::optional<Error> unreachable;
};

// The rows that one task answers for.
struct Share {
  // Leaves all but so many of the files to another task.
  void keepFirst(size_t count, TaskKind kind, Step& step) {
    if (count < files.size()) next = files[count].key;
    if (next) spawnRest(step, kind, {*next, end});
    files.resize(count);
  }

  std::vector<File> files;
  std::optional<Bytes> next;  // the first row that is not among them
  Bytes end;
};

// Other tasks get the rest, in shares of about equal bytes.
Share takeFiles(Context& context, TaskKind kind, const RangeTask& task, Step& step) {
  TableReader& table = context.table(inputOf(kWork));
  const bool is_chain = kind == TaskKind::kMakeFilesOfHuge;
  Partitioning parts = batchesOf(kind);
  if (is_chain) parts.rows = kChainRows;
  if (!task.divided && spawnPartitions(table, task.range, parts, step)) return {};
  Batch batch = readBatch(table, task.range);
  Share share{.end = task.range.to};
  std::vector<Bytes> others;
  uint64_t bytes = 0;
  for (auto& [key, value] : batch.rows) {
    File file{.work = decode<FileWork>(value), .key = std::move(key)};
    file.record = context.wanted(file.work.record);
    if (bytes >= kContentBytesPerTask) {
      others.push_back(file.key);
      bytes = 0;
    }
    bytes += file.record.content.size;
    if (others.empty()) share.files.push_back(std::move(file));
  }
  // A chain goes on only once this task has ended.
  if (is_chain && others.empty() && batch.rest) {
    share.next = batch.rest->from;
  } else if (batch.rest) {
    others.push_back(batch.rest->from);
  }
  for (const Bytes& from : others | std::views::reverse) spawnRest(step, kind, {from, std::exchange(share.end, from)});
  return share;
}

// The pieces that start in the task's range. Nothing if they are too many, and other tasks have got them. So only a
// range with much data is split, and holes cost nothing however long they are.
std::optional<std::vector<FilePiece>> takePieces(Context& context, TaskKind kind, const PartTask& task, Step& step) {
  std::vector<FilePiece> pieces;
  bool too_many = false;
  forEachPiece(context.snapshot, task.id, task.record(), task.range, [&](FilePiece piece) {
    if (piece.offset >= task.range.offset) pieces.push_back(std::move(piece));
    too_many = task.range.size > kContentBytesPerTask && pieces.size() * kChunkBytes > kContentBytesPerTask;
    return !too_many;
  });
  if (!too_many) return pieces;
  const uint64_t chunks = (task.range.size - 1) / kChunkBytes + 1;
  const uint64_t part = std::max((chunks + kFanOut - 1) / kFanOut * kChunkBytes, kContentBytesPerTask);
  for (uint64_t left = (task.range.size - 1) / part + 1; left-- > 0;) {
    PartTask smaller = task;
    smaller.range = {task.range.offset + left * part, std::min(part, task.range.size - left * part)};
    step.spawn(makeTask(kind, smaller, kPartWeight));
  }
  return std::nullopt;
}

void changeStaged(Context& context, const PartTask& task, absl::FunctionRef<void(TargetObject&)> change) {
  const std::unique_ptr<TargetObject> file = openObject(context.target, task.file, FileType::kRegular);
  change(*file);
  // If it has been published meanwhile, this change has come late, and has moved its time.
  if (!context.target.open(task.file, FileType::kRegular)) file->adjust({.mtime = task.mtime});
  file->close();
}

void writePiece(Context& context, PartTask task, const FilePiece& piece, Step& step) try {
  if (const auto bundle = context.contents.offlineHolderOf(piece.chunk.content)) throw Offline({*bundle});
  const Budget::Lease lease = context.admit(piece.chunk.content.size, step);
  const Contents contents = readPiece(context.contents, piece);
  changeStaged(context, task, [&](TargetObject& file) { file.write(contents, 0); });
} catch (const Offline& offline) {
  if (!context.moment.awaits) throw;
  task.range = {piece.offset, std::min(piece.chunk.size, kChunkBytes)};
  awaitBundles(step, offline.bundles(), makeTask(TaskKind::kFill, task, kPartWeight / 2),
               chunkKey(task.id, task.attempt, piece.offset) + encode(task.file.id));
}

// The pieces without holes. It is for the task that hands a range out to those that write it.
void allotRange(Context& context, const PartTask& task) {
  std::vector<Span> dense;
  forEachPiece(context.snapshot, task.id, task.record(), task.range, [&](const FilePiece& piece) {
    if (!piece.chunk.spans.empty()) return true;
    if (dense.empty() || dense.back().offset + dense.back().size != piece.offset) dense.push_back({piece.offset, 0});
    dense.back().size += piece.chunk.size;
    return true;
  });
  if (!dense.empty()) changeStaged(context, task, [&](TargetObject& file) { file.allot(dense); });
}

// A name that is not selected gets no remark.
void attemptOn(Context& context, Step& step, const FileWork& work, absl::FunctionRef<void()> call) {
  const std::optional<RestoreRemark> trouble = catchTrouble(work.place, call);
  if (!trouble || context.waitsOut(*trouble, step) || work.mode == FileWork::kAdopt) return;
  // An earlier run of this task may have left a part of it. But if the area is going, a later one has left it whole.
  const auto remove = [&] {
    context.staging.removeVeiled(context.moment.area(Area::kFiles), work.directory.handle, work.name());
  };
  if (context.makesFilesIn(work.directory) && !trouble->went_missing) std::ignore = catchTrouble({}, remove);
  stopIfQuotaSpoilsPath(context, *trouble);
  remark(step, *trouble);
}

// A file counts twice until it has replaced the other. So what a quota refuses beside others may fit alone. True if so.
bool isCrowdedOut(Context& context, const FileWork& work, absl::FunctionRef<void()> call) {
  int error = 0;
  try {
    call();
  } catch (const TargetError& failure) {
    error = failure.error;
  }
  const bool may_fit = error == EDQUOT && !work.alone && context.parameters.overwrite != Overwrite::kNever &&
                       openDirectory(context, work.directory)->lookUp(work.name());
  if (!may_fit) requireSuccess(error);
  return may_fit;
}

// Once the target is full, it attempts nothing more.
class Fullness {
 public:
  // As attemptOn(). False if the work is left for lack of room.
  bool attempt(Context& context, Step& step, const FileWork& work, absl::FunctionRef<void()> call) {
    if (full_) return false;
    try {
      attemptOn(context, step, work, call);
      return true;
    } catch (const Error& error) {
      if (error.fault() != Fault::kNoSpace) throw;
      full_ = error;
      return false;
    }
  }

  [[noreturn]] void raise() const { full_ ? throw Error(*full_) : failAsFull(); }

 private:
  std::optional<Error> full_;
};

// Whether the files of that directory are likely to be there, and to be read from a disk.
bool gainsByReadingAhead(const Context& context, const FileWork& work) {
  return work.directory.origin != Origin::kNew && work.mode != FileWork::kReplace &&
         (context.moment.pass == 0 || !context.parameters.wishes.order.empty()) && context.target.habits().reads_ahead;
}

// The files that one fiber takes in turn end there. New ones of a large directory go one by one, since they may all
// wait for its lock.
std::vector<size_t> endsOfRuns(const Context& context, const std::vector<File>& files, size_t at_once) {
  const size_t run_files = std::clamp<size_t>(files.size() / at_once, 1, kRunFiles);
  std::vector<size_t> ends;
  for (size_t from = 0, to = 0; from < files.size();) {
    while (to < files.size() && files[to].work.place.parent == files[from].work.place.parent) ++to;
    const bool queues = to - from > kRunFiles && !gainsByReadingAhead(context, files[from].work);
    while (from < to) ends.push_back(from = std::min(from + (queues ? 1 : run_files), to));
  }
  return ends;
}

void readAhead(Context& context, std::span<const File> run, OpenDirectory& directory) {
  if (!gainsByReadingAhead(context, run.front().work)) return;
  std::vector<ExpectedFile> expected;
  for (const File& file : run)
    expected.push_back({file.work.name(), file.record.attributes.size, file.record.attributes.mtime});
  // Each file meets the same trouble in its turn.
  const auto ask = [&] { directory.at(run.front().work.directory).object().readAhead(expected); };
  tolerate(Fault::kUnavailable, [&] { std::ignore = catchTrouble({}, ask); });
}

// How the files of a task are gone through.
struct Runs {
  size_t at_once = 1;
  size_t most_fibers = SIZE_MAX;
  Instant until = Instant::max();  // none but the first begins later
  bool reads_ahead = false;
};

// Returns how many files it has visited.
size_t forEachInRuns(Context& context, std::vector<File>& files, const Runs& how,
                     absl::FunctionRef<void(File&, OpenDirectory&)> visit) {
  const std::vector<size_t> ends = endsOfRuns(context, files, how.at_once);
  size_t runs = 0;
  size_t begun = 0;
  parallelFor(std::min({how.at_once, how.most_fibers, ends.size()}), how.at_once, [&](size_t) {
    for (OpenDirectory directory(context, Area::kFiles); runs < ends.size() && (runs == 0 || now() < how.until);) {
      const size_t end = ends[runs++];
      const std::span run = std::span(files).first(end).subspan(std::exchange(begun, end));
      if (how.reads_ahead) readAhead(context, run, directory);
      for (File& file : run) visit(file, directory);
    }
  });
  return begun;
}

// Behind a slow link, what a task has begun may take far longer than kLongestBeginning. So tasks begin few files
// at once, and more as long as they end in time.
size_t fittingInTime(size_t at_once, Duration took) {
  const double factor = std::min(1.5 * toSeconds(kLongestBeginning) / toSeconds(took + 1ms), 4.0);
  return std::max(kFewestFilesAtOnce, static_cast<size_t>(static_cast<double>(at_once) * factor));
}

// Frees its room before its area goes.
void discard(Context& context, const Handle& staging, const Bytes& temporary) {
  std::ignore = catchTrouble(
      {}, [&] { openObject(context.target, staging, FileType::kDirectory)->remove(temporary, FileType::kRegular); });
}

void spoilOnTrouble(Context& context, ObjectId id, Step& step, absl::FunctionRef<void()> work) {
  const std::optional<RestoreRemark> trouble = catchTrouble({}, work);
  if (!trouble || context.waitsOut(*trouble, step)) return;
  stopIfQuotaSpoilsPath(context, *trouble, id);
  step.put(kSpoiled, idKey(id), encode(*trouble));
}

std::vector<Handle> stagingLocally(const std::vector<File>& files) {
  std::vector<Handle> directories;
  for (const File& file : files) {
    const TargetDirectory& directory = file.work.directory;
    if (directory.stages_locally && (directories.empty() || directories.back().id != directory.handle.id))
      directories.push_back(directory.handle);
  }
  return directories;
}

// The other files of the task can do without one whose server is down.
void runApart(File& file, Step& step, absl::FunctionRef<void(Step&)> work) try {
  step.runPart(work);
} catch (const MountAway&) {
  throw;
} catch (const Error& error) {
  if (error.fault() != Fault::kUnavailable) throw;
  file.unreachable = error;
}

// Those go to the next round. If there are no others, the task waits.
void putOffUnreachable(const std::vector<File>& files, Step& step) {
  const auto is_unreachable = [](const File& file) { return file.unreachable.has_value(); };
  for (const File& file : files) {
    if (!file.unreachable) continue;
    if (std::ranges::all_of(files, is_unreachable)) throw Error(*file.unreachable);
    step.put(kWork, file.key, encode(file.work));
  }
}

// If its room was needed meanwhile, it is made again.
void giveName(Context& context, File& file, const StagedFile& staged, OpenDirectory& directory, Step& step) {
  int error = 0;
  try {
    Placement(context, directory.at(file.work.directory), file.work, file.record, step).giveName(staged);
  } catch (const TargetError& failure) {
    error = failure.error;
  }
  if (error == ENOENT && !openObject(context.target, staged.staging, FileType::kDirectory)->lookUp(staged.temporary))
    failAsFull();
  requireSuccess(error);
}

}  // namespace

void makeFiles(Context& context, TaskKind kind, const RangeTask& task, Step& step) {
  // Those that find the target full try again once others have replaced the files that were there, at last alone.
  bool alone = false;
  Share taken = takeFiles(context, kind, task, step);
  std::vector<File>& files = taken.files;
  const size_t at_once = context.callsAtOnce(weightOf(kind));
  const Area area = context.moment.area(Area::kFiles);
  const std::vector<Handle> directories = stagingLocally(files);
  const Bytes claim = context.staging.claim(area, directories);
  const bool has_large =
      std::ranges::any_of(files, [](const File& file) { return file.record.data == ObjectRecord::kChunked; });
  std::vector<File> crowded_out;
  for (int round = 0, in_vain = 0; !files.empty(); ++round) {
    const Budget::Lease share = context.room.take(alone ? kWidth : weightOf(kind));
    Fullness fullness;
    const auto begin = [&](File& file, OpenDirectory& directory) {
      file.left = !fullness.attempt(context, step, file.work, [&] {
        file.crowded_out = isCrowdedOut(context, file.work, [&] {
          runApart(file, step, [&](Step& part) {
            file.staged = Placement(context, directory.at(file.work.directory), file.work, file.record, part).begin();
          });
        });
      });
    };
    const Instant began = now();
    const Instant until = round == 0 ? began + kLongestBeginning : Instant::max();
    const size_t fibers = std::min(at_once, context.most_files_at_once);
    const size_t before =
        forEachInRuns(context, files, {alone ? 1 : at_once, fibers, until, /*reads_ahead=*/true}, begin);
    if (before >= fibers) context.most_files_at_once = fittingInTime(fibers, now() - began);
    if (round == 0) taken.keepFirst(before, kind, step);
    if (std::ranges::any_of(files, [](const File& file) { return file.staged.has_value(); })) context.target.sync();
    forEachInRuns(context, files, {at_once}, [&](File& file, OpenDirectory& directory) {
      const std::optional<StagedFile> staged = std::exchange(file.staged, std::nullopt);
      if (!staged) return;
      bool named = false;
      file.left = !Fullness().attempt(context, step, file.work, [&] {
        runApart(file, step, [&](Step& part) { giveName(context, file, *staged, directory, part); });
        named = true;
      });
      if (!named) discard(context, staged->staging, staged->temporary);
    });
    putOffUnreachable(files, step);
    for (File& file : files) {
      if (std::exchange(file.crowded_out, false)) crowded_out.push_back(file);
    }
    std::erase_if(files, [](const File& file) { return !file.left; });
    if (files.size() < before) in_vain = 0;
    if (files.size() < before || !std::exchange(alone, true) || context.staging.makeRoom(area, directories)) continue;
    // Another walker may have held the room until just now.
    if (++in_vain == kMostTriesInVain) fullness.raise();
    sleepFor(Duration(randomNumber() % Duration(50ms).count()));
  }
  OpenDirectory directory(context, Area::kFiles);
  for (const File& file : crowded_out) {
    const Budget::Lease all = context.room.take(kWidth);
    attemptOn(context, step, file.work, [&] {
      Placement(context, directory.at(file.work.directory), file.work, file.record, step).restoreNow();
    });
  }
  if (!has_large) context.staging.dropClaim(area, claim);
}

void takeTurns(Context& context, const TurnTask& task, Step& step) {
  const Batch batch = readBatch(context.table(kInTurn), {task.from, {}});
  TurnTask next = task;
  std::vector<File> files;
  OpenDirectory measured(context, Area::kFiles);
  for (const auto& [key, value] : batch.rows) {
    File file{decode<FileWork>(value)};
    file.record = context.wanted(file.work.record);
    if (files.empty() || files.back().work.place.parent != file.work.place.parent) {
      std::ignore = catchTrouble({}, [&] {
        const uint64_t room = measured.at(file.work.directory).object().freeBytes().value_or(kRoomIfUnknown);
        // What this round has begun has taken some of it since.
        next.least_room = std::min(next.least_room, room + task.bytes);
      });
    }
    const uint64_t size = file.record.attributes.size;
    // The other half stays free for the target's users.
    if (next.bytes > 0 && (file.work.alone || size > next.least_room / 2 - std::min(next.bytes, next.least_room / 2))) {
      step.put(kNextTurn, key, {});
      break;
    }
    next.bytes += size;
    files.push_back(std::move(file));
  }
  context.staging.claim(context.moment.area(Area::kFiles), stagingLocally(files));
  forEachInRuns(context, files, {context.callsAtOnce()}, [&](File& file, OpenDirectory& directory) {
    attemptOn(context, step, file.work,
              [&] { Placement(context, directory.at(file.work.directory), file.work, file.record, step).stage(); });
  });
  if (files.size() < batch.rows.size() || !batch.rest) return;
  next.from = batch.rest->from;
  step.spawn(makeTask(TaskKind::kTakeTurns, next, kBatchWeight));
}

void fillPart(Context& context, const PartTask& task, Step& step) {
  spoilOnTrouble(context, task.id, step, [&] {
    const std::optional<std::vector<FilePiece>> pieces = takePieces(context, TaskKind::kFill, task, step);
    if (!pieces && task.range.size <= kFanOut * kContentBytesPerTask) allotRange(context, task);
    parallelFor(pieces ? pieces->size() : 0, kFanOut, [&](size_t i) {
      spoilOnTrouble(context, task.id, step, [&] { writePiece(context, task, (*pieces)[i], step); });
    });
  });
}

void comparePart(Context& context, const PartTask& task, Step& step) {
  spoilOnTrouble(context, task.id, step, [&] {
    if (!takePieces(context, TaskKind::kCompare, task, step)) return;
    const std::unique_ptr<TargetObject> file = context.target.open(task.file, FileType::kRegular);
    PartTask rest = task;
    // The target may have data, if only zeros, all through a hole of the snapshot.
    const ObjectRecord record = task.record();
    const Match match =
        file ? compareContents(context.saved(task.id, record, step), *file, rest.range, 4 * kContentBytesPerTask)
             : Match::kDifferent;
    // Of one stage's rows the greatest counts, which is the worst. An earlier round's must not be replaced.
    if (match != Match::kSame && encode(match) > context.table(kMismatched).get(idKey(task.id)))
      step.put(kMismatched, idKey(task.id), encode(match));
    if (match <= Match::kTorn && rest.range.size > 0) step.spawn(makeTask(TaskKind::kCompare, rest, kPartWeight));
  });
}

void publishFiles(Context& context, const RangeTask& task, Step& step) {
  const std::vector<Batch::Entry> rows = takeBatch(context.table(inputOf(kLarge)), TaskKind::kPublish, task, step);
  parallelFor(rows.size(), context.callsAtOnce(), [&](size_t i) {
    const auto large = decode<LargeFile>(rows[i].value);
    const FileWork& work = large.work;
    const ObjectRecord record = context.wanted(work.record);
    const auto publish = [&](absl::FunctionRef<void()> call) {
      bool is_done = false;
      attemptOn(context, step, work, [&] {
        is_done = !isCrowdedOut(context, work, call);
        if (!is_done) awaitOwnRound(work, record, step);
      });
      if (!is_done && large.staging.id && !context.awaited.contains(&step))
        discard(context, large.staging, large.temporary);
    };
    if (const auto spoiled = context.table(inputOf(kSpoiled)).get(rows[i].key)) {
      auto trouble = decode<RestoreRemark>(*spoiled);
      if (trouble.over_quota) return publish([] { throw TargetError{EDQUOT}; });
      trouble.place = work.place;
      if (work.mode != FileWork::kAdopt) remark(step, trouble);
      if (large.staging.id) discard(context, large.staging, large.temporary);
      return;
    }
    const auto mismatch = context.table(inputOf(kMismatched)).get(rows[i].key);
    OpenDirectory directory(context, Area::kFiles);
    publish([&] {
      Placement(context, directory.at(work.directory), work, record, step)
          .publish(large, mismatch ? decode<Match>(*mismatch) : Match::kSame);
    });
  });
}

}  // namespace sheaf::restoring
