#include "repository/holds.h"

#include <algorithm>

#include "base/fiber.h"
#include "base/process.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "repository/removals.h"
#include "repository/sealed_object.h"
#include "store/approach.h"
#include "store/listing_lag.h"

namespace sheaf {
namespace {

constexpr Duration kBriefHold = 24h;
// A store that serves reads and blocks writes must not hold up a restore.
constexpr Duration kBriefHoldPatience = 10s;

Hold newHold(const SnapshotInfo& snapshot, const std::string& reason) {
  return {snapshot, reason, wallClock(), hostName()};
}

// It is written before its hold, and removed after it.
std::string pointerTo(const std::string& hold) {
  return stored::kOpenRestores.key(hold.substr(stored::kSnapshots.prefix.size()));
}

// Some may have gone.
std::vector<std::string> keysOfRestores(Store& store) {
  std::vector<std::string> keys = listKeys(store, stored::kOpenRestores.folder());
  for (std::string& key : keys) key = stored::kSnapshots.key(key.substr(stored::kOpenRestores.prefix.size()));
  return keys;
}

// It is written after a hold that lasts, and removed before it. Nothing else would tell a loss from a release.
std::string witnessOf(const std::string& hold) {
  return stored::kPlacedHolds.key(hold.substr(stored::kSnapshots.prefix.size()));
}

// Sound or not.
bool hasEither(Store& store, const std::string& key) {
  bool found = false;
  const auto read = [&] { found = tolerate(Fault::kNotFound, [&] { readEither(store, key, [](ByteView) {}); }); };
  if (tolerate(Fault::kDamaged, read)) return found;
  return std::ranges::count(listKeys(store, key.substr(0, key.rfind('/') + 1)), key) > 0;
}

// Twice the twin and the witness, since they may be written meanwhile.
void removeHolds(Store& store, std::vector<std::string> keys) {
  std::vector<std::string> witnesses;
  std::ranges::transform(keys, std::back_inserter(witnesses), witnessOf);
  store.remove(witnesses);
  removeWithTwins(store, keys);
  for (size_t i = keys.size(); i-- > 0;) keys.push_back(pointerTo(keys[i]));
  keys.insert(keys.end(), witnesses.begin(), witnesses.end());
  removeWithTwins(store, keys);
}

// If not, none can be for as long as the hold lasts. Who `trusts_listing` waits for no lag if the ballots seem ended.
bool isLaterEditionChosen(Repository& repository, const SnapshotInfo& snapshot, bool trusts_listing) {
  Store& store = repository.store();
  const Seat next{snapshot.source, snapshot.sequence, snapshot.edition + 1};
  std::map<Seat, Ballots> seats = listBallots(store, snapshot.source);
  if (isCalled(store, next)) seats.try_emplace(next);
  return std::ranges::any_of(seats, [&](const auto& each) {
    const auto& [seat, ballots] = each;
    // An erasure passes over the edition of one that was lost.
    if (seat.sequence != next.sequence || seat < next) return false;
    const bool has_ended = !ballots.highest.empty() && ballots.highest_voter == ballots.highest;
    if (trusts_listing && has_ended && ballots.manifest.empty()) return false;
    return !chooseManifest(store, repository.sealer(), seat).empty();
  });
}

std::string beingErased(const SnapshotInfo& snapshot) {
  return fmt::format("`sheaf erase` is writing snapshot {} anew: let it end, or repeat it if it has stopped",
                     snapshot.id);
}

enum class Lateness : uint8_t { kInTime, kHeldByOthers, kForgotten };

// A prune may have begun to delete a snapshot that has a tombstone, so the hold must not bring it back. Another hold
// proves nothing: it may be as late.
Lateness withdrawIfLate(Repository& repository, const std::string& key, const SnapshotInfo& snapshot) {
  for (const Listed& listed : readListing(repository, snapshot.source)) {
    if (listed.id != snapshot.id || (listed.tombstones.empty() && listed.edition() <= snapshot.edition)) continue;
    removeHolds(repository.store(), {key});
    requireEdition(listed, snapshot);
    const bool others = std::ranges::any_of(listed.holds, [&](const std::string& other) { return other != key; });
    return others ? Lateness::kHeldByOthers : Lateness::kForgotten;
  }
  return Lateness::kInTime;
}

// The last part of a key has no dash.
std::string holderOf(std::string run) {
  std::ranges::replace(run, '-', '.');
  return run;
}

void writeRunsHold(Repository& repository, const std::string& key, Hold hold) {
  hold.of_a_run = true;
  putSealed(repository.store(), repository.sealer(), key, hold);
}

bool succeeds(const std::function<void()>& call) {
  try {
    call();
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Neither an erasure that has stopped, nor keys that may not ballot, must hold up a restore.
void requireInTime(Repository& repository, const std::string& key, const SnapshotInfo& snapshot) {
  bool is_being_erased = false;
  succeeds([&] { is_being_erased = isLaterEditionChosen(repository, snapshot, /*trusts_listing=*/true); });
  if (withdrawIfLate(repository, key, snapshot) == Lateness::kForgotten)
    fail(Fault::kNotFound, "snapshot {} has been forgotten", snapshot.id);
  // It still stops a forget, and the repetition of an erasure that has stopped.
  if (is_being_erased) warnUser("the hold may have come too late, since " + beingErased(snapshot));
}

}  // namespace

void placeHold(Repository& repository, const SnapshotInfo& snapshot, const std::string& reason, bool is_alarm) {
  const std::string key = holdKey(snapshot, randomName());
  Hold hold = newHold(snapshot, reason);
  hold.is_alarm = is_alarm;
  putSealed(repository.store(), repository.sealer(), key, hold);
  outwaitListingLag(repository.store(), "so that no forget overlooks the hold");
  const bool is_being_erased = isLaterEditionChosen(repository, snapshot, /*trusts_listing=*/false);
  const Lateness lateness = withdrawIfLate(repository, key, snapshot);
  if (lateness == Lateness::kInTime && is_being_erased) {
    tolerate(Fault::kDenied, [&] { removeHolds(repository.store(), {key}); });
    fail(Fault::kNotFound, "{}", beingErased(snapshot));
  }
  if (lateness != Lateness::kInTime) {
    fail(Fault::kNotFound, "snapshot {} has been forgotten{}", snapshot.id,
         lateness == Lateness::kHeldByOthers ? ", and stays only for as long as its present holds do" : "");
  }
  repository.store().put(witnessOf(key), {});
  if (!hasEither(repository.store(), key)) repository.store().remove({witnessOf(key)});
}

bool isKnownAsPlaced(Store& store, const std::string& hold) { return !Removals(store).hasGone(witnessOf(hold)); }

std::vector<Listed> lostHolds(Store& store) {
  std::vector<std::string> keys = listKeys(store, stored::kPlacedHolds.folder());
  for (std::string& key : keys) key = stored::kSnapshots.key(key.substr(stored::kPlacedHolds.prefix.size()));
  std::erase_if(keys, [&](const std::string& key) { return hasEither(store, key) || !isKnownAsPlaced(store, key); });
  std::vector<Listed> lost = parseKeys(keys);
  std::erase_if(lost, [](const Listed& listed) { return listed.holds.empty(); });
  return lost;
}

void releaseHolds(Repository& repository, const Listed& listed) { removeHolds(repository.store(), listed.holds); }

std::vector<Hold> readHolds(Repository& repository, const Listed& listed) {
  std::vector<Hold> holds;
  for (const std::string& key : listed.holds) {
    const auto read = [&] { holds.push_back(getSealed<Hold>(repository.store(), repository.sealer(), key)); };
    if (!tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, read); })) {
      holds.push_back({.reason = key + " is damaged"});
    }
  }
  return holds;
}

