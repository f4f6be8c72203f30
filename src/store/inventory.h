#pragma once

// An inventory names one locked version of each of a repository's keys. It is a text file: a heading, and then a line
// for each key, in their order. docs/format.md has an example.

#include "store/versions.h"

namespace sheaf {

struct InventoryHeading {
  uint64_t objects = 0;
  int64_t first_expiry = 0;  // until then it is whole
  int64_t last_expiry = 0;

  // All have one length.
  std::string line() const;
  // From the start of an inventory.
  static std::optional<InventoryHeading> parse(std::string_view text);
};

std::string inventoryLine(const StoredVersion& version);

// It is searched where it lies, so its size costs no memory. What is malformed throws Error(kUsage).
class Inventory {
 public:
  explicit Inventory(std::string path);
  Inventory(const Inventory&) = delete;
  Inventory& operator=(const Inventory&) = delete;
  ~Inventory();

  const std::string& path() const { return path_; }
  ByteView text() const { return text_; }
  InventoryHeading heading() const;
  // Reads all of it.
  void verify() const;

  std::optional<StoredVersion> find(std::string_view key) const;
  // The lines from that of `key` on, or from where it would be, for next() to take one by one.
  ByteView from(std::string_view key) const;
  std::optional<StoredVersion> next(ByteView& lines) const;

 private:
  [[noreturn]] void refuse(std::string_view why) const;

  std::string path_;
  ByteView text_;
  ByteView lines_;
};

// The id of the version that is to be read of a key.
using VersionChoice = std::function<std::string(const std::string& key)>;

// The repository as the inventory has it, which cannot be written. `open` gives a store that reads the chosen versions.
std::unique_ptr<Store> readThroughInventory(const std::string& path,
                                            const std::function<std::unique_ptr<Store>(VersionChoice)>& open);

}  // namespace sheaf
