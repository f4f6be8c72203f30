#include "cli/output/space_output.h"

namespace sheaf {
namespace {

constexpr const char* kUnknown = "unknown";
constexpr uint64_t kMostDaysShown = 3650;

SpaceLine storedLine(const Space& space) {
  if (!space.stored) return {"Stored", kUnknown, "until the next prune has counted it"};
  if (!space.is_estimate) return {"Stored", formatBytes(*space.stored)};
  return {"Stored", formatBytes(*space.stored),
          space.prune ? "estimated from the last prune and the nights since" : "estimated from what the nights added"};
}

SpaceLine unusedLine(const Space& space) {
  if (!space.prune) return {"Unused", kUnknown, "until a prune has counted it"};
  return {"Unused", formatBytes(space.prune->unused_bytes),
          "as of the prune of " + formatLocalTime(space.prune->ended)};
}

SpaceLine freeLine(const Space& space) {
  if (!space.free) return {"Free", kUnknown, space.capacity > 0 ? "" : "until you give `sheaf set capacity SIZE`"};
  const bool is_of_capacity = space.capacity > 0 && space.stored && *space.stored + *space.free >= space.capacity;
  return {"Free", formatBytes(*space.free),
          is_of_capacity ? "of a capacity of " + formatBytes(space.capacity) : "on its disk"};
}

SpaceLine growthLine(const Space& space) {
  if (!space.added) return {"Added a day", kUnknown, "until a source's second night"};
  return {"Added a day", formatBytes(*space.added),
          space.freed > 0 ? fmt::format("and prune frees {} a day", formatBytes(space.freed)) : ""};
}

SpaceLine daysLine(const Space& space) {
  if (!space.free || !space.added) return {"Days left", kUnknown};
  const std::optional<uint64_t> days = space.daysLeft();
  if (!days) return {"Days left", "no limit", "since the store does not grow"};
  return {"Days left", *days > kMostDaysShown ? fmt::format("over {}", kMostDaysShown) : std::to_string(*days)};
}

}  // namespace

std::vector<SpaceLine> spaceLines(const Space& space) {
  return {storedLine(space), unusedLine(space), freeLine(space), growthLine(space), daysLine(space)};
}

Json spaceJson(const Space& space) {
  const auto known = [](const std::optional<uint64_t>& number) { return number ? Json(*number) : Json(); };
  return {{"type", "summary"},
          {"stored_bytes", known(space.stored)},
          {"estimated", space.is_estimate},
          {"unused_bytes", space.prune ? Json(space.prune->unused_bytes) : Json()},
          {"pruned", space.prune ? Json(formatTime(space.prune->ended)) : Json()},
          {"capacity", space.capacity > 0 ? Json(space.capacity) : Json()},
          {"free_bytes", known(space.free)},
          {"added_bytes_per_day", known(space.added)},
          {"freed_bytes_per_day", space.freed},
          {"days_left", known(space.daysLeft())}};
}

}  // namespace sheaf
