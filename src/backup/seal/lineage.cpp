#include "backup/seal/lineage.h"

#include "backup/run/mount_kinds.h"
#include "backup/seal/blind_places.h"
#include "catalog/lineage.h"

namespace sheaf {
namespace {

std::string labelAfter(Planner& run) {
  const BackupParameters& parameters = run.context.parameters;
  const SourceInfo& source = run.state.wind_down.source;
  const Snapshot last = lastSnapshot(run);
  // Where nothing tells two filesystems apart, the operator's word does, unless it is given every night.
  if (source.identity_is_weak && source.birth.empty() && run.state.result.sequence > 1) {
    const bool is_habit = run.state.base && last.facts.configuration.contains("accept-new-filesystem");
    if (last.info.sequence + 1 != run.state.result.sequence || (parameters.accept_change && !is_habit))
      return run.context.services.run;
  }
  const std::string own = labelOf(parameters.identity, source.birth);
  return run.state.base || own == ownLabelOf(last) ? labelOf(last) : own;
}

}  // namespace

Lineage lineageAfter(Planner& run, const SnapshotInfo& tonight) {
  Lineage lineage = kindsOfMounts(run);
  if (lineage != Lineage{}) {
    TableReader objects(run.cache, tableOf(run.stage.tables, kObjectsTable));
    TableReader lost(run.cache, tableOf(run.stage.tables, kLostObjectsTable));
    std::map<uint32_t, ObjectId> present = mountsIn(objects);
    present.merge(mountsIn(lost));
    for (std::vector<uint32_t>* mounts : {&lineage.by_path, &lineage.images})
      std::erase_if(*mounts, [&](uint32_t mount) { return !present.contains(mount); });
  }
  // An older release has noted no mounts, so a label waits for a night that has met them all.
  const bool has_unmet_mounts = run.context.parameters.cross_mounts && run.state.base &&
                                run.context.base(run.state).facts.lineage.label.empty() &&
                                (tonight.pending > 0 || tonight.mode == BackupMode::kList);
  if (!has_unmet_mounts) lineage.label = labelAfter(run);
  return lineage;
}

}  // namespace sheaf
