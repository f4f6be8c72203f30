#include "upkeep/check/records.h"

#include <set>

#include "base/retry.h"
#include "repository/bundles.h"
#include "repository/config.h"
#include "repository/damage.h"
#include "repository/graveyards.h"
#include "repository/holds.h"
#include "repository/keys.h"
#include "repository/pack_layers.h"
#include "repository/removals.h"
#include "repository/sealed_object.h"
#include "store/approach.h"
#include "store/listing_lag.h"
#include "upkeep/check/ledger.h"
#include "upkeep/check/leftovers.h"
#include "upkeep/scratch.h"
#include "upkeep/superseded.h"

namespace sheaf {
namespace {

constexpr size_t kKeysInBatch = 1024;
constexpr size_t kReadsAtOnce = 8;

// The second part of a key.
std::string ownerOf(const std::string& key) {
  const size_t start = key.find('/') + 1;
  return key.substr(start, key.find('/', start) - start);
}

class RecordCheck {
 public:
  RecordCheck(Repository& repository, CheckFindings& findings, check::Repair repair,
              const std::function<void(const Problem&)>& visit)
      : repository_(repository), store_(repository.store()), findings_(findings), repair_(repair), visit_(visit) {}

  uint64_t run() {
    store_.readFromDisk(true);
    checkPairs();
    checkLedgerNotes();
    checkPackTables();
    runs_ = check::checkLedger(repository_, [this](const Problem& found) { tell(found); });
    checkOtherPairs();
    store_.readFromDisk(false);
    checkKeys();
    checkLostTwins();
    checkListing();
    checkLostHolds();
    for (const ObjectKind& kind : {stored::kRunStates, stored::kLogCopies}) {
      forEachDamaged(kind.folder(), [&](const std::string& damage, const std::string& key) {
        if (!runs_.live.contains(ownerOf(key))) return warning(damage, "its run has ended, and prune removes it");
        problem(damage, "if the open run fails on it, `sheaf abort` gives that up");
      });
    }
    forEachDamaged(stored::kHistories.folder(), [&](const std::string& damage, const std::string&) {
      warning(damage, "that snapshot's report will have no charts");
    });
    forEachDamaged(stored::kCheckPlaces.folder(), [&](const std::string& damage, const std::string&) {
      warning(damage, "the instalments start again");
    });
    tellUnread();
    checkDamageReports();
    checkAside(stored::kReceipts, "`sheaf receipts` fails until it is deleted");
    checkAside(stored::kFindings, "it listed damaged packs, which `check --read-data` lists anew");
    return without_twin_;
  }

 private:
  struct Entry {
    std::string key;
    std::string snapshot;
    check::PairState pair;
  };

  void tell(const Problem& found) {
    has_problem_ |= !found.harmless;
    visit_(found);
  }
  void problem(std::string_view what, std::string_view remedy) { tell({fmt::format("{}; {}", what, remedy)}); }
  void warning(std::string_view what, std::string_view remedy) {
    tell({.message = fmt::format("{}; {}", what, remedy), .harmless = true});
  }

  // Mostly whatever needs such an object has told of it, and in better words.
  void tellUnread() {
    if (unread_.empty()) return;
    findings_.forEachProblem([&](const Problem& found) { has_problem_ |= !found.harmless; });
    if (has_problem_) return;
    for (const auto& [key, what] : unread_) {
      if (key.ends_with('/')) {
        problem(what, "the store's filesystem needs a repair");
      } else if ((stored::kConfig.has(key) && !repository_.access().id.empty()) || !removals_.haveBothGone(key)) {
        problem(what, "no twin of it can be read either");
      }
    }
  }

  // Others make do with one of two twin folders, but an object may show only in the other.
  std::vector<std::string> listBoth(const ObjectKind& kind) {
    std::set<std::string> keys;
    const auto add = [&](const Store::Entry& entry) { keys.emplace(firstKey(entry.key)); };
    for (const std::string& folder : {kind.folder(), twinKey(kind.folder())}) {
      if (const auto damage = damageIn([&] { store_.listThoroughly(folder, add); })) unread_[folder] = *damage;
    }
    return {keys.begin(), keys.end()};
  }

