#include "runner/supervisor.h"

#include "base/retry.h"

namespace sheaf {
namespace {

constexpr Duration kMostTimeToStop = 10s;
// A job that keeps dying this soon after its start is not replaced for ever.
constexpr Duration kShortLife = 2s;
constexpr int kMaxShortLives = 10;
constexpr Duration kWaitForRoom = 60s;
// The last job that is not waiting for room tries this often.
constexpr int kMostLastTries = 3;

}  // namespace

Supervisor::Supervisor(std::vector<JobLaunch> launches, std::function<void(const Notice&)> show)
    : launches_(std::move(launches)), show_(std::move(show)) {}

void Supervisor::stop(bool all) {
  stop_ = JobStop{all};
  changed_.notifyAll();
}

void Supervisor::add(JobLaunch launch) {
  if (jobs_ == nullptr) return;
  ++running_;
  jobs_->spawn([this, launch = std::move(launch)] {
    try {
      keepRunning(launch);
    } catch (const Error& error) {
      outcome_.failure = {error.fault(), error.what()};
    }
    --running_;
    changed_.notifyAll();
  });
}

JobMessage Supervisor::run() {
  Group jobs;
  jobs_ = &jobs;
  for (const JobLaunch& launch : launches_) add(launch);
  const auto over = [this] { return running_ == 0 || outcome_.ended || outcome_.failure; };
  changed_.await([&] { return over() || stop_; });
  jobs_ = nullptr;
  changed_.awaitFor(kMostTimeToStop, over);
  // The last notices may still be on their way from a job that watches.
  if (outcome_.ended) changed_.awaitFor(1s, [this] { return watched_to_the_end_ || running_ == 0; });
  awaitDescendants([&] { jobs.cancel(); });
  return outcome_;
}

void Supervisor::keepRunning(JobLaunch launch) {
  const std::string host = launch.options.name;
  int last_tries = 0;
  for (int short_lives = 0; !stop_; changed_.awaitFor(kRetryPause, [this] { return stop_.has_value(); })) {
    const Instant started = now();
    launch.options.name = fmt::format("{}-{}", host, randomName().substr(0, 6));
    launch.site.logins = ledgerLogins();
    launch.site.approaches = storeApproaches();
    if (const std::optional<JobMessage> message = runOnce(launch)) {
      const JobMessage& last = *message;
      if (last.starved) {
        if (now() - started > kWaitForRoom) last_tries = 0;
        waitForRoom(last.failure.value(), last_tries);
        launch.options.watches |= last_tries > 0 && launches_.front().options.watches;
        continue;
      }
      if (last.ended || (last.failure && !outcome_.ended && !outcome_.failure)) outcome_ = last;
      watched_to_the_end_ |= launch.options.watches;
      return;
    }
    show_({.kind = Notice::kWarning, .message = fmt::format("job {} has died", launch.options.name)});
    short_lives = now() - started < kShortLife ? short_lives + 1 : 0;
    if (short_lives > kMaxShortLives) fail(Fault::kUnavailable, "jobs keep dying as they start");
  }
}

// Nothing if the job dies.
std::optional<JobMessage> Supervisor::runOnce(const JobLaunch& launch) {
  std::unique_ptr<Process> job;
  try {
    job = spawnSelf({"job", launch.options.name});
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnavailable) throw;
    return JobMessage{.failure = Failure{error.fault(), error.what()}, .starved = true};
  }
  std::optional<JobMessage> last;
  tolerate(Fault::kUnavailable, [&] { last = converse(job->stream(), launch); });
  // Its process id is wanted at once.
  if (last && last->starved) job->stop();
  return last;
}

void Supervisor::waitForRoom(const Failure& shortage, int& last_tries) {
  if (waiting_ + 1 == running_) {
    if (++last_tries == kMostLastTries) throw Error(shortage.fault, shortage.message);
    return;
  }
  last_tries = 0;
  show_({.kind = Notice::kWarning, .message = shortage.message + kCarryingOn});
  ++waiting_;
  changed_.awaitFor(kWaitForRoom, [this] { return stop_.has_value(); });
  --waiting_;
}

JobMessage Supervisor::converse(Stream& stream, const JobLaunch& launch) {
  FrameStream frames(stream);
  frames.send(encode(launch));
  Group stopper;
  stopper.spawn([&] {
    changed_.await([this] { return stop_.has_value(); });
    frames.send(encode(*stop_));
  });
  JobMessage message;
  // Counted in beats, so that a pause of this process too does not count.
  int silent_beats = 0;
  race({[&] {
          while (!(message = decode<JobMessage>(frames.receive().record)).isLast()) {
            silent_beats = 0;
            if (message.notice) show_(*message.notice);
          }
        },
        [&] {
          while (silent_beats++ < most_silent_beats_) sleepFor(kJobHeartbeat);
          // Slow work must end too.
          most_silent_beats_ *= 2;
          fail(Fault::kUnavailable, "job {} is silent", launch.options.name);
        }});
  return message;
}

}  // namespace sheaf
