#pragma once

// A run's history as SVG, to be placed in a page that styles its classes.

#include "engine/history.h"

namespace sheaf {

// Text that stays text in HTML and SVG, also in attributes.
std::string escapeMarkup(std::string_view text);

// How fast one of a sample's counts grew, over all jobs. `label` writes a rate, without "/s".
std::string throughputChart(const History& history, uint64_t WorkPeriod::Sample::* count,
                            std::string (*label)(uint64_t));

// One row for each job, and one bar for each shard that it worked on.
std::string timelineChart(const History& history);

}  // namespace sheaf