void holdForRun(Repository& repository, const SnapshotInfo& snapshot, const std::string& run, const std::string& reason,
                Bytes restore, Time lapses) {
  if (isReadThroughInventory(repository.access().location)) return;
  Store& store = repository.store();
  const std::string key = holdKey(snapshot, holderOf(run));
  try {
    if (!restore.empty() && !isWhole(store, pointerTo(key), 0)) putWithTwin(store, pointerTo(key), {});
    if (isWhole(store, key, 1) || isWhole(store, twinKey(key), 1)) return;
    Hold hold = newHold(snapshot, reason);
    hold.restore = std::move(restore);
    hold.lapses = lapses;
    writeRunsHold(repository, key, hold);
  } catch (const Error& error) {
    if (lapses != Time{}) return;
    return warnUser(fmt::format("cannot hold snapshot {}, so see to it that nobody forgets it meanwhile: {}",
                                snapshot.id, error.what()));
  }
  requireInTime(repository, key, snapshot);
}

void holdBriefly(Repository& repository, const SnapshotInfo& snapshot, const std::string& reason,
                 const std::function<void()>& body) {
  const std::string key = holdKey(snapshot, randomName());
  Hold hold = newHold(snapshot, reason);
  hold.lapses = {hold.since.seconds + kBriefHold / 1s};
  bool held = false;
  within(kBriefHoldPatience, [&] { held = succeeds([&] { writeRunsHold(repository, key, hold); }); });
  std::exception_ptr failure;
  try {
    if (held) requireInTime(repository, key, snapshot);
    body();
  } catch (const Error&) {
    failure = std::current_exception();
  }
  if (held) within(kBriefHoldPatience, [&] { succeeds([&] { removeHolds(repository.store(), {key}); }); });
  if (failure) std::rethrow_exception(failure);
}

std::vector<std::string> takeLapsedHolds(Repository& repository, Listed& listed) {
  std::vector<std::string> lapsed;
  std::erase_if(listed.holds, [&](const std::string& key) {
    const std::vector<Hold> read = readHolds(repository, {.holds = {key}});
    if (read.empty() || read.front().lapses == Time{} || read.front().lapses > wallClock()) return false;
    lapsed.push_back(key);
    return true;
  });
  return lapsed;
}

std::vector<Hold> holdsOfRestores(Repository& repository) {
  std::vector<Hold> holds = readHolds(repository, {.holds = keysOfRestores(repository.store())});
  std::erase_if(holds, [](const Hold& hold) { return hold.restore.empty(); });
  return holds;
}

void releaseForRun(Repository& repository, const std::string& run, const std::string& source) {
  try {
    std::vector<std::string> keys = keysOfRestores(repository.store());
    for (const Listed& listed : readListing(repository, source))
      keys.insert(keys.end(), listed.holds.begin(), listed.holds.end());
    std::erase_if(keys, [end = '-' + holderOf(run) + ".held"](const std::string& key) { return !key.ends_with(end); });
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
    if (!keys.empty()) removeHolds(repository.store(), keys);
  } catch (const Error& error) {
    warnUser(fmt::format("the snapshot may still be held for the run: {}", error.what()));
  }
}

}  // namespace sheaf
