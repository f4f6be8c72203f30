// The order of a restore's stages.

#include "restore/restore.h"

#include <algorithm>
#include <array>

#include "engine/merge.h"
#include "restore/worker.h"

namespace sheaf {
namespace restoring {
namespace {

// How many segments a scan may have to follow at once, and a lookup may have to try.
constexpr size_t kScanDepth = 32;
constexpr size_t kLookupDepth = 4;
constexpr size_t kFirstTasks = 256;
constexpr size_t kCatalogCacheBytes = 32 * kMiB;

struct Phase {
  const char* name;
  TaskKind kind;
  TableId input;
  std::optional<TableId> looked_up;
  size_t group_bytes = 0;
};

constexpr std::array<Phase, 8> kPhases{{
    {"selecting", TaskKind::kSelect, kPaths},
    {"directories", TaskKind::kMakeDirectory, kChosen, kChosen},
    {"planning", TaskKind::kPlan, kWanted, {}, kIdBytes},
    {"files", TaskKind::kMakeFiles, kWork},
    {"publishing", TaskKind::kPublish, kStaged, kSpoiled},
    {"links", TaskKind::kLink, kLinks, kMade, kIdBytes},
    {"attributes", TaskKind::kFinish, kOpen},
    {"closing", TaskKind::kClose, kClosed},
}};

struct Progress {
  uint32_t begun = 0;  // phases
  bool selective = false;
};

class RestoreProgram final : public Program {
 public:
  RestoreProgram(Repository& repository, RestoreParameters parameters, Services& services,
                 std::function<std::shared_ptr<Target>()> open_target)
      : repository_(repository),
        parameters_(std::move(parameters)),
        services_(services),
        open_target_(std::move(open_target)),
        catalog_(repository.store(), repository.sealer(), kCatalogCacheBytes),
        contents_(repository.store(), repository.sealer()) {}

  void advance(Stage& stage) override {
    Progress progress{.selective = stage.tables.contains(kPaths)};
    if (!stage.state.empty()) progress = decode<Progress>(stage.state);
    stage.state = encode(progress);
    if (progress.begun > 0) stage.tables.erase(kPhases[progress.begun - 1].input);

    stage.name = "sorting";
    if (progress.begun == kPhases.size()) {
      if (planMerge(stage, kRemarks, kLookupDepth)) return;
      stage.state = encode(stage.tables[kRemarks]);
      stage.last = true;
      return;
    }
    const Phase& phase = kPhases[progress.begun];
    if (planMerge(stage, phase.input, kScanDepth)) return;
    if (phase.looked_up && planMerge(stage, *phase.looked_up, kLookupDepth)) return;
    stage.name = phase.name;
    stage.tasks = firstTasks(phase, stage.tables[phase.input], progress.selective);
    ++progress.begun;
    stage.state = encode(progress);
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& /*sink*/) override {
    if (!target_) target_ = open_target_();
    if (target_->root().id != parameters_.root.id) {
      fail(Fault::kFailed, "{} is not the directory that this restore began in", parameters_.target.location);
    }
    return restoring::makeWorker(snapshot(), contents_, *target_, parameters_, services_.cache, stage.tables);
  }

 private:
  SnapshotReader& snapshot() {
    if (!snapshot_) {
      Snapshot loaded = repository_.load(parameters_.snapshot);
      if (!snapshot_) snapshot_.emplace(catalog_, std::move(loaded));
    }
    return *snapshot_;
  }

  std::vector<Task> firstTasks(const Phase& phase, const Table& input, bool selective) {
    if (phase.kind == TaskKind::kMakeDirectory && (!selective || !input.empty())) {
      return {makeTask(phase.kind, DirectoryTask{snapshot().root(), {}, parameters_.root, 0, !selective})};
    }
    if (input.empty()) return {};
    const size_t most = phase.kind == TaskKind::kClose ? 1 : kFirstTasks;
    std::vector<Task> tasks;
    TableReader table(services_.cache, input);
    for (const KeyRange& range : table.divide({}, kBatchRows / 2, most, phase.group_bytes)) {
      tasks.push_back(makeTask(phase.kind, RangeTask{range}, kBatchWeight));
    }
    std::ranges::reverse(tasks);
    return tasks;
  }

  Repository& repository_;
  RestoreParameters parameters_;
  Services& services_;
  std::function<std::shared_ptr<Target>()> open_target_;
  SegmentCache catalog_;
  ContentReader contents_;
  std::optional<SnapshotReader> snapshot_;
  std::shared_ptr<Target> target_;
};

}  // namespace
}  // namespace restoring

std::unique_ptr<Program> makeRestoreProgram(Repository& repository, const RestoreParameters& parameters,
                                            Services& services, std::function<std::shared_ptr<Target>()> open_target) {
  return std::make_unique<restoring::RestoreProgram>(repository, parameters, services, std::move(open_target));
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
