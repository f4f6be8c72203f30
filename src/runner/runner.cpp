#include "runner/runner.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "base/location.h"
#include "base/process.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "engine/deadline.h"
#include "engine/losses.h"
#include "engine/run_clock.h"
#include "engine/survey.h"
#include "runner/awaiting.h"
#include "runner/backup_run.h"
#include "runner/cache_folder.h"
#include "runner/fieldwork.h"
#include "runner/scratch_tables.h"
#include "runner/stopping.h"
#include "runner/supervisor.h"

namespace sheaf {
namespace {

constexpr Duration kDeadlineRenewal = 500ms;
// A run that has lasted so long takes up the cores that other sources have left.
constexpr Duration kGrowthInterval = 2s;
constexpr Duration kOutlookInterval = 10s;
constexpr Duration kForecastInterval = 5min;

constexpr Duration kLossPatience = 30s;
constexpr std::string_view kStoppedByDriver = "stopped by the command that drives the run, or at its time";

enum class Role : uint8_t { kDrives, kJoins };

bool isDirectory(const std::string& location) { return !location.empty() && parseLocation(location).isPath(); }

SiteAddress siteAddress(Caller& caller, const std::string& scratch) {
  return {caller.access(), scratch, isDirectory(scratch) ? scratch + "/ledger" : caller.access().ledger};
}

// Within a phase none falls, whatever a lead says whose run has just been given up.
void takeCounts(RunSurvey& seen, const Notice& notice) {
  if (notice.counters.empty()) return;
  const Counters before = std::exchange(seen.counters, notice.counters);
  if (std::exchange(seen.phase, notice.phase) != notice.phase) return;
  for (const auto& [name, amount] : before) seen.counters[name] = std::max(amount, seen.counters[name]);
}

// Whether the path gives errors or no answer for that long. A thread that asks may be left behind.
bool staysDown(const std::string& path, Duration patience) {
  for (const Instant end = now() + patience; now() < end; sleepFor(kDeadlineRenewal)) {
    std::optional<Lookup> answer;
    offload([&, left = end - now()] { answer = lookUp(parseLocation(path), left); });
    if (answer && answer->error == 0) return false;
  }
  return true;
}

// As after a user or a cleaner has emptied the cache.
bool hasLostScratch(Workspace& workspace, const Run& run) {
  if (!workspace.is_scratch) return false;
  bool lost = false;
  try {
    within(kLossPatience, [&] {
      const std::optional<Run> latest = findRun(workspace, run.name);
      lost = !latest || (latest->id == run.id && latest->live() && findLoss(workspace, *latest));
    });
  } catch (const Error& error) {
    return isLoss(error);
  }
  return lost;
}

}  // namespace

struct Runner::State {
  State(Caller& caller, RunnerOptions given)
      : caller(caller), options(std::move(given)), address(siteAddress(caller, options.scratch)), site(address) {}

  RunReport work(const Run& run, Role role);
  // Keeps `seen` at the counts that the run has last acknowledged.
  JobMessage runJobs(const Run& run, Role role, std::string& stopped, RunSurvey& seen);
  void setDeadline(const Run& run, bool closes_at_once);
  void upholdDeadline(const Run& run, const Estimator& estimator);
  void keepOutlook(const Run& run, Estimator& estimator);
  void awaitLossOfSource(const RunSurvey& seen) const;