  check::PairState checkPair(const std::string& key, const std::function<void(ByteView)>& parse) {
    check::PairState pair = check::checkObjectPair(store_, key, parse, repair_);
    if (pair.kind == check::PairState::kLost) unread_[key] = pair.message;
    return pair;
  }

  void note(const check::PairState& pair) {
    if (pair.kind == check::PairState::kWithoutTwin) ++without_twin_;
    if (pair.kind == check::PairState::kHalfLost) tell({pair.message});
    if (pair.kind == check::PairState::kMended && !pair.message.empty()) {
      tell({.message = pair.message, .harmless = true, .mended = true});
    }
  }

  static bool lackedTwin(const check::PairState& pair) {
    return pair.kind == check::PairState::kWithoutTwin ||
           (pair.kind == check::PairState::kMended && pair.message.empty());
  }

  // For one whose twin is known to have been written.
  void noteHadTwin(const std::string& key, check::PairState pair) {
    if (pair.kind == check::PairState::kWithoutTwin) pair.kind = check::PairState::kHalfLost;
    if (lackedTwin(pair)) pair.message = twinKey(key) + " is missing";
    note(pair);
  }

  // `needs_twin` says that no command which writes or removes the pair is at work, or has been killed at it. One may
  // come and go between the looks.
  void noteWithEvidence(const std::string& key, const check::PairState& pair, const std::function<bool()>& needs_twin) {
    const bool is_loss = lackedTwin(pair) && isUpgraded(store_) && needs_twin() && isAsSeen(key, pair) && needs_twin();
    is_loss ? noteHadTwin(key, pair) : noteUnlessLeftover(key, {pair});
  }

  bool isAsSeen(const std::string& key, const check::PairState& pair) {
    return pair.kind == check::PairState::kMended || (!isWhole(store_, twinKey(key), 0) && !removals_.hasGone(key));
  }

  // Of a record that a later one may replace, or of its segments.
  void noteUnlessLeftover(const std::string& key, const std::vector<check::PairState>& pairs) {
    const auto isHalfLost = [](const check::PairState& pair) { return pair.kind == check::PairState::kHalfLost; };
    if (std::ranges::any_of(pairs, isHalfLost) && check::isLeftover(repository_, findings_, key)) return;
    for (const check::PairState& pair : pairs) note(pair);
  }

