#include "engine/layers.h"

#include <algorithm>
#include <map>

namespace sheaf {
namespace {

void addNeighbours(std::vector<Neighbours>& groups, const Table& entries, uint64_t layer, size_t chain = 0) {
  const bool may_tangle = hasList(entries);
  ByteView reach;
  uint64_t segments = 0;
  for (const Segment& entry : entries) {
    const uint64_t more = std::max<uint64_t>(entry.listed, 1);
    const bool overlaps = segments > 0 && entry.first_key <= reach;
    if (segments == 0 || (!overlaps && segments + more > tableShape().list_length)) {
      groups.push_back({.layer = layer, .chain = chain});
      segments = 0;
    }
    groups.back().entries.push_back(entry);
    groups.back().tangled |= overlaps && may_tangle;
    segments += more;
    reach = std::max<ByteView>(reach, entry.last_key);
  }
}

}  // namespace

std::vector<Layer> layersOf(const Table& table) {
  std::vector<Layer> layers;
  std::map<uint64_t, size_t> places;
  for (const Segment& entry : table) {
    const size_t place =
        entry.layer == 0 ? layers.size() : places.try_emplace(entry.layer, layers.size()).first->second;
    if (place == layers.size()) layers.emplace_back();
    layers[place].entries.push_back(entry);
    layers[place].work += mergeWork(entry);
    layers[place].depth = std::max(layers[place].depth, entry.lanes());
  }
  for (Layer& layer : layers) std::ranges::sort(layer.entries, {}, &Segment::first_key);
  std::ranges::sort(layers, {}, &Layer::workOfOne);
  return layers;
}

Table entriesOf(std::span<const Layer> layers) {
  Table table;
  for (const Layer& layer : layers) append(table, layer.entries);
  return table;
}

Depths::Depths(std::span<const Layer> layers) : layers_(layers) {
  for (size_t i = 0; i < layers.size(); ++i) {
    const bool joins = hasList(layers[i].entries);
    for (const Segment& entry : layers[i].entries) {
      if (joins && !edges_.empty() && edges_.back().layer == i && entry.first_key <= edges_.back().key) {
        edges_.back().key = std::max<ByteView>(edges_.back().key, entry.last_key);
        continue;
      }
      edges_.push_back({entry.first_key, false, i});
      edges_.push_back({std::max<ByteView>(entry.first_key, entry.last_key), true, i});
    }
  }
  std::ranges::sort(edges_);
}

size_t Depths::of(size_t first, size_t end) const {
  size_t depth = 0;
  size_t deepest = 0;
  for (const Edge& edge : edges_) {
    if (edge.layer < first || edge.layer >= end) continue;
    depth = edge.ends ? depth - layers_[edge.layer].depth : depth + layers_[edge.layer].depth;
    deepest = std::max(deepest, depth);
  }
  return deepest;
}

std::vector<Neighbours> neighboursIn(std::span<const Layer> layers) {
  std::vector<Neighbours> groups;
  Table alone;
  for (const Layer& layer : layers) {
    if (layer.entries.size() > 1) {
      addNeighbours(groups, layer.entries, layer.entries[0].layer);
    } else if (layer.depth > 1) {
      groups.push_back({layer.entries});
    } else {
      append(alone, layer.entries);
    }
  }
  const std::vector<Chain> chains = splitIntoChains(alone);
  for (size_t i = 0; i < chains.size(); ++i) addNeighbours(groups, entriesOf(chains[i]), 0, i);
  return groups;
}

}  // namespace sheaf
