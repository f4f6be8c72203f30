#include "catalog/reach.h"
#include "upkeep/check/audit.h"
#include "upkeep/filter/filter.h"
#include "upkeep/filter/options.h"
#include "upkeep/filter/tasks.h"

namespace sheaf::filter {
namespace {

class FilterWorker final : public Worker {
 public:
  FilterWorker(Filter& filter, const Stage& stage)
      : filter_(filter),
        tools_(filter.repository, filter.selection, stage, filter.services),
        claims_(filter.services.cache, stage.tables) {
    for (const auto add : {addChoosing, addChoosingByOwner, addContents, addTrails, addErased, addLeft, addTops,
                           addSpoilt, addCutting, addRewriting, addSideTables})
      add(kinds_, tools_);
    for (uint32_t place = 0; place < tools_.state.snapshots.size(); ++place)
      audited_.roots[place] = audited_.roots[tools_.state.placeWithLost(place)] = tools_.state.snapshots[place].root;
    kinds_.add(kAuditObjects, std::bind_front(&FilterWorker::auditObjects, this));
    kinds_.add(kAuditNames, std::bind_front(check::auditNames, std::ref(tools_.cache)));
    kinds_.add(kAuditNotes, std::bind_front(check::auditNotes, std::ref(tools_.cache)));
    for (const AuditTask kind : {AuditTask::kDropLeaves, AuditTask::kFollowParents})
      kinds_.add(kind, std::bind_front(&check::Claims::run, &claims_));
    kinds_.add(kFindMentions, *this, &FilterWorker::findMentions);
    kinds_.add(kStage, *this, &FilterWorker::stageManifest);
  }

  size_t width() const override { return kUpkeepWidth; }

  // Damage ends the run, since one that stayed open would hold prune up.
  void run(const Task& task, Step& step) override {
    if (const auto damage = damageIn([&] { kinds_.run(task, step); }))
      step.put(kProblems, check::problemKey(*damage, check::kNoSnapshot), {});
  }

 private:
  void auditObjects(const Task& task, Step& step) {
    check::ObjectsAudit audit(audited_, step);
    scanVersionRows(tools_.cache, task, kIdBytes, step, std::bind_front(&check::ObjectsAudit::add, &audit));
    audit.finish();
  }

  void findMentions(uint32_t place, Step& step) {
    Snapshot snapshot = tools_.repository.load(tools_.state.snapshots[place].info);
    if (options_.apply(snapshot, step)) step.put(kTraces, randomName(), {});
  }

  void stageManifest(uint32_t place, Step& step) {
    const SnapshotInfo& original = tools_.state.snapshots[place].info;
    Snapshot snapshot = filtered(tools_, place, filter_.idFor(original));
    options_.apply(snapshot, step);
    step.put(kStaged, placeKey(place),
             filter_.prepare(std::move(snapshot), original, countsOf(tools_.table(kCounts), place)));
  }

  Filter& filter_;
  Tools tools_;
  OptionEraser options_{tools_};
  check::State audited_;
  check::Claims claims_;
  TaskKinds kinds_;
};

}  // namespace

std::unique_ptr<Worker> Filter::makeWorker(const Stage& stage, ObjectSink& /*sink*/) {
  return std::make_unique<FilterWorker>(*this, stage);
}

}  // namespace sheaf::filter
