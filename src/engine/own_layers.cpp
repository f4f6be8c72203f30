#include "engine/own_layers.h"

#include <algorithm>

#include "engine/merge_task.h"

namespace sheaf {
namespace {

// Too few larger ones would fit into a merge to be worth it.
constexpr uint64_t kLargestLayer = 3 * kMiB;
// Of one table: when they are merged, and what the walker keeps. It writes more while a checkpoint is under way.
constexpr size_t kMergedLayers = 16;
constexpr uint64_t kMergedBytes = 16 * kMiB;
constexpr size_t kKeptLayers = 20;
constexpr uint64_t kKeptBytes = 26 * kMiB;

bool isWholeLayer(const Segment& entry) { return entry.layer == 0 && !entry.isList() && !entry.object.empty(); }

bool isKept(const Segment& entry, size_t fan_in) {
  return fan_in <= kLeastFanIn && isWholeLayer(entry) && entry.size <= kLargestLayer;
}

}  // namespace

void OwnLayers::keep(TableId table, const Segment& segment, ByteView stored) {
  if (!isKept(segment, fan_in_)) return;
  auto& layers = kept_[table];
  layers.push_back(cache_.hold(segment.object, Bytes(stored)));
  uint64_t bytes = 0;
  for (const auto& layer : layers) bytes += layer->size();
  for (; layers.size() > kKeptLayers || bytes > kKeptBytes; layers.pop_front()) bytes -= layers.front()->size();
}

std::optional<std::string> writerOf(const Tables& reported) {
  for (const auto& [id, table] : reported) {
    const auto own = std::ranges::find_if(table, isWholeLayer);
    if (own != table.end()) return own->object.substr(0, own->object.rfind('-') + 1);
  }
  return std::nullopt;
}

std::vector<Task> takeOwnMerges(Tables& tables, std::string_view writer, size_t fan_in, Tables& waiting) {
  std::vector<Task> tasks;
  for (auto& [id, table] : tables) {
    const auto rest = std::ranges::partition(table, [&](const Segment& entry) {
      return writer.empty() || !isKept(entry, fan_in) || !entry.object.starts_with(writer);
    });
    Table own(rest.begin(), rest.end());
    table.erase(rest.begin(), rest.end());
    if (own.size() >= kMergedLayers || storedBytes(own) >= kMergedBytes) {
      addMerge(tasks, mergeBeside(id, fan_in), std::move(own));
    } else if (!own.empty()) {
      append(waiting[id], own);
    }
  }
  return tasks;
}

}  // namespace sheaf
