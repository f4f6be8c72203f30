#include "format/features.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace sheaf {
namespace {

void requireKnown(const std::set<std::string>& needed, std::string_view to) {
  const Features own = ownFeatures();
  for (const std::string& name : needed) {
    if (own.to_read.contains(name) || own.to_write.contains(name) || own.to_delete.contains(name)) continue;
    if (std::ranges::count(kSettings, name) > 0) continue;
    fail(Fault::kNewer, "to {} this repository takes the feature {:?}, which Sheaf {} lacks: install a newer one", to,
         name, SHEAF_VERSION);
  }
}

}  // namespace

Features ownFeatures() {
  return {.to_read = {"bundles", "handover", "lists", "graveyards", "pack-layers", "evidence"},
          .to_write = {"twins", kUpgradedFeature},
          .to_delete = {"holds"}};
}

void requireFeatures(const Features& features, Use use) {
  requireKnown(features.to_read, "read");
  if (use >= Use::kWrite) requireKnown(features.to_write, "write to");
  if (use >= Use::kDelete) requireKnown(features.to_delete, "delete from");
}

}  // namespace sheaf
