// The tasks that take the census (census.h). They only look at the target, until they write down what they have seen.

#include <algorithm>
#include <span>

#include "restore/entering.h"
#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

constexpr uint64_t kPagesPerTask = 64;

struct Name {
  size_t directory = 0;
  Bytes key;
  ChosenName chosen;
  std::vector<CensusEntry> entries;  // its own comes first
  std::optional<DirectoryTask> below;
};

// Takes at most kBatchRows names, and about kBatchBytes of paths.
class Counter {
 public:
  Counter(Context& context, Step& step) : context_(context), step_(step) {}

  bool isFull() const { return names_.size() >= kBatchRows || bytes_ >= kBatchBytes; }

  // What cannot be read is not restored either.
  void add(const DirectoryTask& directory, const KeyRange& range, JoinCursor& saved) {
    directories_.push_back(directory);
    std::ignore = saved.at(range.from, directory.place, [&](Cursor& cursor) {
      for (; cursor.row() != nullptr && range.contains(cursor.row()->key); cursor.next()) {
        Bytes key(cursor.row()->key);
        if (isFull()) return spawnNames(context_, TaskKind::kCountNames, directory, {key, range.to}, kBatchRows, step_);
        const std::optional<ChosenName> chosen = wantedName(context_, directory, *cursor.row());
        if (!chosen || context_.scope.spares(key)) continue;
        names_.push_back({directories_.size() - 1, std::move(key), *chosen});
        bytes_ += directory.target.handle.hint.size();
      }
    });
  }

  void finish(size_t most_within_stage) {
    const size_t at_once = context_.callsAtOnce();
    std::vector<std::span<Name>> runs;
    for (std::span left(names_); !left.empty(); left = left.subspan(runs.back().size())) {
      const std::span most = left.first(std::min(left.size(), names_.size() / at_once + 1));
      runs.push_back(most.first(std::ranges::count(most, most.front().directory, &Name::directory)));
    }
    parallelFor(runs.size(), at_once, [&](size_t i) { lookAt(directories_[runs[i].front().directory], runs[i]); });
    if (was_shut_out_) insist(context_.parameters, "prepare", [&] { context_.originals.census().noteGap(); });
    std::vector<DirectoryTask> below;
    for (Name& name : names_) {
      for (const CensusEntry& entry : name.entries) step_.put(kCensus, entry.key, entry.value);
      if (name.below) below.push_back(std::move(*name.below));
    }
    handDown(std::move(below), TaskKind::kCount, most_within_stage, step_);
  }

 private:
  // A name that could not be looked at is kept, unless it is for the restore itself to open the way to it.
  bool succeeds(absl::FunctionRef<void()> look) try {
    look();
    return true;
  } catch (const TargetError& failure) {
    was_shut_out_ |= failure.error == EACCES;
    return false;
  }

  void lookAt(const DirectoryTask& directory, std::span<Name> names) {
    std::unique_ptr<TargetObject> opened;
    if (!succeeds([&] { opened = openObject(context_.target, directory.target.handle, FileType::kDirectory); })) return;
    for (Name& name : names) succeeds([&] { lookAt(directory, *opened, name); });
    bool is_vouched_for = false;
    succeeds([&] { is_vouched_for = !mayHideMoves(directory, *opened); });
    for (Name& name : names) {
      if (!is_vouched_for && !name.entries.empty()) name.entries.front().doubt();
    }
  }

  void lookAt(const DirectoryTask& directory, TargetObject& opened, Name& name) {
    const Place place = parseNameKey(name.key);
    const Bytes other = context_.scope.otherName(place);
    const Bytes& spelled = other.empty() ? place.name : other;
    const std::unique_ptr<TargetObject> holder = opened.lookUp(spelled);
    if (!holder) return name.entries.push_back(CensusEntry::ofFreeName(opened.handle().id, spelled));
    const Attributes status = holder->status();
    name.entries.push_back(CensusEntry::ofName(opened.handle().id, spelled, *holder, status));
    const auto& [whole, row] = name.chosen;
    if (status.type != FileType::kDirectory && status.links > 1 && holder->hasLastingId())
      name.entries.push_back(CensusEntry::ofObject(*holder, status));
    if (status.type != FileType::kDirectory || row.type != FileType::kDirectory) return;
    if (whole) name.entries.push_back(CensusEntry::ofObject(*holder, status));
    TargetDirectory target =
        withSharedBeginning(directory.target, context_.parameters, name.key).value_or(directory.target);
    target.handle = holder->handle();
    if (holder->liesApartFrom(opened)) {
      target.has_ctime = false;
      target.clock_lag.reset();
    }
    // Only a write could tell how far another server's clock is off.
    if ((target.clock_lag || holder->isLocal()) &&
        context_.originals.isUnmoved(asOnSharedWay(target, context_.parameters, place), opened, *holder, status))
      name.entries.push_back(CensusEntry::ofPlace(opened.handle().id, spelled, *holder));
    name.below = {
        row.id, place, target, directory.depth + 1, whole, context_.scope.stateBelow(directory.state, place.name)};
  }

