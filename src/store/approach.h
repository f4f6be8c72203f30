#pragma once

// How a command reaches each of its S3 stores. It tells its jobs and walkers.

#include <map>
#include <string>

namespace sheaf {

struct StoreApproach {
  std::string profile;    // of AWS, in place of what the environment says
  std::string inventory;  // the path of one through which it is read (store/inventory.h)
};

// By the canonical location.
using StoreApproaches = std::map<std::string, StoreApproach>;
StoreApproaches& storeApproaches();

// For the stores that are opened there from now on.
StoreApproach& approachTo(const std::string& location);
bool isReadThroughInventory(const std::string& location);

}  // namespace sheaf