  Caller& caller;
  RunnerOptions options;
  SiteAddress address;
  Site site;
  std::optional<Deadline::Window> window;  // of the run that it drives
  std::string run_of_window;
  bool met_earlier_deadline = false;
  std::string mounted_source;  // during drive()
  bool lost_source = false;
  ScratchTables scratch{isDirectory(options.scratch) ? options.scratch : "", hostName()};
};

JobMessage Runner::State::runJobs(const Run& run, Role role, std::string& stopped, RunSurvey& seen) {
  const uint64_t machine = randomNumber();
  const auto plan = [&](unsigned cores, bool watches) {
    std::vector<JobLaunch> launches;
    const std::string& ledger = address.scratch.empty() ? address.access.ledger : address.scratch_ledger;
    for (JobOptions& job : planJobs(options, ledger, cores)) {
      job.watches &= watches;
      job.machine = machine;
      job.drives = role == Role::kDrives;
      launches.push_back({address, run, std::move(job)});
      launches.back().site.joins = role == Role::kJoins;
    }
    return launches;
  };
  Estimator estimator;
  unsigned cores = caller.cores;
  Supervisor jobs(plan(cores, role == Role::kDrives), [&, show = caller.watchRun(run)](const Notice& notice) {
    if (notice.kind == Notice::kProgress || (notice.kind == Notice::kCheckpoint && !notice.of_background_tasks)) {
      estimator.observe(notice.phase, notice.counters);
      takeCounts(seen, notice);
    }
    show(notice, estimator.outlook());
  });
  const Interruption interruption;
  Group helpers;
  helpers.spawn([&] {
    Interruption::wait();
    stopped = kInterrupted;
    caller.stop_requested = true;
    jobs.stop(false);
  });
  if (cores != 0 && options.jobs == 0) {
    helpers.spawn([&] {
      while (true) {
        sleepFor(kGrowthInterval);
        if (caller.cores < cores + std::max(options.walkers, 1U)) continue;
        for (JobLaunch& launch : plan(caller.cores - cores, /*watches=*/false)) jobs.add(std::move(launch));
        cores = caller.cores;
      }
    });
  }
  if (role == Role::kDrives && (window || run.kind == kBackupKind))
    helpers.spawn([&] { upholdDeadline(run, estimator); });
  if (!options.stop_at.empty()) {
    helpers.spawn([&, wait = timeUntil(options.stop_at) + (lost_source ? kOvertime : 0s)] {
      sleepFor(wait);
      stopped = kOutOfTime;
      caller.stop_requested = true;
      jobs.stop(role == Role::kDrives);
    });
  }
  if (!mounted_source.empty() && window && window->winds_down) {
    helpers.spawn([&] {
      awaitLossOfSource(seen);
      if (stopped != kStoppedByDriver) return;
      stopped = kOutOfTime;
      lost_source = true;
      jobs.stop(true);
    });
  }
  if (role == Role::kDrives) helpers.spawn([&] { keepOutlook(run, estimator); });
  return jobs.run();
}

// Returns once the run is to wind down at once, and for the night's patience neither the source nor any machine has
// stirred.
void Runner::State::awaitLossOfSource(const RunSurvey& seen) const {
  const Duration patience = static_cast<int64_t>(options.patience_ms) * 1ms;
  const Deadline deadline{window};
  while (deadline.windDown(later(wallClock(), patience), counter(seen.counters, "files")) != WindDown::kAtOnce)
    sleepFor(kDeadlineRenewal);
  for (;; sleepFor(kDeadlineRenewal)) {
    const Counters before = seen.counters;
    if (staysDown(mounted_source, patience) && seen.counters == before) return;
  }
}

// An earlier command's deadline binds no later one.
void Runner::State::setDeadline(const Run& run, bool closes_at_once) {
  if (!options.stop_at.empty() && std::exchange(run_of_window, run.id) != run.id) {
    const Time begin = wallClock();
    window = {begin, later(begin, timeUntil(options.stop_at)), options.winds_down};
  }
  if (!run.live()) return;
  Deadline own{window, closes_at_once};
  if (run.kind == kBackupKind && decode<BackupParameters>(run.parameters).patience_ms != options.patience_ms)
    own.patience_ms = options.patience_ms;
  changeDeadline(site.workspace(), run.id, [&](Deadline& deadline) { deadline = own; });
}

// Of the commands that drive a run at one time, the earliest deadline holds.
void Runner::State::upholdDeadline(const Run& run, const Estimator& estimator) {
  Instant tried_until;
  const auto uphold = [&](Deadline& deadline) {
    met_earlier_deadline |= deadline.window && (!window || deadline.window->end < window->end);
    // Somebody wants it ended, and not only in time.
    met_earlier_deadline &= !deadline.closes_at_once;
    if (!window) return;
    if (const std::optional<uint64_t> left = estimator.outlook().seconds_left; left && now() >= tried_until)
      tried_until = now() + deadline.hurryIfLate(wallClock(), static_cast<int64_t>(*left) * 1s);
    if (deadline.window && deadline.window->end <= window->end) return;
    deadline.window = window;
    deadline.patience_ms = options.patience_ms;
  };
  for (bool has_noted = false;;) {
    sleepFor(kDeadlineRenewal);
    try {
      changeDeadline(site.workspace(), run.id, uphold);
      if (has_noted || !met_earlier_deadline || run.kind != kBackupKind) continue;
      noteSequel(site.workspace(), run);
      has_noted = true;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the jobs tell of any trouble that matters
    }
  }
}

// Often at first, and then seldom. A short run is over before it starts.
void Runner::State::keepOutlook(const Run& run, Estimator& estimator) {
  uint64_t forecast_stamp = 0;
  Instant forecast_at;
  for (Duration pause = 1s;; pause = std::min(pause + 1s, kOutlookInterval)) {
    sleepFor(pause);
    try {
      const Run latest = findRun(site.workspace(), run.name).value_or(run);
      if (latest.id != run.id || !latest.live()) return;
      // What kind of run it is shows once it has left its first stage, and changes only after a gap in a log.
      if (latest.stamp != forecast_stamp && (forecast_stamp <= 1 || now() - forecast_at > kForecastInterval)) {
        estimator.expect(forecastRun(caller.repository(), run, loadStage(site.workspace(), latest)));
        forecast_stamp = latest.stamp;
        forecast_at = now();
      }
      shareOutlook(site.workspace(), run, estimator.outlook());
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the jobs tell of any trouble that matters
    }
  }
}

RunReport Runner::State::work(const Run& run, Role role) {
  const Instant started = now();
  RunSurvey seen = surveyRun(site.workspace(), run);
  const Counters before = seen.counters;
  RunReport report{.run = run, .failure = std::string(kStoppedByDriver), .exit = Exit::kIncomplete};
  const JobMessage last = runJobs(run, role, report.failure, seen);
  report.seconds = toSeconds(now() - started);

  bool is_stuck = false;
  bool may_be_published = false;
  if (last.ended) {
    report.run = *last.ended;
    report.run.parameters = run.parameters;
    report.costs = unpackCosts(report.run.counters);
    const bool closed = report.run.state == Run::kClosed;
    const auto load = [&] { report.run.result = loadResult(site.workspace(), report.run); };
    if (closed && role == Role::kDrives) load();
    report.failure = closed ? "" : "the run was aborted";
    report.exit = closed ? Exit::kComplete : Exit::kFailed;
    if (role == Role::kDrives) scratch.discard(run.id);
    if (closed && role == Role::kJoins && !tolerate(Fault::kNotFound, load)) {
      report.failure = kEndedWithoutTrace;
      report.exit = Exit::kIncomplete;
    }
  } else {
    if (last.failure) {
      report.failure = last.failure->message;
      const Fault fault = last.failure->fault;
      report.met_fault = true;
      report.lacks_room = fault == Fault::kNoSpace;
      if (!isResumable(fault)) report.exit = Exit::kFailed;
      is_stuck = fault == Fault::kDamaged || fault == Fault::kNotFound;
    }
    report.run.counters = seen.counters;
    // The store may be why the run has stopped.
    constexpr Duration kSurveyPatience = 3s;
    try {
      within(kSurveyPatience, [&] {
        const RunSurvey survey = surveyRun(site.workspace(), run);
        if (survey.phase == RunSurvey::kEnded) {
          report.run.state = Run::kAborted;
        } else {
          report.run.counters = survey.counters;
          may_be_published = survey.decided && !last.failure;
          is_stuck |= survey.decided && report.exit == Exit::kFailed;
        }
      });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the first failure is the one to tell
    }
  }
  if (!last.ended && report.exit == Exit::kFailed && hasLostScratch(site.workspace(), run)) {
    report.failure = fmt::format("the run's checkpoints in {} have been removed or damaged", options.scratch);
    report.exit = Exit::kIncomplete;
    report.run.state = Run::kAborted;
  }
  if (is_stuck && report.run.live() && report.failure.find("sheaf abort") == std::string::npos) {
    report.failure += fmt::format(" (if that lasts, `sheaf abort {}{}` gives the run up)", run.name,
                                  options.scratch.empty() ? "" : " --scratch " + options.scratch);
  }
  // The record of a run that was given up lacks what its last stage had done.
  if (report.run.state == Run::kAborted) report.run.counters = seen.counters;
  if (run.kind == kBackupKind && (!report.run.live() || may_be_published)) {
    reportStoredSnapshot(caller.repository(), decode<BackupParameters>(run.parameters), report);
  }
  report.counters = report.run.counters;
  for (auto& [name, amount] : report.counters) amount -= std::min(amount, counter(before, name));
  return report;
}

Runner::Runner(Caller& caller, RunnerOptions options) : state_(std::make_unique<State>(caller, std::move(options))) {
  // As a cleaner of old files leaves them.
  if (isDirectory(state_->options.scratch)) abortDamagedRuns(workspace());
}

Runner::~Runner() = default;

OpenedRun Runner::open(const RunRequest& request) {
  // `join` leaves the tables of a run that it has ended.
  const std::optional<Run> last = findRun(workspace(), request.name);
  RunRequest whole = notingVantage(request);
  whole.set_deadline = [this](const Run& run) { state_->setDeadline(run, /*closes_at_once=*/false); };
  OpenedRun opened = openOrResume(workspace(), whole, state_->site.factory());
  state_->scratch.use(opened.run.id);
  if (last && last->id != opened.run.id) state_->scratch.discard(last->id);
  if (!opened.replaced.empty()) state_->scratch.discard(opened.replaced);
  if (!opened.remark.empty()) warnUser(opened.remark);
  return opened;
}

bool Runner::abandon(const Run& run) {
  if (!(run.state == Run::kDecided && run.legible() ? disownRun(workspace(), run)
                                                    : abortRun(workspace(), run.name, run.id)))
    return false;
  state_->scratch.discard(run.id);
  return true;
}

Workspace& Runner::workspace() { return state_->site.workspace(); }

RunReport Runner::drive(const Run& run, const std::string& mounted_source) {
  state_->mounted_source = mounted_source;
  state_->lost_source = false;
  const absl::Cleanup driven = [&] { state_->mounted_source.clear(); };
  for (bool had_met_one = false;; had_met_one = true) {
    state_->setDeadline(run, /*closes_at_once=*/false);
    state_->met_earlier_deadline = false;
    RunReport report = state_->work(run, Role::kDrives);
    const bool has_met_one = state_->met_earlier_deadline && run.kind == kBackupKind;
    report.met_earlier_deadline = had_met_one || has_met_one;
    report.lost_source = state_->lost_source && report.failure == kOutOfTime && report.run.live();
    // That stops all jobs, but ends only the other command's night.
    if (!has_met_one || report.failure != kStoppedByDriver || !report.run.live()) return report;
  }
}

RunReport Runner::close(const Run& run) {
  // The deadline of another command that drives the run stops all jobs, but binds only that command.
  while (true) {
    state_->setDeadline(run, /*closes_at_once=*/true);
    RunReport report = state_->work(run, Role::kDrives);
    if (report.failure != kStoppedByDriver) return report;
  }
}

bool Runner::couldResume(const Run& run) {
  SegmentCache cache(workspace().store, workspace().sealer);
  Services services{run.id, workspace().sealer, cache};
  const std::unique_ptr<Program> program = state_->site.factory()(run.kind, run.parameters, services);
  return program->mayResume(run.parameters, {}).answer == Resumption::kResume;
}

RunReport Runner::join(const Run& run) {
  Run whole;
  try {
    whole = withParameters(workspace(), run);
  } catch (const Error& error) {
    // The next run of that name removes them.
    if (error.fault() != Fault::kNotFound || findRun(workspace(), run.name).value_or(run).id == run.id) throw;
    return {.run = run, .failure = kEndedWithoutTrace, .exit = Exit::kIncomplete};
  }
  state_->scratch.use(run.id);
  return state_->work(whole, Role::kJoins);
}

std::string defaultScratch(Caller& caller) {
  const std::string cache = userCacheFolder();
  if (cache.empty())
    fail(Fault::kUsage, "there is no place for checkpoints: set HOME or XDG_CACHE_HOME, or give --scratch");
  return cache + '/' + caller.access().id;
}

}  // namespace sheaf
