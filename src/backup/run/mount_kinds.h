#pragma once

// A run counts what it meets on each crossed mount whose ids mean nothing in another snapshot, or whose times miss
// writes.

#include "backup/run/planner.h"

namespace sheaf {

void noteKindOfMount(const Capture& capture, Step& step);

// The base's mounts, and those that the run has met. It has no label.
Lineage kindsOfMounts(const Planner& run);

// As Handover::stamped_mounts, for the catalog as it is.
std::vector<uint32_t> stampedMounts(const Planner& run);

// The numbers by which an earlier release knew some of the mounts that the run has met, in order.
std::vector<uint32_t> renumberedMounts(const Planner& run);

// Whether somewhere a moved file is not known again, so that a new one may take its id. A crossed image does not count:
// most are never built again, and each night would keep the one before.
bool idsMayRecur(const Planner& run);

}  // namespace sheaf
