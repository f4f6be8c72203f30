#pragma once

// The users of the filesystem in memory, and what Linux lets each of them do. It shares no rule with the backup.

#include <bitset>
#include <random>

#include "model/attributes.h"

namespace sheaf {

// The users 1 to kMembers are in some groups. The bit 0 stands for a stranger, who owns nothing and is in none.
constexpr uint32_t kMembers = 4;
using Readers = std::bitset<kMembers + 1>;

// Who may search this directory, or read this file. An owner may always, by changing its mode.
Readers admittedBy(const Attributes& object);
Readers ownerOf(const Attributes& object);
// Gives it another owner, mode or ACL, and a higher group.
void drawRights(std::mt19937_64& random, Attributes& object);

}  // namespace sheaf
