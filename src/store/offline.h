#pragma once

#include "store/store.h"

namespace sheaf {

// Contents cannot be read before these bundles under "large/" have been recalled. Nothing is known to be wrong with
// them.
class Offline : public Error {
 public:
  explicit Offline(std::vector<Store::Entry> bundles)
      : Error(Fault::kArchived, describe(bundles)), bundles_(std::move(bundles)) {}

  const std::vector<Store::Entry>& bundles() const { return bundles_; }

 private:
  static std::string describe(const std::vector<Store::Entry>& bundles) {
    const std::string others = bundles.size() > 1 ? fmt::format("and {} more are", bundles.size() - 1) : "is";
    return fmt::format("{} {} offline; see --recall and --list-objects of `sheaf restore`", bundles.at(0).key, others);
  }

  std::vector<Store::Entry> bundles_;
};

}  // namespace sheaf
