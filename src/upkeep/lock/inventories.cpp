#include "upkeep/lock/inventories.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <ranges>
#include <set>

#include "base/descriptor.h"
#include "base/retry.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNameEnd = "%Y-%m-%d_%H-%M-%E6Sz.inventory";
constexpr std::string_view kDraftEnd = ".draft";
constexpr int64_t kSecondsKeptExpired = 30 * 24h / 1s;
// A larger inventory goes on in further objects.
constexpr size_t kMostObjectBytes = kGiB;

std::optional<int64_t> timeInName(const std::string& name) {
  absl::Time time;
  if (!absl::ParseTime(kNameEnd, name.substr(name.find('-') + 1), &time, nullptr)) return std::nullopt;
  return absl::ToUnixSeconds(time);
}

std::set<std::string> namesIn(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  std::set<std::string> names;
  for (const fs::directory_entry& entry : error ? fs::directory_iterator() : fs::directory_iterator(folder, error))
    names.insert(entry.path().filename());
  if (error) fail(Fault::kFailed, "cannot keep inventories in {}: {}", folder.string(), error.message());
  return names;
}

// By repository, the oldest first.
std::vector<InventoryFile> inventoriesIn(const fs::path& folder) {
  std::vector<InventoryFile> files;
  for (const std::string& name : namesIn(folder)) {
    if (timeInName(name)) files.push_back({folder / name, name.substr(0, name.find('-'))});
  }
  return files;
}

void sync(const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) failSystem("cannot write " + path.string());
}

// The keys by their times. One of the future would quiet the alert for an old inventory.
std::set<std::pair<int64_t, std::string>> storedInventories(Store& store) {
  constexpr int64_t kMostSkewSeconds = 15min / 1s;
  std::set<std::pair<int64_t, std::string>> keys;
  store.list(stored::kInventories.folder(), [&](const Store::Entry& entry) {
    const std::optional<int64_t> made = timeInName(entry.key);
    if (made && *made <= wallClock().seconds + kMostSkewSeconds) keys.emplace(*made, entry.key);
  });
  return keys;
}

std::optional<InventoryHeading> readHeading(Store& store, const std::string& key) {
  Bytes start;
  const auto read = [&] { start = store.getRange(key, 0, InventoryHeading().line().size()); };
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, read); });
  return InventoryHeading::parse(start);
}

std::string keyOfPart(const InventoryFile& file, size_t offset) {
  const std::string key = stored::kInventories.key(file.path.filename().string());
  return offset == 0 ? key : fmt::format("{}.{:04}", key, offset / kMostObjectBytes);
}

}  // namespace

std::vector<InventoryFile> newestInventories(const fs::path& folder) {
  std::vector<InventoryFile> newest;
  for (InventoryFile& file : inventoriesIn(folder)) {
    if (!newest.empty() && newest.back().repository == file.repository) newest.pop_back();
    newest.push_back(std::move(file));
  }
  return newest;
}

std::vector<fs::path> inventoryDrafts(const fs::path& folder, const std::string& repository) {
  std::vector<fs::path> drafts;
  for (const std::string& name : namesIn(folder)) {
    if (name.starts_with('.' + repository + '-') && name.ends_with(kDraftEnd)) drafts.push_back(folder / name);
  }
  return drafts;
}

InventoryDraft::InventoryDraft(const fs::path& folder, const std::string& repository)
    : draft_{folder / fmt::format(".{}-{}{}", repository, randomName(), kDraftEnd), repository}, file_(draft_.path) {
  file_ << heading_.line();
  requireWritten();
}

void InventoryDraft::add(const std::vector<StoredVersion>& versions) {
  for (const StoredVersion& version : versions) {
    file_ << inventoryLine(version);
    const int64_t until = version.locked_until;
    heading_.first_expiry = heading_.objects++ == 0 ? until : std::min(heading_.first_expiry, until);
    heading_.last_expiry = std::max(heading_.last_expiry, until);
  }
  requireWritten();
}

std::string InventoryDraft::complete() {
  file_.seekp(0) << heading_.line();
  requireWritten();
  return draft_.path;
}

InventoryFile InventoryDraft::finish() {
  sync(complete());
  const fs::path folder = draft_.path.parent_path();
  const Time now = wallClock();
  const absl::Time time = absl::FromUnixSeconds(now.seconds) + absl::Nanoseconds(now.nanoseconds);
  const fs::path path = folder / (draft_.repository + '-' + absl::FormatTime(kNameEnd, time, absl::UTCTimeZone()));
  if (::rename(draft_.path.c_str(), path.c_str()) != 0) failSystem("cannot write " + path.string());
  sync(folder);
  for (const fs::path& draft : inventoryDrafts(folder, draft_.repository)) ::unlink(draft.c_str());
  return {path, draft_.repository};
}

void InventoryDraft::requireWritten() {
  if (!file_.flush()) failSystem("cannot write " + draft_.path.string());
}

void storeInventory(Store& store, BucketVersions& versions, const InventoryFile& file, const Inventory& inventory) {
  // Its first part tells the metrics of it, so that comes last.
  for (size_t part = (inventory.text().size() - 1) / kMostObjectBytes + 1; part-- > 0;) {
    const std::string key = keyOfPart(file, part * kMostObjectBytes);
    store.put(key, inventory.text().substr(part * kMostObjectBytes, kMostObjectBytes));
    const std::optional<StoredVersion> version = versions.newestOf(key);
    if (!version) fail(Fault::kFailed, "{} was deleted before it could be locked", key);
    versions.lock(*version, inventory.heading().last_expiry);
  }
}

void removeExpiredInventories(Store& store, const InventoryFile& newest) {
  for (const InventoryFile& file : inventoriesIn(newest.path.parent_path())) {
    if (file.repository != newest.repository) continue;
    tolerate(Fault::kUsage, [&] {
      const Inventory inventory(file.path);
      if (inventory.heading().last_expiry > wallClock().seconds - kSecondsKeptExpired) return;
      for (size_t offset = 0; offset < inventory.text().size(); offset += kMostObjectBytes)
        tolerate(Fault::kDenied, [&] { store.remove({keyOfPart(file, offset)}); });
      ::unlink(file.path.c_str());
    });
  }
}

std::optional<StoredInventory> newestStoredInventory(Store& store) {
  for (const auto keys = storedInventories(store); const auto& [made, key] : keys | std::views::reverse) {
    if (const std::optional<InventoryHeading> heading = readHeading(store, key)) return StoredInventory{made, *heading};
  }
  return std::nullopt;
}

std::optional<Time> lockedUntil(Store& store) {
  std::optional<Time> until;
  for (const auto& [made, key] : storedInventories(store)) {
    if (const auto heading = readHeading(store, key))
      until = std::max(until, std::optional(Time{heading->last_expiry}));
  }
  return until;
}

}  // namespace sheaf
