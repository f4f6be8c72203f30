#include "backup/run/context.h"

namespace sheaf {

const Snapshot& BackupContext::manifestOf(const std::optional<SnapshotInfo>& info) {
  if (!info) return manifests_[{}];
  const auto found = manifests_.find(info->manifest);
  if (found != manifests_.end()) return found->second;
  // Another fiber may load it meanwhile, and its copy must stay where it is.
  return manifests_.emplace(info->manifest, repository.load(*info)).first->second;
}

const Handover& BackupContext::handover(const BackupState& state) {
  if (!state.base) return handovers_[{}];
  const auto found = handovers_.find(state.base->manifest);
  if (found != handovers_.end()) return found->second;
  return handovers_.emplace(state.base->manifest, readHandover(base(state))).first->second;
}

}  // namespace sheaf
