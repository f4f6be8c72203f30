#include "runner/runner.h"

#include <sys/eventfd.h>
#include <sys/stat.h>

#include <csignal>
#include <filesystem>

#include "base/location.h"
#include "base/warnings.h"
#include "engine/survey.h"
#include "repository/run_folders.h"
#include "runner/backup_run.h"
#include "runner/deadline.h"
#include "runner/fieldwork.h"
#include "runner/supervisor.h"

namespace sheaf {
namespace {

// Turns the first SIGINT or SIGTERM into an event; the second ends the process.
class Interruption {
 public:
  Interruption() {
    struct sigaction action{};
    action.sa_handler = [](int) { eventfd_write(kEvent.get(), 1); };
    action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
    for (const int signal : kSignals) sigaction(signal, &action, nullptr);
  }
  ~Interruption() {
    for (const int signal : kSignals) std::signal(signal, SIG_DFL);
  }

  static void wait() { waitReadable(kEvent.get()); }

 private:
  static constexpr std::array kSignals{SIGINT, SIGTERM};
  static inline const Descriptor kEvent{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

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
  void keepOutlook(const Run& run, Estimator& estimator);

  Caller& caller;
  RunnerOptions options;
  SiteAddress address;
  Site site;
  std::vector<std::string> ended;
};

JobMessage Runner::State::runJobs(const Run& run, Role role, std::string& stopped, Counters& seen) {
  std::vector<JobLaunch> launches;
  for (JobOptions& job : planJobs(options, address.scratch.empty() ? address.access.ledger : address.scratch_ledger)) {
    job.watches &= role == Role::kDrives;
    job.keeps_time = role == Role::kDrives;
    launches.push_back({address, run, std::move(job)});
    launches.back().site.joins = role == Role::kJoins;
  }
  Estimator estimator;
  uint64_t files = 0;
  Supervisor jobs(std::move(launches), [&, show = caller.watchRun(run)](const Notice& notice) {
    files = std::max(files, counter(notice.counters, "files"));
    if (notice.kind == Notice::kProgress || notice.kind == Notice::kCheckpoint) {
      estimator.observe(notice.phase, notice.counters);
      if (!notice.counters.empty()) seen = notice.counters;
    }
    show(notice, estimator.outlook());
  });
  const Interruption interruption;
  Group helpers;
  helpers.spawn([&] {
    Interruption::wait();
    stopped = "interrupted";
    caller.stop_requested = true;
    jobs.stop(false);
  });
  if (!options.stop_at.empty() && options.winds_down && role == Role::kDrives) {
    helpers.spawn([&] { windDownBefore(site.workspace(), run.name, timeUntil(options.stop_at), files); });
  }
  if (!options.stop_at.empty()) {
    helpers.spawn([&, wait = timeUntil(options.stop_at)] {
      sleepFor(wait);
      stopped = "stopped at the time that --stop-at gave";
      caller.stop_requested = true;
      jobs.stop(role == Role::kDrives);
    });
  }
  if (role == Role::kDrives) helpers.spawn([&] { keepOutlook(run, estimator); });
  return jobs.run();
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
  RunReport report{.run = run, .failure = "stopped by the command that drives the run", .exit = Exit::kIncomplete};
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
RunReport Runner::drive(const Run& run) { return state_->work(run, Role::kDrives); }
RunReport Runner::join(const Run& run) { return state_->work(withParameters(workspace(), run), Role::kJoins); }

std::string defaultScratch(Caller& caller) {
  const char* cache = std::getenv("XDG_CACHE_HOME");
  const char* home = std::getenv("HOME");
  const char* base = cache != nullptr && *cache == '/' ? cache : home;
  if (base == nullptr || *base != '/') {
    fail(Fault::kUsage, "there is no place for checkpoints: set HOME or XDG_CACHE_HOME, or give --scratch");
  }
  // Under sudo it may be a user's, who could not use a folder that root had made there.
  if (struct stat status{}; geteuid() == 0 && stat(base, &status) == 0 && status.st_uid != 0) {
    return "/var/cache/sheaf/" + caller.access().id;
  }
  return fmt::format("{}{}/sheaf/{}", base, base == cache ? "" : "/.cache", caller.access().id);
}

}  // namespace sheaf
