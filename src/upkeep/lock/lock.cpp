#include "upkeep/lock/lock.h"

#include <openssl/sha.h>

#include <list>
#include <map>
#include <ranges>
#include <set>

#include "base/retry.h"
#include "base/warnings.h"
#include "repository/config.h"
#include "repository/listing.h"
#include "store/key.h"
#include "store/listing_lag.h"
#include "upkeep/check/records.h"
#include "upkeep/lock/inventories.h"
#include "upkeep/lock/newest_versions.h"

namespace sheaf {
namespace {

constexpr size_t kLocksAtOnce = 64;
constexpr size_t kMostListings = 3;
constexpr size_t kMostNamed = 20;
constexpr size_t kMostCompared = 100'000;
constexpr size_t kLinesTried = 16;
constexpr uint64_t kBytesCompared = 16 * kMiB;

// A run that is repeated places its hold again, under the same key.
bool isHold(const std::string& key) { return key.ends_with(".held"); }

// What shows whether a listing has been overtaken.
struct Landmarks {
  explicit Landmarks(Store& store) {
    for (const std::string_view half : {std::string_view(), kTwinFolder}) {
      store.listThoroughly(std::string(half) + stored::kSnapshots.folder(), [&](const Store::Entry& entry) {
        (isHold(entry.key) ? holds : snapshots).emplace(firstOfPair(entry.key));
      });
      store.listThoroughly(std::string(half) + stored::kPackLayers.folder(),
                           [&](const Store::Entry& entry) { layers.emplace(firstOfPair(entry.key)); });
    }
    for (const std::string& folder : {stored::kKeys.folder(), stored::kManifests.folder()}) {
      for (const std::string& half : {folder, twinKey(folder)}) {
        store.listThoroughly(half, [&](const Store::Entry& entry) {
          folders.emplace(firstOfPair(entry.key.substr(0, entry.key.rfind('/') + 1)));
        });
      }
    }
  }

  // Prune adds a layer before it removes a bundle that is in use.
  bool holdIn(const Landmarks& later) const {
    return layers == later.layers && std::ranges::includes(later.snapshots, snapshots);
  }

  std::set<std::string> snapshots;
  std::set<std::string> holds;
  std::set<std::string> layers;
  std::set<std::string> folders;  // that have a key or a manifest
};

// Those that are not forgotten, by the keys alone.
struct KeptSnapshots {
  explicit KeptSnapshots(const std::set<std::string>& keys = {}) {
    for (const Listed& listed : parseKeys({keys.begin(), keys.end()})) {
      if (listed.forgotten() || listed.lost()) continue;
      ids.insert(listed.id);
      // Anybody can add a hold, and no check reads one.
      if (!listed.entries.empty()) newest[listed.source] = listed.sequence;
    }
  }

  std::set<std::string> ids;
  std::map<std::string, uint64_t> newest;  // of each source
};

std::set<std::string> snapshotKeysIn(const Inventory& inventory) {
  std::set<std::string> keys;
  for (const std::string& folder : {stored::kSnapshots.folder(), twinKey(stored::kSnapshots.folder())}) {
    ByteView lines = inventory.from(folder);
    for (auto line = inventory.next(lines); line && line->key.starts_with(folder); line = inventory.next(lines))
      keys.emplace(firstOfPair(line->key));
  }
  return keys;
}

// The keys have expired, or the store is away: no other request would fare better.
bool endsAllRequests(const Error& error) {
  return error.fault() == Fault::kExpired || error.fault() == Fault::kUnavailable;
}

// Nothing if that version is gone, or is no config.
std::optional<Config> configIn(BucketVersions& versions, const StoredVersion& version) {
  try {
    return parseConfig(versions.read(version, 0, version.size));
  } catch (const Error& error) {
    // A server fails for an id that it could not have made.
    constexpr std::array kVerdicts{Fault::kNotFound, Fault::kDamaged, Fault::kNewer, Fault::kFailed};
    if (std::ranges::count(kVerdicts, error.fault()) == 0) throw;
    return std::nullopt;
  }
}

class Locker {
 public:
  Locker(Store& store, BucketVersions& versions, const LockOptions& options)
      : store_(store), versions_(versions), options_(options) {}

