#include "engine/job.h"

#include <deque>

#include "base/blocking.h"
#include "engine/cache/run_cache.h"
#include "engine/election.h"
#include "engine/resume_points.h"
#include "engine/slot.h"

namespace sheaf {
namespace {

// How long a job that has stopped waits for its last words to reach the lead.
constexpr Duration kFarewell = 300ms;
constexpr size_t kMaxUnsentCommits = 16;
// The walkers for background tasks wait this long for another shard.
constexpr Duration kBackgroundLinger = 5s;
// Background tasks that have had no walker for so long will get none, unless others make room.
constexpr Duration kPatienceForAWalker = 2s;

}  // namespace

class Job::State {
 public:
  State(Workspace& workspace, const Run& run, JobOptions options, Host& host, const ProgramFactory& factory,
        RunClock& clock, JobPort& port)
      : run_(run),
        options_(std::move(options)),
        host_(host),
        factory_(factory),
        records_(workspace, run),
        reachability_(host),
        clock_(clock),
        cache_(openCache(port, workspace.sealer)),
        shared_(setUp(workspace, Lane::kStage)),
        shared_for_background_tasks_(setUp(workspace, Lane::kBackgroundTasks)),
        main_(shared_, options_.walkers),
        background_tasks_(shared_for_background_tasks_, options_.walkers),
        election_(workspace, run_, options_, port, cache_.get(), reachability_, clock_, factory) {
    while (extras_.size() + 1 < kBackgroundSlot) extras_.emplace_back(shared_, 1);
  }

  std::optional<Run> run() {
    race({[this] { keepMainWalkers(); }, [this] { election_.serve(); }, [this] { follow(); }, [this] { work(); },
          [this] { keepDeadline(); }, [this] { watchOwnCalls(); }, [this] { trySourceWhenTold(); },
          [this] {
            changed_.await([this] { return status_.stopping; });
            sleepFor(kStopPatience);
          }});
    if (!ended_) election_.resign();
    return ended_;
  }

  // A run's objects go when it ends, and an old ledger may show it as open until some job or command finds that out.
  bool hasRunEnded() {
    Workspace& workspace = records_.workspace();
    if (workspace.is_scratch) return false;
    endIfPublished(workspace, run_);
    const std::optional<Run> latest = findRun(workspace, run_.name);
    return !latest || latest->id != run_.id || !latest->live();
  }

  void stop(bool all) {
    status_.stopping = true;
    status_.stop_all |= all;
    for (SlotIndex i = 0; i < kSlots; ++i) slot(i).stop();
    sendStatusSoon();
  }

 private:
  std::unique_ptr<RunCache> openCache(JobPort& port, const Sealer& sealer) {
    std::optional<CachePlace> place = host_.cachePlace();
    return place ? std::make_unique<RunCache>(place->store, std::move(place->file), port, sealer, run_) : nullptr;
  }

  Slot::Job setUp(Workspace& workspace, Lane lane) {
    return {records_,
            {host_,
             workspace.store,
             workspace.sealer,
             reachability_,
             lane == Lane::kStage ? credit_ : background_credit_,
             {run_.id, run_.kind, run_.parameters, options_.checkpoint_interval_ms},
             cache_.get(),
             &deadline_},
            {options_.name, options_.checkpoint_interval_ms * 1ms, options_.charted,
             [this, lane](const ShardState& state) { noteCommit(lane, state); }},
            [this] { sendStatusSoon(); },
            [this] { backOff(); }};
  }

  Slot& slot(SlotIndex index) {
    if (index == kBackgroundSlot) return background_tasks_;
    return index == kMainSlot ? main_ : extras_[index - 1];
  }

  // A machine may have too few processes or descriptors for both lanes. The stage's walkers then go while they are
  // idle.
  void keepMainWalkers() {
    const auto isInTheWay = [this] {
      return main_.idle() && !background_tasks_.idle() && !background_tasks_.pool().hasReadyWalker();
    };
    while (true) {
      race({[this] { main_.pool().run(); },
            [&] {
              for (Duration waited{}; waited < kPatienceForAWalker;) {
                changed_.await([this] { return !background_tasks_.idle(); });
                sleepFor(kHeartbeat);
                // Jobs that all lack such a walker steal the tasks from each other, so a loss of those ends no wait.
                if (!background_tasks_.idle()) waited = isInTheWay() ? waited + kHeartbeat : 0s;
              }
            }});
      lacks_walkers_ = true;
      changed_.await([this] { return !main_.idle() || background_tasks_.idle(); });
    }
  }

  void work() {
    Group slots;
    slots.spawn([this] {
      while (main_.runShard()) continue;
    });
    for (Slot& extra : extras_) slots.spawn([this, &extra] { workInExtraSlot(extra, 0s); });
    slots.spawn([this] { workInExtraSlot(background_tasks_, kBackgroundLinger); });
    slots.wait();
    sleepFor(kFarewell);
  }