  void checkPairs() {
    // The config has been read, so one that calls itself newer is damaged.
    const auto parse = [](ByteView text) {
      if (!tolerate(Fault::kNewer, [&] { parseConfig(text); })) Decoder::malformed();
    };
    const check::PairState config = checkPair(stored::kConfig.key(), parse);
    const bool has_twins = readConfig(store_).value_or(Config{}).format > 1;
    has_twins ? noteHadTwin(stored::kConfig.key(), config) : note(config);
    for (const std::string& key : listBoth(stored::kKeys)) {
      const check::PairState pair = checkPair(key, requireSoundKey);
      noteWithEvidence(key, pair, [&] { return !isKeyChanging(store_, ownerOf(key)); });
      if (pair.kind == check::PairState::kMended) endKeyChange(store_, ownerOf(key));
    }

    std::vector<std::string> sealed;
    const auto add = [&](const std::vector<std::string>& more) {
      sealed.insert(sealed.end(), more.begin(), more.end());
    };
    // readListing() passes over a folder that fails.
    const std::vector<std::string> keys = listBoth(stored::kSnapshots);
    std::vector<Listed> listing = readListing(repository_);
    const auto isShown = [&](const Listed& listed) {
      return listed.entries.empty() || std::ranges::count(listing, listed.id, &Listed::id) > 0;
    };
    if (!std::ranges::all_of(parseKeys(keys), isShown)) listing = readListing(repository_);
    for (const Listed& listed : listing) {
      // In format 1, older releases gave a hold only its twin.
      for (const std::string& key : has_twins ? listed.holds : std::vector<std::string>()) checkHold(listed, key);
      if (!listed.forgotten() || listed.graveyard.empty()) add(listed.forgotten() ? listed.tombstones : listed.entries);
    }
    std::ranges::copy_if(listBoth(stored::kSnapshots), std::back_inserter(sealed), isGraveyardKey);
    std::map<std::string, SnapshotInfo> twinned;  // manifests, with their snapshots
    for (const SnapshotInfo& info : repository_.describe(
             listing, [&](const Error& damage) { unread_[stored::kSnapshots.folder()] = damage.what(); })) {
      sealed.push_back(info.manifest);
      if (check::isMadeWithTwins(info)) twinned[info.manifest] = info;
    }
    // A hold serves in the place of these, so nothing else tells of their loss.
    std::set<std::string> of_held;
    std::map<std::string, std::string> only_entries;  // with the ids of their snapshots
    for (const Listed& listed : listing) {
      if (!listed.holds.empty()) of_held.insert(listed.entries.begin(), listed.entries.end());
      if (listed.tombstones.empty() && listed.entries.size() == 1) only_entries[listed.entries.front()] = listed.id;
    }
    std::set<std::string> made_with_twins;
    for (const auto& [manifest, info] : twinned) made_with_twins.insert(info.id);
    parallelFor(sealed.size(), kReadsAtOnce, [&](size_t i) {
      const check::PairState pair = checkSealedPair(sealed[i]);
      const auto entry = only_entries.find(sealed[i]);
      if (lackedTwin(pair) && entry != only_entries.end() && made_with_twins.contains(entry->second))
        return entries_without_twin_.push_back({entry->first, entry->second, pair});
      noteWithEvidence(sealed[i], pair, [&] {
        return isOnlyTrace(sealed[i], listing) && isOnlyTrace(sealed[i], parseListing(store_, ownerOf(sealed[i])));
      });
      if (isDamaged(pair) && of_held.contains(sealed[i]))
        problem(pair.message, "put it back from a copy, or the snapshot is lost once its hold is released");
      if (pair.kind == check::PairState::kWithoutTwin && twinned.contains(sealed[i]) &&
          !Superseded(repository_).contains(twinned.at(sealed[i])))
        tell({pair.message});
    });
  }

  // Whether it is a tombstone, and all that is left of its snapshot. `forget` writes its twin before the entries go.
  bool isOnlyTrace(const std::string& key, const std::vector<Listed>& listing) {
    const auto hasOnlyThat = [&](const Listed& listed) {
      return listed.tombstones == std::vector{key} && listed.entries.empty() && listed.graveyard.empty() &&
             hasProvenTombstone(repository_, listed);
    };
    return std::ranges::any_of(listing, hasOnlyThat);
  }

  // An erasure ends only after it has written the twins of its records. Of two leads, each may have begun one.
  bool isOfEndedErasure(const std::string& key, const std::vector<std::string>& keys) const {
    if (!stored::kErasures.has(key) || !runs_.are_known) return false;
    const std::string stem = key.substr(0, key.rfind('-'));
    const size_t name = key.rfind('/') + 1;
    const std::string run = key.substr(name, key.find('-', name) - name);
    Workspace workspace = workspaceOf(repository_);
    return std::ranges::count_if(keys, [&](const std::string& other) { return other.starts_with(stem); }) == 1 &&
           std::ranges::none_of(listRuns(workspace), [&](const Run& each) { return each.id == run && each.live(); });
  }

  void checkHold(const Listed& listed, const std::string& key) {
    const check::PairState pair = checkSealedPair(key);
    noteWithEvidence(key, pair, [&] { return isKnownAsPlaced(store_, key); });
    if (!isDamaged(pair)) return;
    problem(pair.message, fmt::format("so is its twin. It still holds; `sheaf hold --release {0}` and then `sheaf hold "
                                      "{0}` replace it",
                                      listed.id));
  }

  void checkLostHolds() {
    if (isReadThroughInventory(repository_.access().location)) return;
    for (const Listed& lost : lostHolds(store_)) {
      const std::string what = fmt::format("a hold of snapshot {} is missing, and was not released", lost.id);
      if (repair_ == check::Repair::kNo) {
        problem(what, "`sheaf check --repair` holds the snapshot again");
        continue;
      }
      const auto hold = [&] {
        placeHold(repository_, repository_.findSnapshot(lost.id), "in the place of a lost hold");
      };
      tolerate(Fault::kNotFound, hold) ? tell({.message = what, .harmless = true, .mended = true})
                                       : problem(what, "the snapshot has been forgotten since");
      releaseHolds(repository_, lost);
    }
  }

