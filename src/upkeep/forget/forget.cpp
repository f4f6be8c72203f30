#include "upkeep/forget/forget.h"

#include <algorithm>

#include "base/fiber.h"
#include "base/retry.h"
#include "repository/config.h"
#include "repository/damage.h"
#include "repository/graveyards.h"
#include "repository/holds.h"
#include "repository/listing.h"
#include "repository/reserve.h"
#include "repository/sealed_object.h"
#include "upkeep/check/notes.h"
#include "upkeep/extract/members.h"
#include "upkeep/forget/by_class.h"
#include "upkeep/forget/by_policy.h"
#include "upkeep/scratch.h"
#include "upkeep/superseded.h"

namespace sheaf {
namespace {

using Decision = ForgetReport::Decision;

constexpr size_t kForgottenAtOnce = 16;
constexpr int kMostAttempts = 20;
constexpr size_t kLeastIdDigits = 8;

void requireNotHeld(Repository& repository, const Listed& listed) {
  if (listed.holds.empty()) return;
  fail(Fault::kFailed, "snapshot {} is {}, so it stays until `sheaf hold --release {}`", listed.id,
       describeHolds(repository, listed), listed.id);
}

bool isFoundDamaged(Repository& repository, const SnapshotInfo& info) {
  const auto has = [&](const DamagedStretch& each) { return each.first > 0 && each.has(info.source, info.sequence); };
  return std::ranges::any_of(loadCheckRecord(repository).value_or(CheckRecord{}).stretches, has);
}

// Nothing can build on an extract, or on a lost manifest. And a retired source gets no snapshot that mends its damage.
void requireDispensable(Repository& repository, const SnapshotInfo& newest, bool force) {
  const bool may_go =
      !newest.extract_of.empty() || isFoundDamaged(repository, newest) || lossIn([&] { repository.load(newest); });
  if (may_go && force) return;
  if (may_go) {
    fail(Fault::kFailed, "snapshot {} is the newest of {}, so it stays unless --force is given{}", newest.id,
         newest.source,
         newest.extract_of.empty() ? ". What only that one has is then lost, and the next backup stores everything "
                                     "again. Unless the source is retired, back it up first"
                                   : "");
  }
  fail(Fault::kFailed,
       "snapshot {} is the newest of {}, which the next backup builds on, so it stays. `sheaf forget --source {} "
       "--all` removes the whole source",
       newest.id, newest.source, newest.source);
}

// It goes by the keys, so that a snapshot whose entry is damaged can be forgotten.
Decision decideByName(const std::vector<SnapshotInfo>& snapshots, const Listed& listed, bool force) {
  const auto info = std::ranges::find(snapshots, listed.id, &SnapshotInfo::id);
  if (info == snapshots.end()) return {{listed.id, listed.source, listed.sequence}};
  const auto replaces = [&](const SnapshotInfo& other) {
    return other.source == listed.source && other.sequence > listed.sequence && other.verdict == Verdict::kComplete;
  };
  if (!force && info->verdict == Verdict::kComplete && std::ranges::none_of(snapshots, replaces)) {
    fail(Fault::kFailed, "snapshot {} is the newest complete one of {}, so it stays unless --force is given", listed.id,
         listed.source);
  }
  return {*info};
}

// Removes the keys of those that are named and are no snapshots, and returns the other names.
std::vector<std::string> removeStrays(Repository& repository, const ForgetOptions& options, ForgetReport& report) {
  std::vector<std::string> names = options.names;
  std::vector<Listed> listing = readListing(repository, options.source);
  for (const Listed& stray : takeStrays(repository.store(), repository.sealer(), listing, {})) {
    if (std::erase(names, stray.id) == 0) continue;
    report.decisions.push_back({{stray.id, stray.source, stray.sequence}});
    if (options.dry_run) continue;
    for (const auto& keys : {stray.entries, stray.tombstones, stray.holds}) removeWithTwins(repository.store(), keys);
  }
  return names;
}

void decideAll(Repository& repository, const std::vector<Listed>& listing, const std::vector<SnapshotInfo>& snapshots,
               ForgetReport& report) {
  for (const Listed& listed : listing) {
    if (listed.forgotten()) continue;
    requireNotHeld(repository, listed);
    const auto info = std::ranges::find(snapshots, listed.id, &SnapshotInfo::id);
    report.decisions.push_back(
        {info != snapshots.end() ? *info : SnapshotInfo{listed.id, listed.source, listed.sequence}});
  }
}

// The head goes first, so that no backup builds on a snapshot that has a tombstone.
void removeHead(Repository& repository, const std::vector<SnapshotInfo>& heads, const std::string& source) {
  Workspace workspace = workspaceOf(repository);
  for (const Run& run : listRuns(workspace)) {
    if (!isOpenBackup(run, source)) continue;
    fail(Fault::kFailed, "a backup of {} is open: give it up first, with `sheaf abort {}`", source, run.name);
  }
  const auto head = std::ranges::find(heads, source, &SnapshotInfo::source);
  bool removed = head == heads.end();
  if (!removed) withReserve(repository.store(), [&] { removed = repository.removeHead(*head); });
  if (!removed) fail(Fault::kFailed, "{} has just got another snapshot, so nothing was forgotten", source);
}

// Reports name only files of the newest snapshot. Until a check or a backup, any of this one may be the damaged ones.
void reportWhatIsLeft(Repository& repository, const std::string& source) {
  const std::optional<SnapshotInfo> left = repository.newest(source);
  if (!left || !isFoundDamaged(repository, *left)) return;
  std::optional<ObjectId> whole{ObjectId{}};
  tryWriting("the damage",
             [&] { reportDamage(repository, source, [&] { return std::exchange(whole, std::nullopt); }); });
}

// An older release would take the gathered ones for lost.
void gatherAfter(Store& store, const ForgetReport& report) {
  std::set<std::string> thinned;
  for (const Decision& decision : report.decisions) {
    if (decision.reasons.empty()) thinned.insert(decision.info.source);
  }
  if (thinned.empty() || !isUpgraded(store)) return;
  const std::vector sources(thinned.begin(), thinned.end());
  parallelFor(sources.size(), kForgottenAtOnce, [&](size_t i) {
    damageIn([&] { tolerate(Fault::kNoSpace, [&] { gatherTombstones(store, sources[i]); }); });
  });
}

void recordConsent(Store& store, const std::string& consent) {
  const std::vector<std::string> earlier = listKeys(store, consent.substr(0, consent.rfind('/') + 1));
  withReserve(store, [&, key = consent + '-' + randomName()] { store.put(key, {}); });
  store.remove(earlier);
}

// A slip of the keys must not remove a snapshot.
void requireId(const std::vector<SnapshotInfo>& heads, const std::string& name) {
  if (name == "latest" || name.starts_with("lost.")) return;
  if (std::ranges::count(heads, name, &SnapshotInfo::source) > 0)
    fail(Fault::kUsage, "{0} is a source, and no snapshot: `--source {0}` chooses it", name);
  if (name.size() < kLeastIdDigits) {
    fail(Fault::kUsage, "{:?} names no snapshot to forget: give at least {} digits of an id, or a source with --source",
         name, kLeastIdDigits);
  }
}

// What a snapshot owes depends on the source's extracts.
bool covers(const ForgetOptions& options, const std::vector<SnapshotInfo>& heads, const std::string& source) {
  if (options.source.empty() || source == options.source) return true;
  if (options.all || !source.starts_with(extractSource(options.source, ""))) return false;
  const auto head = std::ranges::find(heads, source, &SnapshotInfo::source);
  return head != heads.end() && (head->removed || head->extract_of == options.source);
}

// A configuration may have thousands of sources, and each is forgotten by itself.
void readSources(Repository& repository, const ForgetOptions& options, std::vector<SnapshotInfo>& heads,
                 std::vector<Listed>& listing) {
  if (options.source.empty() || options.all_sources == nullptr) {
    heads = repository.heads();
    listing = repository.listingUpTo(heads);
    return;
  }
  const std::string prefix = extractSource(options.source, "");
  std::set<std::string> sources(options.all_sources->lower_bound(prefix),
                                options.all_sources->lower_bound(prefix + '\xff'));
  sources.insert(options.source);
  for (const RetentionClass& each : options.classes.value_or(std::vector<RetentionClass>()))
    sources.insert(each.sourceFor(options.source));
  for (const std::string& source : sources) {
    const std::vector<SnapshotInfo> own = repository.headsOf(source);
    std::ranges::copy(own, std::back_inserter(heads));
    std::ranges::move(repository.listingUpTo(own, source), std::back_inserter(listing));
  }
}

// It only plans while the report has extracts to make.
// Nothing, and nothing is forgotten, if a snapshot that it went by has come, been forgotten or written anew meanwhile.
// What prune has taken of that one may have held the reason to keep another.
std::optional<ForgetReport> tryToForget(Repository& repository, const ForgetOptions& options) {
  const bool by_policy = options.policy != RetentionPolicy{};
  if (std::ranges::count(std::array{by_policy, !options.names.empty(), options.all}, true) != 1) {
    fail(Fault::kUsage, "give either the snapshots to forget, or --keep-* rules that keep some, or --all");
  }
  if (options.all && options.source.empty()) fail(Fault::kUsage, "--all needs --source");
  ForgetReport report;
  const std::vector<std::string> names =
      options.names.empty() ? options.names : removeStrays(repository, options, report);
  std::vector<SnapshotInfo> heads;
  std::vector<Listed> listing;
  readSources(repository, options, heads, listing);
  const std::vector<SnapshotInfo> newest = repository.newestFor(heads);
  std::erase_if(listing, [&](const Listed& listed) { return !covers(options, newest, listed.source); });
  repository.addUnlistedTombstones(listing);
  for (Listed& listed : listing) {
    const std::vector<std::string> lapsed = takeLapsedHolds(repository, listed);
    if (!options.dry_run && !lapsed.empty()) releaseHolds(repository, {.holds = lapsed});
  }
  const std::vector<SnapshotInfo> snapshots = repository.describe(listing, [&](const Error& damage) {
    if (by_policy) report.problems.emplace_back(damage.what());
  });
  const auto readList = [&] {
    SnapshotList list{newest, listing, isSet(repository.store(), kVaultSetting)};
    list.damage = {loadCheckRecord(repository).value_or(CheckRecord{}), listing};
    for (const SnapshotInfo& info : snapshots) list.by_source[info.source].push_back(info);
    return list;
  };
  if (by_policy) {
    decideByPolicy(repository, readList(), options, report);
    const Superseded superseded(repository, options.source);
    if (std::ranges::any_of(snapshots, [&](const SnapshotInfo& info) { return superseded.contains(info); }))
      return std::nullopt;
  }
  if (options.all) decideAll(repository, listing, snapshots, report);
  std::set<std::string> beheaded;
  if (options.all) beheaded.insert(options.source);
  std::vector<Listed> nameable = listing;
  std::erase_if(nameable, [&](const Listed& each) { return !options.source.empty() && each.source != options.source; });
  for (const std::string& name : names) {
    requireId(heads, name);
    const Listed& listed =
        findListed(nameable, name == "latest" ? repository.findSnapshot(name, options.source).id : name);
    requireNotHeld(repository, listed);
    const auto head = std::ranges::find(heads, listed.source, &SnapshotInfo::source);
    if (head == heads.end() || listed.sequence > head->sequence) return std::nullopt;
    if (const auto last = std::ranges::find(newest, listed.id, &SnapshotInfo::id);
        last != newest.end() && !last->removed) {
      requireDispensable(repository, *last, options.force);
      beheaded.insert(listed.source);
    }
    const auto same = [&](const Decision& other) { return other.info.id == listed.id; };
    if (std::ranges::none_of(report.decisions, same))
      report.decisions.push_back(decideByName(snapshots, listed, options.force));
  }
  if (!names.empty()) requireNoExtractOutstanding(repository, readList(), options, report);
  if (options.dry_run || !report.extracts.empty()) return report;

  for (const std::string& consent : report.consents) recordConsent(repository.store(), consent);
  for (const std::string& source : beheaded) {
    removeHead(repository, heads, source);
    if (!options.all) reportWhatIsLeft(repository, source);
  }
  // What stays must be restorable from the store alone.
  if (!options.all) repository.relist(listing);
  const auto forgetIfDue = [&](size_t i) {
    const Listed& listed = listing[i];
    const auto drops = [&](const Decision& decision) {
      return decision.info.id == listed.id && decision.reasons.empty();
    };
    // An earlier call may have stopped between a tombstone and its entries.
    if (listed.forgotten() || std::ranges::any_of(report.decisions, drops)) repository.forget(listed);
  };
  // On a full disk, what one snapshot frees pays for the next.
  std::vector<size_t> without_room;
  parallelFor(listing.size(), kForgottenAtOnce, [&](size_t i) {
    if (!tolerate(Fault::kNoSpace, [&] { forgetIfDue(i); })) without_room.push_back(i);
  });
  for (const size_t i : without_room) forgetIfDue(i);
  gatherAfter(repository.store(), report);
  return report;
}

}  // namespace

ForgetReport forget(Repository& repository, ForgetOptions options) {
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    std::optional<ForgetReport> report = tryToForget(repository, options);
    if (!report) {
      sleepFor(attempt * 1s);
    } else if (report->extracts.empty() || options.dry_run) {
      return std::move(*report);
    } else if (!std::ranges::all_of(report->extracts, options.extract)) {
      options.extract = nullptr;
    }
  }
  fail(Fault::kUnavailable, "nothing was forgotten, since other commands keep forgetting or erasing snapshots");
}

}  // namespace sheaf
