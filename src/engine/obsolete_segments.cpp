#include "engine/obsolete_segments.h"

#include "base/retry.h"
#include "engine/merge.h"

namespace sheaf {

ObsoleteSegments::ObsoleteSegments(Store& store, const std::string& run)
    : store_(store), folder_(stored::kSegments.folder(run)) {}

void ObsoleteSegments::watch(const std::vector<Task>& tasks) {
  for (const std::string& object : mergeInputs(tasks)) {
    if (object.starts_with(folder_)) watched_.insert(object);
  }
}

void ObsoleteSegments::spare(const std::vector<Task>& tasks) {
  for (const std::string& object : mergeInputs(tasks)) watched_.erase(object);
}

std::vector<std::string> ObsoleteSegments::takeUnused(const std::vector<Task>& tasks,
                                                      std::initializer_list<const Tables*> tables) {
  if (watched_.empty()) return {};
  std::set<std::string> unused = std::exchange(watched_, {});
  for (const std::string& object : mergeInputs(tasks)) watched_.insert(unused.extract(object));
  for (const Tables* some : tables) {
    for (const auto& [id, table] : *some) {
      for (const Segment& segment : table) unused.erase(segment.object);
    }
  }
  return {unused.begin(), unused.end()};
}

void ObsoleteSegments::remove(std::vector<std::string> objects) {
  if (objects.empty()) return;
  removals_.spawn(
      [this, objects = std::move(objects)] { tolerate(Fault::kUnavailable, [&] { store_.remove(objects); }); });
}

}  // namespace sheaf
