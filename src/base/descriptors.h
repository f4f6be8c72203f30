#pragma once

#include <cstddef>

namespace sheaf {

size_t descriptorLimit();
// Whether this process has come to half of its limit on descriptors. What is optional must then do without any.
bool areDescriptorsShort();

}  // namespace sheaf
