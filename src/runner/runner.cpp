#include "runner/runner.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/location.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "engine/deadline.h"
#include "engine/run_clock.h"
#include "engine/survey.h"
#include "repository/run_folders.h"
#include "runner/backup_run.h"
#include "runner/fieldwork.h"
#include "runner/stopping.h"
#include "runner/supervisor.h"

namespace sheaf {
namespace {

constexpr Duration kDeadlineRenewal = 500ms;
// A run that has warned and then stands still keeps other sources waiting for a quarter of the night, within these
// bounds.
constexpr Duration kLeastHoldUp = 5s;
constexpr Duration kMostHoldUp = 10min;
constexpr Duration kOutlookInterval = 10s;
constexpr Duration kForecastInterval = 5min;

enum class Role : uint8_t { kDrives, kJoins };

bool isDirectory(const std::string& location) { return !location.empty() && parseLocation(location).isPath(); }

SiteAddress siteAddress(Caller& caller, const std::string& scratch) {
  return {caller.access(), scratch, isDirectory(scratch) ? scratch + "/ledger" : caller.access().ledger};
}

// Only what runs put there, as the user may have named a directory that holds other things.
void emptyScratch(const std::filesystem::path& scratch, const std::string& run) {
  std::error_code ignored;
  for (const char* folder : kRunFolders) {
    std::filesystem::remove_all(scratch / folder / run, ignored);
    std::filesystem::remove(scratch / folder, ignored);
  }
}

}  // namespace

struct Runner::State {
  State(Caller& caller, RunnerOptions given)
      : caller(caller), options(std::move(given)), address(siteAddress(caller, options.scratch)), site(address) {}

  RunReport work(const Run& run, Role role);
  // Keeps `seen` at the counts that the run has last acknowledged.
  JobMessage runJobs(const Run& run, Role role, std::string& stopped, Counters& seen);
  void setDeadline(const Run& run, bool closes_at_once);
  void upholdDeadline(const Run& run);
  void keepOutlook(const Run& run, Estimator& estimator);

