#include "upkeep/check/audit.h"

#include <algorithm>

#include "engine/local.h"
#include "upkeep/check/state.h"
#include "upkeep/scratch.h"

namespace sheaf::check {
namespace {

constexpr uint64_t kMostRowsInSmallAudit = 5000;

class SmallAuditWorker final : public Worker {
 public:
  SmallAuditWorker(Auditor& auditor, SegmentCache& scratch, const Stage& stage)
      : auditor_(auditor), reach_(scratch, stage.tables) {}

  size_t width() const override { return kUpkeepWidth; }
  void run(const Task& task, Step& step) override {
    if (Reach::runs(task)) return reach_.run(task, step);
    auditor_.run(task, step, {.defect = [&](const Defect&) { step.count(kDefects); }});
  }

 private:
  Auditor& auditor_;
  Reach reach_;
};

class SmallAudit final : public Program {
 public:
  SmallAudit(Auditor& auditor, SegmentCache& scratch) : auditor_(auditor), scratch_(scratch) {}

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {Resumption::kReplace}; }
  void advance(Stage& stage) override {
    if (stage.name.empty()) {
      stage.name = "audit";
      stage.tasks = auditor_.tasks();
    } else {
      stage.last = counter(stage.counters, kDefects) > 0 || !planReach(scratch_, stage);
    }
  }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& /*sink*/) override {
    return std::make_unique<SmallAuditWorker>(auditor_, scratch_, stage);
  }

 private:
  Auditor& auditor_;
  SegmentCache& scratch_;
};

}  // namespace

// An audit of changes needs their deletions. Those are dropped only when a table is merged whole,
// which leaves no segment as it was.
bool buildsOn(const Snapshot& snapshot, const Snapshot& base) {
  const auto sharesSegment = [&](TableId id) {
    const Table older = tableOf(base.tables, id);
    return std::ranges::any_of(tableOf(snapshot.tables, id), [&](const Segment& segment) {
      return !segment.object.empty() && std::ranges::count(older, segment) > 0;
    });
  };
  return snapshot.stamp > base.stamp && sharesSegment(kNamesTable) && sharesSegment(kObjectsTable);
}

std::string judgeTotals(const AuditTotals& totals, const SnapshotInfo& info, const SnapshotInfo& base) {
  if (totals.roots != (base.id.empty() ? 1 : 0)) return "has no root directory";
  if (!totals.names_match) return "has names and objects that do not match";
  if (!totals.all_reached) return "has directories that the root does not reach";
  const uint64_t files = base.files + totals.files;
  const uint64_t directories = base.directories + totals.directories;
  if (files == info.files && directories == info.directories) return {};
  return fmt::format("has {} files and {} directories, not {} and {}", files, directories, info.files,
                     info.directories);
}

bool passesSmallAudit(Repository& repository, SegmentCache& cache, const Snapshot& snapshot, const Snapshot& base) {
  const auto changedRows = [&](TableId id) { return rowCount(newerThan(tableOf(snapshot.tables, id), base.stamp)); };
  if (changedRows(kNamesTable) + changedRows(kObjectsTable) > kMostRowsInSmallAudit) return false;
  const std::unique_ptr<Store> store = makeMemoryStore();
  SegmentCache scratch(*store, repository.sealer());
  Services services{randomName(), repository.sealer(), scratch};
  Auditor auditor(cache, snapshot.tables, snapshot.root, base, kPackWeight / 2);
  SmallAudit audit(auditor, scratch);
  const Counters counters = runLocally(audit, {}, services, *store).counters;
  return counter(counters, kDefects) == 0 && judgeTotals(auditTotals(counters), snapshot.info, base.info).empty();
}

}  // namespace sheaf::check
