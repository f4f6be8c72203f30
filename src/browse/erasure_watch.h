#pragma once

#include <map>
#include <set>

#include "repository/repository.h"

namespace sheaf {

// Tells a reader that lives long what erasures have outdated. It lists the snapshots' keys, and reads no entry.
class ErasureWatch {
 public:
  explicit ErasureWatch(Repository& repository) : repository_(repository) {}

  void look();
  // As of the last look.
  uint64_t editionOf(const std::string& id) const;
  // An erasure passes over the forgotten snapshots of its source, so any file of those may have been erased.
  bool isWithdrawn(const std::string& id) const { return withdrawn_.contains(id); }

 private:
  Repository& repository_;
  std::map<std::string, uint64_t> editions_;
  std::set<std::string> withdrawn_;
};

}  // namespace sheaf