  LockReport run() && {
    findRepository();
    requireLocking();
    try {
      return makeInventory();
    } catch (const Error& error) {
      if (last_ && !refusal_ && !endsAllRequests(error)) renewLastInventory();
      throw;
    }
  }

 private:
  struct Chosen {
    StoredVersion version;
    bool is_doubted = false;  // no listing has shown it, so it is locked even if that is not due
  };

  LockReport makeInventory() {
    Landmarks before(store_);
    // A copy's first pull makes it anew.
    if (before.snapshots.empty() && !last_) return {};
    if (last_) last_entries_ = snapshotKeysIn(*last_);
    last_kept_ = KeptSnapshots(last_entries_);
    for (listings_ = 1; listings_ <= kMostListings; ++listings_) {
      outwaitListingLag(store_, "so that the inventory lacks nothing");
      openDrafts();
      InventoryDraft draft(options_.folder, config_.id);
      lockAll(before, draft);
      // These keys may lock nothing, or the store keeps no lock.
      if (refusal_ && report_.locked == 0) throw Error(*refusal_);
      outwaitListingLag(store_, "to learn whether a prune has been at work");
      Landmarks after(store_);
      const bool dropped_too_much = report_.overwritten > 0 && !std::exchange(is_overwritten_, true) && has_dropped_;
      const bool lacks_the_same =
          removedSources(after) == report_.removed && emptiedFolders(before, after) == report_.emptied;
      if (!is_overtaken_ && !dropped_too_much && before.holdIn(after) && lacks_the_same) {
        if (has_dropped_) checkDraft(draft.complete());
        if (!has_dropped_ || losses_.empty()) return publish(draft.finish());
        --listings_;
      }
      before = std::move(after);
    }
    fail(Fault::kUnavailable,
         "no inventory was made, since a forget, a prune or a copy has changed the repository during each of {} "
         "listings. Run this again when that has ended",
         kMostListings);
  }

  // The last inventory is known by its version of the config, since the present one may be forged.
  bool takeIfOwn(const InventoryFile& file) {
    const Inventory inventory(file.path);
    for (const std::string& key : {stored::kConfig.key(), twinKey(stored::kConfig.key())}) {
      const std::optional<StoredVersion> version = inventory.find(key);
      const std::optional<Config> config = version ? configIn(versions_, *version) : std::nullopt;
      if (!config || config->id != file.repository) continue;
      config_ = *config;
      last_.emplace(file.path).verify();
      return true;
    }
    return false;
  }

  // For one of this repository whose config cannot be read: starting anew would accept all that has been overwritten.
  void takeWithoutConfig(const InventoryFile& file) {
    const Inventory inventory(file.path);
    ByteView lines = inventory.from({});
    for (size_t tried = 0; const std::optional<StoredVersion> old = inventory.next(lines);) {
      if (versions_.newestOf(old->key).value_or(StoredVersion()).id == old->id)
        return last_.emplace(file.path).verify();
      if (++tried == kLinesTried) break;
    }
    if (inventory.heading().last_expiry < wallClock().seconds) return;
    fail(Fault::kFailed,
         "the bucket does not serve the versions in {}. If the repository has moved to another bucket, give "
         "--inventories a new folder",
         file.path.string());
  }

