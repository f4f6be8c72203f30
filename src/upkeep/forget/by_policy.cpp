#include "upkeep/forget/by_policy.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/retry.h"
#include "catalog/lineage.h"
#include "catalog/view.h"
#include "format/doubts.h"
#include "format/lost.h"
#include "repository/config.h"
#include "repository/holds.h"
#include "repository/sealed_object.h"
#include "upkeep/check/notes.h"
#include "upkeep/extract/members.h"
#include "upkeep/forget/by_class.h"
#include "upkeep/forget/by_project.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

using Decision = ForgetReport::Decision;

// A source has had a sharp fall if it once had more than this many times its present files.
constexpr uint64_t kSharpFall = 2;
constexpr int64_t kDaysOfDoubt = 30;
constexpr uint64_t kMostDamagedAsked = 1000;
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

bool goes(const Decision& decision) { return decision.reasons.empty(); }

// Rules that were typed for a source must not be applied to its extracts.
std::string howToForce(const SnapshotInfo& info) {
  return info.extract_of.empty() ? "run this once with --force --source " + info.source
                                 : fmt::format("run `sheaf forget --force --source {}` once", info.source);
}

// A short night has yet to find what has moved. Its `~lost` has about that many names.
SnapshotInfo withWhatMayHaveMoved(Repository& repository, SnapshotInfo info) {
  if (info.verdict == Verdict::kIncomplete && info.extract_of.empty())
    lossIn([&] { info.files += rowCount(tableOf(repository.load(info).tables, kLostNamesTable)); });
  return info;
}

void askAboutFall(Repository& repository, std::vector<Decision>& decisions, const SnapshotInfo& newest, bool force,
                  std::vector<Question>& questions) {
  const std::vector<std::string> accepted = listKeys(repository.store(), acceptedFolder(newest.source));
  const auto isBeforeFall = [&](const Decision& decision) { return showsFall(decision.info, newest, accepted); };
  if (!force && std::ranges::any_of(decisions, isBeforeFall)) {
    const SnapshotInfo at_best = withWhatMayHaveMoved(repository, newest);
    for (Decision& each : decisions) {
      if (goes(each) && isBeforeFall(each) && !showsFall(each.info, at_best, accepted))
        each.reasons.emplace_back("has many files that a short night has yet to find");
    }
  }
  auto lost = std::ranges::find_if(decisions, [&](const Decision& each) { return goes(each) && isBeforeFall(each); });
  if (lost == decisions.end()) lost = std::ranges::find_if(decisions, isBeforeFall);
  if (lost == decisions.end()) return;
  const std::string fall = fmt::format(
      "the file count of {} has had a sharp fall, from {} in snapshot {} to {} in {}{}", newest.source,
      lost->info.files, lost->info.id, newest.files, newest.manifest.empty() ? "the extract of " : "", newest.id);
  questions.push_back(
      {goes(*lost) ? Question::kStops : Question::kLatent, newest.source, "sharp fall",
       goes(*lost) ? fmt::format("{}, so none of its snapshots is forgotten. If the files are meant to be gone, {}",
                                 fall, howToForce(newest))
                   : "--force would also accept that " + fall,
       fmt::format("the fall of {} to {} files is accepted", newest.source, newest.files), acceptedPrefix(newest)});
}

// Whether one that goes has other contents than the newest for a damaged file.
bool mayLoseSoundCopy(Repository& repository, const std::vector<Decision>& decisions) {
  const Table reports = repository.damagedFiles(decisions.back().info.source);
  if (reports.empty()) return false;
  bool may = rowCount(reports) > kMostDamagedAsked;
  SegmentCache cache(repository.store(), repository.sealer());
  const auto objectsOf = [&](const Decision& each) {
    return tableOf(withLost(repository.load(each.info)).tables, kObjectsTable);
  };
  const auto compare = [&] {
    TableReader damaged(cache, reports);
    TableReader newest(cache, objectsOf(decisions.back()));
    for (const Decision& decision : decisions | std::views::filter(goes)) {
      TableReader objects(cache, objectsOf(decision));
      for (Cursor ids = damaged.scan({}); ids.row() != nullptr && !may; ids.next()) {
        // The id zero stands for the catalog.
        const ObjectId id = keyId(ids.row()->key);
        const std::optional<ObjectRecord> own = findRecord(objects, id);
        const ObjectRecord lost = findRecord(newest, id).value_or(ObjectRecord{});
        may = !id || (own && own->data != ObjectRecord::kMissing &&
                      (own->content != lost.content || own->attempt != lost.attempt));
      }
    }
  };
  const bool is_unknown = !may && lossIn(compare);
  return may || is_unknown;
}

