#pragma once

namespace sheaf {

// Whether this thread's fibers have lately had next to no time to spare. Never under a simulator.
bool isCpuBound();

}  // namespace sheaf