  void findRepository() {
    const std::vector<InventoryFile> files = newestInventories(options_.folder);
    if (std::ranges::any_of(files, [&](const InventoryFile& file) { return takeIfOwn(file); })) return;
    const std::optional<Config> config = readConfig(store_);
    if (!config) fail(Fault::kNotFound, "there is no repository to lock: is its location spelt right?");
    // It becomes part of a file's name.
    if (!isKeyPart(config->id) || config->id.find('-') != std::string::npos)
      fail(Fault::kDamaged, "the repository's config is damaged: {:?} is no id", config->id);
    config_ = *config;
    const auto own = std::ranges::find(files, config_.id, &InventoryFile::repository);
    if (own != files.end() && !takeIfOwn(*own)) takeWithoutConfig(*own);
    if (!last_ && newestStoredInventory(store_)) {
      warnUser(
          fmt::format("{} has none of this repository's earlier inventories, so what has been overwritten since "
                      "those goes unnoticed",
                      options_.folder));
    }
  }

  // A server that knows nothing of locks might take the request for one as a write.
  void requireLocking() {
    const BucketVersions::Locking locking = versions_.locking();
    if (locking == BucketVersions::Locking::kOff)
      fail(Fault::kFailed,
           "the bucket has no Object Lock. Turn that on, or `sheaf copy` to a bucket that was made with it");
    if (locking == BucketVersions::Locking::kByDefault) {
      warnUser(
          "the bucket has a default retention, which also keeps every run's scratch, and in governance mode may "
          "stand in the way of Sheaf's locks. Take it off");
    }
  }

  void openDrafts() {
    drafts_.clear();
    for (const auto& path : inventoryDrafts(options_.folder, config_.id))
      tolerate(Fault::kUsage, [&] { drafts_.emplace_back(path); });
  }

  // Rule 6.
  std::vector<std::string> removedSources(Landmarks landmarks) const {
    landmarks.snapshots.merge(landmarks.holds);
    KeptSnapshots kept(landmarks.snapshots);
    std::vector<std::string> removed;
    for (const auto& [source, sequence] : last_kept_.newest) {
      if (kept.newest[source] < sequence && std::ranges::count(options_.forgotten, source) == 0)
        removed.push_back(source);
    }
    return removed;
  }

  // Rule 8.
  std::vector<std::string> emptiedFolders(const Landmarks& listed, const Landmarks& later) {
    std::vector<std::string> emptied;
    if (config_.encrypted && !later.folders.contains(stored::kKeys.folder())) emptied.push_back(stored::kKeys.folder());
    for (const KeptSnapshots kept(listed.snapshots); const std::string& id : kept.ids) {
      const std::string folder = stored::kManifests.folder(id);
      if (!later.folders.contains(folder) && emptied.size() < kMostNamed && !isForgotten(store_, id))
        emptied.push_back(folder);
    }
    return emptied;
  }

  // Rule 9.
  void checkDraft(const std::string& path) try {
    std::optional<InventoryCheck> found = options_.check(path);
    report_.is_unverified = !found;
    if (!found || found->problems.empty()) return;
    if (!found->is_blind) {
      for (const InventoryCheck last = options_.check(last_->path()).value(); const std::string& old : last.problems)
        report_.old_problems += found->problems.erase(old);
    }
    std::ranges::copy(found->problems | std::views::take(kMostNamed), std::back_inserter(losses_));
  } catch (const Error& error) {
    if (endsAllRequests(error)) throw;
    losses_ = {error.what()};
  }

  bool dropsNothing() const {
    return is_overwritten_ || !report_.removed.empty() || !report_.emptied.empty() || !losses_.empty();
  }

  // Goes through the listing and the last inventory side by side.
  void lockAll(const Landmarks& landmarks, InventoryDraft& draft) {
    report_ = {.locked = report_.locked,
               .removed = removedSources(landmarks),
               .emptied = emptiedFolders(landmarks, landmarks),
               .losses = losses_};
    has_dropped_ = is_overtaken_ = false;
    std::vector<Chosen> batch;
    const auto add = [&](std::optional<Chosen> chosen) {
      if (chosen) batch.push_back(std::move(*chosen));
      if (batch.size() == options_.batch) draft.add(renewEach(std::exchange(batch, {})));
    };
    ByteView lines = last_ ? last_->from({}) : ByteView();
    const auto nextOld = [&] { return last_ ? last_->next(lines) : std::nullopt; };
    std::optional<StoredVersion> old = nextOld();
    listNewestVersions(store_, versions_, [&](const StoredVersion& newest) {
      for (; old && old->key < newest.key; old = nextOld()) add(chooseUnlisted(*old));
      if (old && old->key == newest.key) {
        add(choose(*std::exchange(old, nextOld()), newest));
      } else if (isWanted(newest, landmarks)) {
        has_dropped_ |= mayOutweighKept(newest.key);
        add(Chosen{newest});
      }
    });
    for (; old; old = nextOld()) add(chooseUnlisted(*old));
    draft.add(renewEach(std::move(batch)));
  }