  // Without a ctime, what is moved into place looks as old as it is. Only its new directory tells.
  bool mayHideMoves(const DirectoryTask& directory, TargetObject& opened) {
    if (directory.target.has_ctime || opened.hasLastingId() || opened.isLocal()) return false;
    const Attributes status = opened.status();
    return status.ctime.seconds == status.mtime.seconds && !holdsOwnData(context_, directory.id) &&
           !context_.originals.isQuiet(directory.target, opened);
  }

  Context& context_;
  Step& step_;
  std::vector<DirectoryTask> directories_;
  std::vector<Name> names_;
  size_t bytes_ = 0;
  bool was_shut_out_ = false;
};

void count(Context& context, std::span<const DirectoryTask> directories, size_t most_within_stage, Step& step) {
  if (directories.empty()) return;
  JoinCursor names(context.snapshot.names(), directories);
  JoinCursor chosen(context.table(kChosen), directories.back().id);
  Counter counter(context, step);
  for (; !directories.empty() && !counter.isFull(); directories = directories.subspan(1)) {
    const DirectoryTask& directory = directories.front();
    counter.add(directory, prefixRange(idKey(directory.id)), directory.whole ? names : chosen);
  }
  if (!directories.empty()) {
    const CountTask rest{{directories.begin(), directories.end()}, most_within_stage};
    step.spawn(makeTask(TaskKind::kCountRest, rest, kBatchWeight));
  }
  counter.finish(most_within_stage);
}

// The room that is left is for the files. One of a small restore is tried anyway, since that has no scratch to keep it
// in.
bool wouldCrowdTarget(Context& context, uint32_t bits) {
  constexpr uint32_t kBitsOfSmall = 3;
  constexpr uint64_t kAmpleForPage = 128 * kKiB;
  std::optional<uint64_t> room;
  const auto ask = [&] { room = openObject(context.target, context.target.root(), FileType::kDirectory)->freeBytes(); };
  if (bits > kBitsOfSmall) std::ignore = catchTrouble({}, ask);
  return room && *room < kAmpleForPage << bits;
}

}  // namespace

void countRoot(Context& context, DirectoryTask root, Step& step) {
  bool is_whole = false;
  insist(context.parameters, "examine", [&] {
    is_whole = context.originals.census().isWhole();
    const std::unique_ptr<TargetObject> opened = openObject(context.target, root.target.handle, FileType::kDirectory);
    if (!is_whole && root.whole) {
      const CensusEntry entry = CensusEntry::ofObject(*opened, opened->status());
      step.put(kCensus, entry.key, entry.value);
    }
    root.target.has_ctime = is_whole || opened->hasLastingId() || context.staging.showsCtime();
  });
  if (!is_whole) count(context, {&root, 1}, kFewRows, step);
}

void countDirectories(Context& context, const CountTask& task, Step& step) {
  count(context, task.directories, task.most_within_stage, step);
}

void countLevel(Context& context, const RangeTask& task, Step& step) {
  std::vector<DirectoryTask> directories;
  for (const Batch::Entry& row : takeBatch(context.table(inputOf(kLevel)), TaskKind::kCountLevel, task, step))
    directories.push_back(decode<DirectoryTask>(row.value));
  count(context, directories, /*most_within_stage=*/0, step);
}

void countNames(Context& context, const ListTask& task, Step& step) {
  JoinCursor names(namesOf(context, task.directory), task.directory.id);
  Counter counter(context, step);
  counter.add(task.directory, task.range, names);
  counter.finish(/*most_within_stage=*/0);
}

void writeCensus(Context& context, const PagesTask& task, Step& step) {
  const bool is_all = task.to - task.from == uint64_t{1} << task.bits;
  if (is_all && wouldCrowdTarget(context, task.bits)) return step.put(kCensusHasNoRoom, "none", {});
  if (task.to - task.from > kPagesPerTask) {
    const uint64_t share = std::max((task.to - task.from) / kFanOut, kPagesPerTask);
    for (uint64_t from = task.from; from < task.to; from += share)
      step.spawn(makeTask(TaskKind::kWriteCensus, PagesTask{task.bits, from, from + share}, kBatchWeight));
    return;
  }
  std::vector<Bytes> pages(task.to - task.from);
  const KeyRange range{CensusPage{task.bits, task.from}.firstKey(), CensusPage{task.bits, task.to}.firstKey()};
  for (Cursor cursor = context.table(inputOf(kCensus)).scan(range); cursor.row() != nullptr; cursor.next()) {
    const Row& row = *cursor.row();
    pages.at(CensusPage::of(row.key, task.bits).number - task.from).append(row.key).append(row.value);
  }
  bool has_room = true;
  parallelFor(pages.size(), context.callsAtOnce(), [&](size_t i) {
    if (pages[i].empty() || !has_room) return;
    const Area area = context.moment.area(Area::kFiles);
    // Once its area has gone, this attempt replaces nothing.
    insist(context.parameters, "prepare", [&] {
      unlessGone([&] {
        if (!context.originals.census().write(area, {task.bits, task.from + i}, pages[i], context.parameters.clocks))
          has_room = false;
      });
    });
  });
  if (!has_room) step.put(kCensusHasNoRoom, "none", {});
}

}  // namespace sheaf::restoring
