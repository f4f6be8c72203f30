#pragma once

// What a policy keeps of each source, and what stays although the policy would drop it.

#include "upkeep/forget/forget.h"

namespace sheaf {

// Adds a decision for each snapshot that the options cover. With `force` it records the falls that it accepts.
void decideByPolicy(Repository& repository, const std::vector<Listed>& listing,
                    const std::vector<SnapshotInfo>& snapshots, const ForgetOptions& options, ForgetReport& report);

// "held", and the reasons.
std::string describeHolds(Repository& repository, const Listed& listed);

}  // namespace sheaf
