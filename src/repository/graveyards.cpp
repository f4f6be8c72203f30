#include "repository/graveyards.h"

#include <xxhash.h>

#include <algorithm>

#include "base/retry.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

constexpr std::string_view kGraveyardName = "tombstones.";
constexpr size_t kGraveyardNameBytes = kGraveyardName.size() + 16 + 1 + 16;
constexpr size_t kTombstonesWorthAGraveyard = 8;
constexpr size_t kReadsAtOnce = 32;

std::string folderOf(const std::string& key) { return key.substr(0, key.rfind('/') + 1); }

std::string startOfName(ByteView bytes) {
  return fmt::format("{}{:016x}.", kGraveyardName, XXH3_64bits(bytes.data(), bytes.size()));
}

}  // namespace

bool isGraveyardKey(std::string_view key) {
  const std::string_view name = key.substr(key.rfind('/') + 1);
  return stored::kSnapshots.has(key) && name.size() == kGraveyardNameBytes && name.starts_with(kGraveyardName);
}

std::vector<std::string> parseGraveyard(const std::string& key, ByteView bytes) {
  const std::string folder = folderOf(key);
  if (!key.starts_with(folder + startOfName(bytes))) fail(Fault::kDamaged, "{} is damaged", key);
  std::vector<std::string> keys;
  for (size_t end = bytes.find('\n'); end != ByteView::npos; bytes.remove_prefix(end + 1), end = bytes.find('\n')) {
    const ByteView name = bytes.substr(0, end);
    if (name.ends_with(kTombstoneSuffix) && name.find('/') == ByteView::npos)
      keys.push_back(folder + std::string(name));
  }
  std::ranges::sort(keys);
  return keys;
}

std::map<std::string, std::vector<std::string>> readGraveyards(Store& store, const std::vector<std::string>& keys) {
  std::vector<std::string> listed;
  std::ranges::copy_if(keys, std::back_inserter(listed), isGraveyardKey);
  std::map<std::string, std::vector<std::string>> graveyards;
  parallelFor(listed.size(), kReadsAtOnce, [&](size_t i) {
    const auto take = [&](ByteView bytes) { graveyards[listed[i]] = parseGraveyard(listed[i], bytes); };
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, [&] { readEither(store, listed[i], take); }); });
  });
  return graveyards;
}

void gatherTombstones(Store& store, const std::string& source) {
  const std::string folder = stored::kSnapshots.folder(source);
  const std::vector<std::string> keys = listKeys(store, folder);
  const auto graveyards = readGraveyards(store, keys);
  std::set<std::string> gathered;
  for (const auto& [key, tombstones] : graveyards) gathered.insert(tombstones.begin(), tombstones.end());
  if (!graveyards.empty()) {
    const auto& [fullest, covered] = *std::ranges::max_element(graveyards, {}, [](const auto& graveyard) {
      return std::pair(graveyard.second.size(), ByteView(graveyard.first));
    });
    std::vector<std::string> needless;
    std::ranges::set_intersection(keys, covered, std::back_inserter(needless));
    for (const auto& [key, tombstones] : graveyards) {
      if (key != fullest && std::ranges::includes(covered, tombstones)) needless.push_back(key);
    }
    if (!needless.empty() && !tolerate(Fault::kNotFound, [&, &key = fullest] { completePair(store, key); })) return;
    removeWithTwins(store, needless);
  }

  const size_t before = gathered.size();
  std::vector<Listed> listing = parseKeys(keys);
  // The last may be junk, which `forget` can remove by its key.
  if (!listing.empty()) listing.pop_back();
  for (const Listed& listed : listing) {
    if (listed.entries.empty() && listed.holds.empty())
      gathered.insert(listed.tombstones.begin(), listed.tombstones.end());
  }
  if (gathered.size() < before + kTombstonesWorthAGraveyard) return;
  Bytes lines;
  for (const std::string& key : gathered) lines.append(key, folder.size()).push_back('\n');
  putWithTwin(store, folder + startOfName(lines) + randomName(), lines);
}

}  // namespace sheaf
