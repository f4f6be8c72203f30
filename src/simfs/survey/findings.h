#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/bytes.h"

namespace sheaf::simfs {

// What a check finds wrong, from any thread. All are counted, and the first of each kind are printed
// as JSON lines.
class Findings {
 public:
  void add(const std::string& kind, ByteView path, const std::string& detail);
  // Prints the summary, with these further fields. Returns the exit code: 0 only if nothing was found.
  int conclude(const nlohmann::ordered_json& fields) const;

 private:
  std::mutex mutex_;
  std::map<std::string, uint64_t> counts_;
};

}  // namespace sheaf::simfs