  void renewLastInventory() {
    std::vector<Chosen> batch;
    for (ByteView lines = last_->from({}); std::optional<StoredVersion> old = last_->next(lines);) {
      batch.push_back({std::move(*old)});
      if (batch.size() == options_.batch) renewEach(std::exchange(batch, {}));
    }
    renewEach(std::move(batch));
  }

  // A tombstone, or the entry of a later edition, hides what the last inventory has of a snapshot.
  bool mayOutweighKept(std::string_view either) const {
    const std::string key(firstOfPair(either));
    if (!stored::kSnapshots.has(key) || isHold(key) || last_entries_.contains(key)) return false;
    return std::ranges::any_of(parseKeys({key}),
                               [&](const Listed& listed) { return last_kept_.ids.contains(listed.id); });
  }

  bool isWanted(const StoredVersion& version, const Landmarks& landmarks) const {
    const std::string key(firstOfPair(version.key));
    if (version.removes) return false;
    if (!stored::kSnapshots.has(key)) return !isNeverLocked(key);
    if (dropsNothing() && mayOutweighKept(key)) return false;
    return landmarks.holds.contains(key) || landmarks.snapshots.contains(key);
  }

  // No request can remove a version while it is locked. So the listings are short, or the store has lost it.
  std::optional<Chosen> chooseUnlisted(const StoredVersion& old) {
    if (old.locked_until > wallClock().seconds) return Chosen{old, /*is_doubted=*/true};
    return chooseDeleted(old);
  }

  std::optional<Chosen> chooseDeleted(const StoredVersion& old) {
    if (dropsNothing()) return Chosen{old};
    ++report_.gone;
    has_dropped_ = true;
    return std::nullopt;
  }

  // For a key of the last inventory.
  std::optional<Chosen> choose(const StoredVersion& old, const StoredVersion& newest) {
    if (newest.id == old.id) return Chosen{old};
    if (newest.removes && !stored::kConfig.has(firstOfPair(old.key))) return chooseDeleted(old);
    if (newest.removes || !mayReplace(old, newest)) {
      if (++report_.overwritten <= kMostNamed) report_.overwrites.push_back(newest);
      return Chosen{old};
    }
    if (dropsNothing()) return Chosen{old};
    has_dropped_ = true;
    return Chosen{newest};
  }

  bool mayReplace(const StoredVersion& old, const StoredVersion& newest) {
    if (stored::kConfig.has(firstOfPair(old.key))) {
      const std::optional<Config> config = configIn(versions_, newest);
      return config && config->id == config_.id && config->encrypted == config_.encrypted &&
             config->secret == config_.secret;
    }
    return isHold(old.key) || (newest.size == old.size && (newest.etag == old.etag || haveSameBytes(old, newest)));
  }

  // In an encrypted bucket an ETag is no digest. Once an attack is plain, the whole repository is not read for it.
  bool haveSameBytes(const StoredVersion& one, const StoredVersion& other) try {
    if (report_.overwritten >= kMostNamed) return false;
    for (uint64_t offset = 0; offset < one.size; offset += kBytesCompared) {
      const uint64_t size = std::min(kBytesCompared, one.size - offset);
      if (versions_.read(one, offset, size) != versions_.read(other, offset, size)) return false;
    }
    return true;
  } catch (const Error& error) {
    if (!isOfOneObject(error)) throw;
    return false;
  }

