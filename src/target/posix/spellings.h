#pragma once

// A bind mount gives a place another path. These go by the table of mounts alone, so they ask no server. Paths are
// absolute and have no links.

#include <optional>
#include <string>
#include <vector>

#include "posix/mounts.h"

namespace sheaf::posix {

class Spellings {
 public:
  // The paths that lead to the same place, its own among them.
  std::vector<std::string> of(const std::string& path) const;
  // Those, and the tops of all else that shows something below it.
  std::vector<std::string> ofAllBelow(const std::string& path) const;
  // Its path from the top of its filesystem, if its mount does not show that top.
  std::optional<std::string> inPartialMount(const std::string& path) const;

 private:
  const Mount* mountAt(const std::string& path) const;

  std::vector<Mount> mounts_ = listMounts();
};

}  // namespace sheaf::posix