  // A driving command stops its own jobs.
  void keepDeadline() {
    while (!options_.drives && (!deadline_ || now() < *deadline_)) sleepFor(kHeartbeat);
    if (!options_.drives) stop(/*all=*/false);
    Signal().wait();
  }

  // Its walkers live only as long as it has a shard, and for `linger` more.
  void workInExtraSlot(Slot& extra, Duration linger) {
    const auto isCalled = [&] { return !extra.idle() || status_.stopping; };
    for (bool going = true; going;) {
      changed_.await(isCalled);
      if (extra.idle()) return;
      race({[&] {
              do {
                going = extra.runShard();
              } while (going && linger > 0s && !lacks_walkers_ && changed_.awaitFor(linger, isCalled));
            },
            [&] { extra.pool().run(); }});
    }
  }

  void watchOwnCalls() {
    for (;; sleepFor(kHeartbeat)) {
      reachability_.noteBlocked(longestBlockingCall());
      // The calls that hung have gone with their walkers. A new one is ready once it has opened what it needs.
      if (!main_.pool().hasReadyWalker()) reachability_.prolongHang();
    }
  }

  // The wait for a server counts once every machine has tried it. Work, or the lead's role, would reach them in turn.
  void trySourceWhenTold() {
    for (;; sleepFor(kImpairedFor)) {
      changed_.await([this] { return is_to_try_; });
      SegmentCache cache(records_.workspace().store, records_.workspace().sealer);
      Services services{run_.id, records_.workspace().sealer, cache};
      try {
        if (factory_(run_.kind, run_.parameters, services)->findsServerSilent()) reachability_.outages().note();
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): its work will show what is wrong
      }
    }
  }

  void follow() {
    while (!ended_) {
      std::unique_ptr<Link> link;
      race({[&] { link = election_.connect(ended_); },
            [this] { parallelFor(kSlots, kSlots, [this](SlotIndex i) { slot(i).watchShard(); }); }});
      if (!link) return;
      // This lead cannot tell whether the ledger still has the commits that replaced them.
      for (SlotIndex i = 0; i < kSlots; ++i) slot(i).obsolete().keepAll();
      tolerate(Fault::kUnavailable, [&] { race({[&] { speak(*link); }, [&] { listen(*link); }}); });
      // While one lead after another finds a server silent, the role must go on to those that have not tried.
      if (backingOff() || has_tried_) election_.abstain();
    }
  }

  void speak(Link& link) {
    status_.job = options_.name;
    status_.machine = options_.machine;
    status_.watches = options_.watches;
    status_.walkers = options_.walkers;
    if (cache_ && !cache_->self().addresses.empty()) status_.home = cache_->self();
    status_.last_outage = std::exchange(last_outage_, std::nullopt);
    if (status_.last_outage) status_.last_outage->ago_ms += (now() - outage_heard_at_) / 1ms;
    status_.ledger_ms = reachability_.ledgerTime().value() / 1ms;
    const Instant linked_at = now();
    while (true) {
      // A new lead gets a moment to try the server itself.
      if (now() - linked_at >= kFirstPauseWithoutProbe) reachability_.tryAgainIfDue();
      for (SlotIndex i = 0; i < kSlots; ++i) status_.slots[i] = slot(i).status();
      status_.busy_walkers = std::max(main_.pool().busyWalkers(), background_tasks_.pool().busyWalkers());
      status_.backing_off = backingOff();
      status_.failed_ago_ms = agoMs(reachability_.failedAt());
      status_.hung = reachability_.hung();
      status_.stalled = reachability_.stalled();
      status_.credit = credit_.takeRequest();
      status_.delays = credit_.delays().take();
      status_.background_credit = background_credit_.takeRequest();
      status_.background_delays = background_credit_.delays().take();
      status_.time = clock_.read();
      status_.is_true_time = clock_.isTrue();
      status_.sent_ns = now().time_since_epoch() / 1ns;
      status_.outages = reachability_.outages().takeNews();
      status_.silent_ago_ms = reachability_.outages().silentAgoMs();
      status_.answered_ago_ms = reachability_.outages().answeredAgoMs();
      status_.recovered_ago_ms = reachability_.outages().recoveredAgoMs();
      const Bytes message = encode(status_);
      status_.committed.clear();
      status_.background_tasks_committed.clear();
      status_.last_outage.reset();
      status_.home.reset();
      status_due_ = false;
      link.send(message);
      const Duration pause = std::min(windowTick(jobs_), kHeartbeat);
      changed_.awaitFor(pause, [this] { return status_due_; });
      changed_.awaitFor(kHeartbeat - pause,
                        [this] { return status_due_ || credit_.hasNews() || background_credit_.hasNews(); });
    }
  }