  Caller& caller;
  RunnerOptions options;
  SiteAddress address;
  Site site;
  std::optional<Deadline::Window> window;  // of the run that it drives
  std::vector<std::string> ended;
};

JobMessage Runner::State::runJobs(const Run& run, Role role, std::string& stopped, Counters& seen) {
  std::vector<JobLaunch> launches;
  const uint64_t machine = randomNumber();
  for (JobOptions& job : planJobs(options, address.scratch.empty() ? address.access.ledger : address.scratch_ledger)) {
    job.watches &= role == Role::kDrives;
    job.machine = machine;
    job.keeps_time = role == Role::kDrives;
    launches.push_back({address, run, std::move(job)});
    launches.back().site.joins = role == Role::kJoins;
  }
  Estimator estimator;
  Instant moved_at = now();
  bool warned = false;
  Supervisor jobs(std::move(launches), [&, show = caller.watchRun(run)](const Notice& notice) {
    if (notice.kind == Notice::kProgress || notice.kind == Notice::kCheckpoint) {
      estimator.observe(notice.phase, notice.counters);
      if (!notice.counters.empty() && std::exchange(seen, notice.counters) != seen) moved_at = now();
    }
    warned |= notice.kind == Notice::kWarning;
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
  if (caller.others_wait && run.kind == kBackupKind) {
    helpers.spawn([&] {
      const Duration left = options.stop_at.empty() ? Duration::max() : timeUntil(options.stop_at);
      const Duration patience = std::clamp(left / 4, kLeastHoldUp, kMostHoldUp);
      while (!warned || now() - moved_at < patience) sleepFor(kHeartbeat);
      stopped = "it is held up, so the other sources have their turns first";
      caller.gave_way = true;
      jobs.stop(true);
    });
  }
  if (window && role == Role::kDrives) helpers.spawn([&] { upholdDeadline(run); });
  if (!options.stop_at.empty()) {
    helpers.spawn([&, wait = timeUntil(options.stop_at)] {
      sleepFor(wait);
      stopped = kOutOfTime;
      caller.stop_requested = true;
      jobs.stop(role == Role::kDrives);
    });
  }
  if (role == Role::kDrives) helpers.spawn([&] { keepOutlook(run, estimator); });
  return jobs.run();
}

// An earlier command's deadline binds no later one.
void Runner::State::setDeadline(const Run& run, bool closes_at_once) {
  window.reset();
  if (!options.stop_at.empty()) {
    const Time begin = wallClock();
    window = {begin, later(begin, timeUntil(options.stop_at)), options.winds_down};
  }
  if (!run.live()) return;
  changeDeadline(site.workspace(), run.id, [&](Deadline& deadline) { deadline = {window, closes_at_once}; });
}

// Of the commands that drive a run at one time, the earliest deadline holds.
void Runner::State::upholdDeadline(const Run& run) {
  const auto uphold = [this](Deadline& deadline) {
    if (!deadline.window || deadline.window->end > window->end) deadline.window = window;
  };
  while (true) {
    sleepFor(kDeadlineRenewal);
    try {
      changeDeadline(site.workspace(), run.id, uphold);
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
  const Counters before = surveyRun(site.workspace(), run).counters;
  RunReport report{
      .run = run, .failure = "stopped by the command that drives the run, or at its time", .exit = Exit::kIncomplete};
  Counters seen = before;
  const JobMessage last = runJobs(run, role, report.failure, seen);
  report.seconds = toSeconds(now() - started);

  if (last.ended) {
    report.run = *last.ended;
    const bool closed = report.run.state == Run::kClosed;
    report.failure = closed ? "" : "the run was aborted";
    report.exit = closed ? Exit::kComplete : Exit::kFailed;
    if (role == Role::kDrives) ended.push_back(run.id);
  } else {
    if (last.failure) {
      report.failure = last.failure->message;
      const Fault fault = last.failure->fault;
      if (!isResumable(fault)) report.exit = Exit::kFailed;
    }
    report.run.counters = seen;
    // The store may be why the run has stopped.
    constexpr Duration kSurveyPatience = 3s;
    try {
      within(kSurveyPatience, [&] {
        const RunSurvey survey = surveyRun(site.workspace(), run);
        if (survey.phase == RunSurvey::kEnded) {
          report.run.state = Run::kAborted;
        } else {
          report.run.counters = survey.counters;
        }
      });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the first failure is the one to tell
    }
  }
  // The record of a run that was given up lacks what its last stage had done.
  if (report.run.state == Run::kAborted) report.run.counters = seen;
  if (run.kind == kBackupKind && !report.run.live()) {
    reportStoredSnapshot(caller.repository(), decode<BackupParameters>(run.parameters), report);
  }
  report.counters = report.run.counters;
  for (auto& [name, amount] : report.counters) amount -= std::min(amount, counter(before, name));
  return report;
}

Runner::Runner(Caller& caller, RunnerOptions options) : state_(std::make_unique<State>(caller, std::move(options))) {}

Runner::~Runner() {
  if (!isDirectory(state_->options.scratch)) return;
  for (const std::string& run : state_->ended) emptyScratch(state_->options.scratch, run);
}

OpenedRun Runner::open(const RunRequest& request) {
  OpenedRun opened = openOrResume(workspace(), notingVantage(request), state_->site.factory());
  if (!opened.replaced.empty()) state_->ended.push_back(opened.replaced);
  if (!opened.remark.empty()) warnUser(opened.remark);
  return opened;
}

bool Runner::abandon(const Run& run) {
  if (!abortRun(workspace(), run.name, run.id)) return false;
  state_->ended.push_back(run.id);
  return true;
}

Workspace& Runner::workspace() { return state_->site.workspace(); }

RunReport Runner::drive(const Run& run) {
  state_->setDeadline(run, /*closes_at_once=*/false);
  return state_->work(run, Role::kDrives);
}

RunReport Runner::close(const Run& run) {
  state_->setDeadline(run, /*closes_at_once=*/true);
  return state_->work(run, Role::kDrives);
}

bool Runner::couldResume(const Run& run) {
  SegmentCache cache(workspace().store, workspace().sealer);
  Services services{run.id, workspace().sealer, cache};
  const std::unique_ptr<Program> program = state_->site.factory()(run.kind, run.parameters, services);
  return program->mayResume(run.parameters, {}).answer == Resumption::kResume;
}

RunReport Runner::join(const Run& run) { return state_->work(withParameters(workspace(), run), Role::kJoins); }

std::string defaultScratch(Caller& caller) {
  const char* cache = std::getenv("XDG_CACHE_HOME");
  const char* home = std::getenv("HOME");
  const bool has_cache = cache != nullptr && *cache == '/';
  // Root's shell and root's timers must agree. And under sudo the cache may be a user's, who could not use a folder
  // that root had made there.
  if (struct stat status{}; geteuid() == 0 && (has_cache ? stat(cache, &status) == 0 && status.st_uid != 0
                                                         : access("/var/cache", W_OK) == 0)) {
    return "/var/cache/sheaf/" + caller.access().id;
  }
  if (!has_cache && (home == nullptr || *home != '/')) {
    fail(Fault::kUsage, "there is no place for checkpoints: set HOME or XDG_CACHE_HOME, or give --scratch");
  }
  return fmt::format("{}{}/sheaf/{}", has_cache ? cache : home, has_cache ? "" : "/.cache", caller.access().id);
}

}  // namespace sheaf
