#include "upkeep/copy/audit.h"

#include "engine/stage_table.h"
#include "engine/task_kinds.h"
#include "upkeep/check/audit.h"
#include "upkeep/scratch.h"

namespace sheaf::copy {
namespace {

// Check's tables have the numbers of two of the copy's own.
static_assert(TableId{check::kProblems} == kPresent && TableId{check::kTotals} == kListed);

class AuditWorker final : public Worker {
 public:
  AuditWorker(SegmentCache& cache, const Stage& stage)
      : cache_(cache), audited_{.roots = decode<State>(stage.state).audited}, claims_(cache, stage.tables) {
    kinds_.add(check::kAuditObjects, std::bind_front(&AuditWorker::auditObjects, this));
    kinds_.add(check::kAuditNames, std::bind_front(check::auditNames, std::ref(cache)));
    kinds_.add(check::kAuditNotes, std::bind_front(check::auditNotes, std::ref(cache)));
    for (const AuditTask kind : {AuditTask::kDropLeaves, AuditTask::kFollowParents})
      kinds_.add(kind, std::bind_front(&check::Claims::run, &claims_));
  }

  size_t width() const override { return kUpkeepWidth; }

  void run(const Task& task, Step& step) override {
    if (const auto damage = damageIn([&] { kinds_.run(task, step); }))
      step.put(check::kProblems, check::problemKey(*damage, check::kNoSnapshot), {});
  }

 private:
  void auditObjects(const Task& task, Step& step) {
    check::ObjectsAudit audit(audited_, step);
    scanVersionRows(cache_, task, kIdBytes, step, std::bind_front(&check::ObjectsAudit::add, &audit));
    audit.finish();
  }

  SegmentCache& cache_;
  check::State audited_;
  check::Claims claims_;
  TaskKinds kinds_;
};

}  // namespace

void beginAudit(SegmentCache& cache, Stage& stage, State& state) {
  stage.name = "seal";
  state.phase = Phase::kAudit;
  moveTable(stage.tables, kPresent, kPresentAside);
  stage.tables.erase(kListed);
  std::set<std::string> compared;
  for (const auto& [first, comparison] : comparisonsOf(state)) compared.insert(comparison.head.source);
  TableReader manifests(cache, tableOf(stage.tables, kManifests));
  for (const auto& [table, kind] : {std::pair(kNamesTable, check::kAuditNames),
                                    {kNotesTable, check::kAuditNotes},
                                    {kObjectsTable, check::kAuditObjects}}) {
    VersionPlanner versions;
    for (uint32_t place = 0; place < state.snapshots.size(); ++place) {
      if (!compared.contains(state.snapshots[place].source)) continue;
      auto snapshot = decode<Snapshot>(manifests.get(state.snapshots[place].id).value());
      snapshot.info = state.snapshots[place];
      state.audited[place] = snapshot.root;
      versions.add(place, snapshot, table);
    }
    for (const VersionRange& range : versions.finish()) stage.tasks.push_back(makeTask(kind, range, kScanWeight));
  }
}

bool continueAudit(SegmentCache& cache, Stage& stage, State& state) {
  planReach(cache, stage);
  if (!stage.tasks.empty()) return true;
  std::set<uint32_t> faulty;
  TableReader problems(cache, tableOf(stage.tables, check::kProblems));
  for (Cursor rows = problems.scan({}); rows.row() != nullptr; rows.next(), yieldIfBusy())
    faulty.insert(check::parseProblemKey(rows.row()->key).second);
  auto totals = check::readTotals(cache, stage.tables);
  for (const auto& [place, root] : state.audited) {
    // The counts that it claims decide nothing.
    const SnapshotInfo counted{.files = totals[place].files, .directories = totals[place].directories};
    if (faulty.contains(place) || faulty.contains(check::kNoSnapshot) ||
        !check::judgeTotals(totals[place], counted).empty())
      state.unsound.insert(state.snapshots[place].id);
  }
  stage.tables.erase(check::kProblems);
  stage.tables.erase(check::kTotals);
  moveTable(stage.tables, kPresentAside, kPresent);
  return false;
}

std::unique_ptr<Worker> makeAuditWorker(SegmentCache& cache, const Stage& stage) {
  return std::make_unique<AuditWorker>(cache, stage);
}

}  // namespace sheaf::copy