  // The older ones go only once the newest has its twin. A listing that runs meanwhile may show neither.
  void checkLedgerNotes() {
    constexpr std::string_view kRemedy =
        "`sheaf rebuild-ledger` mends it, with --ledger if that lies outside the repository";
    const std::string& location = repository_.access().location;
    const std::string folder = stored::kLedgerNotes.folder();
    const std::vector<std::string> keys = listBoth(stored::kLedgerNotes);
    if (keys.empty() && !location.empty() && !isReadThroughInventory(location) && awaitKeys(store_, folder).empty())
      problem(fmt::format("the note of the ledger's place is missing from {}", folder), kRemedy);
    for (const std::string& key : keys) {
      const check::PairState pair = checkSealedPair(key);
      noteWithEvidence(key, pair, [&] { return listKeys(store_, folder) == std::vector{key}; });
      if (isDamaged(pair)) problem(pair.message, kRemedy);
    }
  }

  void checkPackTables() {
    std::vector<std::string> roots = listBoth(stored::kPackTables);
    std::erase_if(roots, std::not_fn(isPackTableRoot));
    std::ranges::copy_if(listBoth(stored::kPackLayers), std::back_inserter(roots), isLayerKey);
    for (const std::string& root : roots) {
      Table table;
      damageIn([&] { table = loadLayer(store_, repository_.sealer(), root).value_or(PackLayer{}).segments; });
      std::vector<check::PairState> pairs(table.size());
      parallelFor(table.size(), kReadsAtOnce,
                  [&](size_t i) { pairs[i] = check::checkSegmentPair(repository_, table[i], repair_); });
      pairs.push_back(checkSealedPair(root));
      const bool needs_twins =
          std::ranges::any_of(pairs, lackedTwin) && check::isReliedOn(repository_, findings_, root);
      for (size_t i = 0; i < pairs.size() && needs_twins; ++i) {
        if (lackedTwin(pairs[i]))
          noteWithEvidence(i < table.size() ? table[i].object : root, std::exchange(pairs[i], {}), [] { return true; });
      }
      noteUnlessLeftover(root, pairs);
    }
  }

  // Both that have gone may have been removed meanwhile.
  static bool isDamaged(const check::PairState& pair) {
    return pair.kind == check::PairState::kLost && !pair.message.ends_with(" is missing");
  }

  // Every kind with twins that has no check of its own, so that a new one is not overlooked.
  void checkOtherPairs() {
    constexpr std::array kChecked{stored::kConfig,     stored::kKeys,          stored::kLedgerNotes, stored::kSnapshots,
                                  stored::kPackTables, stored::kPackLayers,    stored::kPackRows,    stored::kSegments,
                                  stored::kManifests,  stored::kDamageReports, stored::kDamageRows,  stored::kReceipts,
                                  stored::kFindings};
    for (const ObjectKind& kind : stored::kAll) {
      if (!kind.twinned || std::ranges::count(kChecked, kind.prefix, &ObjectKind::prefix) > 0) continue;
      const std::vector<std::string> keys = listBoth(kind);
      parallelFor(keys.size(), kReadsAtOnce, [&](size_t i) {
        const auto open = [&](ByteView bytes) {
          if (!bytes.empty() || stored::kErasures.has(keys[i])) repository_.sealer().open(keys[i], bytes);
        };
        const check::PairState pair = checkPair(keys[i], open);
        noteWithEvidence(keys[i], pair, [&] { return isOfEndedErasure(keys[i], keys); });
        if (isDamaged(pair)) problem(pair.message, "so is its twin: put one back from a copy, or delete both");
      });
    }
  }

  // A run ends only after it has written the twin of its entry.
  void checkLostTwins() {
    if (entries_without_twin_.empty()) return;
    const std::set<std::string> forgotten = forgottenIds(repository_);
    for (const auto& [key, snapshot, pair] : entries_without_twin_) {
      const bool has_ended =
          runs_.are_known && !runs_.copy_publishes && !runs_.live.contains(snapshot) && !forgotten.contains(snapshot);
      (has_ended && isAsSeen(key, pair)) ? noteHadTwin(key, pair) : note(pair);
    }
  }

