#include "repository/listing.h"

#include <algorithm>
#include <charconv>

#include "base/fiber.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "format/upkeep.h"
#include "repository/graveyards.h"
#include "repository/markers.h"
#include "repository/reserve.h"
#include "repository/sealed_object.h"
#include "store/listing_lag.h"

namespace sheaf {
namespace {

constexpr std::string_view kHeld = ".held";
constexpr size_t kSequenceDigits = 10;
constexpr int kMostListings = 3;

std::string newKey(const std::string& source, uint64_t sequence, const std::string& id, const std::string& writer) {
  return fmt::format("{}{}/{:0{}}-{}-{}", stored::kSnapshots.prefix, source, sequence, kSequenceDigits, id, writer);
}

uint64_t editionOf(std::string_view entry) {
  uint64_t edition = 0;
  entry.remove_prefix(entry.rfind('-') + 1);
  if (entry.starts_with('v')) std::from_chars(entry.data() + 1, entry.data() + entry.size(), edition);
  return edition;
}

// Nothing for a stray file.
std::optional<Listed> parseKey(std::string_view key) {
  if (key == kUpgradeTombstone) return std::nullopt;
  key.remove_prefix(stored::kSnapshots.prefix.size());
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

std::vector<std::string>& keysLike(Listed& listed, std::string_view key) {
  if (key.ends_with(kHeld)) return listed.holds;
  return key.ends_with(kTombstoneSuffix) ? listed.tombstones : listed.entries;
}

// It has neither an entry that authenticates, nor a manifest.
bool isUnfounded(Store& store, Sealer& sealer, const Listed& listed) {
  return !tolerate(Fault::kDamaged, [&] { readListed(store, sealer, listed); }) &&
         listKeys(store, stored::kManifests.folder(listed.id)).empty();
}

using BySource = std::map<std::string, std::vector<Listed>>;

// Each key has its graveyard's, if any.
BySource parseBySource(const std::map<std::string, std::string>& keys) {
  BySource by_source;
  for (const auto& [key, graveyard] : keys) {
    const std::optional<Listed> parsed = parseKey(key);
    if (!parsed) continue;
    Listed& listed = append(by_source[parsed->source], *parsed);
    keysLike(listed, key).push_back(key);
    if (!graveyard.empty()) listed.graveyard = graveyard;
  }
  return by_source;
}

std::vector<Listed> joined(BySource by_source) {
  std::vector<Listed> listing;
  for (auto& [name, series] : by_source) std::ranges::move(series, std::back_inserter(listing));
  return listing;
}

// A graveyard that has gone since it was listed has a successor, and its tombstones show as a gap until that is listed.
std::vector<Listed> listOnce(Store& store, const std::string& source, const std::vector<SnapshotInfo>& heads) {
  const std::vector<std::string> listed =
      listKeys(store, source.empty() ? stored::kSnapshots.folder() : stored::kSnapshots.folder(source));
  std::map<std::string, std::string> keys;
  for (const std::string& key : listed) keys.emplace_hint(keys.end(), key, "");
  for (const auto& [graveyard, tombstones] : readGraveyards(store, listed)) {
    for (const std::string& key : tombstones) keys[key] = graveyard;
  }
  BySource by_source = parseBySource(keys);
  for (const SnapshotInfo& head : heads) {
    if (!source.empty() && head.source != source) continue;
    std::vector<Listed>& series = by_source[head.source];
    if (series.empty() || series.back().sequence < head.sequence) {
      append(series, {.source = head.source, .sequence = head.sequence, .id = head.id, .unlisted = head});
    } else if (Listed& last = series.back(); last.id == head.id && lacksEntry(last) && !head.manifest.empty()) {
      last.unlisted = head;
    }
  }
  return joined(std::move(by_source));
}

}  // namespace

std::vector<Listed> parseKeys(const std::vector<std::string>& keys) {
  std::map<std::string, std::string> loose;
  for (const std::string& key : keys) loose.emplace_hint(loose.end(), key, "");
  return joined(parseBySource(loose));
}

uint64_t Listed::edition() const {
  uint64_t highest = 0;
  for (const std::string& entry : entries) highest = std::max(highest, editionOf(entry));
  return highest;
}

std::vector<std::string> entriesBefore(const Listed& listed, uint64_t edition) {
  std::vector<std::string> keys = listed.entries;
  std::erase_if(keys, [&](const std::string& entry) { return editionOf(entry) >= edition; });
  return keys;
}

void requireEdition(const Listed& listed, const SnapshotInfo& info) {
  if (listed.id == info.id && listed.edition() > info.edition)
    fail(Fault::kNotFound, "`sheaf erase` has just written snapshot {} anew: repeat the command", info.id);
}

std::string Listed::tombstoneKey(const std::string& writer) const {
  return newKey(source, sequence, id, writer).append(kTombstoneSuffix);
}

bool Listed::hasTombstoneOf(const std::string& writer) const {
  return std::ranges::count(tombstones, tombstoneKey(writer)) > 0;
}

std::vector<Listed> parseListing(Store& store, const std::string& source, const std::vector<SnapshotInfo>& heads) {
  // A listing may miss what is published or forgotten while it runs, and so show a gap.
  for (int attempt = 1;; ++attempt) {
    std::vector<Listed> listing = listOnce(store, source, heads);
    if (attempt == kMostListings || std::ranges::none_of(listing, &Listed::lost)) return listing;
  }
}

std::vector<Listed> takeStrays(Store& store, Sealer& sealer, std::vector<Listed>& listing,
                               const std::vector<SnapshotInfo>& heads) {
  std::vector<Listed> strays;
  for (size_t i = listing.size(); i-- > 0;) {
    const Listed& listed = listing[i];
    const Listed* before = i > 0 && listing[i - 1].source == listed.source ? &listing[i - 1] : nullptr;
    const Listed* after = i + 1 < listing.size() && listing[i + 1].source == listed.source ? &listing[i + 1] : nullptr;
    const auto hasItsNumber = [&](const Listed* other) { return other && other->sequence == listed.sequence; };
    const bool doubled = hasItsNumber(before) || hasItsNumber(after);
    if ((after && !doubled) || std::ranges::count(heads, listed.id, &SnapshotInfo::id) > 0) continue;
    // A gap that comes last was made by a stray.
    const bool gap = listed.lost();
    const bool stray = !gap && (listed.forgotten() ? !after && before && (doubled || before->lost())
                                                   : isUnfounded(store, sealer, listed));
    if (stray) strays.push_back(listed);
    if (stray || gap) listing.erase(listing.begin() + static_cast<ptrdiff_t>(i));
  }
  return strays;
}

bool isForgotten(Store& store, const std::string& id) {
  const auto buries = [&](const Listed& listed) { return listed.id == id && listed.forgotten(); };
  return awaitListed(store, "the tombstone of a snapshot that is gone",
                     [&] { return std::ranges::any_of(parseListing(store), buries); });
}

bool isReleased(Store& store, const Listed& listed) {
  const auto hasGone = [&](const std::string& hold) {
    return !tolerate(Fault::kNotFound, [&] { readEither(store, hold, [](ByteView) {}); });
  };
  return !listed.tombstones.empty() && std::ranges::all_of(listed.holds, hasGone);
}

const Listed& findListed(const std::vector<Listed>& listing, const std::string& name) {
  if (name.empty()) fail(Fault::kUsage, "the snapshot's name is empty: give an id, a prefix of one, or \"latest\"");
  const bool is_whole = std::ranges::count(listing, name, &Listed::id) > 0;
  if (!is_whole && std::ranges::count(listing, name, &Listed::source) > 0)
    fail(Fault::kUsage, "{0} is a source, and no snapshot: `--source {0}` chooses it", name);
  const Listed* found = nullptr;
  bool forgotten = false;
  for (const Listed& listed : listing) {
    // The id of a lost one ends in its number.
    if (is_whole || listed.lost() ? listed.id != name : !listed.id.starts_with(name)) continue;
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
  std::vector<std::string> keys = listed.entries;
  std::erase_if(keys, [&](const std::string& entry) { return editionOf(entry) < listed.edition(); });
  keys.insert(keys.end(), listed.holds.begin(), listed.holds.end());
  for (const std::string& key : keys) {
    try {
      SnapshotInfo info = key.ends_with(kHeld) ? getSealed<Hold>(store, sealer, key).snapshot
                                               : getSealed<SnapshotInfo>(store, sealer, key);
      if (info.edition >= listed.edition()) return info;
    } catch (const Error& error) {
      if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
      if (error.fault() == Fault::kDamaged) damage = error;
    }
  }
  if (damage) fail(Fault::kDamaged, "snapshot {}: {}", listed.id, damage->what());
  for (const Listed& now : parseListing(store, listed.source)) {
    if (now.id == listed.id && now.edition() > listed.edition()) return readListed(store, sealer, now);
  }
  // Prune deletes by this answer, so a store that lists an entry and then lacks it is not believed.
  if (isForgotten(store, listed.id)) return std::nullopt;
  fail(Fault::kDamaged, "snapshot {}: {} is listed, but cannot be read", listed.id, keys.at(0));
}

std::string extractOf(Store& store, Sealer& sealer, const Listed& listed) {
  std::optional<SnapshotInfo> info;
  if (listed.source.find('.') != std::string::npos)
    tolerate(Fault::kDamaged, [&] { info = readListed(store, sealer, listed); });
  return info ? info->extract_of : "";
}

void addListed(Store& store, Sealer& sealer, const SnapshotInfo& info) {
  const std::string edition = info.edition == 0 ? "" : fmt::format("v{}.", info.edition);
  putSealed(store, sealer, newKey(info.source, info.sequence, info.id, edition + randomName()), info);
}

std::string holdKey(const SnapshotInfo& info, const std::string& holder) {
  return newKey(info.source, info.sequence, info.id, holder).append(kHeld);
}

void forgetListed(Store& store, const Listed& listed, const std::string& writer) {
  // It is empty so that it takes no block of a full disk.
  const std::string tombstone = listed.tombstoneKey(writer);
  if (listed.tombstones.empty() || !listed.entries.empty()) {
    const bool is_repeat = listed.hasTombstoneOf(writer);
    if (!is_repeat) withReserve(store, [&] { store.put(tombstone, {}); });
    const auto putTwin = [&] {
      if (!is_repeat) return store.put(twinKey(tombstone), {});
      // It may lie in a graveyard.
      tolerate(Fault::kNotFound, [&] { completePair(store, tombstone); });
    };
    // Its twin may need a folder. The entries then stay for the next call, since their absence vouches for the twin.
    if (!tolerate(Fault::kNoSpace, [&] { withReserve(store, putTwin); })) return;
  }
  try {
    removeWithTwins(store, listed.entries);
  } catch (const Error& error) {
    // The tombstone outweighs it.
    if (error.fault() != Fault::kDamaged) throw;
    warnUser(error.what());
  }
}

}  // namespace sheaf