// Returns whether it does.
bool askAboutDamage(Repository& repository, const std::vector<Decision>& decisions, std::vector<Question>& questions) {
  const SnapshotInfo& newest = decisions.back().info;
  if (std::ranges::none_of(decisions, goes) || !mayLoseSoundCopy(repository, decisions)) return false;
  // No backup ends the reports of a copy.
  const bool is_backed_up = !newest.arrival;
  if (const auto check = is_backed_up ? std::nullopt : loadCheckRecord(repository)) {
    // A later pull has published nothing that needs what the check had found damaged.
    const auto has_it = [&](const DamagedStretch& each) { return each.has(newest.source, newest.sequence); };
    const bool is_later = check->checked.contains(newest.source) && newest.sequence > check->checked.at(newest.source);
    if (is_later && check->untraced_packs.empty() && std::ranges::none_of(check->stretches, has_it)) return false;
  }
  questions.push_back(
      {Question::kStops, newest.source, "may have a last sound copy",
       fmt::format(
           "damage has been found in {}, so none of its snapshots is forgotten: each may have a last sound copy. "
           "{}, or {}",
           newest.source, is_backed_up ? "Back it up again" : "Mend it until `sheaf check` passes", howToForce(newest)),
       fmt::format("snapshots of {} are given up, although it is damaged", newest.source)});
  return true;
}

// `series` has the snapshots of the decisions, and then the extracts that are yet to be made.
void heedDamage(Repository& repository, const KnownDamage& damage, const std::vector<SnapshotInfo>& series,
                std::vector<Decision>& decisions, std::vector<Question>& questions) {
  std::set<size_t> stays;
  for (size_t i = 0; i < series.size(); ++i) {
    if (i >= decisions.size() || !goes(decisions[i])) stays.insert(i);
  }
  // The answer decides what stays for the newest. But an extract may be that for a year, and no backup mends it.
  if (series.back().extract_of.empty() && askAboutDamage(repository, decisions, questions))
    stays.erase(decisions.size() - 1);
  for (const size_t i : damage.neighbours(series, stays)) {
    if (i < decisions.size() && goes(decisions[i])) decisions[i].reasons.emplace_back("next to a damaged one");
  }
}

