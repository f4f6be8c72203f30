#pragma once

// A run's history and a source's nights as SVG, to be placed in a page that styles its classes.

#include "engine/history.h"

namespace sheaf {

// Text that stays text in HTML and SVG, also in attributes.
std::string escapeMarkup(std::string_view text);

// How fast one of a sample's counts grew, over all jobs. `label` writes a rate, without "/s".
std::string throughputChart(const History& history, uint64_t WorkPeriod::Sample::* count,
                            std::string (*label)(uint64_t));

// One row for each job, and one bar for each shard that it worked on.
std::string timelineChart(const History& history);

struct Bar {
  std::string name;
  uint64_t value = 0;
  const char* kind = "";  // its class
};
// Half a page wide, with room for `places` bars. It names the first and the last.
std::string barChart(std::string_view title, const std::vector<Bar>& bars, size_t places,
                     std::string (*label)(uint64_t));

}  // namespace sheaf
