#pragma once

// Where inventories are kept: as "<repository's id>-<time>.inventory" in a folder, and under that name in the bucket.

#include <filesystem>
#include <fstream>

#include "store/inventory.h"

namespace sheaf {

struct InventoryFile {
  std::filesystem::path path;
  std::string repository;  // its id
};

// The newest of each repository.
std::vector<InventoryFile> newestInventories(const std::filesystem::path& folder);
// What earlier attempts have left. Each reads as an inventory, but for its heading and its last line.
std::vector<std::filesystem::path> inventoryDrafts(const std::filesystem::path& folder, const std::string& repository);

class InventoryDraft {
 public:
  InventoryDraft(const std::filesystem::path& folder, const std::string& repository);

  // In the order of their keys.
  void add(const std::vector<StoredVersion>& versions);
  // Writes its heading, so that a repository can be read through it. Returns its path.
  std::string complete();
  // Makes it an inventory, durably, and removes the repository's other drafts.
  InventoryFile finish();

 private:
  void requireWritten();

  InventoryFile draft_;
  std::ofstream file_;
  InventoryHeading heading_;
};

// Puts it into the bucket, and locks it there.
void storeInventory(Store& store, BucketVersions& versions, const InventoryFile& file, const Inventory& inventory);
// Removes the repository's other inventories, in both places, a month after their last lock has ended.
void removeExpiredInventories(Store& store, const InventoryFile& newest);

// These go by what the bucket holds. Nothing without an inventory.
struct StoredInventory {
  int64_t made = 0;
  InventoryHeading heading;
};
std::optional<StoredInventory> newestStoredInventory(Store& store);
// When the last lock of any of them ends.
std::optional<Time> lockedUntil(Store& store);

}  // namespace sheaf