  bool isOfOneObject(const Error& error) {
    if (error.fault() == Fault::kUnavailable) versions_.newestOf(stored::kConfig.key());
    return error.fault() != Fault::kExpired;
  }

  // Returns those that have a lock.
  std::vector<StoredVersion> renewEach(std::vector<Chosen> batch) {
    parallelFor(batch.size(), kLocksAtOnce, [&](size_t i) { renew(batch[i]); });
    std::vector<StoredVersion> locked;
    for (Chosen& chosen : batch) {
      if (chosen.version.locked_until == 0) continue;
      report_.bytes += chosen.version.size;
      locked.push_back(std::move(chosen.version));
    }
    return locked;
  }

  void renew(Chosen& chosen) {
    StoredVersion& version = chosen.version;
    for (const Inventory& draft : drafts_) {
      tolerate(Fault::kUsage, [&] {
        if (const auto known = draft.find(version.key); known && known->id == version.id)
          version.locked_until = std::max(version.locked_until, known->locked_until);
      });
    }
    const int64_t wanted = wallClock().seconds + 1 + options_.seconds;
    if (version.locked_until >= wanted && !chosen.is_doubted) return;
    std::optional<Error> failure;
    try {
      // So most runs renew nothing.
      version.locked_until = versions_.lock(version, wanted + options_.seconds / 3);
      ++report_.locked;
    } catch (const Error& error) {
      failure = error;
    }
    if (failure) noteFailure(version, *failure);
  }

  // Rule 7. The line stays for as long as its lock, so that each run names the loss until then.
  void noteFailure(StoredVersion& version, const Error& error) {
    if (!isOfOneObject(error)) throw Error(error);
    const bool is_missing = error.fault() == Fault::kNotFound;
    is_overtaken_ |= is_missing && version.locked_until == 0 && listings_ < kMostListings;
    if (!is_missing) refusal_ = error;
    if (version.locked_until <= wallClock().seconds) version.locked_until = 0;
    if (++report_.failed <= kMostNamed) report_.failures.emplace_back(version.key, error.what());
  }

  LockReport publish(const InventoryFile& file) {
    const Inventory inventory(file.path);
    storeInventory(store_, versions_, file, inventory);
    if (report_.isSound()) removeExpiredInventories(store_, file);
    Bytes digest(SHA256_DIGEST_LENGTH, '\0');
    SHA256(reinterpret_cast<const unsigned char*>(inventory.text().data()), inventory.text().size(),
           reinterpret_cast<unsigned char*>(digest.data()));
    report_.inventory = file.path;
    report_.sha256 = toHex(digest);
    report_.heading = inventory.heading();
    return report_;
  }

  Store& store_;
  BucketVersions& versions_;
  const LockOptions& options_;
  Config config_;
  std::optional<Inventory> last_;
  std::list<Inventory> drafts_;
  std::set<std::string> last_entries_;  // its keys in the list of snapshots
  KeptSnapshots last_kept_;
  std::optional<Error> refusal_;
  bool is_overwritten_ = false;  // as an earlier listing has shown
  std::vector<std::string> losses_;
  size_t listings_ = 0;
  // Of the present listing: it leaves out or hides a version of the last inventory; a new one has gone before its lock.
  bool has_dropped_ = false;
  bool is_overtaken_ = false;
  LockReport report_;
};

}  // namespace

InventoryCheck judgeInventory(Repository& repository, CheckFindings& findings, const Counters& counters) {
  InventoryCheck found;
  const auto add = [&](const Problem& problem) {
    if (!problem.harmless && found.problems.size() < kMostCompared) found.problems.insert(problem.message);
  };
  findings.forEachProblem(add);
  checkRecords(repository, findings, add);
  found.is_blind = findings.isBlind(counters) || found.problems.size() == kMostCompared;
  return found;
}

LockReport lockRepository(Store& store, BucketVersions& versions, const LockOptions& options) {
  return Locker(store, versions, options).run();
}

}  // namespace sheaf