// When a source's filesystem is replaced, as after a disaster, no later snapshot stands in for the old one's last.
void keepLastOfEachFilesystem(Repository& repository, std::vector<Decision>& decisions, ForgetReport& report) {
  // From the newest back: the earliest snapshot so far of each filesystem. The first is the present one.
  struct Filesystem {
    Snapshot earliest;
    size_t place = 0;
    bool has_complete = false;
  };
  std::vector<Filesystem> later;
  const size_t first = std::ranges::find_if(decisions, goes) - decisions.begin();
  for (size_t i = decisions.size(); first < decisions.size() && i-- > (first > 0 ? first - 1 : 0);) {
    Decision& decision = decisions[i];
    std::optional<Snapshot> snapshot;
    const auto damage =
        damageIn([&] { tolerate(Fault::kNotFound, [&] { snapshot = repository.load(decision.info); }); });
    // Its disk may only be away.
    if (damage && goes(decision)) {
      decision.reasons.emplace_back("unreadable");
      report.problems.push_back(fmt::format(
          "snapshot {0} stays, since it may be the last of its filesystem: {1}. `sheaf forget {0} --force` gives it up",
          decision.info.id, *damage));
    }
    if (!snapshot) continue;
    auto same = std::ranges::find_if(later, [&](const Filesystem& each) {
      if (!isSameFilesystem(each.earliest, *snapshot)) return false;
      if (!mayBeginFilesystem(each.earliest)) return true;
      // Nothing else tells the next `forget`.
      if (goes(decisions[each.place])) decisions[each.place].reasons.emplace_back("first of its filesystem");
      return false;
    });
    const bool is_complete = decision.info.verdict == Verdict::kComplete;
    // Of one that has been replaced, the last complete snapshot stays too.
    const bool is_last = same == later.end() || (is_complete && same != later.begin() && !same->has_complete);
    if (is_last && goes(decision)) decision.reasons.emplace_back("last of its filesystem");
    if (same == later.end()) same = later.emplace(same);
    *same = {std::move(*snapshot), i, same->has_complete || is_complete};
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

void keepWhatIsInDoubt(Repository& repository, std::vector<Decision>& decisions, bool force,
                       std::vector<Question>& questions) {
  constexpr const char* kReason = "has what may have moved out of sight";
  const std::vector<Doubt> doubts = readDoubts(repository, decisions);
  std::vector<std::string> overdue;
  for (size_t i = 0; i + 1 < decisions.size(); ++i) {
    Decision& decision = decisions[i];
    std::optional<Time> since;
    for (const Doubt& doubt : doubts) {
      if ((doubt.hasPlaces() || doubt.is_unproved) && isAbout(doubt, decision.info, decisions[i + 1].info.sequence))
        since = std::max(since.value_or(doubt.since), doubt.since);
    }
    if (!since || !goes(decision)) continue;
    const bool is_overdue = since->seconds < wallClock().seconds - kDaysOfDoubt * (24h / 1s);
    if (is_overdue) overdue.push_back(decision.info.id);
    if (!is_overdue || !force) decision.reasons.emplace_back(kReason);
  }
  if (overdue.empty()) return;
  const SnapshotInfo& newest = decisions.back().info;
  questions.push_back(
      {Question::kOverdue, newest.source, kReason,
       fmt::format(
           "what went from {0} over {1} days ago may only have moved to where no backup has looked since, so "
           "these snapshots stay: {2}. `sheaf skipped latest --source {0}` lists such places. Let a backup read "
           "them, or {3}",
           newest.source, kDaysOfDoubt, fmt::join(overdue, ", "), howToForce(newest)),
       fmt::format("what may only have moved out of sight is given up with these snapshots: {}",
                   fmt::join(overdue, ", "))});
}

// So people have a week in which to notice that junk has taken a good snapshot's place.
void keepRecentArrivals(std::vector<Decision>& decisions) {
  const int64_t since = wallClock().seconds - kDaysInVault * (24h / 1s);
  for (auto& [info, reasons] : decisions) {
    if (reasons.empty() && info.arrival && info.arrival->pulled.seconds > since)
      reasons.push_back(fmt::format("arrived within {} days", kDaysInVault));
  }
}

// Of one source, or of the extracts of one class. Those that are yet to be made count, and get no decision.
std::vector<Decision> applyRules(Repository& repository, const SnapshotList& list, const RetentionPolicy& policy,
                                 const std::vector<SnapshotInfo>& infos, ForgetReport& report) {
  const Settled settled = infos.back().extract_of.empty() ? twoRoundsAgo(repository, infos) : Settled{};
  const auto reasons = applyPolicy(policy, infos, wallClock(), settled);
  std::vector<Decision> decisions;
  for (size_t i = 0; i < infos.size(); ++i) {
    if (infos[i].manifest.empty()) {
      // Its snapshot has the same filesystem, and the same rows of its projects.
      const std::vector<SnapshotInfo>& all = list.by_source.at(infos[i].extract_of);
      decisions.push_back({*std::ranges::find(all, infos[i].id, &SnapshotInfo::id), {"due"}});
      continue;
    }
    decisions.push_back({infos[i], reasons[i]});
    const Listed& listed = *std::ranges::find(list.listing, infos[i].id, &Listed::id);
    if (!listed.holds.empty()) decisions.back().reasons.push_back(describeHolds(repository, listed));
  }
  if (list.is_vault) keepRecentArrivals(decisions);
  keepLastOfEachFilesystem(repository, decisions, report);
  keepLastSavedOfEachProject(repository, decisions);
  std::erase_if(decisions, [&](const Decision& each) { return each.info.source != infos.back().source; });
  return decisions;
}

void settle(const std::vector<Question>& questions, bool force, std::vector<Decision>& decisions,
            ForgetReport& report) {
  const auto isLatent = [](const Question& each) { return each.urgency == Question::kLatent; };
  if (!force && std::ranges::all_of(questions, isLatent)) return;
  for (const Question& question : questions) {
    if (force) {
      report.warnings.push_back(question.answered);
      if (!question.consent.empty()) report.consents.push_back(question.consent);
      continue;
    }
    std::array{&report.warnings, &report.overdue, &report.problems}.at(question.urgency)->push_back(question.asked);
    for (Decision& decision : decisions) {
      if (question.urgency == Question::kStops && decision.info.source == question.source && goes(decision))
        decision.reasons.emplace_back(question.reason);
    }
  }
}

// Returns whether there was a question.
bool planSource(Repository& repository, const SnapshotList& list, const ForgetOptions& options,
                const std::vector<SnapshotInfo>& infos, ForgetReport& report) {
  std::vector<Question> questions;
  std::vector<Decision> decisions = applyRules(repository, list, options.policy, infos, report);
  const std::vector<PlannedExtracts> classes = planClasses(repository, list, options, decisions, questions, report);
  keepWhatIsInDoubt(repository, decisions, options.force, questions);
  std::vector<Decision> of_extracts;
  for (const auto& [policy, snapshots] : classes) {
    std::vector<Decision> extracts = applyRules(repository, list, policy, snapshots, report);
    if (extracts.empty()) continue;
    heedDamage(repository, list.damage, snapshots, extracts, questions);
    askAboutFall(repository, extracts, snapshots.back(), options.force, questions);
    of_extracts.insert(of_extracts.end(), extracts.begin(), extracts.end());
    const std::set<std::string> before = list.damage.lastBefore(snapshots, infos);
    for (Decision& decision : decisions) {
      if (goes(decision) && before.contains(decision.info.id))
        decision.reasons.emplace_back("before a damaged extract");
    }
  }
  heedDamage(repository, list.damage, infos, decisions, questions);
  askAboutFall(repository, decisions, infos.back(), options.force, questions);
  decisions.insert(decisions.end(), of_extracts.begin(), of_extracts.end());
  settle(questions, options.force, decisions, report);
  for (auto first = decisions.begin(); first != decisions.end();) {
    const auto end = std::find_if(first, decisions.end(),
                                  [&](const Decision& each) { return each.info.source != first->info.source; });
    warnOfFallenProjects(repository, {std::exchange(first, end), end}, report);
  }
  report.decisions.insert(report.decisions.end(), decisions.begin(), decisions.end());
  return !questions.empty();
}

}  // namespace

std::string describeHolds(Repository& repository, const Listed& listed) {
  std::string text = "held";
  for (const Hold& hold : readHolds(repository, listed)) {
    if (!hold.reason.empty()) text += fmt::format(" {:?}", hold.reason);
  }
  return text;
}

void decideByPolicy(Repository& repository, const SnapshotList& list, const ForgetOptions& options,
                    ForgetReport& report) {
  if (!options.source.empty() && !list.by_source.contains(options.source))
    fail(Fault::kNotFound, "there is no snapshot of {}", options.source);
  const auto keepsLast = [](const auto& of) { return of.policy.counts.at(static_cast<size_t>(Period::kEach)) > 0; };
  if (list.is_vault && (keepsLast(options) || (options.classes && std::ranges::any_of(*options.classes, keepsLast)))) {
    fail(Fault::kUsage,
         "a vault refuses --keep-last, since its origin decides how many snapshots come. Give rules that go by time, "
         "such as --keep-daily");
  }
  std::vector<std::string> asking;
  for (const auto& [source, infos] : list.by_source) {
    // Extracts are there to outlast the usual policy.
    if (options.source.empty() ? !infos.back().extract_of.empty() : source != options.source) continue;
    if (planSource(repository, list, options, infos, report)) asking.push_back(source);
  }
  // Whoever answers for one source may know nothing of another.
  if (options.force && asking.size() > 1) {
    fail(Fault::kUsage, "--force is for one source, and would accept a sharp fall or another loss in {}: give --source",
         fmt::join(asking, " and "));
  }
}

}  // namespace sheaf