  // No snapshot needs these. Release 0.3.0 wrote them without twins, and leaves the twin of one that it removes.
  void noteAside(const check::PairState& pair) {
    if (pair.message.empty() || pair.kind == check::PairState::kLost || pair.kind == check::PairState::kWithoutTwin)
      return;
    tell({.message = pair.message, .harmless = true, .mended = pair.kind == check::PairState::kMended});
  }

  check::PairState checkSealedPair(const std::string& key) {
    const auto open = [&](ByteView bytes) {
      if (isGraveyardKey(key)) return void(parseGraveyard(key, bytes));
      if (!key.ends_with(kTombstoneSuffix)) repository_.sealer().open(key, bytes);
    };
    return checkPair(key, open);
  }

  void checkDamageReports() {
    for (const std::string& key : listKeys(store_, stored::kDamageReports.folder())) {
      noteAside(checkSealedPair(key));
      Table rows;
      if (const auto damage =
              damageIn([&] { tolerate(Fault::kNotFound, [&] { rows = loadDamageReport(repository_, key); }); }))
        warning(*damage, "it listed files to store again, which `check --read-data` lists anew");
      for (const Segment& segment : rows) noteAside(check::checkSegmentPair(repository_, segment, repair_));
    }
  }

  void checkAside(const ObjectKind& kind, std::string_view consequence) {
    const std::vector<std::string> keys = listKeys(store_, kind.folder());
    parallelFor(keys.size(), kReadsAtOnce, [&](size_t i) {
      const check::PairState pair = checkSealedPair(keys[i]);
      noteAside(pair);
      if (isDamaged(pair)) warning(pair.message, consequence);
    });
  }

  void checkKeys() {
    for (const KeyInfo& key : listPasswordKeys(store_)) {
      if (!key.damaged) continue;
      problem(fmt::format("keys/{} is damaged", key.id),
              fmt::format("run `sheaf key add` for its password, then `sheaf key remove {}`", key.id));
    }
  }

  void checkListing() {
    std::vector<Listed> listing = readListing(repository_);
    for (const Listed& stray : takeStrays(store_, repository_.sealer(), listing, {})) {
      for (const std::string& key : stray.entries) unread_.erase(key);
      warning(fmt::format("the store lists {} for {}, which is no snapshot", stray.id, stray.source),
              fmt::format("`sheaf forget {}` removes it", stray.id));
    }
  }

  // For a folder of sealed records, which may come and go meanwhile.
  void forEachDamaged(const std::string& folder,
                      const std::function<void(const std::string& damage, const std::string& key)>& found) {
    std::vector<std::string> keys;
    const auto readBatch = [&] {
      parallelFor(keys.size(), kReadsAtOnce, [&](size_t i) {
        const auto damage = damageIn(
            [&] { tolerate(Fault::kNotFound, [&] { repository_.sealer().open(keys[i], store_.get(keys[i])); }); });
        if (damage) found(fmt::format("{}: {}", keys[i], *damage), keys[i]);
      });
      keys.clear();
    };
    const auto add = [&](const Store::Entry& entry) {
      keys.push_back(entry.key);
      if (keys.size() == kKeysInBatch) readBatch();
    };
    if (const auto damage = damageIn([&] { store_.list(folder, add); }))
      problem(*damage, "the store's filesystem needs a repair");
    readBatch();
  }

  Repository& repository_;
  Store& store_;
  CheckFindings& findings_;
  check::Repair repair_;
  const std::function<void(const Problem&)>& visit_;
  Removals removals_{store_};
  bool has_problem_ = false;
  std::map<std::string, std::string> unread_;  // what is wrong with each
  uint64_t without_twin_ = 0;
  check::LedgerRuns runs_;
  std::vector<Entry> entries_without_twin_;
};

}  // namespace

uint64_t checkRecords(Repository& repository, CheckFindings& findings, const std::function<void(const Problem&)>& visit,
                      check::Repair repair) {
  return RecordCheck(repository, findings, repair, visit).run();
}

}  // namespace sheaf
