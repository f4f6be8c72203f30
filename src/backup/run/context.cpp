#include "backup/run/context.h"

namespace sheaf {

const Snapshot& BackupContext::base(const BackupState& state) {
  if (!state.base) return manifests_[{}];
  const auto found = manifests_.find(state.base->manifest);
  if (found != manifests_.end()) return found->second;
  // Another fiber may load it meanwhile, and its copy must stay where it is.
  return manifests_.emplace(state.base->manifest, repository.load(*state.base)).first->second;
}

const Handover& BackupContext::handover(const BackupState& state) {
  if (!state.base) return handovers_[{}];
  const auto found = handovers_.find(state.base->manifest);
  if (found != handovers_.end()) return found->second;
  return handovers_.emplace(state.base->manifest, readHandover(base(state))).first->second;
}

}  // namespace sheaf