  void listen(Link& link) {
    while (!ended_) {
      auto order = decode<LeadOrder>(link.receive());
      for (const Notice& notice : order.notices) host_.notify(notice);
      if (order.limits) credit_.limit(*order.limits);
      credit_.grant(order.credit);
      credit_.shareWindows(std::move(order.windows), order.time);
      if (order.limits) background_credit_.limit(*order.limits);
      background_credit_.grant(order.background_credit);
      background_credit_.shareWindows(std::move(order.background_windows), order.time);
      jobs_ = order.jobs;
      if (cache_) cache_->meet(order.homes);
      clock_.hear(order.time, order.is_true_time);
      reachability_.outages().obey(order.outages);
      has_tried_ = order.has_tried;
      if (std::exchange(is_to_try_, order.is_to_try) != order.is_to_try) changed_.notifyAll();
      if (order.last_outage) std::tie(last_outage_, outage_heard_at_) = std::pair(order.last_outage, now());
      // A lead that has not read the ledger yet knows of none.
      if (order.limits && !order.left_ms) deadline_.reset();
      if (order.limits && order.left_ms && (deadline_ || *order.left_ms > 0)) deadline_ = now() + *order.left_ms * 1ms;
      for (size_t i = 0; i < kSlots; ++i) {
        slot(i).noteJobs(jobs_);
        if (order.released_ns) slot(i).obsolete().release(Instant(*order.released_ns * 1ns));
        slot(i).obey(std::move(order.slots.at(i)));
      }
      if (order.stop && !status_.stopping) stop(/*all=*/false);
      ended_ = std::move(order.ended);
    }
  }

  // The job keeps this itself, since a slow one may lose its link, and a slow lead its role.
  bool backingOff() const { return now() < back_off_until_; }

  void backOff() {
    // It has waited for a server, and may work again as soon as that answers.
    if (reachability_.hung() || reachability_.impaired() || reachability_.outages().isOngoing()) return;
    back_off_until_ = now() + next_back_off_;
    next_back_off_ = std::min(2 * next_back_off_, kLongestBackOff);
  }

  void noteCommit(Lane lane, const ShardState& state) {
    std::vector<ShardState>& committed = status_.committedIn(lane);
    if (committed.size() >= kMaxUnsentCommits) committed.erase(committed.begin());
    committed.push_back(state);
    // No later checkpoint of the shard can tell what this one took to store.
    if (state.done()) packTraffic(committed.back().record.counters, takeTraffic());
    status_.commit_ms = main_.commitDuration() / 1ms;
    status_.ledger_ms = reachability_.ledgerTime().value() / 1ms;
    sendStatusSoon();
  }

  void sendStatusSoon() {
    status_due_ = true;
    changed_.notifyAll();
  }

  Run run_;
  JobOptions options_;
  Host& host_;
  const ProgramFactory& factory_;
  RunRecords records_;
  Reachability reachability_;
  RunClock& clock_;
  std::optional<Instant>& deadline_ = clock_.deadline;
  std::unique_ptr<RunCache> cache_;
  Signal changed_;
  CreditRelay credit_{changed_};
  CreditRelay background_credit_{changed_};
  Slot::Job shared_;
  Slot::Job shared_for_background_tasks_;
  Slot main_;
  Slot background_tasks_;
  std::deque<Slot> extras_;
  Election election_;

  JobStatus status_;
  bool status_due_ = false;
  size_t jobs_ = 0;  // of the run
  std::optional<RunOutage> last_outage_;
  Instant outage_heard_at_;
  bool lacks_walkers_ = false;  // for both lanes at once
  bool has_tried_ = false;
  bool is_to_try_ = false;
  Instant back_off_until_;
  Duration next_back_off_ = kFirstBackOff;
  std::optional<Run> ended_;
};

Job::Job(Workspace& workspace, const Run& run, JobOptions options, Host& host, const ProgramFactory& factory)
    : clock_(run.started, options.drives), port_(std::make_unique<JobPort>(host.network(), options)) {
  begin_ = [&, run = run, options = std::move(options)](uint64_t epoch) mutable {
    run.epoch = epoch;
    return std::make_unique<State>(workspace, run, options, host, factory, clock_, *port_);
  };
  state_ = begin_(run.epoch);
}

Job::~Job() = default;

std::optional<Run> Job::run() {
  while (true) {
    uint64_t epoch = 0;
    try {
      return state_->run();
    } catch (const NewEpoch& news) {
      epoch = news.epoch;
    } catch (const Error& error) {
      // The next state learns how it has ended.
      if (!isLoss(error) || !state_->hasRunEnded()) throw;
    }
    // Its end may wait, and stop() may be called meanwhile.
    const std::unique_ptr<State> outdated = std::exchange(state_, begin_(epoch));
    if (stops_all_) state_->stop(*stops_all_);
  }
}

void Job::stop(bool all) {
  stops_all_ = all || stops_all_.value_or(false);
  state_->stop(all);
}

}  // namespace sheaf
