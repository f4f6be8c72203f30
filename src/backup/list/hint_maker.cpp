#include "backup/list/hint_maker.h"

#include <set>

namespace sheaf {
namespace {

// No system call takes a longer one.
constexpr size_t kLongestPath = 4096;
// Of a way, it remembers so many directories at the lower end, and one in so many above them.
constexpr size_t kRememberedStride = 256;
constexpr size_t kKnownDirectoryBytes = 128;
constexpr size_t kMostKnownBytes = 16 * kMiB;

Bytes withName(const Bytes& path, const Bytes& name) { return path.empty() ? name : path + '/' + name; }

}  // namespace

std::optional<Bytes> HintMaker::keyOf(const Place& place, Hint hint) {
  const Path above = place.parent ? pathOf(place.parent) : nullptr;
  if (!above) return std::nullopt;
  return above->size() < kLongestPath ? hintKey(withName(*above, place.name), hint) : hintKey(*above, Hint::kBelow);
}

HintMaker::Path HintMaker::pathOf(ObjectId directory) {
  std::vector<Place> way;
  Path path = climb(directory, way);
  if (known_bytes_ > kMostKnownBytes) {
    known_.clear();
    known_bytes_ = 0;
  }
  for (size_t step = way.size(); step-- > 0;) {
    if (path && path->size() < kLongestPath) path = std::make_shared<const Bytes>(withName(*path, way[step].name));
    if (step < kRememberedStride || step % kRememberedStride == 0)
      remember(step == 0 ? directory : way[step - 1].parent, path);
  }
  return path;
}

HintMaker::Path HintMaker::climb(ObjectId directory, std::vector<Place>& way) {
  for (std::set<ObjectId> passed; directory != catalog_.root; directory = way.back().parent) {
    if (const auto found = known_.find(directory); found != known_.end()) return found->second;
    std::optional<std::vector<Place>> steps = catalog_.places(directory, 2);
    // Only a search tells which of several names the root reaches.
    if (steps->size() > 1) steps = catalog_.wayUp(directory);
    if (!steps || steps->empty() || !passed.insert(directory).second) return nullptr;
    std::ranges::move(*steps, std::back_inserter(way));
  }
  return std::make_shared<const Bytes>();
}

void HintMaker::remember(ObjectId directory, const Path& path) {
  // All the directories below a very long path share it.
  const bool is_shared = !path || path.use_count() > 1;
  if (known_.emplace(directory, path).second) known_bytes_ += kKnownDirectoryBytes + (is_shared ? 0 : path->size());
}

}  // namespace sheaf
