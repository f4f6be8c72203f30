#include "upkeep/forget/by_policy.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "backup/run/handover.h"
#include "base/retry.h"
#include "repository/config.h"
#include "repository/holds.h"
#include "repository/reserve.h"
#include "repository/sealed_object.h"
#include "source/view.h"
#include "upkeep/forget/by_project.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

using Decision = ForgetReport::Decision;

// A source has had a sharp fall if it once had more than this many times its present files.
constexpr uint64_t kSharpFall = 2;
constexpr int64_t kDaysOfDoubt = 30;
constexpr int64_t kDaysInVault = 7;

// An empty object "accepted/<source>/<sequence>-<writer>" says that the snapshots before that one no
// longer show a fall.
std::string acceptedFolder(const std::string& source) { return stored::kAcceptedFalls.folder(source); }

std::string acceptedPrefix(const SnapshotInfo& info) {
  return fmt::format("{}{:010}", acceptedFolder(info.source), info.sequence);
}

bool showsFall(const SnapshotInfo& info, const SnapshotInfo& newest, const std::vector<std::string>& accepted) {
  const bool is_accepted = !accepted.empty() && acceptedPrefix(info) + '~' < accepted.back();
  return !is_accepted && info.files > kSharpFall * newest.files;
}

// Whoever accepts one source's fall may know nothing of another's.
void requireOneFall(Store& store, const std::map<std::string, std::vector<SnapshotInfo>>& by_source) {
  std::vector<std::string> fallen;
  for (const auto& [source, infos] : by_source) {
    const std::vector<std::string> accepted = listKeys(store, acceptedFolder(source));
    const auto shows = [&, &newest = infos.back()](const SnapshotInfo& info) {
      return showsFall(info, newest, accepted);
    };
    if (std::ranges::any_of(infos, shows)) fallen.push_back(source);
  }
  if (fallen.size() < 2) return;
  fail(Fault::kUsage, "--force is for one source, and the file counts of {} have each had a sharp fall: give --source",
       fmt::join(fallen, " and "));
}

// Keeps everything if the policy would drop a snapshot from before a sharp fall.
void guardAgainstFall(Store& store, std::vector<Decision>& decisions, const ForgetOptions& options,
                      ForgetReport& report) {
  const SnapshotInfo& newest = decisions.back().info;
  const std::vector<std::string> accepted = listKeys(store, acceptedFolder(newest.source));
  const auto isBeforeFall = [&](const Decision& decision) { return showsFall(decision.info, newest, accepted); };
  if (options.force) {
    if (options.dry_run || std::ranges::none_of(decisions, isBeforeFall)) return;
    withReserve(store, [&, key = acceptedPrefix(newest) + '-' + randomName()] { store.put(key, {}); });
    report.accepted_falls.push_back(newest);
    return store.remove(accepted);
  }
  const auto lost = std::ranges::find_if(
      decisions, [&](const Decision& decision) { return decision.reasons.empty() && isBeforeFall(decision); });
  if (lost == decisions.end()) return;
  report.problems.push_back(fmt::format(
      "the file count of {0} has had a sharp fall, from {1} in snapshot {2} to {3} in {4}, so none of its snapshots is "
      "forgotten. If the files are meant to be gone, run this once with --force --source {0}",
      newest.source, lost->info.files, lost->info.id, newest.files, newest.id));
  for (Decision& decision : decisions) {
    if (decision.reasons.empty()) decision.reasons.emplace_back("sharp fall");
  }
}

bool isSameFilesystem(ByteView identity, ByteView other) {
  return identity == other || areSnapshotsOfOneTree(identity, other);
}

// When a source's filesystem is replaced, as after a disaster, no later snapshot stands in for the old one's last.
void keepLastOfEachFilesystem(Repository& repository, std::vector<Decision>& decisions, ForgetReport& report) {
  std::map<size_t, std::string> damage;
  std::map<size_t, std::optional<Bytes>> identities;
  const auto identityOf = [&](size_t i) {
    const auto [place, unread] = identities.try_emplace(i);
    const auto read = [&, &identity = place->second] { identity = savedIdentity(repository.load(decisions[i].info)); };
    if (const auto met = unread ? damageIn([&] { tolerate(Fault::kNotFound, read); }) : std::nullopt) damage[i] = *met;
    return place->second;
  };
  const auto isComplete = [&](size_t i) { return decisions[i].info.verdict == Verdict::kComplete; };
  for (size_t i = 0; i < decisions.size(); ++i) {
    if (!decisions[i].reasons.empty()) continue;
    if (!identityOf(i)) {
      // Its disk may only be away.
      if (!damage.contains(i)) continue;
      decisions[i].reasons.emplace_back("unreadable");
      report.problems.push_back(fmt::format(
          "snapshot {0} stays, since it may be the last of its filesystem: {1}. `sheaf forget {0}` gives it up",
          decisions[i].info.id, damage[i]));
      continue;
    }
    // Of one that has been replaced, the last complete snapshot stays too.
    const std::optional<Bytes> present = identityOf(decisions.size() - 1);
    const bool needs_complete = isComplete(i) && present && !isSameFilesystem(*present, *identityOf(i));
    bool followed = false;
    for (size_t later = i + 1; later < decisions.size() && !followed; ++later) {
      followed = (isComplete(later) || !needs_complete) && identityOf(later) &&
                 isSameFilesystem(*identityOf(later), *identityOf(i));
    }
    if (!followed) decisions[i].reasons.emplace_back("last of its filesystem");
  }
}

