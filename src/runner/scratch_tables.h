#pragma once

// The tables of a run in a scratch directory. Each command that drives the run reads them after its end, so the last of
// those removes them.

#include <filesystem>
#include <map>
#include <set>

#include "base/descriptor.h"

namespace sheaf {

class ScratchTables {
 public:
  // With an empty path it does nothing.
  explicit ScratchTables(std::filesystem::path directory) : directory_(std::move(directory)) {}
  ~ScratchTables();

  // Keeps the run's tables from other commands' removal, for as long as this exists.
  void use(const std::string& run);
  // For a run that has ended: they go with this, unless another command still uses them.
  void discard(const std::string& run) { discarded_.insert(run); }

 private:
  Descriptor openLock(const std::string& run) const;

  std::filesystem::path directory_;
  std::map<std::string, Descriptor> used_;
  std::set<std::string> discarded_;
};

}  // namespace sheaf
