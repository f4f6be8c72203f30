#include "backup/list/hint_maker.h"

#include <ranges>

namespace sheaf {
namespace {

// No system call takes a longer one.
constexpr size_t kLongestPath = 4096;

}  // namespace

std::optional<Bytes> HintMaker::keyOf(const Place& place, Hint hint) {
  if (const auto found = covering_.find(place.parent); found != covering_.end()) return *found->second;
  std::optional<std::vector<Place>> way = place.parent ? catalog_.wayUp(place.parent) : std::nullopt;
  if (!way) return std::nullopt;
  way->insert(way->begin(), place);
  Bytes path;
  std::shared_ptr<const Bytes> covering;
  for (const Place& step : *way | std::views::reverse) {
    if (path.size() < kLongestPath) {
      path.append(path.empty() ? "" : "/").append(step.name);
      continue;
    }
    if (!covering) covering = std::make_shared<const Bytes>(hintKey(path, Hint::kBelow));
    covering_.emplace(step.parent, covering);
  }
  return covering ? *covering : hintKey(path, hint);
}

}  // namespace sheaf
