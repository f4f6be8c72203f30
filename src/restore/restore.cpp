// The order of a restore's stages.

#include "restore/restore.h"

#include <algorithm>
#include <array>
#include <span>

#include "engine/merge.h"
#include "restore/worker.h"

namespace sheaf {
namespace restoring {
namespace {

// How many segments a scan may have to follow at once. A page of each must fit in the cache.
constexpr size_t kSortedDepth = 6;
constexpr size_t kFirstTasks = 256;

// A table that stays empty.
constexpr TableId kNoInput = kRemarks + 1;

struct Phase {
  const char* name;
  TaskKind kind;
  TableId input = kNoInput;
  std::optional<TableId> looked_up;
  std::optional<TableId> deeper;  // the input of the phase's next stage
  size_t group_bytes = 0;
  std::optional<Workshop> clears;
  bool keeps_tables = false;  // for a later phase
};

constexpr std::array<Phase, 11> kPhases{{
    {"selecting", TaskKind::kSelect, kPaths, {}, kDeeperPaths},
    {"directories", TaskKind::kMakeLevel, kLevel, kChosen, kDeeperLevel},
    {"planning", TaskKind::kPlan, kWanted, {}, {}, kIdBytes},
    {"files", TaskKind::kMakeFiles, kWork},
    {"publishing", TaskKind::kPublish, kStaged, kSpoiled},
    {"substituting", TaskKind::kSubstitute, kLinks, kMade, {}, kIdBytes, {}, true},
    {.name = "clearing", .kind = TaskKind::kClear, .clears = Workshop::kFiles},
    {"links", TaskKind::kLink, kLinks, kMade, {}, kIdBytes},
    {.name = "clearing", .kind = TaskKind::kClear, .clears = Workshop::kLinks},
    {"attributes", TaskKind::kFinish, kOpen},
    {"closing", TaskKind::kClose, kClosed},
}};

struct Progress {
  uint32_t phase = 0;
  uint32_t level = 0;
  bool begun = false;  // or its tables are still being sorted
  bool selective = false;
};

void leaveStage(Progress& progress, Tables& tables) {
  const Phase& phase = kPhases.at(progress.phase);
  progress.begun = false;
  if (!phase.keeps_tables) tables.erase(phase.input);
  if (phase.deeper && !tables[*phase.deeper].empty()) {
    tables[phase.input] = std::exchange(tables[*phase.deeper], {});
    ++progress.level;
    return;
  }
  if (phase.looked_up && !phase.keeps_tables) tables.erase(*phase.looked_up);
  ++progress.phase;
  progress.level = 0;
}

class RestoreProgram final : public Program {
 public:
  RestoreProgram(Repository& repository, RestoreParameters parameters, Services& services,
                 std::function<std::shared_ptr<Target>()> open_target)
      : repository_(repository),
        parameters_(std::move(parameters)),
        services_(services),
        open_target_(std::move(open_target)) {}

  Resumption mayResume(ByteView begun, const Stage& stage) override {
    return mayResumeRestore(decode<RestoreParameters>(begun), parameters_, stage);
  }

  void advance(Stage& stage) override {
    Progress progress{.selective = stage.tables.contains(kPaths)};
    if (!stage.state.empty()) progress = decode<Progress>(stage.state);
    if (progress.begun) leaveStage(progress, stage.tables);
    stage.state = encode(progress);

    stage.name = "sorting";
    if (progress.phase == kPhases.size()) {
      if (planMerge(stage, kRemarks, kSortedDepth)) return;
      stage.state = encode(stage.tables[kRemarks]);
      stage.last = true;
      return;
    }
    const Phase& phase = kPhases[progress.phase];
    if (planMerge(stage, phase.input, kSortedDepth)) return;
    if (phase.looked_up && planMerge(stage, *phase.looked_up, kSortedDepth)) return;
    stage.name = phase.name;
    stage.tasks = firstTasks(phase, progress, stage.tables);
    progress.begun = true;
    stage.state = encode(progress);
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& /*sink*/) override {
    if (!target_) target_ = open_target_();
    if (target_->root().id != parameters_.root.id) {
      fail(Fault::kFailed, "{} is not the directory that this restore began in", parameters_.target.location);
    }
    return restoring::makeWorker(repository_, snapshot(), *target_, parameters_, services_.cache, stage.tables);
  }

 private:
  const Snapshot& snapshot() {
    if (!snapshot_) {
      Snapshot loaded = repository_.load(parameters_.snapshot);
      if (!snapshot_) snapshot_ = std::move(loaded);
    }
    return *snapshot_;
  }

  std::vector<Task> firstTasks(const Phase& phase, const Progress& progress, Tables& tables) {
    if (phase.clears) return {makeTask(phase.kind, *phase.clears)};
    if (phase.kind == TaskKind::kMakeLevel && progress.level == 0) {
      if (progress.selective && tables[kChosen].empty()) return {};
      const DirectoryTask root{snapshot().root, {}, parameters_.root, 0, !progress.selective};
      return {makeTask(TaskKind::kMakeDirectories, std::vector{root}, kBatchWeight)};
    }
    const Table& input = tables[phase.input];
    if (input.empty()) return {};
    const uint64_t rows = rowCount(input);
    const bool to_the_end = phase.kind == TaskKind::kSelect && (rows <= kFewRows || progress.level >= kSortedLevels);
    const size_t most = phase.kind == TaskKind::kClose ? 1 : kFirstTasks;
    std::vector<Task> tasks;
    TableReader table(services_.cache, input);
    for (const KeyRange& range : table.divide({}, kBatchRows / 2, most, phase.group_bytes)) {
      tasks.push_back(makeTask(to_the_end ? TaskKind::kSelectAll : phase.kind, RangeTask{range}, kBatchWeight));
    }
    std::ranges::reverse(tasks);
    return tasks;
  }

  Repository& repository_;
  RestoreParameters parameters_;
  Services& services_;
  std::function<std::shared_ptr<Target>()> open_target_;
  std::optional<Snapshot> snapshot_;
  std::shared_ptr<Target> target_;
};

}  // namespace
}  // namespace restoring

std::unique_ptr<Program> makeRestoreProgram(Repository& repository, const RestoreParameters& parameters,
                                            Services& services, std::function<std::shared_ptr<Target>()> open_target) {
  return std::make_unique<restoring::RestoreProgram>(repository, parameters, services, std::move(open_target));
}

bool hasLostWorkshop(const Stage& stage, Target& target) {
  using restoring::kPhases;
  if (stage.last) return false;
  const size_t phase = stage.state.empty() ? 0 : decode<restoring::Progress>(stage.state).phase;
  const auto later = std::span(kPhases).subspan(std::min(phase + 1, kPhases.size()));
  return std::ranges::any_of(later, [&](const auto& each) { return each.clears && target.cleared(*each.clears); });
}

std::string_view remarkName(RestoreRemark::Kind kind) {
  constexpr std::array<std::string_view, RestoreRemark::kKinds> kNames{"old",       "missing", "kept",  "inexact",
                                                                       "not_found", "damaged", "failed"};
  return kNames.at(kind);
}

void forEachRemark(SegmentCache& cache, ByteView result, const std::function<void(const RestoreRemark&)>& visit) {
  TableReader remarks(cache, decode<Table>(result));
  for (Cursor cursor = remarks.scan({}); cursor.row() != nullptr; cursor.next()) {
    visit(decode<RestoreRemark>(cursor.row()->value));
  }
}

}  // namespace sheaf
