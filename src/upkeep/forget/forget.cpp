#include "upkeep/forget/forget.h"

#include <algorithm>

#include "base/fiber.h"
#include "base/retry.h"
#include "repository/config.h"
#include "repository/graveyards.h"
#include "repository/holds.h"
#include "repository/listing.h"
#include "repository/reserve.h"
#include "repository/sealed_object.h"
#include "upkeep/forget/by_policy.h"
#include "upkeep/scratch.h"
#include "upkeep/superseded.h"

namespace sheaf {
namespace {

using Decision = ForgetReport::Decision;

constexpr size_t kForgottenAtOnce = 16;
constexpr int kMostAttempts = 20;

void requireNotHeld(Repository& repository, const Listed& listed) {
  if (listed.holds.empty()) return;
  fail(Fault::kFailed, "snapshot {} is {}, so it stays until `sheaf hold --release {}`", listed.id,
       describeHolds(repository, listed), listed.id);
}

// It goes by the keys, so that a snapshot whose entry is damaged can be forgotten.
Decision decideByName(const std::vector<Listed>& listing, const std::vector<SnapshotInfo>& snapshots,
                      const Listed& listed, bool force) {
  const auto follows = [&](const auto& other) {
    return other.source == listed.source && other.sequence > listed.sequence;
  };
  if (std::ranges::none_of(listing, follows)) {
    fail(Fault::kFailed,
         "snapshot {} is the newest of {}, which the next backup builds on, so it stays. `sheaf forget --source {} "
         "--all` removes the whole source",
         listed.id, listed.source, listed.source);
  }
  const auto info = std::ranges::find(snapshots, listed.id, &SnapshotInfo::id);
  if (info == snapshots.end()) return {{listed.id, listed.source, listed.sequence}};
  const auto replaces = [&](const SnapshotInfo& other) {
    return follows(other) && (other.verdict == Verdict::kComplete || force);
  };
  if (info->verdict == Verdict::kComplete && std::ranges::none_of(snapshots, replaces)) {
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

// An older release would take the gathered ones for lost.
void gatherAfter(Store& store, const ForgetReport& report) {
  std::set<std::string> thinned;
  for (const Decision& decision : report.decisions) {
    if (decision.reasons.empty()) thinned.insert(decision.info.source);
  }
  if (thinned.empty() || !hasFeature(store, kGraveyardsFeature)) return;
  const std::vector sources(thinned.begin(), thinned.end());
  parallelFor(sources.size(), kForgottenAtOnce, [&](size_t i) {
    damageIn([&] { tolerate(Fault::kNoSpace, [&] { gatherTombstones(store, sources[i]); }); });
  });
}

// Nothing, and nothing is forgotten, if a snapshot that it went by has been forgotten or written anew meanwhile. What
// prune has taken of that one may have held the reason to keep another.
std::optional<ForgetReport> tryToForget(Repository& repository, const ForgetOptions& options) {
  const bool by_policy = options.policy != RetentionPolicy{};
  if (std::ranges::count(std::array{by_policy, !options.names.empty(), options.all}, true) != 1) {
    fail(Fault::kUsage, "give either the snapshots to forget, or --keep-* rules that keep some, or --all");
  }
  if (options.all && options.source.empty()) fail(Fault::kUsage, "--all needs --source");
  ForgetReport report;
  const std::vector<std::string> names =
      options.names.empty() ? options.names : removeStrays(repository, options, report);
  const std::vector<SnapshotInfo> heads = repository.heads();
  std::vector<Listed> listing = repository.listingUpTo(heads);
  std::erase_if(listing,
                [&](const Listed& listed) { return !options.source.empty() && listed.source != options.source; });
  repository.addUnlistedTombstones(listing);
  for (Listed& listed : listing) {
    const std::vector<std::string> lapsed = takeLapsedHolds(repository, listed);
    if (!options.dry_run && !lapsed.empty()) releaseHolds(repository, {.holds = lapsed});
  }
  const std::vector<SnapshotInfo> snapshots = repository.describe(listing, [&](const Error& damage) {
    if (by_policy) report.problems.emplace_back(damage.what());
  });
  if (by_policy) {
    decideByPolicy(repository, listing, snapshots, options, report);
    const Superseded superseded(repository, options.source);
    if (std::ranges::any_of(snapshots, [&](const SnapshotInfo& info) { return superseded.contains(info); }))
      return std::nullopt;
  }
  if (options.all) decideAll(repository, listing, snapshots, report);
  for (const std::string& name : names) {
    const Listed& listed =
        findListed(listing, name == "latest" ? repository.findSnapshot(name, options.source).id : name);
    requireNotHeld(repository, listed);
    const auto same = [&](const Decision& other) { return other.info.id == listed.id; };
    if (std::ranges::none_of(report.decisions, same))
      report.decisions.push_back(decideByName(listing, snapshots, listed, options.force));
  }
  if (options.dry_run) return report;

  if (options.all) removeHead(repository, heads, options.source);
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

ForgetReport forget(Repository& repository, const ForgetOptions& options) {
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    if (std::optional<ForgetReport> report = tryToForget(repository, options)) return std::move(*report);
    sleepFor(attempt * 1s);
  }
  fail(Fault::kUnavailable, "nothing was forgotten, since other commands keep forgetting or erasing snapshots");
}

}  // namespace sheaf
