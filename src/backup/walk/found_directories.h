#pragma once

#include <map>
#include <memory>

#include "base/budget.h"
#include "source/source.h"

namespace sheaf {

// The directories that one walker has looked up in this stage. Without it, each task would follow its path from the
// root, and a short night could go to that alone.
class FoundDirectories {
 public:
  struct Found {
    Budget asking{1};  // tasks that come meanwhile wait for the one lookup
    std::optional<Handle> handle;
  };

  // `bytes` is what its handle is likely to hold.
  std::shared_ptr<Found> at(const Place& place, size_t bytes) {
    if (const auto known = found_.find(place); known != found_.end()) return known->second;
    if (bytes_ > kMostBytes) {
      found_.clear();
      bytes_ = 0;
    }
    bytes_ += kBytesOfEach + place.name.size() + bytes;
    return found_[place] = std::make_shared<Found>();
  }

 private:
  static constexpr size_t kMostBytes = 4 * kMiB;
  static constexpr size_t kBytesOfEach = 1 * kKiB;

  std::map<Place, std::shared_ptr<Found>> found_;
  size_t bytes_ = 0;
};

}  // namespace sheaf
