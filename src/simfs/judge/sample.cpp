#include "simfs/judge/sample.h"

#include <algorithm>
#include <random>

namespace sheaf::simfs {
namespace {

constexpr size_t kMostCachedPaths = 1'000'000;

class Paths {
 public:
  Paths(const History& history, Id root, Window window) : history_(history), root_(root), window_(window) {}

  // Nothing if it is not below the root. Empty if it moved during the run, or something above it did.
  std::optional<Bytes> of(Id id) {
    if (directories_.size() > kMostCachedPaths) directories_.clear();
    std::vector<Tenure> chain;
    Bytes path = ".";
    while (id != root_) {
      if (const auto known = directories_.find(id); known != directories_.end()) {
        path = known->second;
        break;
      }
      Tenures tenures = history_.tenures(id, window_);
      if (tenures.empty()) return std::nullopt;
      if (!window_.liesWithin(tenures[0].from, tenures[0].until)) return Bytes();
      id = chain.emplace_back(std::move(tenures[0])).parent;
    }
    for (auto step = chain.rbegin(); step != chain.rend(); ++step) {
      directories_.try_emplace(step->parent, path);
      path += "/" + step->name;
    }
    return path;
  }

 private:
  const History& history_;
  Id root_;
  Window window_;
  absl::flat_hash_map<Id, Bytes> directories_;
};

// A moved directory may have no mtimes, but it has a directory's number.
bool isDirectory(const History& history, Id id) {
  const Trail* trail = history.trail(id);
  return (trail != nullptr && !trail->mtimes.empty()) ||
         (!wasCreated(id) && serialOf(id) < history.generator().directories());
}

// Calls `visit` with about `wanted` of the numbers in [0, count), each as likely as any other.
void drawNumbers(std::mt19937_64& dice, uint64_t count, uint64_t wanted, const std::function<void(uint64_t)>& visit) {
  if (wanted == 0) return;
  std::geometric_distribution<uint64_t> gaps(wanted < count ? static_cast<double>(wanted) / static_cast<double>(count)
                                                            : 0.5);
  const auto gap = [&] { return wanted < count ? gaps(dice) : 0; };
  for (uint64_t number = gap(); number < count; number += 1 + gap()) visit(number);
}

}  // namespace

uint64_t drawSample(const History& history, Id root, Window window, const SampleOptions& options,
                    const std::function<void(Id, const Bytes& path)>& visit) {
  const Generator& generator = history.generator();
  std::mt19937_64 dice(options.seed);
  std::vector<Id> drawn;
  std::ranges::copy_if(options.ids, std::back_inserter(drawn),
                       [&](Id id) { return history.numberOf(id) && !isDirectory(history, id); });
  drawNumbers(dice, generator.shape().files, options.files,
              [&](uint64_t file) { drawn.push_back(generator.entry(generator.directories() + file).id); });
  drawNumbers(dice, history.numbers() - generator.names(), options.changed, [&](uint64_t index) {
    const Id id = history.trailNumbered(generator.names() + index).id;
    if (!isDirectory(history, id)) drawn.push_back(id);
  });
  std::ranges::sort(drawn);
  drawn.erase(std::unique(drawn.begin(), drawn.end()), drawn.end());

  Paths paths(history, root, window);
  uint64_t unsure = 0;
  for (const Id id : drawn) {
    const std::optional<Bytes> path = paths.of(id);
    if (path && path->empty()) ++unsure;
    if (path && !path->empty()) visit(id, path->substr(2));
  }
  return unsure;
}

}  // namespace sheaf::simfs
