#pragma once

#include <cstdint>

namespace sheaf {

// Sorted by this, any few in a row of the places 0 to n lie about evenly apart. It is the fraction of the place's
// multiple of the golden ratio, and no two places have the same.
constexpr uint32_t spreadRank(uint32_t place) { return place * 0x9e3779b9; }

}  // namespace sheaf
