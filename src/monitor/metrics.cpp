#include "monitor/metrics.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "backup/log_lag.h"
#include "backup/view_record.h"
#include "base/location.h"
#include "base/retry.h"
#include "browse/projects.h"
#include "engine/survey.h"
#include "monitor/pending.h"
#include "repository/config.h"
#include "store/versions.h"
#include "upkeep/check/notes.h"
#include "upkeep/copy/alarm.h"
#include "upkeep/lock/inventories.h"

namespace sheaf {
namespace {

class Gauges {
 public:
  template <typename Number>
  void set(const std::string& name, const char* help, Labels labels, Number value) {
    Gauge& gauge = gauges_.try_emplace(name, "sheaf_" + name, help).first->second;
    gauge.samples.push_back({std::move(labels), static_cast<double>(value)});
  }

  std::vector<Gauge> take() {
    std::vector<Gauge> all;
    all.reserve(gauges_.size());
    for (auto& [name, gauge] : gauges_) all.push_back(std::move(gauge));
    return all;
  }

 private:
  std::map<std::string, Gauge> gauges_;
};

void describeSource(Gauges& gauges, const std::string& name, const std::vector<SnapshotInfo>& snapshots) {
  const Labels source{{"source", name}};
  gauges.set("snapshots", "Snapshots kept", source, snapshots.size());
  if (snapshots.empty()) return;
  const SnapshotInfo& last = snapshots.back();
  if (last.arrival) {
    gauges.set("last_arrival_timestamp_seconds", "In a copy: when its newest snapshot came, by its own clock", source,
               last.arrival->pulled.seconds);
  }
  gauges.set("last_snapshot_complete", "1 if the newest snapshot is complete, 0 if it is partial or incomplete", source,
             last.verdict == Verdict::kComplete);
  gauges.set("last_snapshot_duration_seconds", "From its run's start to its end", source,
             last.finished.seconds - last.started.seconds);
  gauges.set("last_snapshot_files", "Its names that are not directories", source, last.files);
  gauges.set("last_snapshot_bytes", "The size of its files", source, last.bytes);
  if (last.bytes_added)
    gauges.set("last_snapshot_added_bytes", "What its run added to the store", source, *last.bytes_added);
  gauges.set("last_snapshot_skipped_files", "What it lists as skipped", source, last.skipped);
  gauges.set("last_snapshot_skipped_bytes", "The size of that", source, last.skipped_bytes);
  gauges.set("last_snapshot_errors", "What it could not read", source, last.errors);
  gauges.set("last_snapshot_unproved", "Its directories that did not hold still, or were not found", source,
             last.unproved);
  gauges.set("last_snapshot_out_of_reach",
             "Its entries that were on tape, locked, leased, behind a mount or not in the view", source,
             last.out_of_reach);

  const auto sound = std::ranges::find_if(snapshots.rbegin(), snapshots.rend(), &SnapshotInfo::isErrorFree);
  if (sound == snapshots.rend()) return;
  gauges.set("last_error_free_snapshot_timestamp_seconds",
             "The time of the newest snapshot with no errors and nothing pending", source, sound->time().seconds);

  const auto complete =
      std::ranges::find(snapshots.rbegin(), snapshots.rend(), Verdict::kComplete, &SnapshotInfo::verdict);
  if (complete == snapshots.rend()) return;
  gauges.set("last_complete_snapshot_timestamp_seconds", "The time of the newest complete snapshot's contents", source,
             complete->time().seconds);
  gauges.set("last_complete_snapshot_age_seconds", "The time since then", source,
             wallClock().seconds - complete->time().seconds);
}

void describePending(Gauges& gauges, Repository& repository, const SnapshotInfo& last) {
  const Labels source{{"source", last.source}};
  gauges.set("pending_entries", "What the newest snapshot's run did not get to", source, last.pending);
  gauges.set("pending_bytes", "The size of that, as far as it is known", source, last.pending_bytes);
  if (last.pending == 0) return;
  const auto age = [](Time since) { return wallClock().seconds - since.seconds; };
  gauges.set("pending_age_seconds", "For how long the oldest of it has waited", source,
             age(last.oldest_pending.value_or(last.started)));
  const PendingWork work = describePendingWork(repository, last);
  if (work.nights_left)
    gauges.set("pending_nights_left", "At least, at the last night's pace", source, *work.nights_left);
  for (const auto& [kind, shares] : {std::pair("directory", work.top_directories), {"owner", work.owners}}) {
    for (const PendingShare& share : shares) {
      // A label must be UTF-8, and a path need not be.
      const Labels labels{source.front(), {kind, absl::CHexEscape(share.name)}};
      const std::string name = fmt::format("pending_{}_", kind);
      gauges.set(name + "entries", "Pending entries, of the few with the most work", labels, share.entries);
      gauges.set(name + "bytes", "Their size, as far as it is known", labels, share.bytes);
      gauges.set(name + "age_seconds", "For how long the oldest of them has waited", labels, age(share.since));
    }
  }
}

void describeProjects(Gauges& gauges, Repository& repository, const SnapshotInfo& last) {
  constexpr size_t kNamed = 20;
  const Labels source{{"source", last.source}};
  gauges.set("last_snapshot_timestamp_seconds", "The time of the newest snapshot's night", source,
             last.nightTime().seconds);
  std::vector<Project> projects = readProjectsWithDamage(repository, last);
  const Time due = usualDueTime();
  const ProjectCounts counts = countProjects(projects, vanishedSince(repository, last, projects, due), due);
  gauges.set("projects_vanished", "That a backup of the last 36 hours has no longer found", source, counts.vanished);
  for (size_t state = 0; state < kProjectStates; ++state) {
    gauges.set("projects", "In each state; a project is late after 36 hours",
               {source.front(), {"state", projectStateName(static_cast<ProjectState>(state))}},
               counts.by_state.at(state));
  }
  std::erase_if(projects, [](const Project& project) { return project.row.gone; });
  std::ranges::sort(projects, {}, [](const Project& project) { return std::tie(project.row.saved, project.path); });
  projects.resize(std::min(projects.size(), kNamed));
  for (const auto& [path, row] : projects) {
    gauges.set("project_saved_timestamp_seconds", "Of the few that were saved longest ago; 0 for never",
               {source.front(), {"project", absl::CHexEscape('/' + path)}}, row.saved.value_or(Time{}).seconds);
  }
}

void describeSchedule(Gauges& gauges, const ExpectedSources& expected, const SnapshotInfo& last) {
  if (isScheduled(expected, last)) return;
  gauges.set("source_unscheduled", "1 if the configuration names only other sources", {{"source", last.source}}, 1);
}

void describeAlarms(Gauges& gauges, const std::vector<SnapshotInfo>& heads, const std::vector<Hold>& alarms) {
  std::map<std::string, size_t> counts;
  for (const SnapshotInfo& head : heads) counts[head.source] = 0;
  for (const Hold& alarm : alarms) ++counts[alarm.snapshot.source];
  for (const auto& [source, count] : counts)
    gauges.set("vault_alarms", "Snapshots that are held since a pull dropped much of them", {{"source", source}},
               count);
}

// Whether the bucket was made for `sheaf lock`. Credentials that may not ask cannot lock either.
bool awaitsLocks(const std::string& location) {
  bool awaits = false;
  if (parseLocation(location).isPath()) return false;
  tolerate(Fault::kDenied,
           [&] { awaits = openVersionedStore(location).versions->locking() == BucketVersions::Locking::kOnRequest; });
  return awaits;
}

void describeInventory(Gauges& gauges, const StoredInventory& inventory) {
  gauges.set("last_inventory_timestamp_seconds", "When `sheaf lock` last made one; 0 for never", {}, inventory.made);
  gauges.set("last_inventory_expiry_timestamp_seconds", "When its first lock ends", {}, inventory.heading.first_expiry);
}

void describeCheck(Gauges& gauges, const CheckRecord& check) {
  gauges.set("last_check_timestamp_seconds", "When the last check began", {}, check.started.seconds);
  gauges.set("last_check_problems", "The problems that it found", {}, check.problems);
  gauges.set("last_check_damaged_files", "The damaged files that it found", {}, check.damaged_files);
}

void describeDrill(Gauges& gauges, const std::string& source, const DrillRecord& drill) {
  const Labels labels{{"source", source}};
  gauges.set("last_drill_timestamp_seconds", "When the last restore drill began", labels, drill.started.seconds);
  gauges.set("last_drill_failures", "The files that failed in it", labels, drill.failures);
}

void describeReviews(Gauges& gauges, const std::string& source, const RunFacts& facts) {
  const Labels labels{{"source", source}};
  gauges.set("last_snapshot_missed_changes", "Changes that its rolling rescan found, and the log had not shown", labels,
             facts.missed_changes);
  gauges.set("rolling_rescan_late", "1 if the last run left an entry without a look for twice --rescan-every", labels,
             facts.rescan_is_late);
  if (!facts.oldest_review) return;
  gauges.set("oldest_look_age_seconds", "No entry has gone without a look for longer", labels,
             wallClock().seconds - facts.oldest_review->seconds);
}

void describeLogs(Gauges& gauges, const std::string& source, const std::vector<LogLag>& logs) {
  for (const auto& [log, records] : logs) {
    const Labels labels{{"source", source}, {"server", log}};
    gauges.set("log_gap", "1 if the change log has lost its place, so that the next run is a rescan", labels, !records);
    if (records) gauges.set("log_lag_records", "Change log records since the newest snapshot", labels, *records);
  }
}

// Returns the open backups.
std::vector<Run> describeRuns(Gauges& gauges, Workspace workspace) {
  std::vector<Run> backups;
  for (const Run& run : listRuns(workspace)) {
    const Labels labels{{"run", run.name}};
    gauges.set("run_open", "1 while the run is incomplete", labels, run.live());
    if (!run.live()) continue;
    if (run.kind == kBackupKind && run.legible()) backups.push_back(run);
    const RunSurvey survey = surveyRun(workspace, run);
    gauges.set("run_phase", "1 for the open run's phase", {labels.front(), {"phase", survey.phase}}, 1);
    gauges.set("run_start_timestamp_seconds", "When the open run began", labels, run.started.seconds);
    gauges.set("run_open_shards", "Its shards with work left", labels, survey.open.size());
    gauges.set("run_saved_files", "Its acknowledged files", labels, counter(survey.counters, "files"));
    gauges.set("run_read_bytes", "The bytes that it has read", labels, counter(survey.counters, "bytes_read"));
    gauges.set("run_stored_bytes", "The bytes that it has stored", labels, counter(survey.counters, "bytes_stored"));
  }
  return backups;
}

}  // namespace

std::vector<Gauge> collectMetrics(const std::function<RepositoryAccess()>& open, const ExpectedSources& expected,
                                  const std::function<void(std::string_view)>& warn) {
  Gauges gauges;
  const auto succeeds = [&](const std::function<void()>& collect) {
    try {
      collect();
      return true;
    } catch (const Error& error) {
      warn(error.what());
      return false;
    }
  };
  const auto setUp = [&](const char* part, const std::string& source, bool up) {
    gauges.set("up", "1 if this part could be read", {{"part", part}, {"source", source}}, up);
  };
  const auto attempt = [&](const char* part, const std::string& source, const std::function<void()>& collect) {
    setUp(part, source, succeeds(collect));
  };

  RepositoryAccess access;
  if (!succeeds([&] { access = open(); })) {
    setUp("store", "", false);
    return gauges.take();
  }
  Repository repository(access);
  std::vector<SnapshotInfo> heads;
  std::vector<Run> open_backups;
  attempt("ledger", "", [&] {
    // What a backup demands of it.
    repository.requireOwnLedger();
    requireRecordedLedger(repository);
    heads = repository.heads();
    const Workspace workspace{repository.store(), repository.ledger(), repository.sealer()};
    open_backups = describeRuns(gauges, workspace);
    for (const SnapshotInfo& head : heads) {
      if (const size_t count = unreleasedViews(workspace, head.source).size())
        gauges.set("unreleased_views", "Views whose --release-view has failed", {{"source", head.source}}, count);
    }
    repository.ledger().requireRoom();
  });
  std::map<std::string, std::vector<SnapshotInfo>> sources;
  bool is_vault = false;
  attempt("store", "", [&] {
    // A store that has been emptied lists as a healthy one does.
    const std::optional<Config> config = readConfig(repository.store());
    if (!config || config->id != access.id)
      fail(Fault::kNotFound, "{} holds the repository no longer", access.location);
    is_vault = config->features.to_write.contains(kVaultSetting);
    const std::vector<Listed> listing = repository.listingUpTo(heads);
    for (const SnapshotInfo& info : repository.describe(listing)) {
      // An extract is as old as its class wants.
      if (info.extract_of.empty()) sources[info.source].push_back(info);
    }
    const std::optional<StoredInventory> inventory = newestStoredInventory(repository.store());
    if (inventory || (is_vault && awaitsLocks(access.location)))
      describeInventory(gauges, inventory.value_or(StoredInventory{}));
    if (is_vault) describeAlarms(gauges, heads, standingAlarms(repository, listing));
    std::vector<SnapshotInfo> newest;
    newest.reserve(sources.size());
    for (const auto& [source, snapshots] : sources) newest.push_back(snapshots.back());
    for (const std::string& source : unsavedSources(expected, newest)) describeSource(gauges, source, {});
    if (const std::optional<CheckRecord> check = loadCheckRecord(repository); check && check->started != Time{})
      describeCheck(gauges, *check);
    for (const auto& [source, snapshots] : sources) {
      describePending(gauges, repository, snapshots.back());
      describeProjects(gauges, repository, snapshots.back());
      if (const std::optional<DrillRecord> drill = loadDrillRecord(repository, source))
        describeDrill(gauges, source, *drill);
    }
  });
  for (const auto& [source, snapshots] : sources) {
    describeSource(gauges, source, snapshots);
    describeSchedule(gauges, expected, snapshots.back());
    attempt("log", source, [&] {
      describeReviews(gauges, source, repository.load(snapshots.back()).facts);
      // The origin says where a source is.
      if (!is_vault) describeLogs(gauges, source, logLag(repository, access.id, snapshots.back()));
    });
  }
  // A first run can take weeks, and has no snapshot to speak for its log.
  for (const Run& run : open_backups) {
    const std::string source = run.name.substr(run.name.find('-') + 1);
    if (sources.contains(source)) continue;
    attempt("log", source, [&] {
      Workspace workspace{repository.store(), repository.ledger(), repository.sealer()};
      const Bytes state = loadStage(workspace, run).state;
      const auto parameters = decode<BackupParameters>(withParameters(workspace, run).parameters);
      if (!state.empty()) describeLogs(gauges, source, logLag(parameters, state));
    });
  }
  return gauges.take();
}

}  // namespace sheaf
