#include "cli/morning_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "backup/view_record.h"
#include "base/retry.h"
#include "cli/arguments/run_choice.h"
#include "cli/output/project_output.h"
#include "engine/survey.h"
#include "repository/config.h"
#include "runner/backup_run.h"
#include "upkeep/check/notes.h"
#include "upkeep/copy/alarm.h"
#include "upkeep/lock/inventories.h"

namespace sheaf {
namespace {

constexpr size_t kMostNamed = 5;
constexpr size_t kSourcesAtOnce = 8;
// These are those of the shipped alerts. One weekly upkeep may fail.
constexpr int64_t kDaysOfUpkeep = 15;
constexpr int64_t kDaysOfInventory = 7;
constexpr int64_t kLeastDaysLocked = 2;

Time daysAgo(int64_t days) { return {wallClock().seconds - days * 24 * 3600}; }
bool isStale(Time time, Time due) { return time < due || isInTheFuture(time); }

std::string someOf(std::vector<std::string> names) {
  const size_t more = names.size() - std::min(names.size(), kMostNamed);
  names.resize(names.size() - more);
  return fmt::format("{}{}", fmt::join(names, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

struct OpenRun {
  Run run;
  bool is_running = false;
};

std::vector<OpenRun> openRuns(Session& session) {
  const RunChoice any;
  const std::vector<std::unique_ptr<Runner>> places = any.places(session);
  std::vector<std::pair<Workspace*, Run>> runs;
  for (const std::unique_ptr<Runner>& place : places) {
    for (const Run& run : any.all(place->workspace())) runs.emplace_back(&place->workspace(), run);
  }
  std::vector<OpenRun> open;
  parallelFor(runs.size(), runs.size(), [&](size_t i) {
    const auto& [workspace, run] = runs[i];
    const bool is_running = isRunningOrStarting(*workspace, run);
    const Run now = findRun(*workspace, run.name).value_or(Run{});
    if (now.id == run.id && now.live()) open.push_back({run, is_running});
  });
  std::ranges::sort(open, {}, [](const OpenRun& each) { return each.run.name; });
  return open;
}

class SourceCheck {
 public:
  SourceCheck(Repository& repository, CheckedSource& source, Time due)
      : repository_(repository), source_(source), due_(due) {}

  std::vector<Concern> run(const OpenRun* backup, const std::vector<NightRecord>& nights) && {
    checkBackup(backup);
    if (!newest_) {
      add("unsaved", "It has no snapshot", "See `sheaf status`, or run `sheaf backup {}`", name_);
      return std::move(concerns_);
    }
    const bool is_late = checkAge();
    if (!tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, [&] { checkProjects(is_late); }); }))
      add("damage", "Its newest snapshot cannot be read", "Run `sheaf check`");
    checkDrill(nights.empty() ? newest_->nightTime() : nights.front().time);
    const Workspace workspace{repository_.store(), repository_.ledger(), repository_.sealer()};
    if (const size_t views = unreleasedViews(workspace, name_).size())
      add("view", fmt::format("{} of its views could not be released", views), "`sheaf status` names them");
    return std::move(concerns_);
  }

 private:
  template <typename... Args>
  void add(const char* kind, std::string message, fmt::format_string<Args...> next_step, Args&&... args) {
    concerns_.push_back({kind, name_, std::move(message), fmt::format(next_step, std::forward<Args>(args)...)});
  }

  void checkBackup(const OpenRun* backup) {
    if (backup != nullptr && backup->is_running) return;
    if (const std::optional<FailedBackup>& failure = source_.standing.failure) {
      add("failed",
          fmt::format("A backup failed at {}: {}", formatLocalTime(failure->time), sheaf::quoted(failure->message)),
          "Mend that, and repeat the backup");
    } else if (backup != nullptr) {
      add("stopped", fmt::format("The backup that began at {} has stopped", formatLocalTime(backup->run.started)),
          "Repeat its command, or give it up with `sheaf abort {}`", name_);
    }
  }

  // True if the whole source is late, so that its projects need not be named.
  bool checkAge() {
    if (newest_->arrival && isStale(newest_->arrival->pulled, due_)) {
      add("copy", fmt::format("Nothing has reached this copy since {}", formatLocalTime(newest_->arrival->pulled)),
          "Run `sheaf copy`, and check its origin");
      return true;
    }
    if (!isStale(newest_->nightTime(), due_)) return false;
    add("late", fmt::format("It is late: its newest snapshot is of {}", formatLocalTime(newest_->nightTime())),
        "See `sheaf status`, and whether its timer has fired");
    return true;
  }

  void checkProjects(bool is_late) {
    std::vector<Project> projects = readProjectsWithDamage(repository_, *newest_);
    sortWorstFirst(projects, due_);
    const std::vector<Vanished> vanished =
        vanishedSince(repository_, *newest_, projects, std::min(daysAgo(1), newest_->nightTime()));
    source_.projects = countProjects(projects, vanished, due_);
    checkLosses(projects, vanished);
    for (const ProjectState state : {ProjectState::kUnsaved, ProjectState::kLate, ProjectState::kInPart}) {
      if (source_.projects.of(state) == 0 || (is_late && state == ProjectState::kLate)) continue;
      std::vector<std::string> names;
      for (const auto& [path, row] : projects) {
        if (stateOf(row, due_) == state) names.push_back(shownProject(path));
      }
      add(projectStateName(state),
          fmt::format("{} {} {}{}: {}", names.size(), names.size() == 1 ? "project is" : "projects are",
                      state == ProjectState::kInPart ? "saved only " : "", projectStateText(state), someOf(names)),
          "`sheaf projects --source {0}` and `sheaf skipped latest --source {0}` tell what is lacking", name_);
    }
  }

  void checkLosses(const std::vector<Project>& projects, const std::vector<Vanished>& vanished) {
    const auto addLoss = [&](const char* kind, std::string message, const std::string& before) {
      add(kind, std::move(message), "If that was not meant, run `sheaf hold {}`, and restore from that snapshot",
          before);
    };
    size_t changed = 0;
    for (const auto& [path, row] : projects) {
      const MassChange* change = lastNightsMassChange(row, *newest_);
      if (change == nullptr || ++changed > kMostNamed) continue;
      const MassChange& first = row.mass_changes.front();
      if (&first == change) {
        addLoss("mass_change", massChangeSentence(path, *change), change->before);
      } else {
        add("mass_change", massChangeSentence(path, *change),
            "If that was a rollback, do nothing. Snapshot {} is from before this week's first such change",
            first.before);
      }
    }
    if (changed > kMostNamed) {
      add("mass_change", fmt::format("{} projects in all had a MASS CHANGE", changed),
          "`sheaf projects --source {}` names them", name_);
    }
    for (const auto& [night, named] : vanished) {
      std::vector<std::string> names(named.size());
      std::ranges::transform(named, names.begin(), shownProject, &Project::path);
      addLoss("vanished",
              fmt::format("{} {} VANISHED{}{}", night.projects, night.projects == 1 ? "project has" : "projects have",
                          names.empty() ? "" : ": ", someOf(names)),
              night.last_in);
    }
  }

  void checkDrill(Time first_night) {
    const std::optional<DrillRecord>& drill = source_.drill = loadDrillRecord(repository_, name_);
    if (drill && drill->failures > 0) {
      add("damage",
          fmt::format("{} files failed its restore drill of {}", drill->failures, formatLocalTime(drill->started)),
          "Run `sheaf check --read-data`, back up, and run `sheaf verify latest --source {}`", name_);
    } else if (isStale(drill ? drill->started : first_night, daysAgo(kDaysOfUpkeep))) {
      add("drill",
          drill ? "It has had no restore drill since " + formatLocalTime(drill->started)
                : "It has never had a restore drill",
          "Run `sheaf verify latest --source {}`, and see why the weekly upkeep has not", name_);
    }
  }

  Repository& repository_;
  CheckedSource& source_;
  const Time due_;
  const std::string& name_ = source_.standing.name;
  const std::optional<SnapshotInfo>& newest_ = source_.standing.newest;
  std::vector<Concern> concerns_;
};

void checkSpace(MorningCheck& all) {
  if (!all.space.isShort()) return;
  const std::optional<uint64_t> days = all.space.daysLeft();
  all.concerns.push_back(
      {"space", "",
       fmt::format("The store has only {} free{}", formatBytes(all.space.free.value()),
                   days ? fmt::format(", which lasts for {} day{}", *days, *days == 1 ? "" : "s") : ""),
       "See `sheaf stats`. Add space, or keep fewer snapshots with `sheaf forget --prune`"});
}

void checkLastCheck(MorningCheck& all) {
  const std::optional<CheckRecord>& check = all.check;
  Time first_night = wallClock();
  for (const auto& [source, nights] : all.nights) first_night = std::min(first_night, nights.front().time);
  if (check && check->problems > 0) {
    all.concerns.push_back(
        {"damage", "",
         fmt::format("The check of {} found {} problems", formatLocalTime(check->started), check->problems),
         "Run `sheaf check`, and do what it advises"});
  } else if (isStale(check ? check->started : first_night, daysAgo(kDaysOfUpkeep))) {
    all.concerns.push_back({"check", "",
                            check ? "The repository has not been checked since " + formatLocalTime(check->started)
                                  : "The repository has never been checked",
                            "Run `sheaf check`, and see why the weekly upkeep has not"});
  }
}

void checkVault(Repository& repository, std::vector<Concern>& concerns) {
  if (const std::optional<StoredInventory> inventory = newestStoredInventory(repository.store())) {
    const Time expiry{inventory->heading.first_expiry};
    if (isStale({inventory->made}, daysAgo(kDaysOfInventory)) || expiry < daysAgo(-kLeastDaysLocked)) {
      concerns.push_back({"lock", "",
                          fmt::format("The locks were last renewed at {}, until {}", formatLocalTime({inventory->made}),
                                      formatLocalTime(expiry)),
                          "Run `sheaf lock`"});
    }
  }
  if (!isSet(repository.store(), kVaultSetting)) return;
  for (const Hold& alarm : standingAlarms(repository, repository.listing())) {
    concerns.push_back({"alarm", alarm.snapshot.source,
                        fmt::format("Snapshot {} is held by an {}", alarm.snapshot.id, alarm.reason),
                        fmt::format("If the origin is sound, run `sheaf hold --release {}`", alarm.snapshot.id)});
  }
}

}  // namespace

MorningCheck checkRepository(Session& session, Time due) {
  session.requireLedgerAnswers();
  Repository& repository = session.repository();
  MorningCheck all;
  // First, so that a backup which ends meanwhile is seen as the one or the other.
  std::vector<OpenRun> runs = openRuns(session);
  for (const SourceStanding& standing : sourceStandings(repository, session.expectedSources()))
    all.sources.push_back({standing, session.retired_sources.contains(standing.name)});
  all.nights = nightsOf(repository, repository.snapshots([&](const Error& error) {
    all.concerns.push_back({"damage", "", sheaf::quoted(error.what()), "Run `sheaf check`"});
  }));
  all.space = measureSpace(repository, all.nights);
  all.check = loadCheckRecord(repository);
  if (all.check && all.check->started == Time{}) all.check.reset();

  if (all.sources.empty())
    all.concerns.push_back({"unsaved", "", "The repository has no snapshot", "See `sheaf status`"});
  checkSpace(all);
  checkLastCheck(all);
  checkVault(repository, all.concerns);
  std::set<std::string> of_sources;
  std::vector<std::vector<Concern>> by_source(all.sources.size());
  parallelFor(all.sources.size(), kSourcesAtOnce, [&](size_t i) {
    if (all.sources[i].is_retired) return;
    const std::string& name = all.sources[i].standing.name;
    const std::string run_name = *of_sources.insert(backupRunName(name)).first;
    const auto backup = std::ranges::find(runs, run_name, [](const OpenRun& each) { return each.run.name; });
    by_source[i] = SourceCheck(repository, all.sources[i], due)
                       .run(backup == runs.end() ? nullptr : &*backup,
                            all.nights.contains(name) ? all.nights.at(name) : std::vector<NightRecord>());
  });
  for (const auto& [run, is_running] : runs) {
    if (is_running || of_sources.contains(run.name)) continue;
    all.concerns.push_back(
        {"stopped", "", fmt::format("The {} run that began at {} has stopped", run.kind, formatLocalTime(run.started)),
         fmt::format("Repeat its command, or give it up with `sheaf abort {}`", run.name)});
  }
  for (const std::vector<Concern>& own : by_source) all.concerns.insert(all.concerns.end(), own.begin(), own.end());
  return all;
}

std::string headline(const MorningCheck& check) {
  const size_t count = check.concerns.size();
  return count == 0 ? "All is well" : fmt::format("{} {} attention", count, count == 1 ? "thing needs" : "things need");
}

}  // namespace sheaf
