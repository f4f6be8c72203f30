#include "repository/listing.h"

#include <algorithm>
#include <charconv>

#include "base/fiber.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

constexpr std::string_view kSnapshots = "snapshots/";
constexpr std::string_view kForgotten = ".forgotten";
constexpr size_t kSequenceDigits = 10;
constexpr int kMostListings = 3;

std::string newKey(const std::string& source, uint64_t sequence, const std::string& id) {
  return fmt::format("{}{}/{:0{}}-{}-{}", kSnapshots, source, sequence, kSequenceDigits, id, randomName());
}

// Nothing for a stray file.
std::optional<Listed> parseKey(std::string_view key) {
  key.remove_prefix(kSnapshots.size());
  const size_t slash = key.find('/');
  if (slash == std::string_view::npos) return std::nullopt;
  Listed listed{std::string(key.substr(0, slash))};
  key.remove_prefix(slash + 1);
  const size_t digits = std::from_chars(key.data(), key.data() + key.size(), listed.sequence).ptr - key.data();
  const size_t dash = key.rfind('-');
  if (digits != kSequenceDigits || dash == std::string_view::npos || dash <= digits) return std::nullopt;
  listed.id = key.substr(digits + 1, dash - digits - 1);
  return listed;
}

// Appends it to its source's snapshots, unless it is the last already.
Listed& append(std::vector<Listed>& series, Listed listed) {
  const uint64_t last = series.empty() ? 0 : series.back().sequence;
  // One stands for a whole gap. Once it is forgotten, the next takes its place.
  if (listed.sequence > last + 1)
    series.push_back({listed.source, last + 1, fmt::format("lost.{}.{}", listed.source, last + 1)});
  if (series.empty() || series.back().id != listed.id) series.push_back(std::move(listed));
  return series.back();
}

std::vector<Listed> listOnce(Store& store, const std::string& source, const std::vector<SnapshotInfo>& heads) {
  std::map<std::string, std::vector<Listed>> by_source;
  for (std::string& key : listKeys(store, fmt::format("{}{}{}", kSnapshots, source, source.empty() ? "" : "/"))) {
    const std::optional<Listed> parsed = parseKey(key);
    if (!parsed) continue;
    Listed& listed = append(by_source[parsed->source], *parsed);
    (key.ends_with(kForgotten) ? listed.tombstones : listed.entries).push_back(std::move(key));
  }
  for (const SnapshotInfo& head : heads) {
    if (!source.empty() && head.source != source) continue;
    std::vector<Listed>& series = by_source[head.source];
    if (series.empty() || series.back().sequence < head.sequence)
      append(series, {.source = head.source, .sequence = head.sequence, .id = head.id, .unlisted = head});
  }
  std::vector<Listed> listing;
  for (auto& [name, series] : by_source) std::ranges::move(series, std::back_inserter(listing));
  return listing;
}

}  // namespace

std::vector<Listed> readListing(Store& store, const std::string& source, const std::vector<SnapshotInfo>& heads) {
  // A listing may miss what is published or forgotten while it runs, and so show a gap.
  for (int attempt = 1;; ++attempt) {
    std::vector<Listed> listing = listOnce(store, source, heads);
    if (attempt == kMostListings || std::ranges::none_of(listing, &Listed::lost)) return listing;
  }
}

std::set<std::string> forgottenIds(Store& store) {
  std::set<std::string> ids;
  for (const Listed& listed : readListing(store)) {
    if (listed.forgotten()) ids.insert(listed.id);
  }
  return ids;
}

bool isForgotten(Store& store, const std::string& id) {
  return store.awaitListed("the tombstone of a snapshot that is gone",
                           [&] { return forgottenIds(store).contains(id); });
}

const Listed& findListed(const std::vector<Listed>& listing, const std::string& name) {
  if (name.empty()) fail(Fault::kUsage, "the snapshot's name is empty: give an id, a prefix of one, or \"latest\"");
  const Listed* found = nullptr;
  bool forgotten = false;
  for (const Listed& listed : listing) {
    if (!listed.id.starts_with(name)) continue;
    if (listed.forgotten()) {
      forgotten = true;
    } else if (found != nullptr) {
      fail(Fault::kUsage, "\"{}\" could be snapshot {} or {}: give more of the id", name, found->id, listed.id);
    } else {
      found = &listed;
    }
  }
  if (found != nullptr) return *found;
  if (forgotten) fail(Fault::kNotFound, "snapshot {} has been forgotten", name);
  fail(Fault::kNotFound, "there is no snapshot \"{}\"", name);
}

std::optional<SnapshotInfo> readListed(Store& store, Sealer& sealer, const Listed& listed) {
  if (listed.unlisted) return listed.unlisted;
  if (listed.lost()) {
    fail(Fault::kDamaged,
         "snapshot number {} of {} is missing from the store's list; if it cannot be put back, run `sheaf forget {}`",
         listed.sequence, listed.source, listed.id);
  }
  std::optional<Error> damage;
  for (const std::string& key : listed.entries) {
    try {
      return getSealed<SnapshotInfo>(store, sealer, key);
    } catch (const Error& error) {
      if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
      if (error.fault() == Fault::kDamaged) damage = error;
    }
  }
  if (damage) fail(Fault::kDamaged, "snapshot {}: {}", listed.id, damage->what());
  // Prune deletes by this answer, so a store that lists an entry and then lacks it is not believed.
  if (isForgotten(store, listed.id)) return std::nullopt;
  fail(Fault::kDamaged, "snapshot {}: {} is listed, but cannot be read", listed.id, listed.entries.at(0));
}

void addListed(Store& store, Sealer& sealer, const SnapshotInfo& info) {
  putSealed(store, sealer, newKey(info.source, info.sequence, info.id), info);
}

void forgetListed(Store& store, const Listed& listed) {
  // It is empty so that it takes no block of a full disk.
  if (!listed.forgotten()) store.put(newKey(listed.source, listed.sequence, listed.id).append(kForgotten), {});
  store.remove(listed.entries);
}

}  // namespace sheaf