// The newest manifest has all that are open. If it is damaged, the last that can be read is in doubt itself.
std::vector<Doubt> readDoubts(Repository& repository, const std::vector<Decision>& decisions) {
  for (size_t i = decisions.size(); i-- > 0;) {
    std::vector<Doubt> doubts;
    const auto read = [&] { doubts = repository.load(decisions[i].info).facts.doubts; };
    if (damageIn([&] { tolerate(Fault::kNotFound, read); })) continue;
    if (i + 1 < decisions.size() && decisions.back().info.errors > 0)
      doubts.push_back({.snapshot = decisions[i].info.id, .since = wallClock(), .anywhere = true});
    return doubts;
  }
  return {};
}

void keepWhatIsInDoubt(Repository& repository, std::vector<Decision>& decisions, bool force, ForgetReport& report) {
  std::vector<std::string> overdue;
  for (const Doubt& doubt : readDoubts(repository, decisions)) {
    const auto doubted =
        std::ranges::find(decisions, doubt.snapshot, [](const Decision& each) { return each.info.id; });
    if (!doubt.hasPlaces() || doubted == decisions.end() || !doubted->reasons.empty()) continue;
    const bool is_overdue = doubt.since.seconds < wallClock().seconds - kDaysOfDoubt * (24h / 1s);
    if (is_overdue && force) continue;
    doubted->reasons.emplace_back("has what may have moved out of sight");
    if (is_overdue) overdue.push_back(doubt.snapshot);
  }
  if (overdue.empty()) return;
  report.overdue.push_back(fmt::format(
      "what went from {0} over {1} days ago may only have moved to where no backup has looked since, so these "
      "snapshots stay: {2}. `sheaf skipped latest --source {0}` lists such places. Let a backup read them, or run this "
      "once with --force --source {0}",
      decisions.back().info.source, kDaysOfDoubt, fmt::join(overdue, ", ")));
}

// So people have a week in which to notice that junk has taken a good snapshot's place.
void keepRecentArrivals(std::vector<Decision>& decisions) {
  const int64_t since = wallClock().seconds - kDaysInVault * (24h / 1s);
  for (auto& [info, reasons] : decisions) {
    if (reasons.empty() && info.arrival && info.arrival->pulled.seconds > since)
      reasons.push_back(fmt::format("arrived within {} days", kDaysInVault));
  }
}

}  // namespace

std::string describeHolds(Repository& repository, const Listed& listed) {
  std::string text = "held";
  for (const Hold& hold : readHolds(repository, listed)) {
    if (!hold.reason.empty()) text += fmt::format(" {:?}", hold.reason);
  }
  return text;
}

void decideByPolicy(Repository& repository, const std::vector<Listed>& listing,
                    const std::vector<SnapshotInfo>& snapshots, const ForgetOptions& options, ForgetReport& report) {
  std::map<std::string, std::vector<SnapshotInfo>> by_source;
  for (const SnapshotInfo& info : snapshots) {
    // Extracts are there to outlast the usual policy.
    if (options.source.empty() ? info.extract_of.empty() : info.source == options.source)
      by_source[info.source].push_back(info);
  }
  if (by_source.empty() && !options.source.empty())
    fail(Fault::kNotFound, "there is no snapshot of {}", options.source);
  const bool is_vault = isSet(repository.store(), kVaultSetting);
  if (is_vault && options.policy.counts.at(static_cast<size_t>(Period::kEach)) > 0) {
    fail(Fault::kUsage,
         "a vault refuses --keep-last, since its origin decides how many snapshots come. Give rules that go by time, "
         "such as --keep-daily");
  }
  if (options.force) requireOneFall(repository.store(), by_source);
  for (const auto& [source, infos] : by_source) {
    const auto reasons = applyPolicy(options.policy, infos, wallClock(), twoRoundsAgo(repository, infos));
    std::vector<Decision> decisions;
    decisions.reserve(infos.size());
    for (size_t i = 0; i < infos.size(); ++i) {
      decisions.push_back({infos[i], reasons[i]});
      const Listed& listed = *std::ranges::find(listing, infos[i].id, &Listed::id);
      if (!listed.holds.empty()) decisions.back().reasons.push_back(describeHolds(repository, listed));
    }
    if (is_vault) keepRecentArrivals(decisions);
    keepLastOfEachFilesystem(repository, decisions, report);
    keepLastSavedOfEachProject(repository, decisions);
    keepWhatIsInDoubt(repository, decisions, options.force, report);
    guardAgainstFall(repository.store(), decisions, options, report);
    warnOfFallenProjects(repository, decisions, report);
    report.decisions.insert(report.decisions.end(), decisions.begin(), decisions.end());
  }
}

}  // namespace sheaf
