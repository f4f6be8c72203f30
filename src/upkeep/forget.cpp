#include "upkeep/forget.h"

#include <algorithm>

#include "base/fiber.h"
#include "repository/listing.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

using Decision = ForgetReport::Decision;

// A source has had a sharp fall if it once had more than this many times its present files.
constexpr uint64_t kSharpFall = 2;
constexpr size_t kForgottenAtOnce = 16;

// An empty object "accepted/<source>/<sequence>-<writer>" says that the snapshots before that one no
// longer show a fall.
std::string acceptedFolder(const std::string& source) { return fmt::format("accepted/{}/", source); }

std::string acceptedPrefix(const SnapshotInfo& info) {
  return fmt::format("{}{:010}", acceptedFolder(info.source), info.sequence);
}

// Keeps everything if the policy would drop a snapshot from before a sharp fall.
void guardAgainstFall(Store& store, std::vector<Decision>& decisions, const ForgetOptions& options,
                      ForgetReport& report) {
  const SnapshotInfo& newest = decisions.back().info;
  const std::vector<std::string> accepted = listKeys(store, acceptedFolder(newest.source));
  const auto isBeforeFall = [&](const Decision& decision) {
    const bool is_accepted = !accepted.empty() && acceptedPrefix(decision.info) + '~' < accepted.back();
    return !is_accepted && decision.info.files > kSharpFall * newest.files;
  };
  if (options.force) {
    if (options.dry_run || std::ranges::none_of(decisions, isBeforeFall)) return;
    store.put(acceptedPrefix(newest) + '-' + randomName(), {});
    return store.remove(accepted);
  }
  const auto lost = std::ranges::find_if(
      decisions, [&](const Decision& decision) { return decision.reasons.empty() && isBeforeFall(decision); });
  if (lost == decisions.end()) return;
  report.problems.push_back(fmt::format(
      "the file count of {} has had a sharp fall, from {} in snapshot {} to {} in {}, so none of its snapshots is "
      "forgotten. If the files are meant to be gone, run this once with --force",
      newest.source, lost->info.files, lost->info.id, newest.files, newest.id));
  for (Decision& decision : decisions) {
    if (decision.reasons.empty()) decision.reasons.emplace_back("sharp fall");
  }
}

void decideByPolicy(Store& store, const std::vector<SnapshotInfo>& snapshots, const ForgetOptions& options,
                    ForgetReport& report) {
  std::map<std::string, std::vector<SnapshotInfo>> by_source;
  for (const SnapshotInfo& info : snapshots) {
    if (options.source.empty() || info.source == options.source) by_source[info.source].push_back(info);
  }
  if (by_source.empty() && !options.source.empty())
    fail(Fault::kNotFound, "there is no snapshot of {}", options.source);
  for (const auto& [source, infos] : by_source) {
    const auto reasons = applyPolicy(options.policy, infos, wallClock());
    std::vector<Decision> decisions;
    decisions.reserve(infos.size());
    for (size_t i = 0; i < infos.size(); ++i) decisions.push_back({infos[i], reasons[i]});
    guardAgainstFall(store, decisions, options, report);
    report.decisions.insert(report.decisions.end(), decisions.begin(), decisions.end());
  }
}

// It goes by the keys, so that a snapshot whose entry is damaged can be forgotten.
Decision decideByName(const std::vector<Listed>& listing, const std::vector<SnapshotInfo>& snapshots,
                      const std::string& name) {
  const Listed& listed = findListed(listing, name);
  const auto follows = [&](const auto& other) {
    return other.source == listed.source && other.sequence > listed.sequence;
  };
  if (std::ranges::none_of(listing, follows)) {
    fail(Fault::kFailed, "snapshot {} is the newest of {}, which the next backup builds on, so it stays", listed.id,
         listed.source);
  }
  const auto info = std::ranges::find(snapshots, listed.id, &SnapshotInfo::id);
  if (info == snapshots.end()) return {{listed.id, listed.source, listed.sequence}};
  const auto replaces = [&](const SnapshotInfo& other) {
    return follows(other) && other.verdict == Verdict::kComplete;
  };
  if (info->verdict == Verdict::kComplete && std::ranges::none_of(snapshots, replaces)) {
    fail(Fault::kFailed, "snapshot {} is the newest complete one of {}, so it stays", listed.id, listed.source);
  }
  return {*info};
}

}  // namespace

ForgetReport forget(Repository& repository, const ForgetOptions& options) {
  if (options.names.empty() == (options.policy == Policy{})) {
    fail(Fault::kUsage, "give either the snapshots to forget, or --keep-* rules that keep some");
  }
  Store& store = repository.store();
  std::vector<Listed> listing = repository.listingUpTo(repository.heads());
  ForgetReport report;
  const std::vector<SnapshotInfo> snapshots = repository.describe(listing, [&](const Error& damage) {
    if (options.names.empty()) report.problems.emplace_back(damage.what());
  });
  std::erase_if(listing,
                [&](const Listed& listed) { return !options.source.empty() && listed.source != options.source; });
  if (options.names.empty()) decideByPolicy(store, snapshots, options, report);
  for (const std::string& name : options.names) {
    Decision decision =
        decideByName(listing, snapshots, name == "latest" ? repository.findSnapshot(name, options.source).id : name);
    const auto same = [&](const Decision& other) { return other.info.id == decision.info.id; };
    if (std::ranges::none_of(report.decisions, same)) report.decisions.push_back(std::move(decision));
  }
  if (options.dry_run) return report;

  // What stays must be restorable from the store alone.
  repository.relist(listing);
  parallelFor(listing.size(), kForgottenAtOnce, [&](size_t i) {
    const Listed& listed = listing[i];
    const auto drops = [&](const Decision& decision) {
      return decision.info.id == listed.id && decision.reasons.empty();
    };
    // An earlier call may have stopped between a tombstone and its entries.
    if (listed.forgotten() || std::ranges::any_of(report.decisions, drops)) forgetListed(store, listed);
  });
  return report;
}

}  // namespace sheaf
