#include "backup/run/state.h"

#include <algorithm>

#include "catalog/lineage.h"

namespace sheaf {

template BackupState decode<BackupState>(ByteView bytes);

bool RereadState::covers(ObjectId id, uint64_t stamp, Time ctime) const {
  if (stamp > until || stamp <= scope.above) return false;
  if (scope.is_routine && isOnCrossedMount(id)) {
    return std::ranges::any_of(scope.crossed, [&](ObjectId top) { return !isTopOfMount(id, top); }) ||
           (ctime >= scope.young_since && std::ranges::binary_search(scope.young, mountOfId(id).value_or(0)));
  }
  return !scope.spares_own && ctime >= scope.since.value_or(ctime);
}

}  // namespace sheaf
